#!/bin/sh
# Starts the program, as its child, once there is a file named `go`.
until [ -e go ]; do sleep 0.05; done
"$@"
exit
