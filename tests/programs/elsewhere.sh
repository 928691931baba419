#!/bin/sh
# Runs a command as if on another computer: with another boot id, and monotonic clocks that are SECONDS ahead.
#
# usage: elsewhere.sh SECONDS COMMAND...
ahead=$1
shift
cat /proc/sys/kernel/random/uuid >boot_id
exec unshare --map-root-user --mount --time --monotonic "$ahead" --boottime "$ahead" --fork \
    sh -c 'mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$@"' sh "$@"
