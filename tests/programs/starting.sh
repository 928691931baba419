#!/bin/bash
# Runs the lines in the file `script`, in which "$@" is the program.
. ./script
