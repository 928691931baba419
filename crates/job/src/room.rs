//! A machine's one budget of memory, and the room in its store. Daemons apply it to what they measure, several times a
//! second when little is free, and `regrow doctor` to what it finds.
//!
//! ```text
//! | in use by all else | regrowth | reserve | staging | copies, with no disk | transfers | logs, and copies | slack |
//!                      |<-------------------------------------- Room::memory ------------------------------------->|
//! ```
//!
//! *All else* is measured, and not listed: the ranks with their unexpected messages, lanes, loggers, the daemon, the kernel
//! and other jobs. As it grows the other parts give way. Those are served from left to right, but logs and staging each
//! get a little before the other gets much. *Copies* are those of checkpoints that the vault keeps. Beside a disk they stay in memory only
//! if the logs can spare that. See journal/memory-budget.md and journal/checkpoints-in-memory.md.

use crate::tuning::{FIRST_LOG_BUDGET, SMALLEST_LOG_BUDGET, receipts_per_checkpoint};
use regrow_protocol::Copies;
use regrow_protocol::machine::Limits;

const MIB: u64 = 1 << 20;

/// What a log gets before staging gets more than the least, if the memory is there.
pub const BASIC_LOG_BUDGET: u64 = 64 * MIB;
/// However little memory is left.
const LEAST_LOG_BUDGET: u64 = 4 * MIB;
/// A small store may bring a budget down to this, whatever the size of the rank. Less is hardly fit to run with.
const SMALL_LOG_BUDGET: u64 = 16 * MIB;
/// However little memory is left, this much of an image stays in it.
pub const LEAST_STAGING: u64 = 16 * MIB;
/// More than that, which an image takes while it passes to the store.
const IN_PASSING: u64 = 8 * MIB;
/// For each rank: what its rings, lanes and sockets may grow by between two looks.
const RANK_RESERVE: u64 = 4 * MIB;
/// The most that the frugal transfers of one rank's checkpoint take, at their senders and receivers together.
const FRUGAL_TRANSFERS: u64 = 12 * MIB;
/// Likewise, the least for transfers at full speed.
const FULL_TRANSFERS: u64 = 32 * MIB;
/// A vault has threads for the transfers of about so many ranks at once.
const RANKS_IN_TRANSFER: u64 = 32;
/// Fewer would only bring on one checkpoint after another.
const LEAST_RECEIPTS: u64 = MIB;
/// The part of a log that a checkpoint is expected to leave as tails is no more than one in this many.
const LEFT_BY_A_ROUND: u64 = 32;

/// What a machine has, and what its ranks have yet to take of that. Sizes are in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The memory that is free, with what logs and staging hold already, and copies that could move to a disk.
    pub memory: u64,
    /// The part of that which logs and copies cannot give back at once.
    pub logs: u64,
    /// What the ranks have lately held beyond what they hold now, and will probably take again.
    pub regrowth: u64,
    /// The budget of each log, if the user has given it.
    pub given_log: Option<u64>,
    /// The receipts that its loggers hold.
    pub receipts: u64,
    /// The free space of the store, with what the logs have spilled there. `None` if that is not known.
    pub store: Option<u64>,
    pub is_store_in_memory: bool,
    pub k: u64,
    pub copies: Copies,
    /// Those of the whole job.
    pub machines: u64,
    pub ranks: u64,
    /// The memory of the average rank.
    pub state: u64,
    /// By how much the ranks' next images exceed those whose room in the stores they take over.
    pub growth: u64,
    /// How many checkpoints every rank has had. The store holds two.
    pub checkpoints: u64,
    /// What compression is expected to leave of the images.
    pub compressed_part: f64,
    /// `None` if the user wants all copies in the store.
    pub pool: Option<Pool>,
}

/// The memory in which a vault keeps copies.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pool {
    pub held: u64,
    /// What two generations of its copies take, wherever those are. It is 0 before the first.
    pub measured: u64,
    /// The logs that would last from one checkpoint to the next.
    pub wanted_by_logs: u64,
    /// What the logs hold now, in memory or spilled.
    pub logged: u64,
}

