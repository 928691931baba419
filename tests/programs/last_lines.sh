#!/bin/bash
# Does what the program's argument says after it. The first script to finish pauses, until there is a file `more`.
await() { until [ -e "$1" ] || [ ! -e "$PWD" ]; do sleep 0.1; done; }
# It says so on the console, since a file would be taken back.
pause() { echo paused; await more; }
exec 3>>"diary.$2"
if [ $2 = watched ]; then bash -c '"$@" && echo $$ >pid' - "$@"; else "$@"; fi
rank=$?
case $2.$rank in
tidy.0)
    mkdir -p results/old
    cp part.0 results/copy
    mv input results/old
    cat part.0 >>all
    sed -i s/part/whole/ all
    gzip part.0
    rm -r work
    ln -s results latest
    temporary=$(mktemp -d scratch.XXXXXX)
    echo tidied >&3
    mv diary.tidy diary
    if mkdir once; then pause; echo done >>once/log; fi
    rmdir "$temporary"
    ;;
shared.0 | fickle.0)
    [ -e fickle ] && echo paused && exit
    names=(res*)
    if [ ! -d results ]; then mkdir results; echo header >results/header; fi
    mv part.0 results
    pause
    echo "${names[@]}" >names
    ;;
shared.1 | fickle.1) await go; mkdir -p results; mv part.1 results; touch moved ;;
seen.0 | listed.0 | unseen.0 | linked.0) cp part.0 final; pause ;;
seen.1) await go; cat final >copy; touch moved ;;
listed.1) await go; echo * >copy; touch moved ;;
linked.1) await go; ln -s . here; cat here/final >copy; touch moved ;;
unseen.1) await go; env -u LD_PRELOAD cat final >copy; touch moved ;;
signalling.0) cp part.0 final; mkdir done; pause ;;
signalling.1) await done; touch moved ;;
watched.0) pause ;;
watched.1) await go; kill -0 "$(<pid)" 2>/dev/null || touch moved ;;
appending.0) cat part.0 >>all; pause ;;
appending.1) await go; cat part.1 >>all; touch moved ;;
by-rank.0) cp part.0 final; pause ;;
locking.0) flock lock cp part.0 final; pause ;;
unwatched.0) env -u LD_PRELOAD cp part.0 final; pause ;;
later.0) pause; echo done >>log ;;
esac
exit 0
