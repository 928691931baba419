//! Where and how a batch's ranks are killed. A rank waits at its gate (`gate.h`) for each fault, so none comes too late.

use super::batch::Batch;
use super::{Class, Feature, Settings, Tally};
use crate::process::Process;
use crate::workspace::Workspace;
use crate::{Program, Status, output_of};
use fastrand::Rng;
use rustix::process::Signal;
use std::collections::VecDeque;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// A fault that would do better after something else has happened waits this long for it.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub rank: usize,
    /// The rank waits before its first line from this one on.
    pub line: usize,
    /// It is also held before this line, until a checkpoint is due.
    checkpoint_at: Option<usize>,
    /// `None` kills it where it waits.
    inside: Option<Inside>,
    victims: Victims,
    /// It strikes the incarnation that the fault before it has begun, no later than where that fault struck.
    is_repeat: bool,
}

/// One of the system calls that the rank makes when it is let go, as `tracer.c` counts them.
#[derive(Clone, Copy, Debug)]
struct Inside {
    is_before: bool,
    only_changes: bool,
    count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victims {
    Rank,
    /// So many of the ranks that follow it too, wherever they are.
    Ranks(usize),
    Machine,
    /// Its daemon is stopped before the rank is let go, so the latest receipts are never saved.
    StalledMachine,
}

impl Fault {
    pub fn kills_machine(&self) -> bool {
        matches!(self.victims, Victims::Machine | Victims::StalledMachine)
    }
}

/// Each rank's are in the order in which they strike.
pub fn draw(rng: &mut Rng, batch: &Batch, settings: &Settings) -> Vec<Fault> {
    let script = batch.script();
    let is_early = |line: &&super::batch::Line| match &line.call {
        Some(call) => !call.turn.is_last,
        None => ["race", "signal", "await", "send"].iter().any(|word| line.text.starts_with(word)),
    };
    let lines: Vec<_> = script.iter().map(|entry| entry.0).filter(is_early).collect();
    // The first fault that halts a job hides the others.
    let count = if batch.class == Class::Ordered { 6 } else { rng.usize(1..=3) };
    let mut places: Vec<_> = (0..count).map(|_| rng.usize(..lines.len())).collect();
    places.sort();

    let mut faults = Vec::<Fault>::new();
    for place in places {
        let (mut rank, mut line) = (lines[place].rank, lines[place].number);
        let previous = faults.last().filter(|_| rng.usize(..4) == 0);
        if let Some(previous) = previous {
            rank = previous.rank;
            line = if rng.bool() { previous.line } else { rng.usize(previous.line / 2..=previous.line) };
        }
        let is_repeat = previous.is_some();
        let own = lines[..place].iter().rev().filter(|earlier| earlier.rank == rank);
        let checkpoint_at = own.map(|earlier| earlier.number).nth(rng.usize(..8));
        let follows_checkpoint = rng.usize(..3) == 0 && !is_repeat && batch.checkpoint_every < PATIENCE;
        let only_changes = rng.bool();
        let inside = Inside {
            is_before: rng.usize(..3) == 0,
            only_changes,
            count: rng.usize(1..if only_changes { 5 } else { 30 }),
        };
        let victims = match rng.usize(..10) {
            0 | 1 => Victims::Ranks(rng.usize(1..batch.ranks)),
            _ if settings.without.contains(&Feature::Machines) => Victims::Rank,
            2 => Victims::Machine,
            3 => Victims::StalledMachine,
            _ => Victims::Rank,
        };
        faults.push(Fault {
            rank,
            line,
            checkpoint_at: checkpoint_at.filter(|_| follows_checkpoint),
            inside: Some(inside).filter(|_| rng.usize(..3) > 0),
            victims,
            is_repeat,
        });
    }
    faults.truncate(settings.faults);
    faults
}

/// What a fault did, for the listing.
#[derive(Clone)]
pub struct Blow {
    pub line: usize,
    pub story: String,
    /// Each rank that died, and a line that it had not begun. That is known only of one that waited at its gate.
    pub victims: Vec<(usize, Option<usize>)>,
}

/// Sets the gates of one job, and strikes the ranks that wait at them.
pub struct Striker<'a> {
    workspace: &'a Workspace,
    batch: &'a Batch,
    gates: Vec<Gate>,
    lost_machines: Vec<String>,
    pub blows: Vec<Blow>,
    pub tally: Tally,
}