impl Room {
    /// The memory that the ranks' images may take. What is beyond that overflows to the store.
    /// `None` if a checkpoint would get a rank killed.
    pub fn for_staging(&self) -> Option<u64> {
        let (images, next) = (self.images(), self.packed(self.growth));
        let at_once = self.at_once();
        if self.is_store_in_memory {
            return at_once.checked_sub(images + next).map(|spare| images + spare / (1 + self.k));
        }
        // The other half is for the logs, for a program that grows, and for the ranks of a lost machine.
        let half = self.divisible().saturating_sub(self.ranks * BASIC_LOG_BUDGET) / 2;
        let fair = at_once.saturating_sub(self.regrowth).min(half).min(self.beside_given_logs() / 2);
        if self.store.is_none_or(|free| images.saturating_sub(fair) <= free.saturating_sub(next)) {
            Some(fair)
        } else {
            (images <= at_once).then_some(images)
        }
    }

    /// Whether a store in memory needs more than there is, unless the checkpoints compress.
    pub fn may_be_outgrown_by_store(&self) -> bool {
        // As it will be at the capture of the second generation.
        let second = self.generations().min(self.generation());
        let then = Room { memory: self.memory.saturating_sub(self.generations() - second), ..*self };
        self.is_store_in_memory && then.at_once() < self.images() + second
    }

    /// The [`memory`](Self::memory) with less than which a rank or the daemon may be killed.
    pub fn least_memory(&self) -> u64 {
        let logs = self.given_logs().unwrap_or(self.ranks * SMALL_LOG_BUDGET);
        self.regrowth + self.reserve() + self.least_staging() + logs
    }

    /// The [`memory`](Self::memory) with which whole images stay in it, and so does a store that is there.
    pub fn ample_memory(&self) -> u64 {
        let for_store = if self.is_store_in_memory { self.generations() } else { 0 };
        let logs = self.given_logs().unwrap_or(0).max(self.ranks * BASIC_LOG_BUDGET);
        self.regrowth + self.reserve() + 2 * self.images() + for_store + logs
    }

    /// What a store may be given around a loss, besides its two generations, if each rank has `log` of tails.
    /// Where a share has no place, whole copies make up for it.
    pub fn stored_around_loss(&self, log: u64) -> u64 {
        let image = (self.state as f64 * self.compressed_part) as u64;
        (self.k * self.ranks).saturating_mul(image.saturating_add(log))
    }

    /// The room that it has for that. `None` if that is not known.
    pub fn left_for_loss(&self) -> Option<u64> {
        let in_memory = self.is_store_in_memory.then(|| self.left().saturating_sub(self.generations()));
        [self.room_for_copies(), in_memory].into_iter().flatten().min()
    }

    /// The memory that the logs may share.
    pub fn log_pool(&self) -> u64 {
        let (memory, tails) = (self.logs_beside_copies(), self.for_tails());
        let half = (self.usable() / 2).max(self.basic_logs());
        match self.store_left() {
            // A survivor has room to replay as many logs again, in its slack or spilled.
            Some(store) if !self.is_store_in_memory => {
                memory.min(tails.saturating_mul(LEFT_BY_A_ROUND)).min(half + store / 2)
            }
            None if !self.is_store_in_memory => memory.min(half),
            _ => memory.min(tails),
        }
    }

    /// The receipts of a rank that bring on a checkpoint. Loggers keep up to twice as many, for k times the machine's
    /// ranks. They may take a third of what staging leaves, and the logs then shrink.
    pub fn receipts_per_checkpoint(&self, log_budget: u64) -> u64 {
        let share = (self.left() + self.receipts) / 3 / (2 * self.k * self.ranks);
        receipts_per_checkpoint(log_budget).min(share.max(LEAST_RECEIPTS))
    }

    /// What logs whose budgets add up to `budgets` may spill.
    pub fn for_spills(&self, budgets: u64) -> u64 {
        match self.store_left() {
            store if self.is_store_in_memory => {
                self.log_pool().saturating_sub(budgets).min(store.unwrap_or(u64::MAX))
            }
            Some(store) => store.saturating_sub(self.k * self.for_tails()).max(store / (self.k + 1)),
            None => u64::MAX,
        }
    }

