#!/bin/sh
# Starts the program with the usual limit on its stack.
ulimit -Ss 8192 && exec "$@"
