//! Passive epochs, as their origin sees them: locks and flushes.
//!
//! An operation leaves at once, and its target [serves](super::service) it. One on this rank's own window is applied at once.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use regrow_rank::Payload;

use super::locks::Lock;
use super::operation::Operation;
use super::service::{self, Order};
use super::{Answer, Win, check_assertions};
use crate::constants::*;
use crate::datatype::Data;
use crate::error::{Result, bail, ensure};
use crate::handle::Handle;
use crate::scratch::Scratch;

/// In a larger window, `MPI_Win_lock_all` locks each other rank only when an operation first needs it.
/// Otherwise there would be a stream between every two.
const MOST_LOCKED_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Passive {
    /// Within `MPI_Win_lock_all`, the lock that a target needs before its first operation.
    all: Option<Option<Lock>>,
    targets: BTreeMap<usize, Target>,
}

#[derive(Default)]
struct Target {
    /// False under `MPI_MODE_NOCHECK`, where it is not told.
    is_locked: bool,
    /// Whether a thread is waiting for the lock. Another must too.
    is_acquiring: bool,
    /// Whether no answer will show that it has applied the latest operation.
    is_unconfirmed: bool,
    answers: VecDeque<Rc<Answer>>,
}

impl Passive {
    pub fn is_open(&self) -> bool {
        self.all.is_some() || !self.targets.is_empty()
    }

    pub fn covers(&self, target: usize) -> bool {
        self.all.is_some() || self.targets.contains_key(&target)
    }
}

fn with_target<R>(win: &Win, target: usize, visit: impl FnOnce(&mut Target) -> R) -> R {
    visit(win.passive.borrow_mut().targets.entry(target).or_default())
}

/// The answer shows that all that was sent before has been applied.
fn expect(win: &Win, target: usize, result: Option<Data>) -> Rc<Answer> {
    let answer = Answer::expect(win, target, result);
    with_target(win, target, |target| {
        while target.answers.pop_front_if(|first| first.pending().is_none()).is_some() {}
        target.answers.push_back(answer.clone());
        target.is_unconfirmed = false;
    });
    answer
}

fn ask(win: &Win, target: usize, order: Order) {
    expect(win, target, None);
    service::send(win, target, order, &[], &[]);
}

/// Waits for all that these targets owe, or serves others if that is nothing.
fn collect(win: &Win, targets: &[usize]) -> Result<()> {
    // They stay listed, for a thread that flushes meanwhile.
    let owed = |&target: &usize| with_target(win, target, |target| target.answers.clone());
    let answers = Vec::from_iter(targets.iter().flat_map(owed).filter(|answer| answer.pending().is_some()));
    if answers.is_empty() {
        service::look(win);
    }
    Answer::finish_all(answers)
}

fn acquire(win: &Win, target: usize, lock: Option<Lock>) -> Result<()> {
    with_target(win, target, |target| (target.is_locked, target.is_acquiring) = (lock.is_some(), true));
    match lock {
        Some(lock) if target != win.comm.rank => ask(win, target, Order::Lock(lock)),
        Some(lock) if !service::lock(win, target, lock) => drop(expect(win, target, None)),
        _ => {}
    }
    let outcome = collect(win, &[target]);
    with_target(win, target, |target| target.is_acquiring = false);
    outcome
}

fn flush(win: &Win, targets: &[usize]) -> Result<()> {
    for &target in targets.iter().filter(|&&target| with_target(win, target, |it| it.is_unconfirmed)) {
        ask(win, target, Order::Flush);
    }
    collect(win, targets)
}

fn release(win: &Win, targets: &[usize]) -> Result<()> {
    for &target in targets.iter().filter(|&&target| with_target(win, target, |it| it.is_locked)) {
        if target == win.comm.rank { service::unlock(win) } else { ask(win, target, Order::Unlock) }
    }
    let outcome = flush(win, targets);
    targets.iter().for_each(|target| _ = win.passive.borrow_mut().targets.remove(target));
    outcome
}

