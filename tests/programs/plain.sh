#!/bin/bash
# Waits for the program, and changes no file.
"$@"
exit
