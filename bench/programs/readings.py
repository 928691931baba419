"""Prints what one reading of each of Python's clocks costs, in nanoseconds, as readings.f90 does."""

import ctypes
import statistics
import time
from collections.abc import Callable

BATCHES, PER_BATCH = 1001, 50


def batch(read: Callable[[], float]) -> int:
    began = time.perf_counter_ns()
    for _ in range(PER_BATCH):
        sum(range(200))
        read()
    return time.perf_counter_ns() - began


mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
for clock in time.time, time.perf_counter, time.process_time:
    extra = statistics.median(batch(clock) - batch(float) for _ in range(BATCHES))
    print(f"READING time.{clock.__name__} {extra / PER_BATCH:.0f}")
mpi.MPI_Finalize()
