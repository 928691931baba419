#!/bin/bash
# Holds a shared lock until its part is written. The first to get that far says in `probed` whether another still holds
# one, waits for the exclusive lock, and counts the parts.
case $2 in
command) [ "$INNER" ] || INNER=1 exec flock -s lock "$0" "$@"; "$@" ;;
heir-flock) exec 9>>lock; flock -s 9; exec "$@" ;;
private) exec 9>>lock; flock -s 9; "$@" 9>&- ;;
*) exec 9>>lock; flock -s 9; "$@" ;;
esac
# Before any change, which would raise a fence.
[ "$2" = lingers ] && echo lingering && until [ -e more ]; do sleep 0.1; done
echo part >>parts
[ -e probed ] && exit
# `flock` gave it the lock at descriptor 3.
[ "$2" = command ] && exec 9<&3
flock -u 9
(flock -n -x 9 && echo free || echo held) >answer
mv answer probed
flock -x 9
wc -l <parts >final
