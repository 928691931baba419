#!/bin/sh
# Does only what leaves every file as it is the second time, and has more to do after the program.
export MACHINE="$(uname -m)"
mkdir -p work
cp "$0" work/script
"$@"
echo "ended with $?" >>afterwards
