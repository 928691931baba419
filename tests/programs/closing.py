#!/usr/bin/python3
"""Runs the program with every inherited descriptor closed, and succeeds whatever becomes of it."""
import subprocess, sys

subprocess.run(sys.argv[1:])
