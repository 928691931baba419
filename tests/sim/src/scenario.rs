//! Everything that a run depends on, and how a seed draws it.

use crate::daemon::{Archive, CarrySettings, LaneSettings};
use crate::rng::Rng;
use crate::workload::{Op, Workload};
use crate::{Bug, Fault, Trigger, Weather, faults};
use regrow_control::Founder;
use regrow_protocol::Copies;
use regrow_protocol::carry::Mode;
use regrow_protocol::machine::{Exit, Limits};
use std::net::SocketAddr;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    /// k.
    pub replicas: usize,
    pub protected: bool,
    /// The last `spares` of them start with no ranks.
    pub machines: usize,
    pub spares: usize,
    pub racks: usize,
    pub layout: Layout,
    /// The first machine computes other bits than the rest, so nothing can stand in for it.
    pub odd_platform: bool,
    /// The percentage of dead machines for which another daemon comes.
    pub replaced: usize,
    /// Raft and gossip, rather than a model of them.
    pub real_control: bool,
    pub workload: Workload,

    pub copies: Copies,
    pub limits: Limits,
    pub inbox_size: usize,
    pub log_size: usize,
    pub lanes: Option<LaneSettings>,
    pub carrying: CarrySettings,
    pub checkpoint_every: Duration,
    pub archive_every: Option<Duration>,
    /// When the user asks the job to stop.
    pub stop_after: Option<Duration>,
    /// The archive that the job goes on from.
    pub origin: Option<Archive>,
    pub failure_timeout: Duration,
    pub wait_for_machines: Duration,
    pub rebalance_after: Option<Duration>,

    /// The least time that a packet takes. The most is twice that, in fair weather.
    pub latency: Duration,
    /// The longest that a rank and its daemon take to notice each other.
    pub reaction: Duration,
    /// The longest that a daemon gathers events before it flushes.
    pub round: Duration,
    /// The longest that a checkpoint takes to reach a healthy disk.
    pub transfer: Duration,
    pub image_len: u64,
    /// The bytes of checkpoints that a machine can send in a second, and as many can it receive.
    pub bandwidth: Option<u64>,
    /// The longest that a packet is held up if its machine has not sent to that peer for half a minute.
    pub cold_path: Duration,
    /// The longest that the modelled consensus takes to decide, and again to spread the news.
    pub deliberation: Duration,
    /// The percentage of rosters that take up to seconds longer still to reach a machine.
    pub stale_rosters: usize,
    pub clock_skew: Duration,

    /// It clears once the last fault has struck.
    pub weather: Weather,
    /// Each trigger is armed when the fault before it has struck.
    pub faults: Vec<(Trigger, Fault)>,
    pub bug: Option<Bug>,
    /// The checkers forget receipts once those are safe. That is quicker in a large job, and misses a gather that drops one.
    pub forgets_safe: bool,
    pub trace: bool,
}

/// Which machines share a rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Layout {
    /// Machine `i` is in rack `i % racks`
    Dealt,
    /// Each rack has a block of neighbouring machines, and the spares are dealt over the racks
    Blocks,
    /// Likewise, but the spares have a rack of their own
    SpareRack,
}

