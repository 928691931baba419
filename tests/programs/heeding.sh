#!/bin/bash
# Meets an interrupt in the way that the program's second argument says.
case $3 in
0) trap 'echo done >>log' EXIT; "$@" ;;
1) trap 'exit 0' INT; "$@"; echo done >>log ;;
2) trap 'exit 0' INT VTALRM; "$@"; echo done >>log ;;
3) set -m; "$@" & trap 'kill $!' INT; wait; wait ;;
4) trap : INT; "$@"; echo done >>log ;;
5) trap 'exit 0' INT; trap - INT; "$@"; echo done >>log ;;
6) trap - INT; trap 'exit 0' INT; "$@"; echo done >>log ;;
esac
