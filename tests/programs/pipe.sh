#!/bin/sh
# Puts a pipe of its own on the stdout of the program.
"$@" | cat