    /// The tails of the machine's ranks that the stores have room for, k times over.
    pub fn for_tails(&self) -> u64 {
        let first = self.ranks * FIRST_LOG_BUDGET;
        // A large store leaves more slack.
        self.room_for_copies().map_or(first, |free| (free / (2 * self.k)).max(first.min(free / (self.k + 1))))
    }

    /// Whether the logs may be larger than [`for_tails`](Self::for_tails). A store in memory has no such limit to keep
    /// to, since it would get a rank killed before it refused a checkpoint.
    pub fn has_limit_on_tails(&self) -> bool {
        self.store.is_some() && !self.is_store_in_memory
    }

    /// The room in the store, once it holds two generations of checkpoints.
    pub fn store_left(&self) -> Option<u64> {
        let for_copies = if self.has_pool_for_all() { 0 } else { self.generations() };
        self.store.map(|free| free.saturating_sub(for_copies))
    }

    /// The same, with what the pool may take beyond those.
    fn room_for_copies(&self) -> Option<u64> {
        let in_pool = self.limit_of_pool().saturating_sub(self.two_generations());
        self.store_left().map(|left| left.saturating_add(in_pool))
    }

    /// What the vault may keep in memory. That is what the logs do not want. But a checkpoint that waits for a disk costs about twice as much,
    /// so they give up as much as half of their part, if all copies then fit.
    ///
    /// If not, the logs get twice what they want or hold, as far as the store has room for the copies.
    /// They go on growing while a checkpoint waits for the disk, and would spill to that same disk.
    /// What they want is not enough to go by, since their rate falls whenever the job is stalled. See journal/large-ranks.md.
    pub fn limit_of_pool(&self) -> u64 {
        let Some(pool) = self.pool else { return 0 };
        if self.is_store_in_memory {
            return u64::MAX;
        }
        let (part, given) = (self.for_logs(), self.given_logs().filter(|&it| it <= self.divisible()));
        let beside =
            |logs: u64| part.saturating_sub(given.unwrap_or(logs.max(self.ranks * BASIC_LOG_BUDGET)));
        let most = beside(pool.wanted_by_logs.min(part / 2));
        if self.two_generations() <= most {
            return most;
        }
        let beyond_store = (pool.held + self.generations()).saturating_sub(self.store.unwrap_or(0));
        beyond_store.clamp(beside(2 * pool.wanted_by_logs.max(pool.logged)), beside(pool.wanted_by_logs))
    }

    /// Whether no copy needs the store, apart from losses.
    pub fn has_pool_for_all(&self) -> bool {
        self.limit_of_pool() >= self.two_generations().max(1)
    }

    fn two_generations(&self) -> u64 {
        let measured = self.pool.map_or(0, |pool| pool.measured);
        if self.checkpoints == 0 { measured.max(2 * self.generation()) } else { measured }
    }

    fn logs_beside_copies(&self) -> u64 {
        let Some(pool) = self.pool.filter(|_| !self.is_store_in_memory) else { return self.for_logs() };
        let copies = pool.held.max(self.two_generations().min(self.limit_of_pool()));
        self.for_logs().saturating_sub(copies).max(self.basic_logs())
    }

    /// The least budget of one log. A full store ends the job at the next failure, so for its sake that is lowered.
    /// Where memory is short, half of it is left for the busiest.
    pub fn least_budget(&self) -> u64 {
        let for_store = self.store_share().clamp(self.smallest_budget(), BASIC_LOG_BUDGET);
        for_store.min((self.memory_share() / 2).max(LEAST_LOG_BUDGET))
    }

    /// The size of one log that the memory has room for.
    pub fn memory_share(&self) -> u64 {
        self.logs_beside_copies() / self.ranks
    }

    /// The size of one log whose tails the store has room for.
    pub fn store_share(&self) -> u64 {
        self.for_tails() / self.ranks
    }

    /// Whether the store has no room for the tails of even the smallest logs.
    pub fn is_store_full(&self) -> bool {
        self.store_share() < self.smallest_budget() / 2
    }

