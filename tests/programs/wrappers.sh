#!/bin/bash
# Starts the program in the way that its argument says. Whatever waits here ends with the test's directory.
await() { until [ -e "$1" ] || [ ! -e "$PWD" ]; do sleep 0.1; done; }
case $2 in
substituted) exec > >(await more; tee log); "$@"; echo last ;;
private) exec 3>notes; "$@" 3>&-; echo last >&3 ;;
looking) "$@"; for how in stat access open list; do "$1" beside $how; done ;;
commanding) "$@"; sh -c "$(<command)" "$1" ;;
reading) exec 3<input; "$@" 3<&-; cat <&3 ;;
terminated) trap 'touch stop' TERM; "$@" & wait; wait ;;
trapped) trap 'echo done >>log' EXIT; "$@" ;;
nested) sh -c '"$@"; exit 0' - "$@"; echo done >>log ;;
asked) trap 'touch stop' USR1; "$@" & wait; wait; echo done >>log ;;
both) trap 'touch stop' USR1; trap 'echo done >>log' EXIT; "$@" & wait; wait ;;
waiting) echo waiting; await go; "$@" ;;
relaying) trap 'kill $!' TERM; "$@" & wait; wait; echo done >>log ;;
warned) trap 'kill $!' USR1 USR2 CONT TSTP PWR ABRT; "$@" & wait; wait; echo done >>log ;;
warned-failing) trap 'kill $!' USR1; "$@" & wait; wait; exit 99 ;;
lingering) "$@"; touch ended; await go; echo line >log ;;
# A shell that exited before it had seen the program die would end the job with its own code.
cleaning) trap 'touch cleaned; kill -KILL $!; for ((SECONDS = 0; SECONDS < 120; )); do :; done; exit 1' TERM; "$@" & wait ;;
exec-timed) exec timeout 1h "$@" ;;
# `python3` may be a script, which would take long and start the two at different times.
python-pairs) python=$(python3 -c 'import sys; print(sys.executable)')
    for _ in 1 2 3 4 5 6 7 8; do "$python" -Sc 'print(1)' | "$python" -Sc 'input()'; done; exec "$@" ;;
timed) timeout 1h "$@"; exit $? ;;
timed-shell) timeout 1h bash -c 'trap "touch cleaned" EXIT; "$@"' - "$@"; exit $? ;;
timed-hard) exec timeout -s KILL 1h "$@" ;;
watched-by-rank) "$@" && { await asked; echo part >part; }; true ;;
watched-unseen)
    if "$@"; then
        await asked; echo part >part
    else
        env -u LD_PRELOAD sh -c 'kill -0 "$(cat pid)" 2>/dev/null && touch found; touch asked'
    fi
    ;;
watched-unseen-to-its-end)
    if "$@"; then
        await asking; sleep 1; echo part >part
    else
        env -u LD_PRELOAD sh -c 'touch asking; while kill -0 "$(cat pid)" 2>/dev/null; do sleep 0.1; done; cat part >all; true'
    fi
    ;;
watched-unseen-in-proc)
    if "$@"; then
        await asked
    else
        env -u LD_PRELOAD sh -c 'grep -qs . "/proc/$(cat pid)/cmdline" && touch found; touch asked'
    fi
    ;;
census) "$@"; cat /proc/[0-9]*/stat >/dev/null 2>&1; touch counted ;;
signals-parent) trap : USR1; "$@"; true ;;
quick | busy) "$@"; sleep 1; echo done >>log ;;
relinked) for it in true false; do ln -sf "$(type -P $it)" tool; ./tool; echo $? >>log; done; exec "$@" ;;
# To run `sleep` it would have to ask the daemon, which the test pauses.
late) touch waiting; until [ -e go ] || [ ! -e "$PWD" ]; do :; done; echo late >>log; exec "$@" ;;
limited) ulimit -f 0; mkdir made; "$@"; mkdir made/too ;;
# The system call lets any process trace this one. To empty the log is its first change.
frozen)
    exec perl -e 'syscall 157, 0x59616d61, -1; syswrite STDOUT, "waiting\n"; select undef, undef, undef, 0.01 until -e "go" || !-e "job";
        open L, ">log"; close L; exec @ARGV' "$@"
    ;;
watched)
    if "$@"; then
        await asking; sleep 1; echo part >part
    else
        if [ -e looks ]; then [ -d "/proc/$(<pid)" ]; fi
        touch asking
        while kill -0 "$(<pid)" 2>/dev/null; do sleep 0.1; done
        cat part >all || true
    fi
    ;;
esac
