//! The shared file systems that this machine has. One that has rebooted without some must not be given ranks unasked.

use crate::blocking::Blocking;
use std::collections::BTreeSet;
use std::path::Path;

const SHARED: &str =
    "nfs nfs4 lustre gpfs ceph beegfs panfs gfs2 ocfs2 cifs smb3 fuse.glusterfs fuse.ceph-fuse autofs";

/// A digest of the path of each.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn shared(_: &Blocking) -> BTreeSet<u32> {
    let table = std::fs::read("/proc/self/mounts").unwrap_or_default();
    shared_in(&String::from_utf8_lossy(&table)).iter().map(|path| crc32fast::hash(path.as_bytes())).collect()
}

/// The paths of those that are mounted now, and of any of FUSE.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn served(_: &Blocking) -> Vec<String> {
    let table = std::fs::read("/proc/self/mounts").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let is_served = |kind: &str| {
        kind != "autofs" && SHARED.split(' ').any(|it| it == kind) || kind.split('.').next() == Some("fuse")
    };
    let mounts = table.lines().filter_map(|line| line.split(' ').nth(1).zip(line.split(' ').nth(2)));
    mounts.filter(|(_, kind)| is_served(kind)).map(|(path, _)| path.replace(r"\040", " ")).collect()
}

fn shared_in(table: &str) -> Vec<&str> {
    let mounts = table.lines().filter_map(|line| line.split(' ').nth(1).zip(line.split(' ').nth(2)));
    let automatic =
        Vec::from_iter(mounts.clone().filter(|&(_, kind)| kind == "autofs").map(|(path, _)| path));
    // What is mounted on demand comes and goes, so its automounter stands for it.
    let is_lasting =
        |path: &str, kind| kind == "autofs" || !automatic.iter().any(|top| Path::new(path).starts_with(top));
    let counts = |&(path, kind): &(&str, &str)| {
        SHARED.split(' ').any(|shared| shared == kind) && !path.starts_with("/proc/")
    };
    mounts.filter(counts).filter(|&(path, kind)| is_lasting(path, kind)).map(|(path, _)| path).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn servers_and_automounters_count_but_not_own_disks_or_what_is_mounted_on_demand() {
        let table = "/dev/sda1 / ext4 rw 0 0\nsystemd-1 /proc/sys/fs/binfmt_misc autofs rw 0 0\n\
                     auto.home /home autofs rw 0 0\nfs:/ann /home/ann nfs4 rw 0 0\nmds:/s /homework lustre rw 0 0\n";
        assert_eq!(super::shared_in(table), ["/home", "/homework"]);
    }
}
