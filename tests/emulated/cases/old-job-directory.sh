# NFS 3 takes no extended attributes. A resume still stamps the working directory, and so an earlier job directory is refused.

versions=(3) computer=(-m 3)

prepare() { compile errands; }

check() {
    on login 'echo 0 >series; echo true >errand.0'
    start first "regrow run -n 1 -k 2 --host-list m0,m1,m2 $patient --job job -- errands"
    until_said '^done 0'
    stop job
    on login 'cp -a job snapshot; ln -f job/undo/token snapshot/undo/token; echo "echo 1 >>series" >errand.1'
    start resumed 'regrow resume job'
    until_said '^done 1'
    stop job
    on login 'rm -r job; mv snapshot job'
    start refused 'regrow resume job --check'
    finish 2
    grep -q 'series has changed' "$log"
}
