#!/usr/bin/python3
"""Does what stepping.c does. It opens its history before MPI_Init."""

import ctypes
import itertools
import os
import time

WORLD, INT, SUM = 0x44000000, 0x4C000405, 0x58000003


def main() -> None:
    with open("out/history", "a", buffering=1) as history:
        mpi = ctypes.CDLL("libmpi.so.12")
        mpi.MPI_Init(None, None)
        rank, total = ctypes.c_int(), ctypes.c_int()
        mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
        for step in itertools.count(1):
            is_over = ctypes.c_int(os.path.exists("stop"))
            mpi.MPI_Bcast(ctypes.byref(is_over), 1, INT, 0, WORLD)
            if is_over.value:
                break
            own = ctypes.c_int(step * (rank.value + 1))
            mpi.MPI_Allreduce(ctypes.byref(own), ctypes.byref(total), 1, INT, SUM, WORLD)
            time.sleep(0.01)
            if rank.value == 0:
                print("step", step, total.value, file=history)
                print("step", step, total.value, flush=True)
    mpi.MPI_Finalize()


main()
