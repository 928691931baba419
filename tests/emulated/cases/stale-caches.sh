# Two machines take turns with files that the other has cached: by ranks' calls, mappings, appends and children.
# Each sees what the server has, and erases nothing. No machine is lost, since it makes no difference why a client is stale.

computer=(-o actimeo=600)

prepare() { compile ../cases/nfs/steps; }

check() {
    printf '%s\n' m0:1 m1:1 'm2:1 spare' >/export/hosts
    on login 'echo .... >page; echo .... >mapped; echo .... >printed; mkdir out; echo old >out/restart'
    cat >/export/list <<-END
		* open 1 page rw; * pread 1 0 4; 0 pwrite 1 0 a; 1 pwrite 1 1 b; 0 pwrite 1 2 c; 1 pread 1 0 4
		* open 2 mapped rw; 1 map 2 4 keep; 0 pwrite 2 0 m; 1 pwrite 2 1 n; 1 map 2 4 keep; 0 pwrite 2 2 o; 1 map 2 4
		* open 3 log rwca; 0 write 3 a; 1 pread 3 0 4; 1 write 3 b; 0 write 3 c; 1 add log d; 0 pread 3 0 4
		* open 4 printed rw; 1 run cat printed; 0 pwrite 4 0 p; 1 run cp printed copy; 0 pwrite 4 1 q; 1 run echo r >>printed
		1 show out/restart; 1 look out/new; 0 rename out older; 0 mkdir out; 0 put out/new x; 1 show out/new; 1 put out/restart new
		1 size log; 0 add log e; 1 cut log 5
	END
    start first "regrow run -k 2 --hosts hosts $patient --job job -- steps list"
    finish
    until_said '^rank (1 pread 1: abc\.|1 map 2: mno\.|0 pread 3: abcd|1 show out/new: x/)$' 4
    [ "$(cd /export && cat page mapped log copy printed {older,out}/restart | xargs)" = 'abc. mno. abcd p... pq.. r old new' ]

    # Three ranks of one machine append at once, under the name of the last job's directory.
    on login 'mv job job.old'
    printf '%s\n' m0:3 'm1:3 spare' 'm2:3 spare' >/export/hosts
    (echo '* open 1 common wca' && printf '* write 1 x\n%.0s' $(seq 40)) >/export/list
    start second "regrow run -k 2 --hosts hosts $patient --job job -- steps list"
    finish
    (($(wc -c </export/common) == 120))
}
