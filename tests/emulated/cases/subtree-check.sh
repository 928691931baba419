# On an export with subtree_check, a file's handle changes when it is moved to another directory. A successor and a
# resume still know the file.

computer=(-e subtree_check)

prepare() { compile moving; }

check() {
    printf '%s\n' m0:1 m1:1 'm2:1 spare' >/export/hosts
    on login mkdir here there
    start first "regrow run -k 2 --hosts hosts $patient --checkpoint-every 2s --archive-every 1h --job job -- moving 1+"
    until_said '^round' 3
    stop job
    # All that this leg does has to be taken back.
    start second 'regrow resume job'
    until_said '^round' 3
    on login 'regrow kill job --machine m1'
    until_said 'recovered'
    until_said_again '^round' 3
    interrupt
    start third 'regrow resume job'
    until_said '^round' 2
    on m0 touch stop
    finish
    grep -q 'put back' "$log"
    rounds=$(sed -n 's/^held for //p' "$log")
    for rank in 0 1; do cat /export/*here/$rank | cmp - <(seq "$rounds"); done
}
