#!/usr/bin/env python3
"""Starts children before and after `MPI_Init`, and prints what they said. Then it waits for a file called `stop`."""
import ctypes
import ctypes.util
import multiprocessing
import os
import subprocess
import threading
import time

ctypes.util.find_library("m")
system = subprocess.check_output(["uname"], text=True)

mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
said = subprocess.run("tee -a ran; date +%N >&2", shell=True, input="once\n", capture_output=True, text=True)
try:
    subprocess.run(["no-such-program"])
except FileNotFoundError:
    print(system, said.stdout, said.stderr, "\nunder way", flush=True)
while not os.path.exists("stop"):
    time.sleep(0.002)

# Neither thread can end unless the other goes on.
child = subprocess.Popen(["wc", "-c"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def feed():
    time.sleep(0.1)
    with child.stdin, open("ran", "rb") as ran:
        child.stdin.write(ran.read())
threading.Thread(target=feed).start()
assert int(child.stdout.read()) == len("once\n") and child.wait() == 0
with multiprocessing.get_context("fork").Pool(2) as pool:
    assert pool.map(abs, [-1, -2]) == [1, 2]
mpi.MPI_Finalize()
