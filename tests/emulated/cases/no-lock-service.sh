# While a machine's lock service is down, each of its locks on NFS 3 fails with ENOLCK. A job still runs, and is
# stopped and resumed.

versions=(3) computer=(-m 4)

prepare() { compile moving; }

check() {
    # A client cannot take its first lock without its port mapper and status monitor.
    from=m3
    for process in $(ip netns pids $from); do
        [[ $(<"/proc/$process/comm") != rpc* ]] || kill "$process"
    done
    on $from 'flock probe true 2>&1 || :' | grep 'No locks available'
    on login mkdir here there
    start first "regrow run -n 2 -k 2 --host-list m0,m1,m2 $patient --job job -- moving 1+"
    until_said '^round'
    stop job
    on m0 touch stop
    start resumed 'regrow resume job'
    finish
    grep -q '^PASS' "$log"
}
