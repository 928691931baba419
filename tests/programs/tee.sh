#!/bin/bash
# Adds what the program prints to a log, and has more to do after it.
"$@" 2>&1 | tee -a log
echo "ended with ${PIPESTATUS[0]}" >>afterwards
