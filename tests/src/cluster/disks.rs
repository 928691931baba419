//! Disks that hang, crawl or change what they hold. `programs/libraries/faulty_disk.c` is the other half.

use super::Cluster;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCall {
    Write,
    Sync,
    Read,
    Remove,
    /// Any call on the job directory, the writing of the daemon's log included.
    JobDirectory,
    /// The start of a rank's process, as when the program is on a file server that is away.
    Start,
}

impl DiskCall {
    /// Those on the store.
    pub const ALL: [DiskCall; 4] = [DiskCall::Write, DiskCall::Sync, DiskCall::Read, DiskCall::Remove];
}

impl Cluster {
    /// Every such call on the machine's store blocks, until the disk is mended.
    pub fn hang_disk(&mut self, name: &str, calls: &[DiskCall]) -> &mut Cluster {
        for call in calls {
            let gate = File::create(self.control(name, &format!("{call:?}"))).unwrap();
            gate.lock().unwrap();
            self.gates.push((name.into(), gate));
        }
        self
    }

    /// Likewise, for the paths in the job directory that contain `part`.
    pub fn hang_in_job_directory(&mut self, name: &str, part: &str) -> &mut Cluster {
        let path = self.control(name, "JobDirectory");
        fs::write(&path, part).unwrap();
        let gate = File::open(path).unwrap();
        gate.lock().unwrap();
        self.gates.push((name.into(), gate));
        self
    }

    /// The daemon's next twelve opens of paths that contain `part` fail, as in an outage of their file server.
    pub fn fail_opens(&mut self, name: &str, part: &str) -> &mut Cluster {
        fs::write(self.control(name, "errors"), part).unwrap();
        self
    }

    /// Whether an open has followed the last of those.
    pub fn has_outlasted_errors(&self, name: &str) -> bool {
        self.control(name, "errors.made").metadata().is_ok_and(|made| made.len() > 12)
    }

    /// Every call takes seconds.
    pub fn slow_disk(&mut self, name: &str) -> &mut Cluster {
        File::create(self.control(name, "slow")).unwrap();
        self
    }

    pub fn mend_disk(&mut self, name: &str) -> &mut Cluster {
        let _ = fs::remove_file(self.control(name, "slow"));
        self.open_gates(name)
    }

    /// No call hangs any more, but a slow disk stays so.
    pub fn open_gates(&mut self, name: &str) -> &mut Cluster {
        for (_, gate) in self.gates.extract_if(.., |(owner, _)| owner == name) {
            gate.unlock().unwrap();
        }
        self
    }

    /// Waits until one of the machines is stuck in `call`.
    pub fn wait_for_hang(&mut self, names: &[&str], call: DiskCall) -> &mut Cluster {
        let signs: Vec<_> =
            names.iter().map(|name| self.control(name, &format!("{call:?}.reached"))).collect();
        self.job.wait("a disk call to hang", |_| signs.iter().any(|sign| sign.exists()).then_some(()));
        self
    }

    pub fn wipe(&mut self, name: &str) -> &mut Cluster {
        let _ = fs::remove_dir_all(self.store_of(name));
        self
    }

    /// Flips a bit in each of the machine's copies of the rank's checkpoints, and says how many there were.
    pub fn damage_checkpoints(&mut self, name: &str, rank: usize) -> usize {
        let damage = |path: &PathBuf| {
            let file = File::options().read(true).write(true).open(path)?;
            let (middle, mut byte) = (file.metadata()?.len() / 2, [0]);
            file.read_exact_at(&mut byte, middle)?;
            file.write_all_at(&[byte[0] ^ 1], middle)
        };
        self.checkpoints(name, rank).iter().filter(|path| damage(path).is_ok()).count()
    }

    /// The machine's complete copies of the rank's checkpoints.
    pub fn checkpoints(&self, name: &str, rank: usize) -> Vec<PathBuf> {
        let is_copy =
            |file: &str| file.starts_with(&format!("rank-{rank}-")) && file.ends_with(".checkpoint");
        let files = fs::read_dir(self.store_of(name)).into_iter().flatten().flatten();
        files.filter(|file| is_copy(&file.file_name().to_string_lossy())).map(|file| file.path()).collect()
    }

    fn control(&self, name: &str, file: &str) -> PathBuf {
        let directory = self.workspace.directory.join("disks").join(name);
        fs::create_dir_all(&directory).unwrap();
        directory.join(file)
    }
}
