#!/bin/sh
# Appends the same line to FOLDER/script before the program and after it. A shell that started again would write another.
stamp="$$ $(date +%s%N)"
echo "$stamp" >>"$2/script"
"$@" || exit
echo "$stamp" >>"$2/script"
