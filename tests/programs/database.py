#!/usr/bin/env python3
"""Every rank adds to one row of an SQLite database, in transactions that only its locks keep apart.

It goes on until there is a file called `stop`.
"""
import ctypes
import os
import sqlite3
import time

WORLD, BYTE = 0x44000000, 0x4C00010D

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
rank, size = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
mpi.MPI_Comm_size(WORLD, ctypes.byref(size))
rank, size = rank.value, size.value

database = sqlite3.connect("results.db", timeout=3600, isolation_level=None)
database.execute("pragma synchronous = off")
if rank == 0:
    database.executescript("create table counter (n); insert into counter values (0)")
mpi.MPI_Barrier(WORLD)

stops, rounds = ctypes.c_bool(), 0
while not stops:
    database.execute("begin immediate")
    [(count,)] = database.execute("select n from counter").fetchall()
    database.execute("update counter set n = ?", [count + 1])
    time.sleep(0.005)
    database.execute("commit")
    rounds += 1
    mpi.MPI_Barrier(WORLD)
    assert database.execute("select n from counter").fetchall() == [(rounds * size,)]
    if rank == 0 and rounds == 5:
        print("under way", flush=True)
    mpi.MPI_Barrier(WORLD)
    stops.value = os.path.exists("stop")
    mpi.MPI_Bcast(ctypes.byref(stops), 1, BYTE, 0, WORLD)

mpi.MPI_Finalize()
if rank == 0:
    print("PASS")
