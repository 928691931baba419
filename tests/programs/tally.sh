#!/bin/sh
# Notes in a file that the program has ended.
"$@"
echo "ended with $?" >>out/ended
