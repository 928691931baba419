#!/bin/bash
# Reads the number in `next`, which the program rewrites, or gives the program random bytes.
case $2 in
decided) N=$(cat next 2>/dev/null || echo 1); "$1" plain; echo "$N" >finished ;;
bytes) exec "$@" </dev/urandom ;;
esac
