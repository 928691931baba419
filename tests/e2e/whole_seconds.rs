//! Files on a file system that keeps whole seconds, as Lustre does. Each change here follows the last within one second.

use regrow_tests::{Job, Program};
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

/// An ext4 with inodes of 128 bytes, which have no room for fractions.
struct Disk(tempfile::TempDir);

impl Disk {
    fn mount() -> Option<Disk> {
        let disk = Disk(tempfile::tempdir().unwrap());
        let script =
            "truncate -s 64M image && mkfs.ext4 -q -I 128 image && mkdir files && mount -o loop image files";
        let done = Command::new("sh").args(["-c", script]).current_dir(disk.0.path()).output().unwrap();
        done.status.success().then_some(disk)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join("files").join(name)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.path("")).output();
    }
}

/// The rank has used a file, and an outsider changes that within the second in which it was written.
fn assert_change_is_noticed(how: &str, len: usize, words: &str) {
    let Some(disk) = Disk::mount() else { return eprintln!("skipped: this user cannot mount a file system") };
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("inputs.c", how));
    fs::write(disk.path("input"), vec![1; len]).unwrap();
    std::os::unix::fs::symlink(disk.path("input"), job.wait_for_line("awaiting go").path("input")).unwrap();
    let file = fs::File::options().write(true).open(disk.path("input")).unwrap();
    std::thread::sleep(Duration::from_millis(
        1020 - u64::from(SystemTime::UNIX_EPOCH.elapsed().unwrap().subsec_millis()),
    ));
    file.write_all_at(&[1], 0).unwrap();
    assert_eq!(file.metadata().unwrap().mtime_nsec(), 0);
    job.tell("go").wait_for_line("awaiting stop");
    file.write_all_at(&[2], 0).unwrap();
    job.kill_rank(0).tell("stop");
    job.assert_halts(&["/input", words]);
}

#[test]
fn a_change_to_a_mapped_file_within_the_same_second_halts_a_replay() {
    assert_change_is_noticed("mapped", 9 << 20, "has changed or gone since the rank mapped it");
}

#[test]
fn a_change_to_a_locked_file_within_the_same_second_halts_a_recovery() {
    for len in [100, 9 << 20] {
        assert_change_is_noticed("locked", len, "a process that is no rank has changed that since");
    }
}

#[test]
fn a_locked_file_that_has_just_been_written_halts_nothing_if_it_is_unchanged() {
    let Some(disk) = Disk::mount() else { return eprintln!("skipped: this user cannot mount a file system") };
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("inputs.c", "locked"));
    std::os::unix::fs::symlink(disk.path("input"), job.wait_for_line("awaiting go").path("input")).unwrap();
    fs::write(disk.path("input"), [1; 100]).unwrap();
    job.tell("go").wait_for_line("awaiting stop").kill_rank(0);
    assert!(job.stop().stdout.contains("sum 100\n"));
}
