# NFS leaves a deleted file one link while it is open. Its directory then takes no new file, so a successor makes it on its own disk.

versions=(3) is_long=1

prepare() { compile scratch_links; }

check() {
    printf '%s\n' m{0..2}:1 >/export/hosts
    on m1 'mkdir work; ln -s /nfs/work /var/tmp/work'
    start first "regrow run -k 2 --hosts hosts $patient --job job -- scratch_links"
    until_said '^links before: 1'
    on login 'touch stop.new; chmod a-w work .; regrow kill job --rank 1'
    until_said 'recovered'
    mv /export/stop{.new,}
    finish
    until_said '^links after: 1'
}
