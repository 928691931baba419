//! What the kernel allows a daemon that is started in this way, and so its ranks.

use super::findings::{Findings, Topic};
use super::sizing::ranks_to_host;
use bytesize::ByteSize;
use regrow_job::Description;
use rustix::process::{Resource, getrlimit};
use std::fs;
use std::path::Path;

/// A daemon refuses to start with fewer.
const FEWEST_DESCRIPTORS: u64 = 1024;
/// Likewise, if it may not make a file of this size in memory.
const SCRATCH: u64 = 1 << 28;
/// Generous, for the daemon's threads and each rank's.
const THREADS: (u64, u64) = (64, 8);
const RAISE: &str = "Raise it in the shell that starts the job, in limits.conf, or in the scheduler.";

pub fn check(job: &Description, me: usize, findings: &mut Findings) {
    let ranks = ranks_to_host(job)[me];
    let descriptors = FEWEST_DESCRIPTORS.max(job.hosts.len() as u64 + 12 * ranks + 200);
    if let Some(most) = getrlimit(Resource::Nofile).maximum.filter(|&most| most < descriptors) {
        let text =
            format!("`ulimit -Hn` is {most}, and the daemon may need {descriptors} open files. {RAISE}");
        findings.fatal(Topic::Limits, text);
    }
    let threads = THREADS.0 + THREADS.1 * ranks;
    if let Some(most) = getrlimit(Resource::Nproc).current.filter(|&most| most < threads) {
        findings.warn(
            Topic::Limits,
            format!("`ulimit -u` is {most}, and the job may need {threads} threads. {RAISE}"),
        );
    }
    if let Some(seconds) = getrlimit(Resource::Cpu).current {
        let text = format!(
            "`ulimit -t` kills each process after {seconds} s on a CPU, the daemon included. {RAISE}"
        );
        findings.warn(Topic::Limits, text);
    }
    // A sender log is a file in memory, and all of them are mapped by the daemon.
    let sizes = [
        ("-f", Resource::Fsize, (2 * job.log_memory).max(SCRATCH)),
        ("-v", Resource::As, job.log_memory * ranks),
    ];
    for (flag, resource, least) in sizes {
        let Some(most) = getrlimit(resource).current else { continue };
        let text = format!(
            "`ulimit {flag}` is {}, and applies to checkpoints and sender logs too. Make it unlimited.",
            ByteSize(most)
        );
        if most < least { findings.fatal(Topic::Limits, text) } else { findings.warn(Topic::Limits, text) }
    }
}

/// What is available on the machine, and within every control group that this process is in.
pub fn memory() -> u64 {
    let machine = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let kib = machine.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.split_whitespace().next());
    let machine = kib.and_then(|kib| kib.parse::<u64>().ok()).map_or(u64::MAX, |kib| kib << 10);

    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let (root, file) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.max"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit =
            |group| fs::read_to_string(Path::new(root).join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(path).ancestors().filter_map(limit).min()
    });
    limits.fold(machine, u64::min)
}
