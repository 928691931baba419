use crate::*;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};

fn staging() -> File {
    memfd_create("staging", MemfdFlags::CLOEXEC).unwrap().into()
}

#[test]
fn warming_gives_staging_its_pages_and_changes_nothing_that_a_capture_writes() {
    let (machine, image) = (Machine::new(), blob(12 * MIB));
    let raced: Vec<File> = (0..8).map(|_| staging()).collect();
    for (lead, file) in (0..).zip(&raced) {
        machine.vault.warm(file.try_clone().unwrap(), 16 * MIB as u64);
        thread::sleep(Duration::from_millis(lead));
        file.write_all_at(&image.0, 0).unwrap();
    }
    let unused = staging();
    machine.vault.warm(unused.try_clone().unwrap(), 5 * MIB as u64);
    eventually(|| unused.metadata().unwrap().blocks() * 512 >= 5 * MIB as u64);
    eventually(|| !is_any_thread_named("vault-warm"));
    assert!(raced.into_iter().all(|file| contents(file).starts_with(&image.0)));
}

fn is_any_thread_named(name: &str) -> bool {
    let mut threads = fs::read_dir("/proc/self/task").unwrap().flatten();
    threads.any(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|comm| comm.trim() == name))
}
