#!/usr/bin/env python3
"""Calls `launch` in the library that it is given, and prints the result once there is a file called `stop`."""
import ctypes
import os
import sys
import time

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
result = ctypes.CDLL(sys.argv[1]).launch()
open("ready", "w").close()
while not os.path.exists("stop"):
    time.sleep(0.002)
print(result)
mpi.MPI_Finalize()
