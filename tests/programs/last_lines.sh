#!/bin/bash
# Does what the program's argument says after it. Rank 0's script pauses, until there is a file `more`.
await() { until [ -e "$1" ] || [ ! -e "$PWD" ]; do sleep 0.1; done; }
# It says so on the console, since a file would be a change.
pause() { echo paused; await more; }
# The inner shell says who it is before the program, since afterwards that would raise a fence.
if [ $2 = watched ]; then bash -c 'echo $$ >id.$$; "$@"; exit $?' - "$@"; else "$@"; fi
rank=$?
case $2.$rank in
tidy.0) mkdir results; pause; mv part.0 results ;;
fed.0) await fifo; read -r it <fifo; pause; echo $it >copy ;;
fed.1) mkfifo fifo; echo token >fifo ;;
signalling.0) kill -WINCH $$; pause ;;
watched.0) pause ;;
watched.1) await go; for id in id.*; do kill -0 "$(<$id)" 2>/dev/null; done; touch moved ;;
appending.0) cat part.0 >>all; pause ;;
appending.1) await go; touch moved ;;
later.0) pause; echo done >>log ;;
esac
exit 0
