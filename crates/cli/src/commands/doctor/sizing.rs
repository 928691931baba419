//! Cores, memory and stores, against the formulas of docs/sizing.md.

use super::dialogue::{Disk, Facts};
use super::findings::{Findings, Topic};
use super::visits::Machine;
use crate::words::count;
use crate::words::units::duration;
use bytesize::ByteSize;
use regrow_job::Description;
use regrow_job::room::{BASIC_LOG_BUDGET, LEAST_STAGING, Pool, Room};
use regrow_job::tuning::{
    Interval, LARGEST_LOG_BUDGET, LONGEST_INTERVAL, Sample, time_between_losses, worthwhile_log,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// A rank's share of its daemon, and its own inbox and outbox.
const OVERHEAD: u64 = 32 << 20;
/// Few models compress to less.
const BEST_COMPRESSION: f64 = 0.3;
const CORES_FOR_A_DAEMON: u64 = 2;
/// The largest rank that fits is scaled from one of this size, since small ones are not stored as shares.
const LARGE_RANK: u64 = 1 << 30;

/// The memory of one rank, which is what a checkpoint holds.
#[derive(Clone, Copy)]
pub struct State {
    pub bytes: u64,
    /// If not, `bytes` is only the program's static data.
    pub is_known: bool,
}

/// For each machine. A spare must be able to stand in for the busiest.
pub fn ranks_to_host(job: &Description) -> Vec<u64> {
    let dealt = Vec::from_iter(job.ranks_dealt().into_iter().map(|ranks| ranks as u64));
    let most = dealt.iter().copied().max().unwrap_or(0);
    dealt.into_iter().map(|ranks| if ranks == 0 { most } else { ranks }).collect()
}

pub fn check(job: &Description, state: State, machines: &[Machine], findings: &mut Findings) {
    let mut computers = BTreeMap::<_, Vec<_>>::new();
    machines.iter().for_each(|machine| computers.entry(&machine.facts.computer).or_default().push(machine));
    let (hosted, mut roomiest_rank) = (ranks_to_host(job), u64::MAX);
    let mut least_log = LARGEST_LOG_BUDGET;
    for sharers in computers.values() {
        let ranks =
            sharers.iter().map(|machine| hosted[machine.place]).sum::<u64>().clamp(1, job.ranks.into());
        let (Machine { name, facts, .. }, daemons) = (sharers[0], sharers.len() as u64);
        if facts.cores < ranks + CORES_FOR_A_DAEMON * daemons {
            let text = format!(
                "{} for {} and {}, so the job will run slower than it could. Leave each daemon two cores, \
                 with fewer --slots.",
                count(facts.cores as usize, "core"),
                count(ranks as usize, "rank"),
                count(daemons as usize, "daemon")
            );
            findings.on(name).warn(Topic::Cpus, text);
        }
        let room = room(job, state.bytes, ranks, facts);
        // What a daemon would allow each of its ranks' logs, if all were equally busy.
        least_log = least_log.min((room.log_pool() / ranks).max(room.least_budget()));
        check_memory(job, room, name, facts, findings);
        let large = Room { state: LARGE_RANK, ..room };
        let largest_within = |bytes: u64, need: u64| (bytes as f64 * LARGE_RANK as f64 / need as f64) as u64;
        if let Some(disk) = facts.store.filter(|_| job.protection) {
            check_store(job, state, room, name, disk, findings);
            roomiest_rank = roomiest_rank.min(largest_within(disk.free, 2 * large.generation()));
        }
        let for_state =
            (facts.memory / ranks).saturating_sub(job.log_memory.unwrap_or(BASIC_LOG_BUDGET) + OVERHEAD);
        roomiest_rank = roomiest_rank.min(largest_within(for_state, in_memory(job, large)));
    }
    [Topic::Cpus, Topic::Memory, Topic::Store].into_iter().for_each(|topic| findings.pass(topic));
    if !state.is_known {
        let text = format!(
            "memory and stores have room for ranks of up to {} each, with full sender logs. Give their size \
             with --rank-memory to have it checked",
            ByteSize(roomiest_rank)
        );
        findings.note(Topic::Memory, text);
    }
    if job.protection && job.log_memory.is_none() {
        let text = format!(
            "Regrow will choose --log-memory: {} for a rank at first. There is room for {} each, which a machine's \
             ranks share by their traffic",
            ByteSize(least_log.min(worthwhile_log(Sample::estimated(state.bytes).cost))),
            ByteSize(least_log)
        );
        findings.note(Topic::Memory, text);
    }
    if job.protection && job.checkpoint_every.is_none() {
        let between_losses = time_between_losses(job.expect_loss_every, 0, Duration::ZERO);
        let first = Interval::choose(Sample::estimated(state.bytes), between_losses);
        let text = format!(
            "Regrow will choose --checkpoint-every: {} at first, and then up to {}, from what a checkpoint costs and \
             the losses that it sees",
            duration(first.ms),
            duration(LONGEST_INTERVAL.as_millis() as u64)
        );
        findings.note(Topic::Job, text);
    }
}

/// As a daemon would find it, before the first checkpoint.
fn room(job: &Description, state: u64, ranks: u64, facts: &Facts) -> Room {
    let memory = facts.memory.saturating_sub((state + OVERHEAD).saturating_mul(ranks));
    let (store, is_store_in_memory) =
        (facts.store.map(|it| it.free), facts.store.is_some_and(|it| it.is_in_memory));
    Room {
        memory,
        logs: 0,
        regrowth: 0,
        given_log: job.log_memory,
        receipts: 0,
        growth: state * ranks,
        store,
        is_store_in_memory,
        k: job.k.into(),
        copies: job.copies,
        machines: job.hosts.len() as u64,
        ranks,
        state,
        checkpoints: 0,
        compressed_part: 1.0,
        pool: (!job.stores_all_copies).then(Pool::default),
    }
}

/// The rank itself, and if the store is in memory, its capture and two generations of checkpoints.
fn in_memory(job: &Description, room: Room) -> u64 {
    if job.protection && room.is_store_in_memory {
        2 * (room.state + room.stored(room.state))
    } else {
        room.state
    }
}

fn check_memory(job: &Description, room: Room, name: &str, facts: &Facts, findings: &mut Findings) {
    let Room { state, ranks, .. } = room;
    let least = (in_memory(job, room) + state.min(LEAST_STAGING) + OVERHEAD).saturating_mul(ranks);
    let full = least.saturating_add(job.log_memory.unwrap_or(BASIC_LOG_BUDGET).saturating_mul(ranks));
    let without_overflow = (3 * state + BASIC_LOG_BUDGET).saturating_mul(ranks);
    let (available, ranks) = (ByteSize(facts.memory), count(ranks as usize, "rank"));
    let compressible = (in_memory(job, room).saturating_sub(2 * state)).saturating_mul(room.ranks) as f64;
    if (least - (compressible * (1.0 - BEST_COMPRESSION)) as u64..least).contains(&facts.memory) {
        let text = format!(
            "{available} is available, and {} is needed for {ranks} unless their checkpoints compress, as those of most \
             models do. If they do not, the job will say so. Then name a disk with --store.",
            ByteSize(least)
        );
        findings.on(name).warn(Topic::Memory, text);
    } else if facts.memory < least {
        let text = format!(
            "{available} is available, and {} is needed for {ranks}, checkpoints included. Use more machines, or ask \
             the scheduler for more memory.",
            ByteSize(least)
        );
        findings.on(name).fatal(Topic::Memory, text);
    } else if facts.memory < full {
        let text = format!(
            "{available} is available, and {} is needed for {ranks} once the sender logs fill. Lower --log-memory, or \
             ask the scheduler for more memory.",
            ByteSize(full)
        );
        findings.on(name).warn(Topic::Memory, text);
    } else if job.protection && facts.memory < without_overflow {
        let text = format!(
            "{available} is available for {ranks}. With less than {}, checkpoints pass through the store and pause \
             them for longer.",
            ByteSize(without_overflow)
        );
        findings.on(name).warn(Topic::Memory, text);
    }
}

fn check_store(job: &Description, state: State, room: Room, name: &str, disk: Disk, findings: &mut Findings) {
    let (ranks, generation) = (room.ranks, room.generation());
    let usually = generation.saturating_mul(2);
    let tails = room.stored_around_loss(job.first_log_budget());
    let at_worst = usually.saturating_add(tails).saturating_add(job.log_spill.saturating_mul(ranks));
    let free = ByteSize(disk.free);
    let is_needed = !room.has_pool_for_all() || !state.is_known;
    if is_needed && disk.free < usually {
        let text = format!(
            "{free} is free, and checkpoints need {}. Name a larger disk with --store.",
            ByteSize(usually)
        );
        findings.on(name).fatal(Topic::Store, text);
    } else if disk.free < at_worst {
        let text = format!(
            "{free} is free, and full sender logs may need {} around a failure. Name a larger disk with \
             --store, or lower --log-memory.",
            ByteSize(at_worst)
        );
        findings.on(name).warn(Topic::Store, text);
    }
    let needed = (generation as f64 / job.checkpoint_every.unwrap_or(LONGEST_INTERVAL).as_secs_f64()) as u64;
    if state.is_known && is_needed && disk.rate < needed {
        let text = format!(
            "a short trial wrote {} a second, and checkpoints need {}. Raise --checkpoint-every, or name a \
             faster disk with --store.",
            ByteSize(disk.rate),
            ByteSize(needed)
        );
        findings.on(name).warn(Topic::Store, text);
    }
}
