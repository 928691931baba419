"""Each rank writes text or pickles through Python's file objects, or reads an input."""

import ctypes
import pickle
import sys
from pathlib import Path

way, records, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
shared = ctypes.CDLL("../librecord.so")
shared.begin(way.encode(), records, ctypes.c_long(size), len(sys.argv) - 4)
rank = ctypes.c_int.in_dll(shared, "rank").value
path = Path(f"out.{rank}")
for record in range(records):
    if way == "text":
        with path.open("a") as text:
            text.writelines(f"{0.37 * i + record + rank:15.6e}\n" for i in range(size // 16))
    elif way == "pickle":
        with path.open("wb") as binary:
            pickle.dump([0.37 * i + record + rank for i in range(size // 9)], binary)
    else:
        with open("../input", "rb") as source:
            shared.absorb(source.read(size), ctypes.c_long(size))
    shared.end_record(None if way == "read" else bytes(path))
shared.finish()
