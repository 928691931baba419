#!/bin/sh
# Lets the program have a stack of 256 MiB.
ulimit -s 262144 && exec "$@"
