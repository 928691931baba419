#!/bin/bash
# Passes a hangup or an interrupt on to the program as SIGTERM, and ends with its code.
trap 'kill -TERM $program' HUP INT
"$@" &
program=$!
wait $program
wait $program
