#!/usr/bin/env python3
"""A driver that has a log of its own open while the program runs."""
import subprocess
import sys

with open("log", "w") as log:
    print("started", file=log, flush=True)
    subprocess.run(sys.argv[1:], close_fds=False, check=True)
    print("finished", file=log)
