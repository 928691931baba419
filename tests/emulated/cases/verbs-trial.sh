# The command that sites are given for their own adapters passes on software RoCE.

versions=(4.2) computer=(-m 4 -c 3 -g 4 -t 1500) is_long=1

check() {
    rdma link add rxe0 type rxe netdev switch
    chmod 666 /dev/infiniband/uverbs0
    printf '%s\n' m0:3 m1:3 m2:2 'm3:3 spare' >/export/hosts
    start trial "PATIENCE=400 REPEATS=20 $(dirname "${BASH_SOURCE[0]}")/../../try-verbs $build --hosts hosts -k 2 $patient"
    finish
    until_said 'every message was right'
}
