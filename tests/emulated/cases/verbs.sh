# The coastal example runs over software RoCE, as an ordinary user. It loses a rank, a machine that is switched off and one that is
# frozen, is stopped, goes on over TCP and then over verbs again, and leaves the same files as a run that was not disturbed.
#
# All machines share one adapter, since this kernel's driver knows only the first network namespace.

versions=(4.2) computer=(-m 5 -c 3 -g 3 -t 1200) is_long=1

prepare() { make -s -C "$repository/examples/coast" MPIFORT="$build/bin/mpifort" OUT="$built"; }

# until_over_verbs COUNT: waits until so many lanes go over verbs, and none over TCP.
until_over_verbs() {
    until on login 'regrow status job' | tee -a /out/status | grep -q "lanes between machines: $1 over verbs, 0 over TCP"; do
        [ -d "/proc/$started" ]
    done
    until_said_again '^hour' 1
}

disturb() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' 'm4:1 spare' >/export/hosts
    local options="-k 2 --hosts hosts $patient --checkpoint-every 5s --network verbs" program='coast --cells 16 --until stop --history disturbed'

    start refused "regrow run $options --job none -- $program"
    finish 2
    until_said 'cannot use --network verbs: libibverbs finds no adapter'

    rdma link add rxe0 type rxe netdev switch
    chmod 666 /dev/infiniband/uverbs0
    on login "regrow doctor $options -- $program" >/out/doctor.log 2>&1 || :
    grep 'a trial write through rxe0:1 has arrived' /out/doctor.log

    start first "regrow run $options --job job -- $program"
    until_said '^hour'
    until_over_verbs "$lanes"
    on login 'regrow kill job --rank 1'
    until_said 'recovered'
    until_over_verbs "$lanes"
    power_off m1
    until_said 'recovered' 2
    until_over_verbs "$lanes"
    local frozen
    frozen=$(ip netns pids m2 | grep -vxf /run/machines/m2)
    kill -STOP $frozen
    until_said 'recovered' 3
    until_over_verbs "$lanes"
    kill -CONT $frozen
    until_said_again '^hour' 2
    stop job

    printf '%s\n' m0:1 m3:1 m4:1 >/export/hosts
    start second 'regrow resume job --hosts hosts --network tcp'
    until_said '^hour' 2
    on login 'regrow status job --json' | jq -e '[.machines[].verbs] | all(. == null)'
    stop job

    start third 'regrow resume job --hosts hosts --network verbs'
    until_said '^hour'
    until_over_verbs "$lanes"
    on m0 touch stop
    finish
}

check() {
    local lanes='[4-6]' hours
    disturb
    hours=$(cat /out/{first,second,third}.log | grep -c '^hour')
    cd /var/tmp
    regrow run -n 1 --protection off -- coast --cells 16 --tides $((hours / 12)) --history calm >/out/calm.log 2>&1
    diff <(grep -hE '^(hour|RESULT)' /out/calm.log) <(grep -hE '^(hour|RESULT)' /out/{first,second,third}.log)
    diff -r calm /export/disturbed
}
