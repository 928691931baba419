# MPI-IO stays consistent between clients of NFS through archives, failures and a resume.

# Each machine has a processor. The daemons and the server fill two, and on a slow host they leave the ranks next to nothing.
computer=(-m 4 -c 4 -t 900)

prepare() { compile consistency; }

check() {
    outlast_faults consistency
    for cells in /export/cells.*; do seq -f %07g 36 | cmp - "$cells"; done
}
