# Another program has got a machine a delegation of a file. That machine is lost, and a rank rewrites the file. That waits for the
# server's lease, which is shown and counted.

versions=(4.2) computer=(-m 4) is_long=1

prepare() { compile tallies; }

check() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' >/export/hosts
    on login 'echo old >notice'
    start job "regrow run -k 2 --hosts hosts --failure-timeout 15s --job job -- tallies notice"
    until_said '^holding'
    on m1 'cat notice'
    power_off m1
    until_said 'recovered'
    on m0 touch go stop
    finish
    until_said 'rank 0 on m0 is stopped in a system call that waits for a file server'
    until_said 'of that was spent waiting for a file server'
}
