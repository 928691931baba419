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
noted) trap ': >noted' USR1; "$@" & wait; wait; echo done >>log ;;
guarded)
    [ -d work ] || mkdir work
    [ -L work/link ] || ln -s .. work/link
    [ -f work/copy ] || cp "$0" work/copy
    [ -d again ] || cp -r work again
    rm -f work/out
    names=(work/*)
    exec 3>work/out
    echo waiting; await go; "$@"; echo "${names[@]}" >&3
    ;;
temporary) export WORK=$(mktemp -d work.XXXXXX); echo waiting; await go; "$@" ;;
touched) touch grid; [ -s grid ] || { echo north; await go; echo south; } >grid; exec "$@" ;;
halves) [ -e grid ] || { echo north; await go; echo south; } >grid; exec "$@" ;;
# Only the rank that starts on m2 and moves to m3 makes the file.
moved) [ -e grid ] || ! grep -qzx 'm[23]' /proc/$PPID/cmdline || { echo north; await go; echo south; } >grid; exec "$@" ;;
chosen) [ -e newer ] && it=new || it=old; ln -s $it input; echo waiting; await go; "$@"; echo $it >used ;;
peeking) exec 3>notes; [ -s notes ] && it=full || it=empty; echo note >&3; echo waiting; await go; "$@"; echo $it >seen ;;
rereading) echo deep >input; it=$(<input); echo deep >input; echo waiting; await go; "$@"; echo $it >seen ;;
updating) exec 3<>notes; read -r it <&3; echo note >&3; echo waiting; await go; "$@" ;;
relaying) trap 'kill $!' TERM; "$@" & wait; wait; echo done >>log ;;
warned) trap 'kill $!' USR1 USR2 CONT TSTP PWR ABRT; "$@" & wait; wait; echo done >>log ;;
warned-failing) trap 'kill $!' USR1; "$@" & wait; wait; exit 99 ;;
lingering) "$@"; touch ended; await go; echo line >log ;;
# A shell that exited before it had seen the program die would end the job with its own code. A wait would end the trap's mark.
cleaning) trap 'touch cleaned; kill -KILL $!; for ((SECONDS = 0; SECONDS < 120; )); do :; done; exit 1' TERM; "$@" & wait ;;
exec-timed) exec timeout 1h "$@" ;;
logging) echo begun; exec 3>notes; [ -f notes ] && echo note >&3; echo waiting; await go; exec "$@" ;;
measuring)
    sleep 0.1; mkdir -p stamp; touch stamp; sleep 0.1
    exec 3>notes
    seen=$(stat -c %s notes); [ notes -nt stamp ] && seen+=' newer'
    echo one >&3; seen+=" $(stat -c %s notes) $(find notes -printf %s)"
    echo two >&3; seen+=" $(stat -c %s notes)"
    echo waiting; await go; "$@"; echo "$seen" >seen
    ;;
asking-by-number)
    exec 3>notes
    seen="$(stat -c %s - <&3) $(stat -L -c %s /proc/self/fd/3)"; [ -s /dev/fd/3 ] && seen+=' full'
    echo one >&3; echo waiting; await go; "$@"; echo "$seen" >seen
    ;;
reopening) exec 3>notes; seen=$(wc -c </dev/fd/3); echo one >&3; echo waiting; await go; "$@"; echo "$seen" >seen ;;
ordering)
    exec 3>a; sleep 0.1; mkdir b; sleep 0.1; echo one >c; sleep 0.1; mkdir d f; sleep 0.1; : >e; sleep 0.1
    : >f/entry; sleep 0.1; ln -s nowhere g; seen=$(ls -dtr a b c d e f g)
    echo one >&3; echo waiting; await go; "$@"; echo $seen >seen
    ;;
stamping*)
    echo one >input; sleep 0.1; exec 3>stamp; [ $2 = stamping ] || flock 3
    echo waiting; await go; "$@"; find input -newer stamp >seen
    ;;
mixed*)
    exec 3>notes; echo one >&3; python3 -c 'print("two", file=open("notes", "a"))'
    [ "$2 $(stat -c %s notes)" != "mixed-quitting 4" ] || exit 0
    echo waiting; await go; exec "$@"
    ;;
python-printing) { echo one; python3 -c 'print("two")'; } >notes; exec 3>log; python3 -c 'print("first")' >&3
    echo waiting; await go; "$@"; echo last >&3 ;;
python-reading) printf 'one\ntwo\n' >input; { python3 -c 'import os; os.read(0, 4)'; read -r it; } <input
    echo waiting; await go; "$@"; echo $it >seen ;;
python-driving)
    python3 -c 'import os, sys; os.system(sys.argv[1]); os.write(3, b"two\n")' 3>notes \
        'echo one >&3; echo waiting; until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.1; done'
    exec "$@" ;;
# `python3` may be a script, which would take long and start the two at different times.
python-pairs) python=$(python3 -c 'import sys; print(sys.executable)')
    for _ in 1 2 3 4 5 6 7 8; do "$python" -Sc 'print(1)' | "$python" -Sc 'input()'; done; exec "$@" ;;
# Replay skips the first Python's waiting. With `again`, the shell is sure to be the slower.
python-beside*)
    await ready; exec 3<input
    python3 -c 'import os, sys, time
print("first", flush=True)
while not os.path.exists("more") and os.path.exists("job"): time.sleep(0.1)
os.read(3, 4)' &
    await second; [ ! -e again ] || wait
    if [ $2 = python-beside-shell ]; then read -r it <&3; else python3 -c 'print("a", file=open("log", "a"))'; fi
    echo second; wait; echo waiting; await go; "$@"; echo $it >seen
    ;;
# The first Python has gone, and still has the rank's place, when the second starts. With `again` it gives that up.
python-after-python)
    python3 -c 'import os, time
print("first", flush=True)
while not os.path.exists("again") and os.path.exists("job"): time.sleep(0.1)' &
    await second; [ -e again ] || kill -KILL $!; wait 2>/dev/null
    python3 -c 'print("a", file=open("log", "a"))'; echo second; echo waiting; await go; "$@"
    ;;
# The first Python turns into another program, and keeps the rank's place.
python-turning) python3 -c 'import os; os.execv("/bin/true", ["true"])'
    python3 -c 'print("a", file=open("log", "w"))'; echo waiting; await go; exec "$@" ;;
# The first to start is the rank. With `again`, that is the other.
python-overtaken)
    one() { python3 -c 'import os, time
print("first", flush=True)
while not os.path.exists("more") and os.path.exists("job"): time.sleep(0.1)'; }
    if [ -e again ]; then python3 -c pass; one; else one & await second; python3 -c pass; fi
    echo second; wait; echo waiting; await go; "$@"
    ;;
# The Python is still waiting when the rank fails, and so has no receipt for its read.
python-about-to-read)
    await ready; exec 3<input
    python3 -c 'import os, time
print("first", flush=True)
while not os.path.exists("more") and os.path.exists("job"): time.sleep(0.1)
os.mkdir("woken")
while not os.path.exists("go") and os.path.exists("job"): time.sleep(0.1)
os.read(3, 4)' &
    await second; [ ! -e again ] || wait
    read -r it <&3; echo second; await woken; echo waiting; wait; "$@"; echo $it >seen
    ;;
# The Python has ended when the shell reads. `again` stands for a run in which the shell is the quicker.
python-reading-first)
    await ready; exec 3<input
    [ ! -e again ] || read -r it <&3
    python3 -c 'import os; os.read(3, 4)'
    [ -e again ] || read -r it <&3
    echo first; await second; echo second; echo waiting; await go; "$@"; echo $it >seen
    ;;
# The shell opens the Python's input for itself. With `-too`, it then reads through the Python's descriptor as well.
python-same-input*)
    await ready; exec 3<input
    python3 -c 'import os, time
print("first", flush=True)
while not os.path.exists("more") and os.path.exists("job"): time.sleep(0.1)
os.read(3, 4)' &
    await second; [ ! -e again ] || wait
    read -r it <input; [ $2 = python-same-input ] || read -r it <&3
    echo second; wait; echo waiting; await go; "$@"; echo $it >seen
    ;;
# This Python has the shell's input, and leaves it alone.
python-not-reading)
    await ready; exec <input
    python3 -c 'import os, time
print("first", flush=True)
while not os.path.exists("more") and os.path.exists("job"): time.sleep(0.1)' <&0 &
    await second; [ ! -e again ] || wait
    read -r it; echo second; wait; echo waiting; await go; "$@"; echo $it >seen
    ;;
counting) { seq 300000; wc -l "$0"; stat -c %s "$0"; } >notes; echo waiting; await go; exec "$@" ;;
asking-the-kind) exec 3>notes; echo one >&3; [ -p /dev/fd/3 ] || python3 -c 'print("two")' >&3
    seen=$(stat -c %s notes); echo three >&3; echo waiting; await go; "$@"; echo $seen >seen ;;
seeking) exec 3>notes; seen=$(perl -e 'open F, ">&=3"; print 0 + sysseek F, 0, 2; sysseek F, 0, 0')
    echo one >&3; echo waiting; await go; "$@"; echo $seen >seen ;;
seeking-to-append) exec 3>notes; seen=$(perl -e 'open F, ">>notes"; print 0 + sysseek F, 0, 2')
    echo one >&3; echo waiting; await go; "$@"; echo $seen >seen ;;
seeking-by-a-link) exec 3>notes; echo a >&3; ln notes other; seen=$(perl -e 'open F, ">>other"; print 0 + sysseek F, 0, 2')
    echo one >&3; echo waiting; await go; "$@"; echo $seen >seen ;;
seeking-in-a-long-log) exec 3>notes; seen=$(perl -e 'open F, ">>notes"; print 0 + sysseek F, 0, 2')
    seq 300000 >&3; echo waiting; await go; "$@"; echo $seen >seen ;;
opening-a-long-log) exec 3>notes; perl -e 'open F, ">>notes"'; seq 300000 >&3; echo waiting; await go; exec "$@" ;;
asking-of-a-long-log) { seq 300000; [ -p /dev/stdout ] || echo file; } >notes; echo waiting; await go; exec "$@" ;;
ordering-more) echo one >a; sleep 0.1; : >>b; sleep 0.1; mkdir c; seen=$(ls -dtr a b)
    [ . -nt a ] && seen+=' .'; echo waiting; await go; "$@"; echo $seen $(ls -dtr a b) >seen ;;
editing) echo old >input; sed -i s/old/new/ input; echo waiting; await go; exec "$@" ;;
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
doubled) : >input; ln input link; echo waiting; await go; exec "$@" ;;
numbered) n=1; until mkdir run.$n 2>/dev/null; do n=$((n + 1)); done; echo waiting; await go; "$@"; echo done >run.$n/state ;;
emptied) python3 -c pass; echo waiting; await go; "$1" steps >out ;;
quick | busy) "$@"; sleep 1; echo done >>log ;;
relinked) for it in true false; do ln -sf "$(type -P $it)" tool; ./tool; echo $? >>log; done; exec "$@" ;;
# To run `sleep` it would have to ask the daemon, which the test pauses.
late) touch waiting; until [ -e go ] || [ ! -e "$PWD" ]; do :; done; echo late >>log; exec "$@" ;;
limited) ulimit -f 0; mkdir made; "$@"; mkdir made/too ;;
# The system call lets any process trace this one.
frozen)
    exec perl -e 'syscall 157, 0x59616d61, -1; open W, ">waiting"; close W; select undef, undef, undef, 0.01 until -e "go" || !-e "job";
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
