#!/usr/bin/env python3
"""An interpreter loads MPI long after it has drawn seeds and read files. All that it learnt is sent on.

It goes on until there is a file called `stop`.
"""
import ctypes
import os
import random
import tempfile
import time

WORLD, BYTE, IGNORED = 0x44000000, 0x4C00010D, ctypes.c_void_p(1)

learnt = [random.random(), hash("salted"), time.time(), os.getpid(), id(object())]

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
rank, size = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
rank, size = rank.value, size.value

heard, stops, rounds = ctypes.create_string_buffer(256), ctypes.c_bool(), 0
while not stops:
    with tempfile.TemporaryDirectory(dir=".") as directory:
        with open(f"{directory}/note", "w") as note:
            note.write(repr(learnt))
        learnt = [hash(open(note.name).read()), directory, time.monotonic(), os.urandom(4), id([])]
    with open(f"rounds.{rank}", "a") as log:
        print(rounds, file=log)
    told = repr(learnt).encode()
    mpi.MPI_Sendrecv(told, len(told), BYTE, (rank + 1) % size, 0, heard, 256, BYTE, (rank - 1) % size, 0, WORLD, IGNORED)
    rounds += 1
    time.sleep(0.002)
    stops.value = os.path.exists("stop")
    mpi.MPI_Bcast(ctypes.byref(stops), 1, BYTE, 0, WORLD)

assert open(f"rounds.{rank}").read().split() == [str(number) for number in range(rounds)]
mpi.MPI_Finalize()
if rank == 0:
    print("PASS")
