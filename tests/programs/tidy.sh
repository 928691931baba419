#!/bin/sh
# Removes a result, if it finds one.
rm -f result
exec "$@"
