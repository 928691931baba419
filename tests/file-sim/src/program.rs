//! Seeded programs whose results no timing can change. The ranks work in rounds, with a barrier after each.
//!
//! In a round, one rank has each group of names, and one has `state`, which all keep open. Each has a stripe of `data`.
//! All may append to `log`, and race to make a directory.

use fastrand::Rng;
use libc::*;
use regrow_sys::{Returned, Syscall};
use std::ffi::CString;
use std::num::NonZeroUsize;

const STRIPE: usize = 10;

/// The descriptors that a rank has. The first three stay open.
#[derive(Clone, Copy, Debug)]
pub enum Unit {
    Data,
    State,
    Log,
    Other,
}

#[derive(Clone, Debug)]
pub enum Action {
    Open(Unit, CString, i32),
    Close(Unit),
    Write(Unit, String, Option<usize>),
    Read(Unit, usize, Option<usize>),
    Resize(Unit, usize),
    Sync(Unit),
    /// Its length, and whether it still has the numbers that it first had.
    Examine(Unit),
    Stat(CString),
    Truncate(CString, usize),
    /// A call that takes one or two paths.
    Name(i64, CString, Option<CString>),
    /// A `mkdir` that all the ranks make.
    Race(CString),
    Barrier,
}

/// What must be there at the start.
pub fn inputs(ranks: usize) -> [(&'static str, Vec<u8>); 3] {
    [("data", vec![b'.'; ranks * STRIPE]), ("state", b"initial".into()), ("log", Vec::new())]
}

/// The actions of each rank.
pub fn generate(rng: &mut Rng, ranks: usize, has_alike_lines: bool) -> Vec<Vec<Action>> {
    let opening = [
        (Unit::Data, c"data", O_RDWR),
        (Unit::State, c"state", O_RDWR),
        (Unit::Log, c"log", O_WRONLY | O_APPEND),
    ];
    let mut all =
        vec![Vec::from(opening.map(|(unit, path, flags)| Action::Open(unit, path.into(), flags))); ranks];
    // A program with few kinds of action has more of each.
    let kinds = [(); 3].map(|()| rng.u8(..12));
    for round in 0..rng.usize(3..6) {
        let (keeper, owner, is_race) = (rng.usize(..ranks), rng.usize(..ranks), kinds[0] == 0 && rng.bool());
        for (rank, actions) in all.iter_mut().enumerate() {
            actions.extend(is_race.then(|| Action::Race(CString::new(format!("won-{round}")).unwrap())));
            for _ in 0..rng.usize(..4) {
                match kinds[rng.usize(..3)] {
                    0 | 1 => {
                        let mark = if has_alike_lines {
                            String::new()
                        } else {
                            format!(" {rank}.{}", actions.len())
                        };
                        actions.push(Action::Write(Unit::Log, format!("{}{mark}\n", rng.usize(4..16)), None));
                    }
                    2 | 3 => actions.push(transfer(rng, Unit::Data, (rank + round) % ranks * STRIPE)),
                    4 | 5 if rank == keeper => {
                        actions.extend([use_file(rng, Unit::State), use_file(rng, Unit::State)])
                    }
                    6.. if rank == owner => (0..2).for_each(|_| use_names(rng, actions)),
                    _ => {}
                }
            }
            actions.push(Action::Barrier);
        }
    }
    all
}

/// Rank 0 fills a stripe, and in each later round another rank writes over some of that, at `most` so many bytes at a time.
/// Nobody reads it.
pub fn generate_overwrites(rng: &mut Rng, ranks: usize, most: NonZeroUsize) -> Vec<Vec<Action>> {
    let mut all = vec![vec![Action::Open(Unit::Data, c"data".into(), O_RDWR)]; ranks];
    all[0].push(Action::Write(Unit::Data, "#".repeat(STRIPE), Some(0)));
    for _ in 0..6 {
        all.iter_mut().for_each(|actions| actions.push(Action::Barrier));
        let (rank, text, start) = (rng.usize(1..ranks), text(rng), rng.usize(..=STRIPE / 2));
        for at in (0..text.len()).step_by(most.get()) {
            let piece = text[at..].chars().take(most.get()).collect();
            all[rank].push(Action::Write(Unit::Data, piece, Some(start + at)));
        }
    }
    all.iter_mut().for_each(|actions| actions.push(Action::Barrier));
    all
}

fn text(rng: &mut Rng) -> String {
    (0..rng.usize(1..=STRIPE / 2)).map(|_| rng.lowercase()).collect()
}

/// It stays within a stripe.
fn transfer(rng: &mut Rng, unit: Unit, start: usize) -> Action {
    let at = Some(start + rng.usize(..=STRIPE / 2));
    if rng.u8(..3) == 0 { Action::Read(unit, STRIPE / 2, at) } else { Action::Write(unit, text(rng), at) }
}

fn use_file(rng: &mut Rng, unit: Unit) -> Action {
    match rng.u8(..10) {
        0 | 1 => Action::Write(unit, text(rng), None),
        2 => Action::Read(unit, 2 * STRIPE, rng.bool().then_some(0)),
        3 | 4 => Action::Resize(unit, rng.usize(..3) * STRIPE / 2),
        5 => Action::Examine(unit),
        6 => Action::Sync(unit),
        _ => transfer(rng, unit, 0),
    }
}

fn use_names(rng: &mut Rng, actions: &mut Vec<Action>) {
    let [one, other] =
        [(); 2].map(|()| CString::from([c"a", c"b", c"a", c"b", c"d", c"d/a"][rng.usize(..6)]));
    let action = match rng.u8(..14) {
        0..6 => {
            let flags = [
                0,
                O_CREAT,
                O_CREAT,
                O_CREAT | O_TRUNC,
                O_CREAT | O_TRUNC,
                O_CREAT | O_EXCL,
                O_CREAT | O_APPEND,
            ];
            let path = if one.as_bytes() == b"d" { c"a".into() } else { one };
            actions.push(Action::Open(Unit::Other, path, O_RDWR | flags[rng.usize(..flags.len())]));
            actions.extend((0..rng.usize(1..4)).map(|_| use_file(rng, Unit::Other)));
            Action::Close(Unit::Other)
        }
        6..9 if ![&one, &other].iter().any(|it| it.as_bytes() == b"d") => {
            Action::Name(if rng.u8(..4) == 0 { SYS_link } else { SYS_rename }, one, Some(other))
        }
        9 => Action::Name(SYS_unlink, one, None),
        10 => Action::Name(if rng.u8(..3) == 0 { SYS_rmdir } else { SYS_mkdir }, c"d".into(), None),
        11 => Action::Truncate(one, rng.usize(..2) * STRIPE),
        _ => Action::Stat(one),
    };
    actions.push(action);
}

/// What a rank's program remembers.
#[derive(Clone, Default)]
pub struct Memory {
    descriptors: [Returned; 4],
    numbers: [Option<(u64, u64)>; 4],
    device: Option<u64>,
}

impl Memory {
    /// Returns all that the program has learnt.
    pub fn perform(&mut self, action: &Action, make: &mut dyn FnMut(Syscall) -> Returned) -> String {
        let mut call = |number, [a, b, c, d]: [usize; 4]| make(Syscall { number, args: [a, b, c, d, 0, 0] });
        let (fds, path) = (self.descriptors, |path: &CString| path.as_ptr() as usize);
        let fd = |unit: &Unit| fds[*unit as usize] as usize;
        // SAFETY: it is all numbers.
        let mut status: stat = unsafe { std::mem::zeroed() };
        let result = match action {
            Action::Open(unit, name, flags) => {
                let result = call(SYS_openat, [AT_FDCWD as usize, path(name), *flags as usize, 0o644]);
                (self.descriptors[*unit as usize], self.numbers[*unit as usize]) = (result, None);
                result
            }
            Action::Close(unit) => call(SYS_close, [fd(unit), 0, 0, 0]),
            Action::Write(unit, text, at) => {
                let number = if at.is_some() { SYS_pwrite64 } else { SYS_write };
                call(number, [fd(unit), text.as_ptr() as usize, text.len(), at.unwrap_or(0)])
            }
            Action::Read(unit, len, at) => {
                let (number, mut bytes) =
                    (if at.is_some() { SYS_pread64 } else { SYS_read }, vec![b'?'; *len]);
                let result = call(number, [fd(unit), bytes.as_mut_ptr() as usize, *len, at.unwrap_or(0)]);
                return format!("{result} {}", bytes.escape_ascii());
            }
            Action::Resize(unit, len) => call(SYS_ftruncate, [fd(unit), *len, 0, 0]),
            Action::Sync(unit) => call(SYS_fsync, [fd(unit), 0, 0, 0]),
            Action::Examine(unit) => {
                let result = call(SYS_fstat, [fd(unit), &raw mut status as usize, 0, 0]);
                let numbers = (status.st_dev, status.st_ino);
                let is_same = *self.numbers[*unit as usize].get_or_insert(numbers) == numbers;
                return format!("{result}, {} bytes, the same file: {is_same}", status.st_size);
            }
            Action::Stat(name) => {
                let result =
                    call(SYS_newfstatat, [AT_FDCWD as usize, path(name), &raw mut status as usize, 0]);
                let is_same = result < 0 || *self.device.get_or_insert(status.st_dev) == status.st_dev;
                return format!("{result}, {} bytes, the same device: {is_same}", status.st_size);
            }
            Action::Truncate(name, len) => call(SYS_truncate, [path(name), *len, 0, 0]),
            Action::Name(number, one, other) => {
                call(*number, [path(one), other.as_ref().map_or(0o755, path), 0, 0])
            }
            Action::Race(name) => call(SYS_mkdir, [path(name), 0o755, 0, 0]),
            Action::Barrier => 0,
        };
        result.to_string()
    }
}
