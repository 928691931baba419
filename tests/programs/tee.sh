#!/bin/sh
# Keeps a log of what the program prints.
"$@" | tee -a log
