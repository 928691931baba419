#!/bin/sh
# Runs another program beside this one.
sleep 1h &
"$@"
kill $!
