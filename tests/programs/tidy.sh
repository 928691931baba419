#!/bin/sh
# Removes what an earlier job left.
rm -f result
exec "$@"
