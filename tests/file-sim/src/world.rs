//! All that the processes of a run share: the model, the receipts, the time, and who runs next. It plays the daemons.

use crate::baton::{Baton, SUPERVISOR, Seat};
use crate::model::{Machine, Model, Pid, System};
use crate::scenario::{Scenario, model_with_inputs};
use regrow_protocol::receipt::{Call, Outcome};
use std::collections::BTreeMap;
use std::time::Duration;

pub const LEASE: Duration = Duration::from_secs(2);
/// A run that takes this long is stuck.
const LONGEST: Duration = Duration::from_secs(100);
/// One step in so many lets another process run.
const SLICE: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Fault {
    /// The rank dies, and is started again on its machine.
    Kill,
    /// Its machine loses power, with its cache and all its ranks.
    Lose,
    /// The rank is replaced while it is paused between two calls, and wakes later.
    Pause,
    /// The same within a call, which lands when it wakes.
    Freeze,
    /// The same, where it wakes just as its successor is about to make a change.
    Overtake,
    /// The file server gives an error for a call that it has not made.
    Refuse,
    /// It gives one for a call that it has made.
    Mislead,
}

/// A point at which a fault can strike: before a call on a file, or before something is told to the daemon.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub is_change: bool,
    pub asks_server: bool,
    /// The lease has been looked at, and the call has entered the kernel.
    pub is_leased: bool,
}

/// A call's number, and its outcome. With none, it stands for all the calls up to there that have no receipt.
pub type Receipt = (Call, Option<Outcome>);

#[derive(Default)]
pub struct Rank {
    pub receipts: Vec<Receipt>,
    /// So many of those no failure can lose.
    pub saved: usize,
    pub barriers: usize,
    pub has_exited: bool,
    pub lease: Duration,
    /// The process that its successors are copies of, and the descriptors that they start with.
    pub origin: (Seat, Vec<i32>),
    pub writes_made: [u64; 2],
    pub current: Pid,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Unborn,
    Running(Seat),
    Ended,
}

#[derive(Clone, Copy)]
pub struct Incarnation {
    pub rank: usize,
    pub number: u32,
    pub machine: Machine,
    pub state: State,
    pub wakes: Duration,
    /// It waits until every rank has come to so many barriers.
    pub awaits: usize,
    /// When its predecessors' leases end.
    pub free_from: Duration,
}

pub struct World {
    pub baton: Baton,
    pub model: Model,
    pub rng: fastrand::Rng,
    pub ranks: Vec<Rank>,
    /// In the order of the model's processes.
    pub incarnations: Vec<Incarnation>,
    /// The real process in each seat but the supervisor's.
    pub seats: Vec<i32>,
    /// The incarnation that the baton was last given for.
    pub chosen: Option<Pid>,
    pub steps: Vec<Step>,
    /// Where the job ended. No fault strikes after that.
    pub last_step: usize,
    /// A process that is to [overtake](Fault::Overtake).
    pub overtaker: Option<Pid>,
    pub faults: BTreeMap<usize, Fault>,
    /// The machines that have been lost, and when.
    pub lost: Vec<(Machine, Duration)>,
    machines: usize,
    began: Duration,
    /// For each directory that was raced for, what each rank was told.
    pub races: BTreeMap<(Vec<u8>, usize), String>,
    pub wrong: Option<String>,
    pub doubt: Option<String>,
    pub halt: Option<String>,
    /// A panic, a crash, or a standstill.
    pub breakdown: Option<String>,
    pub is_traced: bool,
}

impl World {
    pub fn new(scenario: &Scenario, faults: &[(usize, Fault)], is_traced: bool) -> World {
        let (ranks, machines) = (scenario.programs.len(), scenario.machines);
        let model = model_with_inputs(scenario.system, machines, ranks);
        let mut world = World {
            baton: Baton::new(),
            began: model.storage.now,
            model,
            rng: fastrand::Rng::with_seed(scenario.seed),
            ranks: Vec::from_iter((0..ranks).map(|_| Rank::default())),
            incarnations: Vec::new(),
            seats: Vec::new(),
            chosen: None,
            steps: Vec::new(),
            last_step: usize::MAX,
            overtaker: None,
            faults: faults.iter().copied().collect(),
            lost: Vec::new(),
            machines,
            races: BTreeMap::new(),
            wrong: None,
            doubt: None,
            halt: None,
            breakdown: None,
            is_traced,
        };
        world.model.put(0, b"/work/job/legs/0", None);
        world.model.storage.now += Duration::from_secs(10);
        (0..ranks).for_each(|rank| world.start(rank, 0, rank % (machines - 1).max(1), Duration::ZERO));
        world
    }

