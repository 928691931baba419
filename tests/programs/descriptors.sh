#!/bin/bash
# Gives a rank a high descriptor, one file opened twice, and a duplicate.
exec "$@" 200>>log 3</etc/passwd 4</etc/passwd 5<&3
