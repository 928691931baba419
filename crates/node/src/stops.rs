//! Finds ranks that the kernel keeps from running: for a signal, a debugger, a frozen control group or a file system.
//!
//! Such a rank stalls every rank that needs it, and its machine goes on answering. It is reported and never restarted,
//! since it may yet go on, and no daemon can know that its replay would not halt the job. The evidence is the state of its
//! threads and not its silence, so a rank that computes or sleeps, for however long, is never taken for one.

use crate::member::Member;
use regrow_protocol::roster::{Proposal, Stop, StoppedBy};
use regrow_protocol::{IncarnationId, Time};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Looks are counted and not timed, so a pause of the whole machine is one look.
const LOOKS_UNTIL_STOPPED: u32 = (Stop::NOTICED_AFTER.as_secs() / LOOK_EVERY.as_secs()) as u32;
/// Where a thread sleeps while NFS tells it to try again, as when a lost machine has a delegation of the file.
const PUT_OFF: [&str; 4] =
    ["nfs4_handle_exception", "nfs4_delay", "nfs3_rpc_wrapper", "nfs4_wait_clnt_recover"];
/// Where it waits for FUSE, NFS or Lustre. A signal can end these waits, so its state is that of any sleep.
const AWAITING_SERVER: [&str; 4] =
    ["request_wait_answer", "rpc_wait_bit", "ptlrpc_set_wait", "ldlm_completion_ast"];

/// A rank's process, and that of the script around it.
type Processes = Vec<(IncarnationId, Vec<u32>)>;

/// Has a thread of its own, since reading about a process can wait for that process.
pub struct StopDetector {
    looks: SyncSender<Processes>,
    next_look: Time,
    stopped: Arc<Mutex<BTreeMap<IncarnationId, Stop>>>,
}

impl StopDetector {
    pub fn spawn(member: Member) -> io::Result<StopDetector> {
        let (looks, requests) = mpsc::sync_channel::<Processes>(1);
        let detector = StopDetector { looks, next_look: Time::ZERO, stopped: Arc::default() };
        let stopped = detector.stopped.clone();
        std::thread::Builder::new().name("stops".into()).spawn(move || {
            let mut watches = BTreeMap::<IncarnationId, Watch>::new();
            for (number, processes) in (1..).zip(requests) {
                let mut earlier = std::mem::take(&mut watches);
                for (incarnation_id, pids) in processes {
                    let mut watch = earlier.remove(&incarnation_id).unwrap_or_default();
                    if watch.look(pids.into_iter().flat_map(held_threads)) {
                        member.propose(Proposal::Stopped { incarnation_id, number, stop: watch.stop });
                    }
                    watches.insert(incarnation_id, watch);
                }
                let found = watches
                    .iter()
                    .filter_map(|(&incarnation_id, watch)| Some((incarnation_id, watch.stop?)))
                    .collect();
                *stopped.lock().unwrap_or_else(PoisonError::into_inner) = found;
            }
        })?;
        Ok(detector)
    }

    pub fn tick(&mut self, now: Time, processes: impl Iterator<Item = (IncarnationId, Vec<u32>)>) {
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            // If the last look is not over, this one is left out.
            let _ = self.looks.try_send(processes.collect());
        }
    }

    pub fn has_any_in_file_system(&self) -> bool {
        let stopped = self.stopped.lock().unwrap_or_else(PoisonError::into_inner);
        stopped.values().any(|stop| stop.by == StoppedBy::FileSystem)
    }

    pub fn stop_of(&self, incarnation_id: IncarnationId) -> Option<Stop> {
        self.stopped.lock().unwrap_or_else(PoisonError::into_inner).get(&incarnation_id).copied()
    }
}

/// A thread that cannot run at this moment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct HeldThread {
    tid: u32,
    /// One that works its way through a large file is held at most looks, but its CPU time grows. `None` for one
    /// that its server has put off, which uses a little for each try.
    cpu_ticks: Option<u64>,
}

#[derive(Default)]
struct Watch {
    /// At how many looks in a row each has been found so, by what, and whether it was at the last.
    held: BTreeMap<HeldThread, (u32, Stop, bool)>,
    stop: Option<Stop>,
}

