# A link is cut while a write is in flight, and the job writes over those bytes. It remembers that through a second failure, a stop
# and a resume, and fences the file as it ends. One with a second name cannot be fenced, which leaves a doubt that names the machine
# and the file. A write that nothing has overtaken leaves none.

computer=(-m 4) is_long=1

prepare() { compile ../cases/nfs/{steps,holder} && cp "$repository/tests/cases/nfs/in-flight.sh" "$built"; }

check() {
    . "$built/in-flight.sh"
    printf '%s\n' m0:1 m1:3 'm2:3 spare' 'm3:3 spare' >/export/hosts
    on login 'mkdir signs; touch file1; ln file1 second-name'
    echo '!0 open 1 file% rwc; * await ready; !0 write 1 a; !0 write 1 b; 1 pwrite 1 0 X; 3 pwrite 1 0 X; !0 close 1; * await go' >/export/list
    start first 'regrow run -k 2 --hosts hosts --failure-timeout 20s --job job -- steps list'
    until_said '^awaiting ready'
    cut_in_call file
    until_said '^awaiting go'
    on login 'regrow kill job --rank 1'
    until_said 'recovered: rank 1'
    stop job
    printf '%s\n' m3:2 m2:1 m0:1 >/export/hosts
    on login 'touch signs/go'
    start resumed 'regrow resume job --hosts hosts'
    finish 1
    until_said 'm1 was changing /nfs/file1.*Switch that machine off before'
    (($(times_said 'file[23]') == 0))
    heal
    until [ "$(cat /export/file1)" = ab ]; do sleep 1; done
    sleep 3
    [ "$(cat /export/file{2,3})" = abXb ]
}
