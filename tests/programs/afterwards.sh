#!/bin/sh
# Has more to do after the program.
"$@"
: >afterwards
