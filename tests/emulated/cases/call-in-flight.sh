# A link is cut while three ranks have a write in flight, and heals while the job runs. One write has been written over by
# then, one has later records beside it, and one is an append.
# The client must still know the file's length as it appends. If it has to ask, that is the case nfs/late-append-lands-at-the-new-end.

versions=(3) computer=(-m 4 -o acregmin=600,acregmax=600)

prepare() { compile ../cases/nfs/{steps,holder} && cp "$repository/tests/cases/nfs/in-flight.sh" "$built"; }

check() {
    . "$built/in-flight.sh"
    printf '%s\n' m0:1 m1:3 'm2:3 spare' 'm3:3 spare' >/export/hosts
    on login 'mkdir signs; printf .... >file2'
    cat >/export/list <<-END
		1 open 1 file1 rwc; 2 open 1 file2 rw; 3 open 1 file3 wca; !0 write 1 a
		* await ready; !0 write 1 b; !0 write 1 c; 1 pwrite 1 1 X; !0 close 1; * await go
	END
    start first 'regrow run -k 2 --hosts hosts --failure-timeout 20s --checkpoint-every 5m --job job -- steps list'
    until_said '^awaiting ready'
    cut_in_call file
    until_said '^awaiting go'
    heal
    # A read that moved the time of last access would forbid the repair.
    until [ "$(dd if=/export/file1 iflag=noatime status=none)" = abc ]; do sleep 1; done
    on login 'touch signs/go'
    finish
    paste /export/file{1,2,3}
    [ "$(paste /export/file{1,2,3})" = $'aXc\tabc.\tabc' ]
}
