#!/bin/sh
# Pipes the program's output to a filter that cannot be captured, since it has a file that has no name.
"$@" | { exec 3>gone.$$; rm gone.$$; exec cat; }
