# A lost machine's rank and its command have read files that another rank then rewrites. That does not wait for the server's lease.

versions=(4.2) computer=(-m 4) is_long=1

prepare() { compile ../cases/nfs/steps; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' >/export/hosts
    on login 'mkdir signs; for name in closed open childs; do echo old >$name; done'
    cat >/export/list <<-END
		1 show closed; 1 open 1 open rw; 1 pread 1 0 3; 1 run cat childs; * await go
		0 put closed new; 0 put open new; 0 put childs new
	END
    start job 'regrow run -k 2 --hosts hosts --failure-timeout 15s --job job -- steps list'
    until_said '^awaiting go'
    awk '$2 == "DELEG" { split($6, id, ":"); print id[3] }' /proc/locks | xargs -rn1 find /export -inum | sort -u | tee /tmp/delegated
    (($(grep -cE '^/export/(closed|open|childs)' /tmp/delegated || :) == 0))
    power_off m1
    until_said 'recovered'
    on login 'touch signs/go'
    finish
    (($(times_said 'waits for a file server') == 0))
}
