#!/bin/bash
# Starts the program once a Python in the background has been paused while it appends to a file.
/usr/bin/python3 -c '
import os
while not os.path.exists("stop"):
    with open("lines", "a") as file: file.write("x\n")' &
until [ -s lines ]; do sleep 0.05; done
kill -STOP $!
echo paused
"$@"
kill -CONT $!
wait $!