// Each of these switches makes one kind of run the rule, and so meets its bugs in fewer seeds. A hang was found in 4 of 60,000 runs
// with `--diverging`, and a storm in 1 of 200 with `--real-control --marathon`. The gain over plain seeds was not measured.
// They are off so that plain seeds cover every kind. Turn one on after changing the code that it aims at. See journal/simulator.md.
/// What every run must have, where a seed would leave it to chance.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Focus {
    /// Use Raft and gossip in every run, rather than in one of twelve
    #[arg(long)]
    pub real_control: bool,
    /// Make every run with k > 1 a long succession of losses, rather than one in a hundred
    #[arg(long)]
    pub marathon: bool,
    /// Give each run that is no marathon a program that diverges, rather than three in a hundred
    #[arg(long)]
    pub diverging: bool,
    /// Make every run a short one that lives by its forecasts, with zombies and ranks that recover together
    #[arg(long, conflicts_with = "marathon")]
    pub forecasts: bool,
    /// Make every run a short one whose ranks read clocks and poll, on lanes, while loggers hear little and holders fail
    #[arg(long, conflicts_with_all = ["marathon", "forecasts", "no_lanes"])]
    pub readings: bool,
    /// Let every rank that reads clocks poll and choose too, rather than one in three
    #[arg(long, requires = "readings")]
    pub polls: bool,
    /// Kill k or more machines at once in every run that is no marathon, rather than in three of a hundred
    #[arg(long, conflicts_with = "diverging")]
    pub massacre: bool,
    /// Order machines drained before some of the faults, and aim those at the drain
    #[arg(long, conflicts_with = "forecasts")]
    pub drains: bool,
    /// Bring lost machines back and make some slow, so that ranks move by themselves, and aim faults at those moves
    #[arg(long)]
    pub rebalancing: bool,
    /// Write archives in every run, with ranks that are away for seconds. Stop some, and go on from an archive in a second run
    #[arg(long)]
    pub archives: bool,
    /// Store checkpoints as shares, often on more machines, and aim more failures of disks and machines at them
    #[arg(long)]
    pub shares: bool,
    /// Begin every run by losing senders whose checkpoints are durable with receivers whose are not, and aim faults at the jumps
    #[arg(long)]
    pub jumps: bool,
    /// Leave every payload to the daemons, rather than in one run of five
    #[arg(long)]
    pub no_lanes: bool,
    /// Give every run lanes, and begin it with faults for the ranks that are using them
    #[arg(long, conflicts_with = "no_lanes")]
    pub lanes: bool,
    /// Follow each print with a line on stderr that no replay repeats
    #[arg(long)]
    pub remarks: bool,
    /// Follow each print with lines on stdout that a replay prints in another order
    #[arg(long)]
    pub races: bool,
    /// Add one-sided messages to every program, which their targets serve as they wait and poll
    #[arg(long)]
    pub one_sided: bool,
}

impl Scenario {
    /// A roomy cluster on which nothing goes wrong: one machine for each rank, and enough spares.
    pub fn calm(workload: Workload, replicas: usize) -> Scenario {
        let spares = 2 * replicas - 1;
        Scenario {
            seed: 0,
            replicas,
            protected: true,
            machines: workload.ops.len() + spares,
            spares,
            racks: 1,
            layout: Layout::Dealt,
            odd_platform: false,
            replaced: 0,
            real_control: false,
            workload,
            copies: Copies::Whole,
            limits: Limits::default(),
            inbox_size: 1 << 20,
            log_size: 1 << 20,
            lanes: None,
            carrying: CarrySettings { has_logger_lanes: false, ..CarrySettings::roomy(Mode::Carry) },
            checkpoint_every: Duration::from_secs(1 << 20),
            archive_every: None,
            stop_after: None,
            origin: None,
            failure_timeout: Duration::from_millis(600),
            wait_for_machines: Duration::from_secs(20),
            rebalance_after: None,
            latency: Duration::from_micros(100),
            reaction: Duration::from_micros(10),
            round: Duration::ZERO,
            transfer: Duration::from_millis(2),
            image_len: 1000,
            bandwidth: None,
            cold_path: Duration::ZERO,
            deliberation: Duration::from_millis(2),
            stale_rosters: 0,
            clock_skew: Duration::ZERO,
            weather: Weather::default(),
            faults: Vec::new(),
            bug: None,
            forgets_safe: false,
            trace: false,
        }
    }

    pub fn draw(seed: u64) -> Scenario {
        Scenario::draw_with(seed, Focus::default())
    }