    /// A log that is smaller than its rank would save little room, and have that rank copied all the time.
    fn smallest_budget(&self) -> u64 {
        self.state.clamp(SMALLEST_LOG_BUDGET, SMALL_LOG_BUDGET)
    }

    /// What is still to come of the first two. With no disk, what has arrived is no longer part of the free memory.
    fn generations(&self) -> u64 {
        let arrived = self.pool.filter(|_| self.is_store_in_memory).map_or(0, |pool| pool.held);
        let to_come = 2u64.saturating_sub(self.checkpoints) * self.generation();
        to_come.min((2 * self.generation()).saturating_sub(arrived))
    }

    /// How much of a generation may have to wait for the disk.
    pub fn for_disk(&self) -> u64 {
        let lacking = self.two_generations().saturating_sub(self.limit_of_pool());
        if self.pool.is_some() { lacking.min(self.generation()) } else { self.generation() }
    }

    /// What the store is given in one round of checkpoints, if all machines are like this one.
    pub fn generation(&self) -> u64 {
        self.packed(self.images())
    }

    fn packed(&self, bytes: u64) -> u64 {
        (self.stored(bytes) as f64 * self.compressed_part) as u64
    }

    /// What all copies or shares of `bytes` of images add up to.
    pub fn stored(&self, bytes: u64) -> u64 {
        // Beyond 2k-1 machines, one is left to stand in.
        let vaults = self.machines - u64::from(self.machines >= 2 * self.k);
        let shares = vaults.min(self.copies.most_shares(self.k as usize) as u64);
        if shares <= self.k || self.state < Limits::default().least_coded {
            return self.k * bytes;
        }
        let share = bytes / (shares + 1 - self.k);
        (shares - 1) * share + if self.copies == Copies::Coded { share } else { bytes }
    }

    /// What the vault may take. `free` is the part of [`memory`](Self::memory) that nothing holds.
    pub fn for_vault(&self, free: u64) -> ForVault {
        let (growth, for_copies) = (free.saturating_sub(self.reserve()), self.limit_of_pool());
        let most_for_copies = match self.is_store_in_memory {
            true if self.at_once() < self.images() => 0,
            true => u64::MAX,
            false => self.for_logs().saturating_sub(self.basic_logs()).max(for_copies),
        };
        let ready =
            self.two_generations().min(for_copies).min(growth / 2 + self.pool.map_or(0, |it| it.held));
        let transfers = ForVault::within(self.usable().min(self.beside_given_logs()), self.ranks, growth);
        let for_fetches = self.pool.map_or(0, |_| growth.saturating_sub(self.images().max(self.regrowth)));
        ForVault { for_copies, most_for_copies, for_fetches, ready, ..transfers }
    }

    fn images(&self) -> u64 {
        self.ranks * self.state
    }

    fn given_logs(&self) -> Option<u64> {
        self.given_log.map(|log| log.saturating_mul(self.ranks))
    }

    /// Logs that could never fit are evidently not meant to fill, and count as they do.
    fn beside_given_logs(&self) -> u64 {
        self.divisible().checked_sub(self.given_logs().unwrap_or(0)).unwrap_or(self.divisible())
    }

    /// What is taken too quickly for anything to give way.
    fn reserve(&self) -> u64 {
        self.ranks * RANK_RESERVE + self.ranks.min(RANKS_IN_TRANSFER) * self.state.min(FRUGAL_TRANSFERS)
    }

    fn least_staging(&self) -> u64 {
        self.ranks * self.state.min(LEAST_STAGING + IN_PASSING)
    }

    /// What a checkpoint can take without waiting for the logs to shrink.
    fn at_once(&self) -> u64 {
        let memory = self.memory.saturating_sub(self.logs);
        memory.saturating_sub(self.reserve().max(memory / 8))
    }

    fn divisible(&self) -> u64 {
        self.memory.saturating_sub(self.regrowth + self.reserve())
    }

    /// What staging leaves of that.
    fn left(&self) -> u64 {
        let staging = self.for_staging().unwrap_or(0).clamp(self.least_staging(), self.images());
        self.divisible().saturating_sub(staging)
    }

