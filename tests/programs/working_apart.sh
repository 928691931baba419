#!/bin/bash
# Works in another directory than the program, shares a log with it, and writes to both afterwards.
mkdir -p out/run && exec 5>out/notes && cd out/run || exit
echo before >&5
(cd ../.. && exec "$@") || exit
echo after >&5
echo ended >mark
