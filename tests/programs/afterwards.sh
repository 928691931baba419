#!/bin/sh
# Changes files before the program and after it, and starts it through other programs.
exec >printed
echo "began" >>history
stamp=$(date +%N)
echo "$stamp"
timeout 1h python3 -c 'import os, sys; os.system(" ".join(sys.argv[1:])); print("python")' "$@"
echo "ended with $?" >>history
echo "$stamp"
cp printed final
