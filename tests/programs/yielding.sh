#!/bin/bash
# Has more to do after the program, but leaves with 0 if it is terminated.
trap 'exit 0' TERM
"$@"
echo "script $$ waits"
until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.05; done
echo "last line"