    fn usable(&self) -> u64 {
        let left = self.left();
        // A survivor may be given more ranks, each with its staging.
        left - (self.ranks.div_ceil(4) * 2 * self.state).min(left / 2)
    }

    /// What logs get at the cost of slack, which keeps half. Room for a peak is slack too, but not all of it.
    fn basic_logs(&self) -> u64 {
        let for_store = self.is_store_in_memory && self.for_staging().is_some();
        let left = self.left().saturating_sub(if for_store { self.generations() } else { 0 });
        let part = ((left + self.regrowth) / 2).min(left / 4 * 3);
        // Logs so small would slow the job all the time, and these can be given back as the peak comes.
        let between_peaks = (self.regrowth > 0).then(|| Room { regrowth: 0, ..*self }.basic_logs());
        let least = between_peaks.unwrap_or(0).min(self.ranks * SMALL_LOG_BUDGET);
        part.clamp(least, self.ranks * BASIC_LOG_BUDGET)
    }

    /// The slack is a quarter, and enough for every rank to double if that leaves the logs three eighths.
    fn for_logs(&self) -> u64 {
        let (left, usable) = (self.left(), self.usable());
        let doubling = self.images().saturating_sub(self.regrowth);
        let beside_doubled = (left - usable / 8).saturating_sub(doubling).max(left / 8 * 3);
        let most = match self.is_store_in_memory {
            true => usable.saturating_sub(self.generations()) / (4 + 3 * self.k) * 3,
            false => usable / 4 * 3,
        };
        most.min(beside_doubled).max(self.basic_logs())
    }
}

/// A vault's part of the budget.
#[derive(Clone, Copy, Debug)]
pub struct ForVault {
    /// A copy that would take those in memory beyond this goes to the store.
    pub for_copies: u64,
    /// Beyond this they move there. With no disk, only those that have been superseded go.
    pub most_for_copies: u64,
    /// For fetched checkpoints. It leaves the slack alone, since those for an archive may wait long for their file server.
    pub for_fetches: u64,
    /// The pages that are worth making ahead, with those in use.
    pub ready: u64,
    /// For arriving copies that wait for the disk.
    pub buffers: u64,
    /// There is no room for transfers at full speed.
    pub is_frugal: bool,
    /// What a store in memory may still take, whatever the size of the ranks whose checkpoints it is sent.
    pub growth: u64,
}

impl ForVault {
    /// For a spare, which keeps the shares of others' ranks. A machine has so many `ranks`, and half of the memory is left for those.
    pub fn of_spare(free: u64, ranks: u64, pool: Option<Pool>, is_store_in_memory: bool) -> ForVault {
        let part =
            ForVault::within(free, ranks, free.saturating_sub(ranks * (RANK_RESERVE + FRUGAL_TRANSFERS)));
        let Some(Pool { held, measured, .. }) = pool else { return part };
        let half = part.growth.saturating_add(held) / 2;
        let most_for_copies = if is_store_in_memory { u64::MAX } else { half };
        ForVault {
            for_copies: most_for_copies,
            most_for_copies,
            for_fetches: part.growth,
            ready: measured.min(half),
            ..part
        }
    }