    pub fn draw_with(seed: u64, focus: Focus) -> Scenario {
        let mut scenario = Scenario::draw_without_lanes(seed, focus);
        if focus.jumps && scenario.protected {
            let rng = &mut Rng::new(seed.rotate_left(8) ^ 5);
            scenario.limits.short_tails = 0;
            scenario.checkpoint_every = scenario.checkpoint_every.min(rng.millis(10, 100));
            scenario.faults.splice(..0, faults::towards_jumps(rng));
        }
        if focus.rebalancing && scenario.protected {
            let rng = &mut Rng::new(seed.rotate_left(24) ^ 3);
            (scenario.rebalance_after, scenario.replaced) = (Some(rng.millis(1, 300)), 100);
            scenario.spares = scenario.spares.min(rng.pick(&[0, 0, 1]));
            scenario.faults = faults::amid_moves(&scenario.faults, rng);
            if !scenario.workload.contains(|&op| op == Op::Linger) {
                scenario.workload.linger(0);
            }
        }
        if focus.one_sided {
            scenario.workload.add_one_sided(&mut Rng::new(seed.rotate_left(40) ^ 4));
        }
        if focus.remarks {
            scenario.workload.follow_prints_with(&[Op::Remark]);
        }
        if focus.races {
            scenario.workload.follow_prints_with(&crate::workload::RACE);
        }
        let rng = &mut Rng::new(seed.rotate_left(16) ^ 1);
        if focus.readings {
            scenario.lanes = Some(LaneSettings::draw_lasting(rng));
        } else if (!rng.one_in(5) || focus.lanes) && !focus.no_lanes {
            scenario.lanes = Some(LaneSettings::draw(rng, scenario.log_size));
            for _ in 0..rng.pick(&[0, 0, 1, 2]) {
                let fault = faults::on_a_lane(scenario.protected, rng);
                scenario.faults.insert(rng.between(0, scenario.faults.len()), fault);
            }
        }
        if focus.lanes {
            scenario
                .faults
                .splice(..0, (0..rng.between(2, 5)).map(|_| faults::on_a_lane(scenario.protected, rng)));
        }
        let rng = &mut Rng::new(seed.rotate_left(48) ^ 2);
        let other = if focus.readings { Mode::Carry } else { Mode::Daemon };
        let mode = rng.pick(&[Mode::Carry, Mode::Carry, Mode::Carry, Mode::Loggers, other, other]);
        scenario.carrying = CarrySettings::draw(rng, mode);
        scenario.limits.between_sweeps = rng.millis(5, 1000);
        if rng.one_in(4) {
            scenario.limits.parcel = rng.scale(64, 4096) as u64;
        }
        if focus.shares {
            scenario.draw_shares(&mut Rng::new(seed.rotate_left(24) ^ 3));
        }
        scenario
    }

    fn draw_shares(&mut self, rng: &mut Rng) {
        self.copies = if rng.one_in(4) { Copies::WholeAtHome } else { Copies::Coded };
        // Just above the image's size, a rank's checkpoints are whole or coded as their tails fall.
        self.limits.least_coded = if rng.one_in(5) { self.image_len + 64 } else { 0 };
        let more = rng.pick(&[0, 0, 1, 2, 2 * self.replicas]);
        (self.machines, self.spares) = (self.machines + more, self.spares + more);
        for _ in 0..if self.protected { rng.below(3) } else { 0 } {
            let at = rng.between(0, self.faults.len());
            self.faults.splice(at..at, faults::among_shares(rng));
        }
    }

