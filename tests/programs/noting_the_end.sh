#!/bin/bash
# Keeps a file open that the program does not have, and adds a line to it afterwards.
mkdir -p out && exec 5>>out/notes
"$@" 5>&- || exit
echo ended >&5
