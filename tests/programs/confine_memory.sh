#!/bin/sh
# Starts the program with 1 GiB of address space.
ulimit -v 1048576
"$@"