    pub fn now(&self) -> Duration {
        self.model.storage.now
    }

    fn start(&mut self, rank: usize, number: u32, machine: Machine, delay: Duration) {
        let (wakes, it) = (self.now() + delay, &mut self.ranks[rank]);
        it.current = self.model.start(machine, &it.origin.1);
        let (state, free_from) = (State::Unborn, it.lease);
        self.incarnations.push(Incarnation { rank, number, machine, state, wakes, awaits: 0, free_from });
    }

    pub fn is_replaced(&self, pid: Pid) -> bool {
        self.ranks[self.incarnations[pid].rank].current != pid
    }

    /// Its successor gets any number of the receipts that were not yet saved. `is_moved` to any other machine, or not.
    pub fn replace(&mut self, pid: Pid, is_moved: bool) {
        let Incarnation { rank, number, mut machine, .. } = self.incarnations[pid];
        if self.is_replaced(pid) {
            return;
        }
        let it = &mut self.ranks[rank];
        it.saved = self.rng.usize(it.saved..=it.receipts.len());
        it.receipts.truncate(it.saved);
        if is_moved && self.model.storage.system != System::Own {
            let others =
                (0..self.machines).filter(|&it| it != machine && self.lost.iter().all(|lost| lost.0 != it));
            machine = self.rng.choice(Vec::from_iter(others)).unwrap_or(machine);
            it.writes_made = [0; 2];
        }
        let delay = Duration::from_micros(self.rng.u64(..20_000));
        self.start(rank, number + 1, machine, delay);
    }

    pub fn end(&mut self, pid: Pid) {
        self.incarnations[pid].state = State::Ended;
        self.model.end(pid);
    }

    pub fn lose(&mut self, machine: Machine) {
        self.model.storage.lose(machine, || self.rng.bool());
        self.lost.push((machine, self.now() + Duration::from_nanos(1)));
        for pid in 0..self.incarnations.len() {
            if self.incarnations[pid].machine == machine && self.incarnations[pid].state != State::Ended {
                self.end(pid);
                self.replace(pid, true);
            }
        }
    }

    /// Whether the process that is running should let others.
    pub fn is_slice_over(&mut self) -> bool {
        self.rng.u32(..SLICE) == 0
    }

    /// Picks an incarnation, and returns the seat that runs it or makes it. At the end it is the supervisor's, for none.
    pub fn choose(&mut self) -> Seat {
        let passed = self.ranks.iter().map(|it| it.barriers).min().unwrap();
        let able = self
            .incarnations
            .iter()
            .enumerate()
            .filter(|(_, it)| it.state != State::Ended && it.awaits <= passed);
        let able = Vec::from_iter(able.map(|(pid, it)| (pid, it.wakes)));
        let is_finished = self.ranks.iter().all(|it| self.incarnations[it.current].state == State::Ended);
        let now = able.iter().map(|it| it.1).min().map(|first| first.max(self.now()));
        if self.halt.is_none() && now.map_or(!is_finished, |now| now > self.began + LONGEST) {
            self.breakdown.get_or_insert("it is stuck".into());
        }
        self.chosen = None;
        let Some(now) = now.filter(|_| self.halt.is_none() && self.breakdown.is_none()) else {
            return SUPERVISOR;
        };
        self.model.storage.now = now;
        self.chosen = self.rng.choice(Vec::from_iter(able.iter().filter(|it| it.1 <= now).map(|it| it.0)));
        match self.incarnations[self.chosen.unwrap()] {
            Incarnation { state: State::Running(seat), .. } => seat,
            Incarnation { rank, .. } => self.ranks[rank].origin.0,
        }
    }
}
