#!/bin/bash
# Starts a monitor in the way that the program's argument says, and ends it after the program.
set -e
printf '#!/bin/sh\nuntil [ -e stop ] || [ ! -e "$PWD" ]; do date >>samples; sleep 0.1; done\n' >monitor
chmod +x monitor
case $2 in
beside) { ./monitor; exec sleep 1h; } & "$@"; kill $! ;;
detached) (./monitor &); "$@" ;;
inherited) ./monitor & exec "$@" ;;
command) echo './monitor &' >command; "$@" ;;
esac
echo done >>log
