//! Asks Slurm whether the nodes that may have a call in flight have been started again, and tells the job (`regrow_nfs::Heard`).
//! Such a node has usually left the allocation by then, so no daemon there will.

use super::commands::{command, field};
use regrow_nfs::{Heard, note_switched_off};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

/// The least and the most time between two questions about one node.
const WAITS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(300));
/// How far the controller's calendar may be ahead of a node's.
const SKEW: Duration = Duration::from_secs(2);

/// Goes on for as long as this process. Without it a reboot only stays unknown.
pub fn watch_for_reboots(job: &Path) {
    let job = PathBuf::from(job);
    let _ = std::thread::Builder::new().name("reboots".into()).spawn(move || {
        let (mut known, mut since, mut next) = (BTreeSet::new(), Instant::now(), Instant::now());
        loop {
            let (computers, now) = (computers_in_flight(&job), Instant::now());
            if !computers.is_subset(&known) {
                (since, next) = (now, now);
            }
            if now >= next {
                next = now + ((now - since) / 4).clamp(WAITS.0, WAITS.1);
                computers.iter().for_each(|computer| _ = note_reboot(&job, computer));
            }
            known = computers;
            std::thread::sleep(WAITS.0);
        }
    });
}

fn computers_in_flight(job: &Path) -> BTreeSet<String> {
    let records = regrow_nfs::read_dir(job.join("in-flight")).into_iter().flatten().flatten();
    records.filter_map(|it| Some(it.file_name().to_str()?.rsplitn(3, '.').nth(2)?.to_owned())).collect()
}

/// `None` if Slurm does not say. A site may hide its nodes.
fn note_reboot(job: &Path, computer: &str) -> Option<()> {
    let (job, computer) = (job.as_os_str().as_encoded_bytes(), computer.as_bytes());
    let node = Heard::read(job, computer).ok()??.node?;
    let mut scontrol = command("scontrol");
    scontrol.args(["show", "node", &node]).env("SLURM_TIME_FORMAT", "%s").stdin(Stdio::null());
    note_switched_off(job, computer, last_boot(&String::from_utf8_lossy(&scontrol.output().ok()?.stdout))?)
        .ok()
}

/// The controller works `BootTime` out from the node's uptime, so it also moves on when a virtual machine has been paused.
/// `SlurmdStartTime` does not, but moves when only that program is started again.
fn last_boot(record: &str) -> Option<Duration> {
    let time = |name| field(record, name)?.parse().ok().map(Duration::from_secs);
    time("BootTime")?.min(time("SlurmdStartTime")?).checked_sub(SKEW)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_has_rebooted_only_as_late_as_both_its_kernel_and_its_slurmd_have_started() {
        let boot = |kernel, slurmd| {
            let record = format!("NodeName=n2\n   BootTime={kernel} SlurmdStartTime={slurmd}\n");
            last_boot(&record).map(|it| it.as_secs())
        };
        assert_eq!(
            [boot("100", "130"), boot("900", "130"), boot("None", "None")],
            [Some(98), Some(128), None]
        );
    }
}
