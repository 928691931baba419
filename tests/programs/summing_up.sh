#!/bin/bash
# Works in a directory, keeps a file open there, and reads the program's output afterwards.
mkdir -p out/script && cd out/script || exit
exec 5>>notes
echo before >&5
(cd ../.. && exec "$@") || exit
echo after >&5
wc -l <../log0 >>lines
