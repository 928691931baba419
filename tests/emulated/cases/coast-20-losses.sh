# The coastal example loses the machine that writes its files 20 times, to a power cut, and each comes back rebooted as a spare.
# It spends nearly all its time in calls to the server here. It ends with no doubt, and with the files of a run that was not disturbed.

computer=(-m 4 -c 3 -t 3000) is_long=1

prepare() { make -s -C "$repository/examples/coast" MPIFORT="$build/bin/mpifort" OUT="$built"; }

check() {
    printf '%s\n' m0:1 m1:1 'm2:1 spare' 'm3:1 spare' >/export/hosts
    start first "regrow run -k 2 --hosts hosts --failure-timeout 10s --checkpoint-every 10s --job job --" \
        'coast --cells 16 --until stop --history disturbed'
    until_said '^hour' 2
    local writer=m0 loss hours
    for loss in {1..20}; do
        sleep "0.$((loss * 7 % 10))"
        power_off $writer
        until_said 'recovered: rank 0' $loss
        power_on $writer
        on $writer "regrow node job --name $writer" >"/out/return-$loss.log" 2>&1 &
        until_said 'joined' $loss
        until_said_again '^hour' 1
        writer=$(grep -oP 'restarting rank 0 on \Km\d' "$log" | tail -n 1)
    done
    on login touch stop
    finish

    hours=$(grep -c '^hour' "$log")
    cd /var/tmp
    regrow run -n 1 --protection off -- coast --cells 16 --tides $((hours / 12)) --history calm >/out/calm.log 2>&1
    diff <(grep -E '^(hour|RESULT)' /out/calm.log) <(grep -E '^(hour|RESULT)' "$log")
    diff --recursive calm /export/disturbed
}
