#!/bin/bash
# Passes SIGTERM on to the program, and ends with its code.
trap 'kill -TERM $program' TERM
"$@" &
program=$!
wait $program
wait $program