impl Watch {
    /// Says whether `stop` has changed.
    fn look(&mut self, held: impl IntoIterator<Item = (HeldThread, Stop)>) -> bool {
        let (mut earlier, mut found) = (std::mem::take(&mut self.held), None);
        for (thread, stop) in held {
            let looks = earlier.remove(&thread).map_or(0, |(looks, ..)| looks + 1);
            self.held.insert(thread, (looks, stop, true));
        }
        // One look may fall on a try.
        let trying =
            earlier.into_iter().filter(|(thread, (.., was_seen))| thread.cpu_ticks.is_none() && *was_seen);
        self.held.extend(trying.map(|(thread, (looks, stop, _))| (thread, (looks + 1, stop, false))));
        for &(looks, stop, _) in self.held.values() {
            found = found.or((looks >= LOOKS_UNTIL_STOPPED).then_some(stop));
        }
        std::mem::replace(&mut self.stop, found) != found
    }
}

fn held_threads(pid: u32) -> impl Iterator<Item = (HeldThread, Stop)> {
    let is_frozen = is_frozen(pid);
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(move |thread| {
        let (tid, path) = (thread.file_name().to_str()?.parse().ok()?, thread.path());
        let stat = read(path.join("stat"));
        let fields = Vec::from_iter(stat.rsplit_once(") ")?.1.split(' '));
        let place = if matches!(fields[0], "S" | "D") { read(path.join("wchan")) } else { String::new() };
        let is_put_off = PUT_OFF.iter().any(|it| place.starts_with(it));
        let by = match fields[0] {
            "Z" | "X" => return None,
            _ if is_frozen => StoppedBy::Freezer,
            "T" => StoppedBy::Signal,
            "t" => StoppedBy::Debugger,
            "D" | "I" => StoppedBy::FileSystem,
            "S" if is_put_off || AWAITING_SERVER.iter().any(|it| place.starts_with(it)) => {
                StoppedBy::FileSystem
            }
            _ => return None,
        };
        // User time and system time.
        let cpu_ticks = fields.get(11..13)?.iter().filter_map(|ticks| ticks.parse::<u64>().ok()).sum();
        Some((HeldThread { tid, cpu_ticks: (!is_put_off).then_some(cpu_ticks) }, Stop { pid, by }))
    })
}

/// A frozen thread seems to sleep, so its control group has to be asked, in either version's way.
fn is_frozen(pid: u32) -> bool {
    read(format!("/proc/{pid}/cgroup")).lines().any(|line| match Vec::from_iter(line.splitn(3, ':'))[..] {
        [_, "freezer", group] => {
            read(format!("/sys/fs/cgroup/freezer{group}/freezer.state")).starts_with('F')
        }
        [_, "", group] => ["", "/unified"]
            .iter()
            .any(|mount| read(format!("/sys/fs/cgroup{mount}{group}/cgroup.events")).contains("frozen 1")),
        _ => false,
    })
}

/// Empty if the process has gone. A thread's name may be any bytes.
fn read(path: impl AsRef<Path>) -> String {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a rank is ever found stopped, if its thread is held with this CPU time at each look, or not held.
    fn is_reported(cpu_ticks: fn(u64) -> Option<Option<u64>>) -> bool {
        let (mut watch, stop) = (Watch::default(), Stop { pid: 7, by: StoppedBy::FileSystem });
        (0..100)
            .any(|look| watch.look(cpu_ticks(look).map(|cpu_ticks| (HeldThread { tid: 7, cpu_ticks }, stop))))
    }

    #[test]
    fn a_rank_that_only_uses_a_slow_disk_is_not_stopped() {
        assert!(is_reported(|_| Some(Some(5))));
        assert!(!is_reported(|look| Some(Some(look / 10))));
        assert!(!is_reported(|look| (look % 10 != 0).then_some(Some(5))));
    }

    #[test]
    fn a_rank_that_its_file_server_keeps_putting_off_is_stopped_though_it_tries_again() {
        assert!(is_reported(|look| (look % 10 != 0).then_some(None)));
        assert!(!is_reported(|look| (look % 10 > 1).then_some(None)));
    }
}
