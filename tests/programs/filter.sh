#!/bin/sh
# Appends what the program prints to a log, in a way that Regrow knows nothing of.
"$@" | cat >>log
