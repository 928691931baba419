#!/bin/sh
# Starts the program under low limits, both soft and hard, and with a umask that allows nothing.
umask 777
ulimit -n 100
ulimit -f 2
"$@"
