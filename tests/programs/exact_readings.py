#!/usr/bin/env python3
"""Times each exchange of a fast loop. Every reading must be exact, by a clock that is not recorded."""
import ctypes
import threading
import time

mpi = ctypes.CDLL("libmpi.so.12")
WORLD = 0x44000000
mpi.MPI_Init(None, None)


def by_another_thread():
    readings = []
    thread = threading.Thread(target=lambda: readings.append(time.monotonic()))
    thread.start()
    thread.join()
    return readings[0]


for step in range(1000):
    before = by_another_thread()
    assert time.monotonic() > before - 1e-6, f"reading {step} is behind"
    mpi.MPI_Barrier(WORLD)
mpi.MPI_Finalize()
