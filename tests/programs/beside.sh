#!/bin/sh
# Runs another program beside this one, which has a file that has no name.
(exec 3>gone; rm gone; exec sleep 1h) &
until read -r name </proc/$!/comm && [ "$name" = sleep ]; do :; done
"$@"
kill $!
