#!/bin/bash
# Runs shell commands on a login host beside the computers a to d. Each has its own name, network, boot id and disk at /mnt.
# All share the working directory, and a file system of another kind at /srv/shared. Nothing outlives the commands.
#
# usage: disks.sh COMMANDS
set -e
PATH=$PWD/bin:$PATH:/usr/sbin:/sbin
if [ "${0##*/}" = ssh ]; then
    while [ "${1#-}" != "$1" ]; do shift; done
    exec nsenter -t "$(cat "$INSIDE/$1.pid")" --mount --net --uts --wd="$INSIDE" sh -c "${*:2}"
fi
[ -n "$INSIDE" ] || INSIDE=$PWD exec unshare --map-root-user --net --mount --uts --pid --fork --kill-child --mount-proc "$0" "$@"

# An archive would sync the whole of a real disk.
mount -t tmpfs home "$INSIDE"
cd "$INSIDE"
mkdir bin
ln -s "$0" bin/ssh
hostname login
mount -t tmpfs srv /srv
mkdir /srv/shared
mount -t ramfs shared /srv/shared
mount -t tmpfs disk /mnt
printf '127.0.0.1 localhost\n10.9.0.1 a\n10.9.0.2 b\n10.9.0.3 c\n10.9.0.4 d\n10.9.0.100 login\n' >hosts
mount --bind hosts /etc/hosts
ip link add hub type bridge
ip address add 10.9.0.100/24 dev hub
ip link set hub up
ip link set lo up

await() { until eval "$1"; do sleep 0.05; done; }
reboot() { cat /proc/sys/kernel/random/uuid >"$1.id"; }

number=0
for host in a b c d; do
    reboot $host
    unshare --net --mount --uts sh -ec "hostname $host; mount --bind $host.id /proc/sys/kernel/random/boot_id
        mount -t tmpfs disk /mnt; mount -t tmpfs store /var/tmp; echo \$\$ >$host.pid; exec sleep infinity" &
    await "[ -s $host.pid ]"
    ip link add host-$host type veth peer name eth netns "$(cat $host.pid)"
    ip link set host-$host master hub up
    ssh $host "ip link set lo up; ip address add 10.9.0.$((++number))/24 dev eth; ip link set eth up"
done

launch() { regrow "$@" & launcher=$!; }
# Runs $MODEL within ./wrapper, whose lines are the first argument.
start() {
    printf '#!/bin/sh\n%s\n' "$1" >wrapper
    chmod +x wrapper
    launch run --job job --store /var/tmp/store --archive-every 1h --failure-timeout 20s "${@:2}"
}
reach() { await "grep -qs 'waiting for $1' out || ! kill -0 $launcher"; }
ended() { wait $launcher && echo "exit 0" || echo "exit $?"; }
stop() { regrow stop job || true; wait $launcher || true; }
finish() { touch go; ended; }
lose() { regrow kill job --force --machine "$1" && await "grep -q 'restarting ranks' out"; }
drain() { regrow drain job "$1" && echo "drain 0" || echo "drain $?"; }
# Ends the leg with no archive.
end_leg() { kill $launcher; wait $launcher || true; }

exec 3>&1 >>out 2>&1
trap 'cat out >&3' EXIT
eval "$1"
