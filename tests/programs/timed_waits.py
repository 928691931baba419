#!/usr/bin/env python3
"""Sends on the time of each step, while a second thread competes for the global lock. It goes on until there is a file called `stop`."""
import concurrent.futures
import contextlib
import ctypes
import itertools
import os
import queue
import random
import sys
import threading
import time
import tracemalloc

mpi = ctypes.CDLL("libmpi.so.12")
WORLD, DOUBLE, MAX = 0x44000000, 0x4C00080B, 0x58000001
mpi.MPI_Init(None, None)
rank = ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
sys.setswitchinterval(0.0002)


def greatest(value):
    result = ctypes.c_double()
    mpi.MPI_Allreduce(ctypes.byref(ctypes.c_double(value)), ctypes.byref(result), 1, DOUBLE, MAX, WORLD)
    return result.value


def work():
    sum(number for number in range(random.randrange(20000)))
    time.sleep(0.0005)


def keep_working():
    while True:
        work()


pool = concurrent.futures.ThreadPoolExecutor(2)
if sys.argv[1] == "busy":
    threading.Thread(target=keep_working, daemon=True).start()
if sys.argv[1] == "traced":
    pool.submit(work).result()
    tracemalloc.start()
for step in itertools.count():
    began = time.monotonic()
    if sys.argv[1] == "pool":
        for task in [pool.submit(work) for _ in range(3)]:
            task.result(timeout=600)
    elif sys.argv[1] == "queue":
        results = queue.Queue()
        pool.submit(lambda: results.put(work()))
        while True:
            with contextlib.suppress(queue.Empty):
                results.get(timeout=0.0003)
                break
    elif sys.argv[1] == "join":
        thread = threading.Thread(target=work)
        thread.start()
        while thread.is_alive():
            thread.join(0.0003)
    sum(number for number in range(10000))
    greatest(time.monotonic() - began)
    if rank.value == 0 and step == 40:
        print("under way", flush=True)
    if step % 10 == 0 and greatest(os.path.exists("stop")):
        break
mpi.MPI_Finalize()
if rank.value == 0:
    print("PASS timed waits")
