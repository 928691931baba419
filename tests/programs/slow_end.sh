#!/bin/sh
# Says how the program ended, a moment after it has.
"$@"
code=$?
sleep 0.5
echo "ended with $code"
