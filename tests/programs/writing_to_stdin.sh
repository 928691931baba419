#!/bin/bash
# Prints to /dev/stdin, a slip for /dev/stdout that works at a terminal.
read -r _
echo starting >/dev/stdin
"$@"
