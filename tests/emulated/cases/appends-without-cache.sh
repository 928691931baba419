# On a mount that caches no attributes, rank 0 appends lines to a log, while a shell on the same machine appends there too.
# One client keeps appends apart, so each line must stay whole.

versions=(3) computer=(-o acregmin=0,acregmax=0) is_long=1

prepare() { compile ../cases/nfs/steps; }

check() {
    local line
    line=$(printf %0400d 1)
    printf '%s\n' m{0..2}:1 >/export/hosts
    { echo '0 open 1 log wca'; for _ in {1..150}; do echo "0 write 1 $line"; done; } >/export/list
    on m0 'until [ -e done ]; do printf ., >>log; done' &
    start first "regrow run -k 2 --hosts hosts $patient --job job -- steps list"
    finish
    touch /export/done
    sleep 2
    (($(grep -o "$line" /export/log | wc -l) == 150))
}
