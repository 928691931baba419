#!/bin/sh
# Starts the program with its stdout on stderr.
exec "$@" >&2
