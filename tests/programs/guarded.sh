#!/bin/bash
# Adds a letter to `count` under a lock that lasts while the program runs. The program inherits it, unless ALONE is set.
exec 9>>lock
flock 9
before=$(cat count 2>/dev/null)
if [ "$ALONE" ]; then "$@" 9>&-; else "$@"; fi
echo "${before}s" >count
