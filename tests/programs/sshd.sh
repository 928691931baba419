#!/bin/sh
# Becomes an sshd in a second network, which has the addresses 10.0.0.2 to 10.0.0.7. This one gets 10.0.0.1.
# Run it in namespaces of its own. Keys, settings, the account and its home are all in DIRECTORY,
# and so is an `ssh` that uses them. The login from 10.0.0.7 is refused.
#
# usage: sshd.sh DIRECTORY NAME=VALUE    the variable is set for each login
set -eu
cd "$1"

mount -t tmpfs run /run
ip netns add far
ip link add near type veth peer name far netns far
ip address add 10.0.0.1/24 dev near
ip link set near up
for host in 2 3 4 5 6 7; do ip -n far address add 10.0.0.$host/24 dev far; done
ip -n far link set far up
ip -n far link set lo up

for key in host client stranger; do ssh-keygen -q -t ed25519 -N '' -f $key; done
echo "* $(cat host.pub)" >known_hosts
printf 'root:*:0:0::%s:/bin/sh\nengineer:*:1000:1000::%s:/bin/sh\n' "$1" "$1" >passwd
mount --bind passwd /etc/passwd

cat >ssh_config <<END
Host 10.0.0.7
    IdentityFile $1/stranger
Host * !10.0.0.7
    IdentityFile $1/client
Host *
    Port 2222
    User engineer
    IdentitiesOnly yes
    HostKeyAlias far
    UserKnownHostsFile $1/known_hosts
END
printf '#!/bin/sh\nexec %s -F %s/ssh_config "$@"\n' "$(command -v ssh)" "$1" >ssh
chmod +x ssh

cat >sshd_config <<END
Port 2222
HostKey $1/host
AuthorizedKeysFile $1/client.pub
PidFile $1/listening
StrictModes no
SetEnv $2
END
# As root it would want to change to other users, whom this namespace does not have.
exec ip netns exec far unshare --map-user=1000 --map-group=1000 /usr/sbin/sshd -D -e -f sshd_config
