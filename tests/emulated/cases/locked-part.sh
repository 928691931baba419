# A rank holds a lock on one byte across a stop. Another rank has written beside it, which the holder's machine has not
# noticed. The resumed job does not take that for an outsider's change.

versions=(3) computer=(-m 3)

prepare() { compile locked_part; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 >/export/hosts
    on m2 'echo ab >parts'
    start first "regrow run -k 2 --hosts hosts $patient --job job -- locked_part"
    until_said '^written'
    stop job

    on m0 touch stop
    start resumed 'regrow resume job --hosts hosts'
    finish
    until_said '^PASS'
}
