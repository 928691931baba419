# Ranks whose bytes share pages keep each other's through kills, a lost machine, archives and a resume: by MPI-IO, and by
# the plain writes that are safe on NFS under any MPI.

computer=(-m 4) is_long=1

prepare() { compile consistency neighbours; }

more_rounds() { until_said_again '^round' 2; }

# The name is that of the program, the job directory and the log.
outlast_faults() {
    start "$1" "regrow run -k 2 --hosts hosts $patient --checkpoint-every 5s --archive-every 5s --job $1 -- $1 1+"
    until_said 'is written'
    more_rounds
    on login "regrow kill $1 --rank 1"
    until_said 'recovered'
    more_rounds
    stop "$1"
    start "$1-resumed" "regrow resume $1"
    more_rounds
    on login "regrow kill $1 --machine m2"
    until_said 'recovered'
    more_rounds
    on m0 touch stop
    finish
    on m0 rm stop
}

check() {
    printf '%s\n' m0:1 m1:1 m2:1 'm3:1 spare' >/export/hosts
    on login 'truncate -s 192 unread direct synced locked'
    outlast_faults neighbours
    outlast_faults consistency
    for cells in /export/cells.*; do seq -f %07g 36 | cmp - "$cells"; done
}
