#!/usr/bin/python3
"""Has three children that have ended, one of them from before `MPI_Init`. It waits for them only once there is a file `stop`."""

import ctypes
import os
import subprocess
import time


def ended(command: str, output: int | None = subprocess.PIPE) -> subprocess.Popen[bytes]:
    child = subprocess.Popen(command, shell=True, stdout=output)
    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
    return child


children = [ended("exit 3", None)]
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
children += [ended("echo said; echo $REGROW_RANK >>log; exit 4"), ended("kill $$")]
WORLD, INT, MAX = 0x44000000, 0x4C000405, 0x58000001
rounds, is_over = 0, ctypes.c_int(0)
while not is_over:
    mpi.MPI_Allreduce(ctypes.byref(ctypes.c_int(os.path.exists("stop"))), ctypes.byref(is_over), 1, INT, MAX, WORLD)
    if (rounds := rounds + 1) == 2 and os.environ["REGROW_RANK"] == "0":
        print("under way", flush=True)
    time.sleep(0.01)
if os.environ["REGROW_RANK"] == "0":
    print(*[(child.communicate()[0], child.returncode) for child in children])
mpi.MPI_Finalize()
