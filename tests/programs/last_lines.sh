#!/bin/bash
# Does what the program's argument says after it. Rank 0's script pauses, until there is a file `more`.
await() { until [ -e "$1" ] || [ ! -e "$PWD" ]; do sleep 0.1; done; }
# It says so on the console, since a file would be a change.
pause() { echo paused; await more; }
if [[ $2 = held* ]]; then exec {input}<all; fi
if [ $2 = elected ]; then mkdir -p leader; fi
if [ $2 = watched ]; then bash -c '"$@" && echo $$ >pid' - "$@"; else "$@"; fi
rank=$?
case $2.$rank in
tidy.0)
    mkdir -p results/old
    if mkdir once; then pause; cat part.0 >>all; fi
    mv part.0 results/old
    ;;
shared.0) if mkdir results; then pause; echo header >results/header; fi; mv part.0 results ;;
# A restored script has another id than the one that it remembers.
fickle.0) if read -r id _ </proc/self/stat && [ $id = $$ ]; then mkdir results; pause; else echo paused; fi ;;
shared.1 | fickle.1) await go; mkdir -p results; mv part.1 results; touch moved ;;
answered.0) read -r it <all; mkdir taken; pause; echo $it >copy ;;
held.0) read -r -u $input it; mkdir taken; pause; echo $it >copy ;;
held-size.0) it=$(wc -c <&$input); mkdir taken; pause; echo $it >copy ;;
held-name.0) [ -s /dev/fd/$input ] && it=full; mkdir taken; pause; echo $it >copy ;;
elected.0) mkdir leader 2>/dev/null && leads=1; mkdir taken; pause; [ -z "$leads" ] || echo merged >>all ;;
answered.1 | held*.1) await taken; echo new >all; touch moved ;;
elected.1) await taken; echo merged >>all; rmdir leader; touch moved ;;
fed.0) await fifo; read -r it <fifo; pause; echo $it >copy ;;
fed.1) mkfifo fifo; echo token >fifo ;;
signalling.0) kill -WINCH $$; pause ;;
watched.0) pause ;;
watched.1) await go; kill -0 "$(<pid)" 2>/dev/null || touch moved ;;
appending.0) cat part.0 >>all; pause ;;
appending.1) await go; touch moved ;;
later.0) pause; echo done >>log ;;
esac
exit 0
