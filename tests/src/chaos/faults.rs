//! Draws a burst of overlapping faults that is within what a job can lose, and carries it out.

use crate::process::Process;
use crate::{Cluster, DiskCall, Status, Way};
use fastrand::Rng;
use rustix::process::Signal;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    PowerLoss(Return),
    Crash(Return),
    Pause,
    Cut(Way),
    /// Between this machine and one other.
    BadLink,
    HungDisk,
    DamagedCheckpoints,
    KillRank,
    Resets,
    KillConsole,
}

/// What comes in the place of a machine that has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    NewMachine,
    EmptyDisk,
    OldDisk,
}

#[derive(Debug)]
pub struct Blow {
    pub fault: Fault,
    pub machine: String,
    /// The rank that is killed, or whose machine is the far end of a bad link.
    pub rank: usize,
    pub from: Duration,
    pub until: Duration,
}

/// Up to `can_lose` faults that may cost a machine or its copies, and a few that cost none.
pub fn draw(rng: &mut Rng, status: &Status, machines: &[String], failure_timeout: Duration) -> Vec<Blow> {
    use {Fault::*, Return::*};
    const COSTLY: [Fault; 14] = [
        PowerLoss(NewMachine),
        PowerLoss(NewMachine),
        PowerLoss(EmptyDisk),
        PowerLoss(OldDisk),
        Crash(NewMachine),
        Crash(EmptyDisk),
        Crash(OldDisk),
        Pause,
        Pause,
        Cut(Way::Both),
        Cut(Way::In),
        Cut(Way::Out),
        HungDisk,
        DamagedCheckpoints,
    ];
    let can_lose = status.can_lose as usize;
    let count = rng.usize(1..=can_lose).max(rng.usize(1..=can_lose));
    let mut faults: Vec<_> = (0..count).map(|_| COSTLY[rng.usize(..COSTLY.len())]).collect();
    let free = [(KillRank, 3), (KillRank, 6), (BadLink, 10), (Resets, 8), (KillConsole, 12)];
    faults.extend(free.into_iter().filter(|&(_, one_in)| rng.u32(..one_in) == 0).map(|(fault, _)| fault));

    let mut machines = machines.to_vec();
    rng.shuffle(&mut machines);
    let blow = |(fault, machine): (Fault, &String)| {
        // Half strike together. The others fall into the detection or the recovery of those.
        let from = failure_timeout.mul_f64(if rng.bool() { 0.0 } else { rng.f64() * 1.6 });
        let until = from + failure_timeout.mul_f64(rng.f64() * 2.2);
        Blow { fault, machine: machine.clone(), rank: rng.usize(..status.ranks.len()), from, until }
    };
    faults.into_iter().zip(machines.iter().cycle()).map(blow).collect()
}

impl Blow {
    /// Whether the job may answer it by declaring its machine lost.
    pub fn may_cost_machine(&self) -> bool {
        matches!(self.fault, Fault::PowerLoss(_) | Fault::Crash(_) | Fault::Pause | Fault::Cut(_))
    }
}

/// The ranks that `blows` may restart, in a job that began with `status`.
pub fn endangered(blows: &[Blow], status: &Status) -> BTreeSet<usize> {
    let ranks = |blow: &Blow| match blow.fault {
        Fault::KillRank => vec![blow.rank],
        _ if blow.may_cost_machine() => status.ranks_on(&blow.machine),
        _ => Vec::new(),
    };
    blows.iter().flat_map(ranks).collect()
}

/// Returns once every fault is over. `unused` gives names to new machines.
pub fn strike(cluster: &mut Cluster, blows: &[Blow], status: &Status, mut unused: impl FnMut() -> String) {
    let processes: Vec<_> = status.ranks.iter().map(|rank| rank.pid.and_then(Process::find)).collect();
    let mut steps: Vec<_> =
        blows.iter().flat_map(|blow| [(blow.from, false, blow), (blow.until, true, blow)]).collect();
    steps.sort_by_key(|&(time, is_end, _)| (time, is_end));
    let started = Instant::now();
    for (time, is_end, blow) in steps {
        std::thread::sleep(time.saturating_sub(started.elapsed()));
        let name = blow.machine.as_str();
        match (blow.fault, is_end) {
            (Fault::PowerLoss(_), false) => _ = cluster.cut_power(&[name]),
            (Fault::Crash(_), false) => _ = cluster.crash(&[name]),
            (Fault::PowerLoss(how) | Fault::Crash(how), true) => match how {
                Return::NewMachine => _ = cluster.wipe(name).boot(&unused()),
                Return::EmptyDisk => _ = cluster.wipe(name).boot(name),
                Return::OldDisk => _ = cluster.boot(name),
            },
            (Fault::Pause, false) => _ = cluster.pause(&[name]),
            (Fault::Pause, true) => _ = cluster.resume(name),
            (Fault::Cut(way), false) => _ = cluster.isolate(&[name], way),
            (Fault::BadLink, false) => {
                cluster.cut_between(&[name], &[status.ranks[blow.rank].machine.as_deref().unwrap()]);
            }
            (Fault::Cut(_) | Fault::BadLink, true) => _ = cluster.heal(name),
            (Fault::HungDisk, false) => _ = cluster.hang_disk(name, &DiskCall::ALL),
            (Fault::HungDisk, true) => _ = cluster.mend_disk(name),
            (Fault::DamagedCheckpoints, false) => {
                (0..status.ranks.len()).for_each(|rank| _ = cluster.damage_checkpoints(name, rank));
            }
            (Fault::KillRank, false) => _ = processes[blow.rank].map(|process| process.signal(Signal::KILL)),
            (Fault::DamagedCheckpoints | Fault::KillRank, true) => {}
            (Fault::Resets, false) => _ = cluster.reset_connections(100),
            (Fault::Resets, true) => _ = cluster.heal("resets"),
            (Fault::KillConsole, false) => _ = cluster.lose_console(),
            (Fault::KillConsole, true) => _ = cluster.attach(),
        }
    }
}
