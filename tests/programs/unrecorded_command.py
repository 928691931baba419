#!/usr/bin/env python3
"""Gives `subprocess` another thread's reading of a clock, which is not recorded. Then it waits for a file called `stop`."""
import ctypes
import os
import subprocess
import threading
import time

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
readings = []
thread = threading.Thread(target=lambda: readings.append(time.time_ns()))
thread.start()
thread.join()
subprocess.run(["touch", str(readings[0])], check=True)
open("ready", "w").close()
while not os.path.exists("stop"):
    time.sleep(0.002)
mpi.MPI_Finalize()