/// Begins an operation on a target that is [covered](Passive::covers). Returns its answer, if that is still to come.
pub(super) fn begin(
    win: &Win,
    target: usize,
    operation: &Operation,
    operand: &dyn Payload,
    result: Option<Data>,
) -> Result<Option<Rc<Answer>>> {
    let put_off = win.passive.borrow().all.filter(|_| !win.passive.borrow().targets.contains_key(&target));
    if let Some(lock @ Some(_)) = put_off {
        acquire(win, target, lock)?;
    } else if win.passive.borrow().targets.get(&target).is_some_and(|it| it.is_acquiring) {
        collect(win, &[target])?;
    }
    if target == win.comm.rank {
        let mut packed = Scratch::zeroed(operand.size());
        operand.read(0, &mut packed);
        // A rank that keeps reading its own window is waiting for another to change it.
        if operation.fetches {
            service::look(win);
        }
        let fetch = |old: &Data| result.iter().for_each(|result| result.unpack(&old.packed()));
        return operation.apply(&packed, &win.memory, fetch).map(|()| None);
    }
    with_target(win, target, |target| target.is_unconfirmed = true);
    let answer = result.map(|result| expect(win, target, Some(result)));
    let mut encoded = Vec::new();
    operation.encode(&mut encoded);
    service::send(win, target, Order::Apply, &encoded, operand);
    Ok(answer)
}

/// The target of a flush or an unlock, unless it is `MPI_PROC_NULL` or has not been used.
fn one_target(win: &Win, rank: i32) -> Result<Vec<usize>> {
    let (target, passive) = (win.target(rank)?, win.passive.borrow());
    ensure!(
        target.is_none_or(|it| passive.covers(it)),
        ERR_RMA_SYNC,
        "This rank holds no lock on rank {rank}."
    );
    Ok(Vec::from_iter(target.filter(|target| passive.targets.contains_key(target))))
}

fn all_targets(win: &Win) -> Result<Vec<usize>> {
    let passive = win.passive.borrow();
    ensure!(passive.is_open(), ERR_RMA_SYNC, "This rank holds no lock on the window.");
    Ok(passive.targets.keys().copied().collect())
}

pub fn win_lock(kind: i32, rank: i32, assertions: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let lock = match kind {
        LOCK_SHARED => Lock::Shared,
        LOCK_EXCLUSIVE => Lock::Exclusive,
        _ => bail!(ERR_LOCKTYPE, "{kind} is not a type of lock."),
    };
    check_assertions(assertions)?;
    let Some(target) = win.target(rank)? else { return Ok(()) };
    ensure!(!win.passive.borrow().covers(target), ERR_RMA_SYNC, "This rank has locked rank {rank} already.");
    win.active.borrow_mut().give_way()?;
    acquire(&win, target, (assertions & MODE_NOCHECK == 0).then_some(lock))
}

pub fn win_lock_all(assertions: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    check_assertions(assertions)?;
    ensure!(!win.passive.borrow().is_open(), ERR_RMA_SYNC, "This rank holds a lock on the window already.");
    win.active.borrow_mut().give_way()?;
    let is_checked = assertions & MODE_NOCHECK == 0;
    win.passive.borrow_mut().all = Some(is_checked.then_some(Lock::Overdue));
    let is_whole = is_checked && win.len() <= MOST_LOCKED_AT_ONCE;
    let mut targets = if is_whole { 0..win.len() } else { win.comm.rank..win.comm.rank + 1 };
    // One by one, in order of rank. Otherwise two ranks could each wait behind a writer who waits for the other.
    targets.try_for_each(|target| acquire(&win, target, is_checked.then_some(Lock::Shared)))
}

pub fn win_unlock(rank: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let is_all = win.passive.borrow().all.is_some();
    ensure!(!is_all || rank == PROC_NULL, ERR_RMA_SYNC, "Only MPI_Win_unlock_all undoes MPI_Win_lock_all.");
    release(&win, &one_target(&win, rank)?)
}

pub fn win_unlock_all(win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    ensure!(win.passive.borrow_mut().all.take().is_some(), ERR_RMA_SYNC, "No MPI_Win_lock_all came before.");
    release(&win, &all_targets(&win)?)
}

pub fn win_flush(rank: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    flush(&win, &one_target(&win, rank)?)
}

pub fn win_flush_all(win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    flush(&win, &all_targets(&win)?)
}

pub fn win_flush_local(rank: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    collect(&win, &one_target(&win, rank)?)
}

pub fn win_flush_local_all(win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    collect(&win, &all_targets(&win)?)
}

pub fn win_sync(win: Handle<Win>) -> Result<()> {
    service::look(&*win.get()?);
    Ok(())
}