    /// Transfers get an eighth of what is `usable`.
    fn within(usable: u64, ranks: u64, growth: u64) -> ForVault {
        let is_frugal = usable / 8 < ranks.min(RANKS_IN_TRANSFER) * FULL_TRANSFERS;
        let buffers = if is_frugal { 0 } else { usable / 8 };
        ForVault {
            for_copies: 0,
            most_for_copies: u64::MAX,
            for_fetches: 0,
            ready: 0,
            buffers,
            is_frugal,
            growth,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Before its first checkpoint, with a large disk.
    fn machine(ranks: u64, state: u64, memory: u64) -> Room {
        Room {
            memory,
            logs: 0,
            regrowth: 0,
            given_log: None,
            receipts: 0,
            store: Some(60_000 * GIB),
            is_store_in_memory: false,
            k: 3,
            copies: Copies::Whole,
            machines: 6,
            ranks,
            state,
            growth: ranks * state,
            checkpoints: 0,
            compressed_part: 1.0,
            pool: None,
        }
    }

    /// With all its parts full.
    fn taken(room: Room) -> u64 {
        let staging = room.for_staging().unwrap().clamp(room.least_staging(), room.images());
        let logs = room.given_logs().unwrap_or(room.log_pool().max(room.ranks * room.least_budget()));
        let copies = room.two_generations().min(room.limit_of_pool());
        room.regrowth + room.reserve() + staging + logs + copies + room.for_vault(0).buffers
    }

    #[test]
    fn all_parts_together_fit_in_any_memory_that_draws_no_warning() {
        for (ranks, state) in [1, 4, 128].into_iter().flat_map(|r| [1, 48, 300, 4000].map(|s| (r, s * MIB))) {
            for (regrowth, given_log) in [(0, None), (3 * state, None), (0, Some(GIB))] {
                let room = Room { regrowth, given_log, ..machine(ranks, state, 0) };
                for memory in (0..60).map(|step| room.least_memory() + step * step * step * ranks * MIB / 8) {
                    let room = Room { memory, ..room };
                    assert!(taken(room) <= memory, "{room:?}");
                    assert!(taken(Room { pool: Some(Pool::default()), ..room }) <= memory, "{room:?}");
                    assert!(memory < room.ample_memory() || room.for_staging() >= Some(room.images()));
                }
            }
        }
    }

    #[test]
    fn ranks_that_use_a_quarter_of_the_memory_can_double_beside_full_logs() {
        for state in [256 * MIB, GIB, 8 * GIB] {
            let room = machine(8, state, 8 * (3 * state + 16 * MIB));
            assert!(taken(room) + room.images() <= room.memory, "{room:?}");
            let room = Room { pool: Some(Pool::default()), compressed_part: 0.05, ..room };
            assert_eq!(room.for_vault(room.images()).for_fetches, 0);
            assert!(room.has_pool_for_all() && taken(room) + room.images() <= room.memory, "{room:?}");
        }
    }

    #[test]
    fn copies_stay_in_memory_if_that_leaves_the_logs_what_they_want_or_half_of_their_part() {
        let room = |wanted_by_logs, compressed_part| Room {
            copies: Copies::Coded,
            machines: 512,
            compressed_part,
            pool: Some(Pool { wanted_by_logs, ..Pool::default() }),
            ..machine(8, 256 * MIB, 14 * GIB)
        };
        let fits = [room(GIB, 1.0), room(9 * GIB, 1.0), room(9 * GIB, 0.4)].map(|it| it.has_pool_for_all());
        assert_eq!(fits, [true, false, true]);
        assert_eq!(room(20 * GIB, 1.0).log_pool(), Room { pool: None, ..room(0, 1.0) }.log_pool());
        let partly = Room { state: 384 * MIB, ..room(GIB, 1.0) };
        assert!(!partly.has_pool_for_all() && partly.limit_of_pool() > partly.generation());
        assert_eq!(partly.log_pool(), 2 * GIB);
    }

    #[test]
    fn logs_of_a_stalled_job_do_not_spill_for_the_sake_of_copies_that_need_the_disk_anyway() {
        let pool = Some(Pool { wanted_by_logs: 0, logged: 3 * GIB, ..Pool::default() });
        let room = Room { copies: Copies::Coded, pool, ..machine(4, GIB, 21 * GIB) };
        assert!(!room.has_pool_for_all() && taken(room) + room.images() <= room.memory, "{room:?}");
        assert_eq!(room.log_pool(), 6 * GIB);
        let small = Room { store: Some(room.two_generations() - 8 * GIB), ..room };
        assert_eq!(small.limit_of_pool(), 8 * GIB);
    }

    #[test]
    fn ranks_that_compress_are_captured_in_four_times_their_size_with_no_disk() {
        let room = Room {
            is_store_in_memory: true,
            copies: Copies::Coded,
            pool: Some(Pool::default()),
            ..machine(4, 512 * MIB, 6 * GIB - 128 * MIB)
        };
        assert_eq!(room.for_staging(), None);
        let room = Room { compressed_part: 0.45, ..room };
        assert!(room.for_staging() >= Some(room.images()) && !room.may_be_outgrown_by_store());
        let held = room.generation();
        let pool = Some(Pool { held, ..Pool::default() });
        assert!(!Room { memory: room.memory - held, pool, ..room }.may_be_outgrown_by_store());
        assert!(Room { memory: room.memory - held, ..room }.may_be_outgrown_by_store());
    }

    #[test]
    fn a_peak_that_takes_all_the_memory_leaves_small_logs_until_it_comes() {
        let room = Room { regrowth: GIB, ..machine(1, 48 * MIB, GIB) };
        assert_eq!(room.log_pool(), SMALL_LOG_BUDGET);
        assert_eq!(Room { regrowth: 20 * MIB, memory: 20 * MIB, ..room }.log_pool(), 0);
    }

    #[test]
    fn loggers_are_held_to_a_third_of_what_is_left_only_where_memory_is_short() {
        assert_eq!(machine(8, 256 * MIB, 14 * GIB).receipts_per_checkpoint(GIB), 32 * MIB);
        let room = machine(4, 48 * MIB, 400 * MIB);
        assert!(2 * 3 * 4 * room.receipts_per_checkpoint(GIB) <= room.left() / 3);
    }

    #[test]
    fn full_logs_leave_room_for_everything_that_is_still_to_come() {
        let room = Room {
            store: Some(6000 * GIB),
            is_store_in_memory: true,
            ..machine(8, GIB, 100 * GIB + 128 * MIB)
        };
        let (staging, generations, guests) = (8 * GIB, 48 * GIB, 4 * GIB);
        let pool = room.log_pool();
        assert!(pool > 8 * GIB && staging + generations + guests + pool + pool * 9 / 4 < room.memory);
        let later = Room { memory: room.memory - generations, growth: 0, checkpoints: 2, ..room };
        assert_eq!(later.log_pool(), pool);
        assert!(Room { memory: GIB, ..room }.log_pool() < GIB / 2);
        let room = Room { is_store_in_memory: false, ..room };
        assert_eq!(room.log_pool(), 88 * GIB / 4 * 3);
        assert_eq!(Room { store: Some(generations + 10 * GIB), ..room }.log_pool(), 49 * GIB);
        let room = Room { store: Some(generations + GIB), ..room };
        assert_eq!(room.log_pool(), 8 * GIB);
        assert_eq!(
            Room { copies: Copies::Coded, machines: 7, ..room }.store_left(),
            Some(generations / 2 + GIB)
        );
        assert_eq!(
            [5, 6, 7, 9, 99].map(|machines| Room { copies: Copies::Coded, machines, ..room }.stored(12)),
            [20, 20, 18, 16, 16]
        );
    }

    #[test]
    fn the_tails_and_spills_that_are_allowed_fit_in_the_store() {
        for (is_store_in_memory, free) in
            [(false, GIB / 100), (true, GIB / 8), (false, GIB / 8), (false, 20 * GIB), (false, 900 * GIB)]
        {
            let store = Some(free);
            let room = Room { store, is_store_in_memory, checkpoints: 2, ..machine(2, 0, 100 * GIB) };
            let (pool, spills) = (room.log_pool(), room.for_spills(room.log_pool()));
            assert!(room.has_limit_on_tails() || pool + spills <= room.for_tails());
            assert!(2 * room.least_budget() <= room.for_tails());
            assert!(room.k * room.for_tails() + spills.max(room.for_tails()) <= free);
        }
    }

    #[test]
    fn images_that_do_not_fit_in_memory_overflow_to_a_disk_and_are_refused_without_one() {
        let (images, memory) = (12 * GIB, 8 * GIB);
        let room = Room { store: Some(100 * GIB), ..machine(8, images / 8, memory) };
        assert!(room.for_staging().unwrap() + room.log_pool() < memory * 3 / 4);
        assert!(Room { logs: 7 * GIB, ..room }.for_staging().unwrap() < GIB);
        assert_eq!(Room { is_store_in_memory: true, ..room }.for_staging(), None);
        let room = Room { store: Some(36 * GIB), ..room };
        assert_eq!(
            [memory, 16 * GIB].map(|memory| Room { memory, ..room }.for_staging()),
            [None, Some(images)]
        );
    }
}
