# The same as coast.sh with no spare: through a lost machine, a cut that heals, a drain, and a resume in another order.

. "$(dirname "${BASH_SOURCE[0]}")/coast.sh"
computer=(-m 5 -c 3 -t 1500)

disturb() {
    printf '%s\n' m{0..4}:1 >/export/hosts
    start first "regrow run -k 2 --hosts hosts $patient --checkpoint-every 20s --job job --" \
        'coast --cells 16 --until stop --history disturbed --writers all'
    until_said '^hour' 2
    ip link set to-m2 down
    until_said 'recovered'
    until_said_again '^hour' 1
    ip link set to-m2 up
    until_said 'm2 joined'
    until_said_again '^hour' 1
    power_off m1
    until_said 'recovered' 2
    until_said_again '^hour' 1
    on login 'regrow drain job m0'
    until_said_again '^hour' 1
    stop job

    printf '%s\n' m4:2 m0:1 m3:1 m2:1 >/export/hosts
    start resumed 'regrow resume job --hosts hosts'
    until_said '^hour'
    on m0 touch stop
    finish
}
