#!/usr/bin/python3
"""Uses temporary files as ordinary programs do, before and after there is a file `go`."""

import ctypes
import multiprocessing
import os
import subprocess
import tempfile
import time

WORLD = 0x44000000


def use_scratch(directory: str) -> None:
    with tempfile.NamedTemporaryFile(dir=directory) as named, multiprocessing.Lock():
        named.write(b"scratch")
        named.flush()
        assert os.path.getsize(named.name) == len(b"scratch")
    subprocess.run(["bash", "-c", 'wc -l <<<"$(seq 20000)" >/dev/null'], check=True)


def main() -> None:
    mpi = ctypes.CDLL("libmpi.so.12")
    mpi.MPI_Init(None, None)
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as kept:
        kept.write(b"kept")
        use_scratch(directory)
        mpi.MPI_Barrier(WORLD)
        print("waiting for go", flush=True)
        while not os.path.exists("go"):
            time.sleep(0.02)
        use_scratch(directory)
        kept.seek(0)
        assert kept.read() == b"kept"
    mpi.MPI_Finalize()


main()
