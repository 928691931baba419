#!/bin/bash
# Takes two lines of its stdin, the second by name, and leaves the rest to the program.
read -r _
read -r _ </dev/stdin
"$@"
