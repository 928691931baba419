# NFS keeps the lock of a console that collects a job's output while it is paused, and NFS 3 also once its machine is lost.
# Another console goes on, and each prints every line once.

versions=(3) computer=(-m 5)

prepare() { compile moving; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 >/export/hosts
    on login "mkdir here there; regrow init job -k 2 --hosts hosts $patient -- moving 1+"
    for machine in m0 m1 m2; do on "$machine" "regrow node job --name $machine" >"/out/$machine.log" 2>&1 & done
    from=m3 start paused 'regrow attach job'
    until_said '^round' 3
    paused=$started
    kill -STOP "$paused"

    collected=$(times_said '^round')
    from=m4 start lost 'regrow attach job'
    until_said '^round' $((collected + 20))
    power_off m4

    collected=$(times_said '^round')
    log=/out/paused.log started=$paused
    kill -CONT "$paused"
    until_said '^round' $((collected + 20))
    on m0 touch stop
    finish
    grep '^round' "$log" | cmp - <(seq -f 'round %g' "$(sed -n 's/^held for //p' "$log")")
}
