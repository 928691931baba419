# Lanes run over libfabric's verbs provider, on the kernel's software RoCE. A machine is lost, and its ranks get tunnels again.
# That driver knows only the first network namespace, so the machines are daemons on the server.

versions=(4.2) computer=(-m 1 -c 3 -g 3 -t 1200) is_long=1

prepare() {
    [ -d /etc/libibverbs.d ] || skip 'libibverbs has no drivers here'
    cp -r /etc/libibverbs.d "$built" && compile lanes
}

packets() { cat /sys/class/infiniband/rxe0/ports/1/hw_counters/rcvd_pkts; }
ranks_with_tunnels() { grep -sl regrow-tunnel /proc/[0-9]*/maps | xargs -r grep -sl libmpi | wc -l || :; }

# Waits until all four ranks have tunnels, and the adapter has then received another 5,000 packets.
until_all_use_verbs() {
    until (($(ranks_with_tunnels) == 4)); do
        kill -0 "$started" && sleep 2 || return
    done
    local enough=$(($(packets) + 5000))
    until (($(packets) > enough)); do kill -0 "$started" && sleep 1 || return; done
}

check() {
    cp -r "$built/libibverbs.d" /etc
    for module in $(</tools/rdma/order); do /guest/busybox insmod "/tools/rdma/$module"; done
    rdma link add rxe0 type rxe netdev switch
    # The driver's queues are smaller than those that the provider would ask for.
    export FI_PROVIDER=verbs FI_VERBS_IFACE=switch FI_UNIVERSE_SIZE=8 FI_OFI_RXM_{TX,RX}_SIZE=128 FI_OFI_RXM_MSG_{TX,RX}_SIZE=32

    cd /tmp
    trap 'cp /tmp/job/logs/*.log /out' EXIT
    log=/out/job.log
    regrow run -n 4 --machines 2 --spares 2 -k 2 --fabric ofi $patient --checkpoint-every 10s --job job -- lanes mesh 20000 >"$log" 2>&1 &
    started=$!
    until_all_use_verbs
    grep -q 'provider verbs' job/logs/m0.log
    kill -KILL -- "-$(pgrep -of -- "node .* --name m1")"
    until_said recovered
    until_all_use_verbs
    touch stop
    finish
    until_said '^PASS'
}
