#!/usr/bin/env python3
"""Runs a command in each of Python's ways, makes `ready`, and waits for a file called `stop`."""

import ctypes
import os
import subprocess
import time
from pathlib import Path


def logging(word: str) -> list[str]:
    return ["sh", "-c", f"echo {word} >>{Path('out/log').absolute()}"]


mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
subprocess.run(["mkdir", "-p", Path("out")], check=True)
subprocess.run(logging("run"), check=True, capture_output=True, cwd="out", umask=0o22)
subprocess.check_call("echo shell >>out/log", shell=True, stdin=subprocess.DEVNULL)
subprocess.run(logging("session"), check=True, start_new_session=True)
# Before Python 3.10 there was no other way.
setattr(subprocess, "_USE_VFORK", False)  # noqa: B010
subprocess.run(logging("forked"), check=True, stdout=subprocess.PIPE)
subprocess.run(logging("prepared"), check=True, preexec_fn=os.setsid)
os.system("echo system >>out/log")
os.popen("echo popen >>out/log").close()
Path("ready").touch()
while not Path("stop").exists():
    time.sleep(0.002)
mpi.MPI_Finalize()
