"""A pool of threads that is busy, holding or wanting the interpreter's lock, whenever one captures."""

import ctypes
import hashlib
import random
import tempfile
from concurrent.futures import ThreadPoolExecutor

die_and_return = ctypes.CDLL(None).probe_die_and_return


def grind(seed):
    generator = random.Random(seed)
    return hashlib.sha256(repr([generator.random() for _ in range(20000)]).encode()).hexdigest()


with ThreadPoolExecutor(4) as pool, tempfile.TemporaryFile("w+") as notes:
    for step in range(4):
        work = [pool.submit(grind, 10 * step + index) for index in range(6)]
        die_and_return()
        pool.submit(die_and_return).result()
        print(*(job.result()[:8] for job in work), file=notes, flush=True)
    notes.seek(0)
    print(notes.read(), end="")

import decimal  # Loads a shared library into the restored process.

print(decimal.Decimal(2).sqrt())
print("done")