    fn draw_without_lanes(seed: u64, focus: Focus) -> Scenario {
        let rng = &mut Rng::new(seed);
        if focus.archives {
            let mut scenario = Scenario::draw_without_lanes(seed, Focus { archives: false, ..focus });
            let rng = &mut Rng::new(seed.rotate_left(32));
            let (every, stop_after) = (rng.millis(20, 5000), rng.one_in(3).then(|| rng.millis(10, 5000)));
            for _ in 0..rng.pick(&[0, 0, 1, 3, 8]) {
                let rank = rng.below(scenario.workload.ops.len());
                let (at, time) = (rng.below(scenario.workload.ops[rank].len() - 1), rng.millis(200, 8000));
                let absence = if rng.one_in(4) { Op::Child(time) } else { Op::Compute(time) };
                scenario.workload.insert(rank as u32, at, absence);
            }
            return Scenario { archive_every: scenario.protected.then_some(every), stop_after, ..scenario };
        } else if focus.forecasts {
            return Scenario::draw_for_forecasts(seed, rng, focus);
        } else if focus.readings {
            return Scenario::draw_for_readings(seed, rng, focus);
        }
        let replicas = rng.pick(&[1, 2, 2, 2, 3, 3, 3, 4]);
        let is_large = rng.one_in(100);
        let machines =
            if is_large { rng.between(10, 20) } else { rng.between(replicas + 1, 2 * replicas + 3) };
        let ranks = if is_large { rng.between(8, 24) } else { rng.scale(2, 7) } as u32;
        let real_control = rng.one_in(12) || focus.real_control;
        let is_marathon = replicas > 1 && (rng.one_in(100) || focus.marathon);
        let (phases, pace) = if is_marathon { (60, 1000) } else { (rng.scale(3, 40), rng.scale(5, 400)) };
        let log_size = rng.scale(if is_marathon { 1024 } else { 128 }, 4096);
        let limits = draw_limits(rng, log_size);
        let mut scenario = Scenario {
            seed,
            machines,
            spares: rng.below(machines.min(4)),
            racks: rng.pick(&[1, 2, 3, 3, 4]),
            replaced: if is_marathon { 100 } else { rng.pick(&[0, 50, 100]) },
            real_control,
            inbox_size: limits.piece as usize * rng.scale(1, 16),
            log_size,
            limits,
            checkpoint_every: rng.millis(if is_marathon { 500 } else { 40 }, 10_000),
            failure_timeout: rng.millis(if real_control { 900 } else { 60 }, 3000),
            latency: rng.micros(20, 4000),
            reaction: rng.micros(2, 2000),
            round: if rng.one_in(2) { Duration::ZERO } else { rng.micros(10, 2000) },
            transfer: rng.millis(1, 200),
            deliberation: rng.millis(1, 500),
            stale_rosters: rng.pick(&[0, 0, 10, 70]),
            clock_skew: if rng.one_in(2) { Duration::ZERO } else { Duration::from_secs(100) },
            weather: draw_weather(rng),
            ..Scenario::calm(Workload::draw(rng, ranks, phases, pace, log_size), replicas)
        };
        if is_marathon || rng.one_in(4) {
            scenario.workload.linger(rng.below(ranks as usize) as u32);
        }
        scenario.faults = if is_marathon { faults::succession(rng) } else { faults::assortment(rng) };
        if !is_marathon {
            scenario.draw_misfortune(rng, focus);
        }
        if focus.drains {
            scenario.machines += rng.below(2 * replicas);
            scenario.faults = faults::amid_drains(&scenario.faults, rng);
        }
        scenario
    }

    /// Leaves out all that takes long and has nothing to do with forecasts.
    fn draw_for_forecasts(seed: u64, rng: &mut Rng, focus: Focus) -> Scenario {
        let (ranks, replicas) = (rng.between(2, 4), rng.between(2, 3));
        let mut scenario = Scenario {
            seed,
            real_control: focus.real_control,
            checkpoint_every: rng.millis(40, 4000),
            failure_timeout: rng.millis(if focus.real_control { 900 } else { 20 }, 900),
            latency: rng.micros(100, 10_000),
            reaction: rng.micros(2, 2000),
            deliberation: rng.millis(1, 50),
            stale_rosters: rng.pick(&[0, 30, 70]),
            weather: draw_weather(rng),
            faults: faults::in_mid_forecast(rng),
            ..Scenario::calm(Workload::draw_halos(rng, ranks as u32), replicas)
        };
        scenario.limits.piece = rng.scale(16, 256) as u64;
        if focus.diverging {
            scenario.draw_misfortune(rng, focus);
        }
        scenario
    }

    /// Keeps receipts unsaved for many steps, on clusters where they take several hops to become safe.
    fn draw_for_readings(seed: u64, rng: &mut Rng, focus: Focus) -> Scenario {
        let (ranks, replicas) = (rng.between(3, 7), rng.pick(&[2, 3, 3, 3, 4]));
        let hosts = if rng.one_in(2) { ranks } else { rng.between(2, ranks) };
        // Beyond nine machines, the trees have a second level.
        let machines =
            hosts.max(2 * replicas - 1) + if rng.one_in(20) { rng.between(8, 16) } else { rng.between(1, 3) };
        let mut scenario = Scenario {
            seed,
            machines,
            spares: machines - hosts,
            racks: rng.pick(&[1, 2, 3, 3, 3, 4, machines]),
            layout: rng.pick(&[Layout::Dealt, Layout::Blocks, Layout::Blocks, Layout::SpareRack]),
            replaced: rng.pick(&[0, 100, 100]),
            real_control: focus.real_control,
            checkpoint_every: rng.millis(100, 20_000),
            failure_timeout: rng.millis(if focus.real_control { 900 } else { 20 }, 900),
            latency: rng.micros(20, 4000),
            reaction: rng.micros(2, 500),
            deliberation: rng.millis(1, 50),
            stale_rosters: rng.pick(&[0, 0, 10, 50]),
            weather: if rng.one_in(2) { Weather::default() } else { draw_weather(rng) },
            faults: faults::among_holders(rng),
            ..Scenario::calm(Workload::draw_timed(rng, ranks as u32, focus.polls), replicas)
        };
        scenario.limits.batch = rng.scale(16, 4096) as u64;
        if rng.one_in(8) {
            scenario.workload.linger(rng.below(ranks) as u32);
        }
        scenario.draw_misfortune(rng, focus);
        if focus.drains {
            scenario.faults = faults::amid_drains(&scenario.faults, rng);
        }
        scenario
    }

