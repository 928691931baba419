#!/bin/sh
# Runs a command where 10.9.0.1 to 10.9.0.5 are five other computers, each with its own network, boot id and ./store.
# Under the name ssh it logs in to one of them, after the shell commands in ./HOST.sh, if there is such a file.
#
# usage: hosts.sh COMMAND...
set -e
PATH=$PATH:/usr/sbin:/sbin
if [ "${0##*/}" = ssh ]; then
    while [ "${1#-}" != "$1" ]; do shift; done
    host=$1
    shift
    cat /proc/sys/kernel/random/uuid >"/run/$host.id"
    exec nsenter --net="/run/$host" unshare --mount sh -ec "
        mount --bind /run/$host.id /proc/sys/kernel/random/boot_id
        mount -t tmpfs -o size=1g store store
        if [ -e $host.sh ]; then . ./$host.sh; fi
        exec $*"
fi
[ -n "$INSIDE" ] || INSIDE=1 exec unshare --map-root-user --net --mount "$0" "$@"

mount -t tmpfs run /run
ln -s "$0" /run/ssh
mkdir -p store
ip link add hub type bridge
ip address add 10.9.0.100/24 dev hub
ip link set hub up
ip link set lo up
for n in 1 2 3 4 5; do
    touch "/run/10.9.0.$n"
    unshare --net="/run/10.9.0.$n" ip link add eth type veth peer "host$n" netns $$
    ip link set "host$n" master hub up
    nsenter --net="/run/10.9.0.$n" sh -ec "ip address add 10.9.0.$n/24 dev eth; ip link set eth up; ip link set lo up"
done
PATH=/run:$PATH exec "$@"
