# The machine of a rank that holds a lock is lost, and NFS 3 keeps that lock for good. The ranks go on counting under it,
# and do so after a resume too.

versions=(3) computer=(-m 5)

prepare() { compile tallies; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' >/export/hosts
    start first "regrow run -k 2 --hosts hosts $patient --job job -- tallies"
    until_said '^holding'
    power_off m1
    on m0 touch go
    until_said 'that a lost machine still has'
    until_said '^round' 2
    stop job

    printf '%s\n' m2:1 m3:1 m4:1 >/export/hosts
    start resumed 'regrow resume job --hosts hosts'
    until_said '^round'
    on m2 touch stop
    finish
    until_said '^PASS'
}
