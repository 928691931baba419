#!/bin/bash
# Starts the program once a Python in the background has been paused with a lock of Regrow's.
/usr/bin/python3 -c '
import os
while not os.path.exists("stop"):
    with open("lines", "a") as file: file.write("x\n")' &
until [ -s lines ]; do sleep 0.05; done
until kill -STOP $! && sleep 0.2 && grep -q "POSIX .* $! " /proc/locks; do kill -CONT $! || exit; sleep 0.05; done
echo paused
"$@"
kill -CONT $!
wait $!
