#!/bin/bash
# A wrapper as computing centres write them. The variable HOW says how it starts the program.
set -e
ulimit -s unlimited 2>/dev/null || ulimit -s hard
ulimit -c 0
source /usr/share/modules/init/bash
module load null dot
mkdir -p out
case $HOW in
numactl) exec numactl --localalloc "$@" ;;
time) time /usr/bin/time numactl --localalloc "$@" ;;
redirection) /usr/bin/time -a -o out/times "$@" >>out/log 2>&1 ;;
tee) time numactl --localalloc "$@" 2>&1 | tee -a out/log ;;
# `time` writes a byte at a time, so two ranks' lines could mix in one log.
time-tee) /usr/bin/time -f 'exit %x' "$@" 2>&1 | tee -a "out/log.$REGROW_RANK" ;;
group-tee) { "$@"; /bin/echo exit 0; } | tee -a out/log ;;
script-tee) exec > >(tee -a out/log); "$@"; echo exit 0 ;;
exec-tee) exec > >(tee -a out/log); exec "$@" ;;
esac
echo done >>out/ends
