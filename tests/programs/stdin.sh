#!/bin/sh
# Reads a line of its stdin before the program, and all that is left after it.
read -r first
echo "first $first"
"$@"
cksum