#[derive(Default)]
struct Gate {
    faults: VecDeque<Fault>,
    serial: usize,
    /// How many checkpoints the rank had when it was held for one more.
    checkpoints: Option<u64>,
    /// The furthest line at which it has waited.
    reached: usize,
}

impl Striker<'_> {
    pub fn new<'a>(workspace: &'a Workspace, batch: &'a Batch) -> Striker<'a> {
        fs::create_dir_all(workspace.directory.join("gates/held")).unwrap();
        let gate = |rank| Gate {
            faults: batch.faults.iter().filter(|fault| fault.rank == rank).copied().collect(),
            ..Gate::default()
        };
        let mut striker = Striker {
            workspace,
            batch,
            gates: (0..batch.ranks).map(gate).collect(),
            lost_machines: Vec::new(),
            blows: Vec::new(),
            tally: Tally::new(),
        };
        (0..batch.ranks).for_each(|rank| striker.set_gate(rank, 0));
        striker
    }

    pub fn has_finished(&self) -> bool {
        self.gates.iter().all(|gate| gate.faults.is_empty())
    }

    /// Deals with one rank that is waiting, and says whether there was one.
    pub fn poll(&mut self) -> bool {
        for entry in fs::read_dir(self.workspace.directory.join("gates/held")).unwrap().flatten() {
            let line = fs::read_link(entry.path()).unwrap().to_str().unwrap().parse().unwrap();
            fs::remove_file(entry.path()).unwrap();
            let name = entry.file_name().into_string().unwrap();
            let fields: Vec<usize> = name.split('.').map(|field| field.parse().unwrap()).collect();
            let [rank, serial, pid] = fields[..] else { panic!("{name} is no gate's") };
            if let Some(process) = Process::find(pid as u32).filter(|_| serial == self.gates[rank].serial) {
                self.meet(rank, process, line);
                return true;
            }
        }
        false
    }

    /// Moves the gate to the rank's next fault. The process `exempt` passes it, being about to die.
    fn set_gate(&mut self, rank: usize, exempt: u32) {
        let (gate, gates) = (&mut self.gates[rank], self.workspace.directory.join("gates"));
        gate.serial += 1;
        let line =
            gate.faults.front().map_or(i32::MAX as usize, |next| next.checkpoint_at.unwrap_or(next.line));
        std::os::unix::fs::symlink(format!("{} {line} {exempt}", gate.serial), gates.join("new")).unwrap();
        fs::rename(gates.join("new"), gates.join(rank.to_string())).unwrap();
    }

    /// A status in which `condition` holds, or else the last one before patience ran out.
    fn status(&self, condition: impl Fn(&Status) -> bool) -> Option<Status> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let output = output_of(&mut self.workspace.regrow("status job --json"));
            // It lists no ranks if no daemon has answered in time.
            let status =
                serde_json::from_slice(&output.stdout).ok().filter(|it: &Status| !it.ranks.is_empty());
            if status.as_ref().is_some_and(&condition) || Instant::now() > deadline {
                return status;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    fn can_lose_machine(&self, status: &Status) -> bool {
        let is_known = |name: &String| status.machine(name).is_some_and(|machine| machine.state == "lost");
        status.can_lose > 0 && self.lost_machines.iter().all(is_known)
    }

    fn meet(&mut self, rank: usize, process: Process, line: usize) {
        if !self.batch.is_protected {
            std::thread::sleep(Duration::from_millis(100));
            self.gates[rank].faults.pop_front();
            return self.set_gate(rank, 0);
        }
        if self.gates[rank].faults[0].checkpoint_at.take().is_some() {
            std::thread::sleep(self.batch.checkpoint_every);
            self.gates[rank].checkpoints = self.status(|_| true).map(|status| status.ranks[rank].checkpoints);
            return self.set_gate(rank, 0);
        }
        let (fault, earlier) = (self.gates[rank].faults[0], self.gates[rank].checkpoints);
        let has_new_checkpoint =
            |status: &Status| earlier.is_some_and(|count| status.ranks[rank].checkpoints > count);
        let status = self.status(|status| {
            status.ranks[rank].pid == Some(process.pid)
                && (earlier.is_none() || has_new_checkpoint(status))
                && (!fault.kills_machine() || self.can_lose_machine(status))
        });
        let Some(status) = status.filter(|_| process.is_alive()) else { return };

        let (others, mut facts) = self.other_victims(&fault, &status);
        let gate = &mut self.gates[rank];
        facts.extend((status.ranks[rank].checkpoints == 0).then_some("before the first checkpoint"));
        facts.extend(has_new_checkpoint(&status).then_some("just after a checkpoint"));
        facts.extend((line < gate.reached).then_some("in replay"));
        facts.extend((line == gate.reached).then_some("at the end of replay"));
        (gate.reached, gate.checkpoints) = (gate.reached.max(line), None);
        gate.faults.pop_front();

        let call = self.kill(&fault, process, &others);
        facts.push(match (fault.inside, call) {
            (None, _) => "between two calls",
            (_, None) => "wherever it had got to",
            (Some(Inside { only_changes: false, .. }), _) => "at some system call",
            (Some(Inside { is_before: true, .. }), _) => "just before a change",
            _ => "just after a change",
        });
        let detail = fault.inside.zip(call).map(|(Inside { is_before, count, .. }, call)| {
            format!(
                ": {} number {count} from here, system call {call}",
                if is_before { "before" } else { "after" }
            )
        });
        let story = format!("rank {rank} is killed {}{}", facts.join(", "), detail.unwrap_or_default());
        let has_died = |&other: &usize| others.iter().any(|it| status.ranks[other].pid == Some(it.pid));
        let mut victims: Vec<_> = (0..status.ranks.len()).filter(has_died).map(|it| (it, None)).collect();
        victims.push((rank, fault.inside.is_none().then_some(line)));
        self.blows.push(Blow { line, story, victims });
        for fact in facts.iter().map(|fact| format!("kills {fact}")).chain(["kills".into()]) {
            *self.tally.entry(fact).or_default() += 1;
        }
    }

    fn other_victims(&mut self, fault: &Fault, status: &Status) -> (Vec<Process>, Vec<&'static str>) {
        let processes = |ranks: Vec<usize>| -> Vec<_> {
            let others = ranks.into_iter().filter(|&rank| rank != fault.rank);
            others.filter_map(|rank| Process::find(status.ranks[rank].pid?)).collect()
        };
        let machine = status.ranks[fault.rank].machine.as_ref().and_then(|name| status.machine(name));
        let daemon = machine.and_then(|machine| Some((&machine.name, Process::find(machine.pid?)?)));
        match (fault.victims, daemon) {
            (Victims::Ranks(count), _) => {
                let ranks = (1..=count).map(|offset| (fault.rank + offset) % status.ranks.len());
                (processes(ranks.collect()), vec!["with other ranks"])
            }
            (_, Some((name, daemon))) if fault.kills_machine() && self.can_lose_machine(status) => {
                self.lost_machines.push(name.clone());
                if fault.victims == Victims::StalledMachine {
                    daemon.signal(Signal::STOP);
                }
                ([processes(status.ranks_on(name)), vec![daemon]].concat(), vec!["with its machine"])
            }
            _ => (Vec::new(), Vec::new()),
        }
    }

    /// Returns the number of the system call at which the rank died, if it was caught at one.
    fn kill(&mut self, fault: &Fault, process: Process, others: &[Process]) -> Option<i64> {
        let all: Vec<_> = [&[process], others].concat();
        let tracer = fault.inside.and_then(|Inside { is_before, only_changes, count }| {
            let mut tracer = Command::new(Program::new("random_files/tracer.c", "").path);
            tracer.args([
                if is_before { "before" } else { "after" },
                if only_changes { "change" } else { "any" },
            ]);
            // A restarted rank waits for its predecessor's lease to run out.
            tracer.args([count, if fault.is_repeat { 4 } else { 1 }].map(|number| number.to_string()));
            let mut tracer =
                tracer.args(all.iter().map(|it| it.pid.to_string())).stdout(Stdio::piped()).spawn().ok()?;
            let mut lines = BufReader::new(tracer.stdout.take()?).lines();
            let is_attached = lines.next().is_some();
            Some((tracer, lines, is_attached))
        });
        if !matches!(tracer, Some((_, _, true))) {
            all.iter().for_each(|victim| _ = victim.signal(Signal::STOP));
        }
        self.set_gate(fault.rank, process.pid);
        let call = tracer.and_then(|(mut tracer, mut lines, _)| {
            tracer.wait().unwrap();
            lines.next()?.ok()?.parse().ok().filter(|&call| call >= 0)
        });
        all.iter().rev().for_each(|victim| _ = victim.signal(Signal::KILL));
        call
    }
}
