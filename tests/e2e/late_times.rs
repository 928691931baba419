//! Files on a file system that shows another node's change in a file's times only once this node has read it, as GPFS may.

use regrow_tests::{Job, Program, repository, succeed};
use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::process::{Child, Command};
use std::time::{Duration, SystemTime};

/// `file` is what another node sees, and `mount/input` what this one does.
struct Server(tempfile::TempDir, Child);

impl Server {
    fn start(len: usize) -> Option<Server> {
        (rustix::process::geteuid().is_root() && fs::File::open("/dev/fuse").is_ok()).then_some(())?;
        let home = tempfile::tempdir().unwrap();
        let build = "mkdir mount && cc \"$0\" $(pkg-config --cflags --libs fuse3) -o server";
        let source = repository().join("tests/programs/late_times.c");
        succeed(Command::new("sh").args(["-c", build]).arg(source).current_dir(&home));
        let file = fs::File::create(home.path().join("file")).unwrap();
        file.write_all_at(&vec![1; len], 0).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
        let child =
            Command::new(home.path().join("server")).args(["file", "mount"]).current_dir(&home).spawn();
        let mut server = Server(home, child.unwrap());
        while !server.0.path().join("mount/input").exists() {
            server.1.try_wait().unwrap().is_none().then_some(())?;
            std::thread::sleep(Duration::from_millis(10));
        }
        Some(server)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path().join("mount")).output();
        let _ = self.1.kill().and_then(|()| self.1.wait());
    }
}

/// The rank has the file as `how` says, and fails. With `words`, another node has changed it, and the job must halt with those.
fn fail_with_input(how: &str, words: Option<&str>) {
    // Regrow would read a shorter one through as it is opened.
    let len = 65 << 20;
    let Some(server) = Server::start(len) else { return eprintln!("skipped: this user cannot mount FUSE") };
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("inputs.c", how));
    symlink(server.0.path().join("mount/input"), job.wait_for_line("awaiting go").path("input")).unwrap();
    job.tell("go").wait_for_line("awaiting stop");
    if words.is_some() {
        fs::File::options()
            .write(true)
            .open(server.0.path().join("file"))
            .unwrap()
            .write_all_at(&[2], 0)
            .unwrap();
    }
    job.kill_rank(0).tell("stop");
    match words {
        Some(words) => drop(job.assert_halts(&["/input", words])),
        None => assert!(job.finish().stdout.contains(&format!("sum {len}\n"))),
    }
}

#[test]
fn another_nodes_change_to_a_mapped_file_halts_a_replay() {
    fail_with_input("mapped", Some("has changed or gone since the rank mapped it"));
}

#[test]
fn a_mapped_or_locked_file_that_is_unchanged_halts_nothing() {
    ["mapped", "locked"].into_iter().for_each(|how| fail_with_input(how, None));
}
