//! All that one seed fixes: a job's options, its programs, and its faults.

use super::effects::Effect;
use super::faults::{self, Fault};
use super::model::{Expected, Model};
use super::schedule::{self, Event, MOST_RANKS, Turn};
use super::{Class, Feature, Settings, generator};
use clap::ValueEnum;
use fastrand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone)]
pub struct Line {
    /// It stays the same when other lines are left out, so faults keep their places.
    pub number: usize,
    pub rank: usize,
    pub text: String,
    /// `None` in a line that orders the ranks.
    pub call: Option<Step>,
}

#[derive(Clone)]
pub struct Step {
    pub program: usize,
    pub turn: Turn,
    pub effect: Effect,
}

impl Line {
    /// Sometimes, if the call changes nothing in the process that makes it. A child may first open the file for itself.
    fn leave_to_child(&mut self, rng: &mut Rng) {
        let name = self.text.split('\t').next().unwrap_or_default();
        let child = match name {
            _ if self.text.contains("$PID") || rng.usize(..3) > 0 => return,
            "pwrite" | "pwritev" | "ftruncate" if rng.bool() => "child_by_path",
            "write" | "writev" | "pwrite" | "pwritev" | "pwritev2" | "ftruncate" | "truncate" => "child",
            "sendfile" | "copy_file_range" | "mkdir" | "mkdirat" | "symlink" | "symlinkat" => "child",
            _ => return,
        };
        self.text = format!("{child}\t{}", self.text);
    }

    pub fn program(&self) -> Option<usize> {
        self.call.as_ref().map(|call| call.program)
    }
}

#[derive(Clone)]
pub struct Batch {
    pub seed: u64,
    pub class: Class,
    pub ranks: usize,
    pub programs: usize,
    pub checkpoint_every: Duration,
    pub has_archives: bool,
    pub is_on_tmpfs: bool,
    pub is_on_nfs: bool,
    pub is_protected: bool,
    pub faults: Vec<Fault>,
    /// Some of these do not apply. [`Batch::script`] leaves them out.
    pub lines: Vec<Line>,
}

impl Batch {
    pub fn draw(seed: u64, settings: &Settings) -> Batch {
        let mut rng = Rng::with_seed(seed);
        let usual = [Class::Ordered, Class::Gone, Class::Ordered, Class::Racing][(seed % 4) as usize];
        let class = settings.class.unwrap_or(usual);
        let ranks = rng.usize(2..=MOST_RANKS);
        // Only in a small batch does a program keep the process's working directory from one turn to the next.
        let is_large = rng.usize(..8) > 0 && class == Class::Ordered;
        let programs = if is_large { 200 } else { rng.usize(1..=4) }.min(settings.batch);
        let checkpoint_every = Duration::from_millis(rng.choice([100, 300, 1000, 3000, 3_600_000]).unwrap());
        let has_archives = rng.usize(..4) == 0 && !settings.without.contains(&Feature::Archives);
        let is_on_tmpfs = rng.usize(..4) > 0 && !settings.on_disk;
        // A call that is always wrong would otherwise hide the rest.
        let mut features = Feature::value_variants().to_vec();
        features.retain(|feature| rng.usize(..4) > 0 && !settings.without.contains(feature));

        let events = schedule::draw(&mut rng, ranks, class);
        let mut turns = vec![BTreeMap::<_, Vec<_>>::new(); events.len()];
        for program in 0..programs {
            for (index, call) in generator::draw(rng.u64(..), &events, class, &features, settings) {
                turns[index].entry(program).or_default().push(call);
            }
        }
        let mut lines = Vec::new();
        let mut add = |rank, text, call| lines.push(Line { number: lines.len() + 1, rank, text, call });
        for (event, visits) in events.into_iter().zip(turns) {
            match event {
                Event::Order(rank, text) => add(rank, text, None),
                Event::Turn(turn) => {
                    let mut visits = Vec::from_iter(visits);
                    rng.shuffle(&mut visits);
                    for (program, calls) in visits {
                        for call in calls {
                            add(turn.rank, call.text, Some(Step { program, turn, effect: call.effect }));
                        }
                    }
                }
            }
        }
        (0..ranks).for_each(|rank| add(rank, "report".into(), None));

        if settings.children {
            let parents = lines.iter_mut().filter(|line| line.rank % 2 == 0);
            parents.for_each(|line| line.leave_to_child(&mut rng));
        }

        let mut batch = Batch {
            seed,
            class,
            ranks,
            programs,
            checkpoint_every,
            has_archives,
            is_on_tmpfs,
            is_on_nfs: settings.nfs,
            is_protected: !settings.unprotected,
            faults: Vec::new(),
            lines,
        };
        batch.faults = faults::draw(&mut rng, &batch, settings);
        batch
    }

    /// The lines that the model allows, and what it expects of each.
    pub fn script(&self) -> Vec<(&Line, Expected)> {
        let mut models = BTreeMap::new();
        let mut check = |line: &Line| match &line.call {
            None => Some(Expected::Either),
            Some(Step { program, turn, effect }) => {
                let model = models.entry(*program).or_insert_with(|| Model::new(self.class, self.is_on_nfs));
                model.apply(*turn, effect, !turn.is_last)
            }
        };
        self.lines.iter().filter_map(|line| Some((line, check(line)?))).collect()
    }

    /// The same schedule and faults, with one program.
    pub fn with_only(&self, program: usize) -> Batch {
        let lines = self.lines.iter().filter(|line| line.program().is_none_or(|its| its == program));
        Batch { lines: lines.cloned().collect(), programs: 1, faults: self.faults.clone(), ..*self }
    }

    /// Under load a machine may be slow to answer. Only one that is killed is to be replaced.
    pub fn options(&self) -> String {
        if !self.is_protected {
            return format!("-n {} --protection off", self.ranks);
        }
        let spares = self.faults.iter().filter(|fault| fault.kills_machine()).count();
        format!(
            "-n {} -k 2 --machines 3 --spares {spares} --failure-timeout 20s --checkpoint-every {}ms{}",
            self.ranks,
            self.checkpoint_every.as_millis(),
            if self.has_archives { " --archive-every 1s" } else { "" },
        )
    }
}
