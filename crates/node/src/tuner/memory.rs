//! How much memory and store a machine has left.

use crate::blocking::Blocking;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{Flock, FlockType, fcntl_getlk};
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

#[derive(Clone, Copy, Default)]
pub struct Store {
    /// `None` if it does not say.
    pub free: Option<u64>,
    pub is_in_memory: bool,
}

impl Store {
    pub fn find(store: &Path, _: &Blocking) -> Store {
        let found = rustix::fs::statfs(store).ok();
        Store {
            // One without a limit has no blocks at all.
            free: found.filter(|it| it.f_blocks > 0).map(|it| it.f_bavail.saturating_mul(it.f_bsize as u64)),
            is_in_memory: found.is_some_and(|it| it.f_type == libc::TMPFS_MAGIC),
        }
    }
}

/// What is left on the machine, and within each control group that this process is in.
pub struct Available(Vec<(Option<PathBuf>, u64)>);

impl Available {
    pub fn find() -> Available {
        available_under(Path::new("/"))
    }

    pub fn least(&self) -> u64 {
        self.0.iter().map(|&(_, left)| left).min().unwrap_or(u64::MAX)
    }

    /// The same where daemons share a computer. `divide` gives this one's part of what is not its alone.
    pub fn own(&self, divide: impl Fn(u64) -> u64) -> u64 {
        let part = |(group, left): &(Option<PathBuf>, u64)| match group {
            Some(group) if is_alone_in(group) => *left,
            _ => divide(*left),
        };
        self.0.iter().map(part).min().unwrap_or(u64::MAX)
    }
}

pub fn available_memory() -> u64 {
    Available::find().least()
}

/// Each daemon keeps a shared lock on the directories of its groups, from its first look.
#[expect(clippy::disallowed_methods, reason = "the kernel answers this from memory")]
fn is_alone_in(group: &Path) -> bool {
    static LOCKED: Mutex<BTreeMap<PathBuf, Option<File>>> = Mutex::new(BTreeMap::new());
    let lock =
        || File::open(group).ok().filter(|it| fcntl_lock(it, FlockOperation::NonBlockingLockShared).is_ok());
    let mut locked = LOCKED.lock().unwrap();
    let directory = locked.entry(group.into()).or_insert_with(lock).as_ref();
    directory.is_some_and(|it| matches!(fcntl_getlk(it, &Flock::from(FlockType::WriteLock)), Ok(None)))
}

#[expect(clippy::disallowed_methods, reason = "the kernel answers this from memory")]
fn available_under(root: &Path) -> Available {
    let read = |path: &Path| std::fs::read_to_string(root.join(path)).unwrap_or_default();
    let field = |text: &str, name: &str| {
        text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse::<u64>().ok())
    };
    let machine = field(&read(Path::new("proc/meminfo")), "MemAvailable:").map_or(u64::MAX, |kib| kib << 10);

    let groups = read(Path::new("proc/self/cgroup"));
    let left = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, limits, usage, prefix) = match controllers {
            "" => ("sys/fs/cgroup", &["memory.max", "memory.high"][..], "memory.current", ""),
            "memory" => {
                ("sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], "memory.usage_in_bytes", "total_")
            }
            _ => return None,
        };
        let left = |group| {
            let read = |file| read(&Path::new(mount).join(group).join(file));
            let limit = limits.iter().filter_map(|limit| field(&read(*limit), "")).min()?;
            let stat = read("memory.stat");
            // In version 1 this has the limits of the groups above too, which a container cannot see.
            let limit = limit.min(field(&stat, "hierarchical_memory_limit ").unwrap_or(limit));
            // The kernel takes cached files back before it kills anything. Those on tmpfs are not among these.
            let cached = ["active", "inactive"].map(|list| field(&stat, &format!("{prefix}{list}_file ")));
            let used = field(&read(usage), "").unwrap_or(0).saturating_sub(cached.iter().flatten().sum());
            Some((Some(root.join(mount).join(group)), limit.saturating_sub(used)))
        };
        Some(Vec::from_iter(Path::new(path).ancestors().filter_map(left)))
    });
    Available(left.flatten().chain([(None, machine)]).collect())
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "a test has no event loop")]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_control_group_counts_without_its_cached_files() {
        let root = tempfile::tempdir().unwrap();
        let write = |path: &str, text: &str| {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        write("proc/meminfo", "MemTotal: 900 kB\nMemAvailable:   100 kB\n");
        write("proc/self/cgroup", "0::/job/step\n");
        write("sys/fs/cgroup/job/step/memory.max", "max\n");
        assert_eq!(available_under(root.path()).least(), 102_400);
        write("sys/fs/cgroup/job/memory.max", "9000\n");
        write("sys/fs/cgroup/job/memory.current", "8000\n");
        write("sys/fs/cgroup/job/memory.stat", "shmem 4000\ninactive_file 2000\nactive_file 500\n");
        assert_eq!(available_under(root.path()).least(), 3500);
        // Beyond this the kernel kills nothing, but slows the group almost to a stop.
        write("sys/fs/cgroup/job/memory.high", "7000\n");
        assert_eq!(available_under(root.path()).least(), 1500);
        write("sys/fs/cgroup/job/memory.max", "max\n");
        assert_eq!(available_under(root.path()).least(), 1500);

        // Version 1, in a container that sees only its own group.
        write("proc/self/cgroup", "4:memory:/slurm/job/step\n0::/\n");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
        write("sys/fs/cgroup/memory/memory.usage_in_bytes", "8000\n");
        write("sys/fs/cgroup/memory/memory.stat", "hierarchical_memory_limit 9000\ntotal_active_file 500\n");
        assert_eq!(available_under(root.path()).least(), 1500);
    }
}
