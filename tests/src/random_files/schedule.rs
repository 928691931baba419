//! The turns that ranks take, and what orders them. All programs of a batch share one schedule.
//!
//! The events are listed in one order in which they can happen, which is that of the reference run.

use super::Class;
use fastrand::Rng;

pub const MOST_RANKS: usize = 5;
const LOCKS: [&str; 5] = ["flock", "try-flock", "setlk", "setlkw", "ofd"];
const FLAGS: [&str; 6] = ["word", "word", "size", "create", "rename", "directory"];
const RACES: [&str; 5] = ["append", "excl", "mkdir", "link", "symlink"];

/// A rank's run of file calls, with its vector clock.
#[derive(Clone, Copy, PartialEq)]
pub struct Turn {
    pub rank: usize,
    clock: [u32; MOST_RANKS],
    /// The rank closes all that it has open.
    pub is_last: bool,
}

impl Turn {
    /// Whether `earlier`, which is listed before this, also happens before it in every run.
    pub fn follows(&self, earlier: &Turn) -> bool {
        self.clock[earlier.rank] >= earlier.clock[earlier.rank]
    }
}

pub enum Event {
    Turn(Turn),
    /// A rank, and its line of the script.
    Order(usize, String),
}

pub fn draw(rng: &mut Rng, ranks: usize, class: Class) -> Vec<Event> {
    let mut way = |others: &[&'static str]| rng.choice([others, &LOCKS].concat()).unwrap();
    let (flag, race) = (way(&FLAGS), way(&RACES));
    let mut writer =
        Writer { rng, ranks, clocks: Default::default(), events: Vec::new(), holds: Vec::new(), serial: 0 };
    writer.turn(0, false);
    writer.barrier();
    for _ in 0..writer.rng.usize(6..12) {
        match writer.rng.usize(..if class == Class::Racing { 9 } else { 5 }) {
            0 | 1 => {
                writer.turn_of_each();
                writer.barrier();
            }
            2 | 3 => writer.chain(None),
            4 => writer.gather(),
            5 => writer.race(race),
            _ => writer.chain(Some(flag)),
        }
    }
    for rank in 0..ranks {
        writer.barrier();
        writer.turn(rank, true);
    }
    writer.barrier();
    writer.holds.into_iter().chain(writer.events).collect()
}

struct Writer<'a> {
    rng: &'a mut Rng,
    ranks: usize,
    clocks: [[u32; MOST_RANKS]; MOST_RANKS],
    events: Vec<Event>,
    /// Locks that are taken at the start, so that giving one back can be a signal.
    holds: Vec<Event>,
    /// The latest tag, or number of a file.
    serial: usize,
}

impl Writer<'_> {
    fn turn(&mut self, rank: usize, is_last: bool) {
        self.clocks[rank][rank] += 1;
        self.events.push(Event::Turn(Turn { rank, clock: self.clocks[rank], is_last }));
    }

    fn turn_of_each(&mut self) {
        self.shuffled().into_iter().for_each(|rank| self.turn(rank, false));
    }

    fn shuffled(&mut self) -> Vec<usize> {
        let mut ranks: Vec<_> = (0..self.ranks).collect();
        self.rng.shuffle(&mut ranks);
        ranks
    }

    fn learn(&mut self, from: usize, to: usize) {
        self.clocks[to] = std::array::from_fn(|rank| self.clocks[to][rank].max(self.clocks[from][rank]));
    }

    fn all_do(&mut self, line: &str) {
        self.events.extend((0..self.ranks).map(|rank| Event::Order(rank, line.into())));
    }

    fn barrier(&mut self) {
        let line = if self.rng.bool() { "barrier" } else { "allreduce" };
        self.all_do(line);
        (0..self.ranks).for_each(|rank| self.learn(rank, 0));
        (0..self.ranks).for_each(|rank| self.learn(0, rank));
    }

    /// A token goes from rank to rank, in messages or through files, while others may be at work.
    fn chain(&mut self, way: Option<&str>) {
        self.serial += 1;
        let (word, mut from) = (self.serial, self.rng.usize(..self.ranks));
        for step in 1..self.rng.usize(2..6) {
            let to = (from + self.rng.usize(1..self.ranks)) % self.ranks;
            self.turn(from, false);
            if self.rng.usize(..3) == 0 {
                let bystander = self.rng.usize(..self.ranks);
                self.turn(bystander, false);
            }
            self.serial += 1;
            let file = if way == Some("word") { word } else { self.serial };
            let (give, take) = match way {
                Some(way) => {
                    (format!("signal\t{way}\t{file}\t{step}"), format!("await\t{way}\t{file}\t{step}"))
                }
                None => {
                    let receive = self.rng.choice(["recv", "recv_any", "recv_polling"]).unwrap();
                    (format!("send\t{to}\t{file}"), format!("{receive}\t{from}\t{file}"))
                }
            };
            if let Some(way) = way.filter(|way| LOCKS.contains(way)) {
                self.holds.push(Event::Order(from, format!("hold\t{way}\t{file}\t0")));
            }
            self.events.extend([Event::Order(from, give), Event::Order(to, take)]);
            self.learn(from, to);
            from = to;
        }
        self.turn(from, false);
    }

    /// One rank hears from all in any order, has a turn, and tells them.
    fn gather(&mut self) {
        self.turn_of_each();
        self.serial += 1;
        let (ranks, tag) = (self.shuffled(), self.serial);
        let root = ranks[0];
        for &rank in &ranks[1..] {
            self.events.push(Event::Order(rank, format!("send\t{root}\t{tag}")));
            self.events.push(Event::Order(root, format!("recv_any\t-1\t{tag}")));
            self.learn(rank, root);
        }
        self.turn(root, false);
        self.all_do(&format!("bcast\t{root}"));
        ranks.into_iter().for_each(|rank| self.learn(root, rank));
    }

    fn race(&mut self, way: &str) {
        self.serial += 1;
        for _ in 0..4 {
            self.all_do(&format!("race\t{way}\t{}\t3", self.serial));
        }
    }
}