    /// Now and then, adds something that no job can be expected to survive.
    fn draw_misfortune(&mut self, rng: &mut Rng, focus: Focus) {
        let rank = rng.below(self.workload.ops.len());
        let (rank, at) = (rank as u32, rng.below(self.workload.ops[rank].len() - 1));
        let mut add = |fault, rng: &mut Rng| {
            self.faults.insert(rng.between(0, self.faults.len()), (faults::trigger(rng), fault));
        };
        match if focus.diverging {
            5
        } else if focus.massacre {
            0
        } else {
            rng.below(100)
        } {
            0..3 => add(Fault::Massacre, rng),
            3 => add(Fault::DamageEveryCopy, rng),
            4 => {
                add(Fault::LoseOddMachine, rng);
                self.odd_platform = true;
            }
            5..8 => {
                add(Fault::CrashRank(rank), rng);
                self.workload.insert(rank, at / 4, Op::Diverge);
            }
            8 => self.workload.insert(rank, at, Op::Crash),
            9 => self.workload.insert(rank, at, Op::Exit(rng.pick(&[Exit::Abort(3), Exit::Early(3)]))),
            10 => {
                self.protected = false;
                self.faults.retain(|(_, fault)| matches!(fault, Fault::ResetLinks | Fault::KillConsole));
            }
            _ => {}
        }
    }

    pub(crate) fn founders(&self) -> Vec<Founder> {
        let workers = self.machines - self.spares;
        let rack = |slot| match self.layout {
            Layout::Blocks | Layout::SpareRack if slot < workers => slot * self.racks / workers,
            Layout::SpareRack => self.racks,
            Layout::Dealt | Layout::Blocks => slot % self.racks,
        };
        (0..self.machines).map(|slot| self.founder(slot, rack(slot))).collect()
    }

    /// The machine in a slot. Slots beyond the founders' are for those that join.
    pub(crate) fn founder(&self, slot: usize, rack: usize) -> Founder {
        Founder {
            name: format!("n{slot}"),
            address: SocketAddr::from(([10, 0, 0, 1], 1000 + slot as u16)),
            rack: format!("r{rack}"),
            slots: None,
            spare: slot >= self.machines - self.spares,
        }
    }
}

/// Small enough to reach every bound, and not so small that a log's worth takes thousands of packets.
fn draw_limits(rng: &mut Rng, log_size: usize) -> Limits {
    let window = rng.scale(log_size / 16, log_size) as u64;
    Limits {
        piece: rng.scale(log_size / 16, log_size) as u64,
        batch: rng.scale(8, 1024) as u64,
        window: window..window * rng.scale(1, 16) as u64,
        windows: window * rng.scale(1, 64) as u64,
        receipts_in_flight: rng.scale(32, 4096) as u64,
        unsaved: rng.scale(64, 8192) as u64,
        receipts_per_checkpoint: rng.scale(64, 8192) as u64,
        stderr_per_checkpoint: Limits::default().stderr_per_checkpoint,
        short_tails: rng.pick(&[0, 0, 0, 16, 100]),
        busy_receiver: rng.scale(1, log_size) as u64,
        least_patience: rng.millis(1, 1000),
        ..Limits::default()
    }
}

fn draw_weather(rng: &mut Rng) -> Weather {
    let is_fair = rng.one_in(3);
    let mut chance = |most| if is_fair || rng.one_in(2) { 0 } else { rng.scale(1, most) };
    Weather { lost: chance(20), repeated: chance(20), overtaken: chance(40), delayed: chance(10) }
}
