# A link is cut while two ranks have a rename in flight, and heals while the job runs. Rank 2 has rotated its file again by then,
# which is harmless. Rank 1 is half way through that, and the late rename takes its new file away. The job must notice.

versions=(3) computer=(-m 4) is_long=1

prepare() { compile ../cases/nfs/{steps,holder} && cp "$repository/tests/cases/nfs/in-flight.sh" "$built"; }

check() {
    . "$built/in-flight.sh"
    printf '%s\n' m0:1 m1:2 'm2:2 spare' 'm3:2 spare' >/export/hosts
    on login 'mkdir signs 1 2'
    echo '!0 put %/new a; * await ready; !0 rename %/new %/restart; !0 put %/new b; 2 rename 2/new 2/restart; * await go' >/export/list
    start first 'regrow run -k 2 --hosts hosts --failure-timeout 20s --checkpoint-every 5m --job job -- steps list'
    until_said '^awaiting ready'
    cut_in_call rename
    until_said '^awaiting go'
    heal
    while [ -e /export/1/new ]; do sleep 1; done
    on login 'touch signs/go'
    finish 70
    until_said '/nfs/1/new has finished that after it was replaced'
    (($(times_said '(halted|may be wrong).*/nfs/2/') == 0))
}
