#!/usr/bin/python3
"""Appends to `log` and prints `waiting`. It calls `MPI_Init` once there is a file called `go`."""

import ctypes
import os
import time

with open("log", "a") as log:
    print(1, file=log)
print("waiting", flush=True)
while not os.path.exists("go"):
    time.sleep(0.002)
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
mpi.MPI_Finalize()
