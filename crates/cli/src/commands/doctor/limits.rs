//! What the kernel allows a daemon that is started in this way, and so its ranks.

use super::findings::{Findings, Topic};
use super::sizing::ranks_to_host;
use bytesize::ByteSize;
use regrow_job::Description;
use regrow_job::room::BASIC_LOG_BUDGET;
use rustix::process::{Resource, getrlimit};

/// A daemon refuses to start with fewer.
const FEWEST_DESCRIPTORS: u64 = 1024;
/// Likewise, if it may not make a file of this size in memory.
const SCRATCH: u64 = 1 << 28;
/// Generous, for the daemon's threads and each rank's.
const THREADS: (u64, u64) = (64, 8);
const RAISE: &str = "Raise it in the shell that starts the job, in limits.conf, or in the scheduler.";

pub fn check(job: &Description, me: usize, findings: &mut Findings) {
    let ranks = ranks_to_host(job)[me];
    let for_ranks = |ranks| FEWEST_DESCRIPTORS.max(job.hosts.len() as u64 + 12 * ranks + 200);
    // Once the spares are used up, the ranks of lost machines are packed onto the rest.
    let survivors = job.hosts.len() as u64 - if job.protection { u64::from(job.k) - 1 } else { 0 };
    let (descriptors, packed) = (for_ranks(ranks), for_ranks(u64::from(job.ranks).div_ceil(survivors)));
    match getrlimit(Resource::Nofile).maximum {
        Some(most) if most < descriptors => findings.fatal(
            Topic::Limits,
            format!("`ulimit -Hn` is {most}, and the daemon may need {descriptors} open files. {RAISE}"),
        ),
        Some(most) if most < packed => findings.warn(
            Topic::Limits,
            format!("`ulimit -Hn` is {most}, and the daemon may need {packed} open files to take over from lost machines. {RAISE}"),
        ),
        _ => {}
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
    // A sender log is a file in memory, and all of them are mapped by the daemon. One that is chosen takes a quarter at most.
    let mapped = job.log_memory.unwrap_or(4 * BASIC_LOG_BUDGET);
    let sizes = [("-f", Resource::Fsize, (2 * mapped).max(SCRATCH)), ("-v", Resource::As, mapped * ranks)];
    for (flag, resource, least) in sizes {
        let Some(most) = getrlimit(resource).current else { continue };
        let text = format!(
            "`ulimit {flag}` is {}, and applies to checkpoints and sender logs too. Make it unlimited.",
            ByteSize(most)
        );
        if most < least { findings.fatal(Topic::Limits, text) } else { findings.warn(Topic::Limits, text) }
    }
}
