#!/usr/bin/env python3
"""A launcher that uses files and clocks itself, and then becomes the program."""
import os
import sys
import time

with open(f"prepared.{os.getpid()}.{time.time()}", "x"):
    pass
os.execv(sys.argv[1], sys.argv[1:])
