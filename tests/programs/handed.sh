#!/bin/bash
# Hands the program the number in `next`, which the program rewrites, or something that does not change.
number() { if [ -e next ]; then cat next; else echo 1; fi; }
case $2 in
variable) RUN=$(number) SHELL_PID=$$ LONGER=$(seq "$(number)00") exec "$1" variable ;;
pipe) number | "$1" stdin ;;
late) exec "$1" late <<<"$(number)" ;;
substitution) exec "$1" <(number) ;;
same) seq 1 50000 | "$1" late ;;
endless) yes 1 | "$1" stdin ;;
decided) N=$(number); "$1" plain; echo "$N" >finished ;;
random) exec "$1" bytes </dev/urandom ;;
*) exec "$@" ;;
esac
