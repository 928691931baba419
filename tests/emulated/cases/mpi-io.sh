# MPI-IO is consistent between clients of NFS, with and without protection, and the server has the right bytes.

prepare() { compile consistency; }

check() {
    for protection in off on; do
        start "$protection" "mkdir $protection; cd $protection;" \
            "regrow run -n 3 -k 2 --host-list m0,m1,m2 $patient --protection $protection -- consistency 3"
        finish
        for round in 0 1 2; do seq -f %07g 36 | cmp - "/export/$protection/cells.$round"; done
    done
}
