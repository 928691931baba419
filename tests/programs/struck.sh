#!/bin/bash
# Runs commands around the program in the way that its argument says. The test kills the one that is named `victim`.
PYTHON=/usr/bin/python3
# Prints, waits for a file, and then makes another.
STEP='import os, sys, time
print("under way", flush=True)
while not os.path.exists(sys.argv[1]) and os.path.exists("job"): time.sleep(0.05)
open("made", "w").write("whole\n")'
IDLE='import time; print("idle", flush=True); time.sleep(100)'
BUSY='import os, sys
os.mkdir(sys.argv[1])
while not os.path.exists(sys.argv[2]) and os.path.exists("job"): pass'
# Each of these is killed by the script, in another way, once it is under way.
kill_helpers() {
    for how in 'kill -9' kill '/bin/kill -9' 'env -i /bin/kill -9' "$PYTHON -c 'import os, sys; os.kill(int(sys.argv[1]), 9)'"; do
        { read -r; (eval "$how $!"); wait $!; } < <(exec $PYTHON -c "$IDLE")
    done
    timeout -s KILL 1 $PYTHON -c "$IDLE" >/dev/null
    timeout -s KILL 1 sh -c '"$@"; true' - $PYTHON -c "$IDLE" >/dev/null
    timeout 1 sh -c 'trap : TERM; "$@"; true' - $PYTHON -c "$IDLE" >/dev/null
    $PYTHON -c 'import os; os.kill(os.getpid(), 9)'
    (ulimit -t 1; $PYTHON -c 'while True: pass'; true)
} 2>/dev/null
# Ends a command that has printed a line through its directory in /proc, as `killall` does.
BY_DESCRIPTOR='import os, signal, subprocess, sys
child = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, close_fds=False)
child.stdout.readline()
signal.pidfd_send_signal(os.open(f"/proc/{child.pid}", os.O_RDONLY), signal.SIGTERM)
child.wait()'
end_helpers_unseen() {
    $PYTHON -c "$BY_DESCRIPTOR" $PYTHON -c "$IDLE"
    $PYTHON -c 'import resource; resource.setrlimit(resource.RLIMIT_CPU, (1, 1))
while True: pass'
    $PYTHON -c 'import os, pty, sys
child, terminal = pty.fork()
if not child: os.execv(sys.executable, ["idle", "-c", sys.argv[1]])
os.read(terminal, 1); os.close(terminal); os.waitpid(child, 0)' "$IDLE"
} 2>/dev/null
case $2 in
unseen) end_helpers_unseen; "$1" plain; end_helpers_unseen; echo done >>log ;;
unseen-later) "$1" plain; $PYTHON -c "$BY_DESCRIPTOR" "$1" early; echo done >>log ;;
unseen-early) $PYTHON -c "$BY_DESCRIPTOR" "$1" early; "$1" plain ;;
monitored) exec $PYTHON -c 'import os, subprocess, sys
monitor = subprocess.Popen([sys.executable, "-c", sys.argv[2], "go", "victim"])
subprocess.run([sys.argv[1], "held"], close_fds=False)
monitor.terminate(); monitor.wait(); open("log", "w").write("done\n")' "$1" "$STEP" ;;
abrupt) "$1" held abrupt; echo done >>log ;;
nested) "$1" plain; "$3" run -n 2 --protection off --job inner -- "$1" plain && echo done >>log ;;
early) "$1" early victim; echo "ended with $?" >>log ;;
preparing) $PYTHON -c "$STEP" go victim; echo "ended with $?"; "$1" plain ;;
finishing) "$1" plain; $PYTHON -c "$STEP" go victim; echo "ended with $?" >>log ;;
finishing-later) "$1" held; $PYTHON -c "$STEP" go victim; echo "ended with $?" >>log ;;
command) sh -c 'echo under way; until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; echo whole >made' victim; "$1" plain ;;
limited) date +%N; (ulimit -t 1; exec awk 'BEGIN { while (1); }'); echo "ended with $?"; "$1" plain ;;
raising) date +%N; $PYTHON -c 'import signal; signal.raise_signal(15)'; echo "ended with $?"; "$1" plain ;;
early-limited) ulimit -t 3600; "$1" early victim; echo "ended with $?" >>log ;;
helpers) kill_helpers; "$1" plain; kill_helpers; echo done >>log ;;
neighbours)
    if mkdir first 2>/dev/null; then
        $PYTHON -c "$IDLE" >idle & echo $! >pid; wait
    else
        until [ -s idle ] && [ -s pid ] || [ ! -e job ]; do sleep 0.1; done; kill -9 "$(<pid)"
    fi 2>/dev/null
    "$1" plain ;;
unwatched) exec env -u LD_PRELOAD sh -c '"$1" closing victim; true' - "$1" ;;
peeking) exec $PYTHON -c 'import os, sys
os.waitid(os.P_PID, os.spawnl(os.P_NOWAIT, sys.argv[1], "struck", "closing", "victim"), os.WEXITED)' "$1" ;;
beside-busy)
    $PYTHON -c "$BUSY" busy.$$ done.$$ &
    until [ -e busy.$$ ] || [ ! -e job ]; do sleep 0.1; done
    "$1" plain; : >done.$$; wait ;;
beside-starting) { sleep 1; "$1" plain; } | $PYTHON -c 'import sys; sys.stdin.read()' ;;
early-unwatched) exec env -u LD_PRELOAD sh -c '"$1" early victim; true' - "$1" ;;
early-peeking) exec $PYTHON -c 'import os, sys
os.waitid(os.P_PID, os.spawnl(os.P_NOWAIT, sys.argv[1], "struck", "early", "victim"), os.WEXITED)' "$1" ;;
early-beside) "$1" early victim & env -u LD_PRELOAD /bin/true; echo beside; wait $!; true ;;
early-of-two) if mkdir first 2>/dev/null; then "$1" early victim; else "$1" plain; fi; true ;;
unloaded) sh -c 'echo under way; until [ -e go ] || [ ! -e job ]; do sleep 0.1; done; exec "$0" plain' "$1" victim; true ;;
background) ($PYTHON -c "$STEP" go victim; true) & "$1" held; wait ;;
twice) "$1" plain; mkdir first 2>/dev/null && "$1" plain; true ;;
esac
