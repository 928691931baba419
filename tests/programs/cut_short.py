#!/usr/bin/python3
"""Runs the shell script that its argument names with `subprocess`, prints what that said, and ends once there is a file `stop`."""

import ctypes
import os
import subprocess
import sys
import time

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
print(subprocess.run(["sh", sys.argv[1]], capture_output=True, text=True, check=True).stdout, end="", flush=True)
while not os.path.exists("stop"):
    time.sleep(0.01)
mpi.MPI_Finalize()
