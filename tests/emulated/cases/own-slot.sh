# A rank is restarted beside another, whose machine has cached a file from before the rank wrote to it. It reads its own bytes.

versions=(4.2) computer=(-m 4)

prepare() { compile own_slot; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 m3:1 >/export/hosts
    on login 'echo ab >kept; echo ab >reopened'
    start first "regrow run -k 2 --hosts hosts $patient --job job -- own_slot"
    until_said '^written'
    on login 'regrow kill job --machine m1'
    until_said 'recovered'
    on m0 touch go
    finish
    until_said '^PASS'
}
