# Cuts the link of m1 while its ranks, which run steps.c, have calls in flight. The cases of tests/emulated use this too.

# cut_in_call FILE: the job is awaiting `ready`. See holder.c for FILE.
cut_in_call() {
    local holders=() pid
    : >/tmp/holders
    for pid in $(ip netns pids m1); do
        if grep -qsx steps "/proc/$pid/comm"; then
            holder "$pid" "$1" >>/tmp/holders &
            holders+=($!)
        fi
    done
    ((${#holders[@]})) && until_holders_say watching "${holders[@]}" || return
    on login 'touch signs/ready'
    until_holders_say held "${holders[@]}" || return
    ip link set to-m1 down
    kill "${holders[@]}"
}

until_holders_say() {
    while (($(grep -c "$1" /tmp/holders || :) < $# - 1)); do kill -0 "${@:2}" && sleep 0.1 || return; done
}

heal() {
    ip link set to-m1 up
    on m1 'stat -f . >/dev/null; sync -f .'
    sleep 3
}

# reboot_m1 JOB: it has lost its power. Its client would still send what it has, so `login` takes its name and a new boot id,
# and starts a daemon.
reboot_m1() {
    local holder
    read -r holder </run/machines/login
    nsenter --target "$holder" --uts hostname m1
    on login "regrow node $1 --name m1-again --address login:7799 --rack again" >/out/rebooted.log 2>&1 &
    until grep -qs m1-again "$log"; do kill -0 $! && sleep 0.3 || return; done
}
