#!/usr/bin/env python3
"""Starts the program from a thread that ends while it runs. With `nested` there is a shell in between."""
import os
import subprocess
import sys
import threading
import time

shell = ["sh", "-c", '"$@"; exit $?', "-"] if sys.argv[2] == "nested" else []
started = []


def start():
    started.append(subprocess.Popen(shell + sys.argv[1:], close_fds=False))
    while not os.path.exists("go") and started[0].poll() is None:
        time.sleep(0.02)


thread = threading.Thread(target=start)
thread.start()
thread.join()
while len(os.listdir("/proc/self/task")) > 1:
    time.sleep(0.02)
open("joined", "w").close()
sys.exit(started[0].wait())
