# Plain writes to shared pages that are safe on NFS under any MPI stay so through archives, failures and a resume.

computer=(-m 4) is_long=1

prepare() { compile neighbours; }

check() {
    on login 'truncate -s 192 unread direct synced locked'
    outlast_faults neighbours
}
