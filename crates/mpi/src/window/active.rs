//! Active epochs: those between fences, and those of `MPI_Win_start` and `MPI_Win_post`.
//!
//! An origin keeps its operations until it closes the epoch, and sends each target all of them at once. The target applies
//! them as it closes its own, in order of origin. So accumulated reals have the same bits in every run, and no receipt is made.
//!
//! `MPI_Win_complete` cannot wait for that if it fetches, as its target may be waiting for what this rank sends next. So such
//! operations go ahead, and are [served](super::service).

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use regrow_rank::{Address, Pattern, Payload, Request};
use serde::{Deserialize, Serialize};

use super::operation::{Change, Operation, apply_all};
use super::service::{self, Order};
use super::{Answer, Win, check_assertions};
use crate::abi::Out;
use crate::collective::{self, Link};
use crate::constants::*;
use crate::datatype::Data;
use crate::error::{Error, Result, bail, ensure};
use crate::group::Group;
use crate::handle::Handle;
use crate::progress;

/// How far the active epochs between an origin and a target have come. A target that is behind an origin has operations to
/// apply, or its window to expose, before it may serve that origin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Phase {
    fences: u64,
    /// The origin's calls to start and complete, which the target's to post and wait match.
    turns: u64,
}

#[derive(Default)]
pub struct Active {
    access: Access,
    /// The operations that have not left, by target.
    kept: BTreeMap<usize, Vec<u8>>,
    answers: Vec<Rc<Answer>>,
    exposure: Option<Vec<Visitor>>,
    fences: u64,
    turns_as_origin: BTreeMap<usize, u64>,
    turns_as_target: BTreeMap<usize, u64>,
}

#[derive(Default)]
enum Access {
    #[default]
    Closed,
    /// A fence opens an epoch only if operations follow it.
    Fenced,
    /// To these targets, in order.
    Started(Vec<usize>),
}

/// An origin to which the window is exposed. It ends its epoch with the length of its operations, and then those.
struct Visitor {
    origin: usize,
    request: Request,
    len: Box<[u8; 8]>,
}

impl Active {
    pub fn phase_towards(&self, target: usize) -> Phase {
        Phase { fences: self.fences, turns: self.turns_as_origin.get(&target).copied().unwrap_or(0) }
    }

    pub fn has_reached(&self, phase: Phase, origin: usize) -> bool {
        phase.fences <= self.fences && phase.turns <= self.turns_as_target.get(&origin).copied().unwrap_or(0)
    }

    pub fn covers(&self, target: usize) -> bool {
        match &self.access {
            Access::Closed => false,
            Access::Fenced => true,
            Access::Started(targets) => targets.binary_search(&target).is_ok(),
        }
    }

    /// Call before another kind of access epoch begins.
    pub fn give_way(&mut self) -> Result<()> {
        self.check_not_started()?;
        ensure!(
            self.kept.is_empty(),
            ERR_RMA_SYNC,
            "Operations on the window are waiting for MPI_Win_fence."
        );
        self.access = Access::Closed;
        Ok(())
    }

    fn check_not_started(&self) -> Result<()> {
        let is_started = matches!(self.access, Access::Started(_));
        ensure!(!is_started, ERR_RMA_SYNC, "An epoch of MPI_Win_start is open, and needs MPI_Win_complete.");
        Ok(())
    }

    fn check_not_posted(&self) -> Result<()> {
        ensure!(
            self.exposure.is_none(),
            ERR_RMA_SYNC,
            "An epoch of MPI_Win_post is open, and needs MPI_Win_wait."
        );
        Ok(())
    }
}

fn take_turn(turns: &mut BTreeMap<usize, u64>, peers: impl IntoIterator<Item = usize>) {
    peers.into_iter().for_each(|peer| *turns.entry(peer).or_default() += 1);
}

fn check_not_locked(win: &Win) -> Result<()> {
    ensure!(!win.passive.borrow().is_open(), ERR_RMA_SYNC, "This rank still holds a lock on the window.");
    Ok(())
}

/// Fails if any epoch is open, other than that of a fence.
pub(super) fn check_may_fence(win: &Win) -> Result<()> {
    let active = win.active.borrow();
    check_not_locked(win).and(active.check_not_started()).and(active.check_not_posted())
}

/// Begins an operation on a target that is [covered](Active::covers).
pub(super) fn begin(
    win: &Win,
    target: usize,
    operation: &Operation,
    operand: &dyn Payload,
    result: Option<Data>,
) {
    let answer = result.map(|result| Answer::expect(win, target, Some(result)));
    let mut active = win.active.borrow_mut();
    active.answers.extend(answer);
    append(active.kept.entry(target).or_default(), operation, operand);
}

fn append(operations: &mut Vec<u8>, operation: &Operation, operand: &dyn Payload) {
    operation.encode(operations);
    let start = operations.len();
    operations.resize(start + operand.size(), 0);
    operand.read(0, &mut operations[start..]);
}

fn finish_answers(win: &Win) -> Result<()> {
    let answers = std::mem::take(&mut win.active.borrow_mut().answers);
    Answer::finish_all(answers)
}

/// A barrier too, whatever the program asserts.
pub(super) fn fence(win: &Win) -> Result<()> {
    let mut kept = std::mem::take(&mut win.active.borrow_mut().kept);
    let outgoing = Vec::from_iter((0..win.len()).map(|target| kept.remove(&target).unwrap_or_default()));
    let incoming = collective::run(&win.comm, async move |link: Link<'_>| {
        collective::exchange_bytes(link, &outgoing).await
    })?;
    let applied =
        incoming.into_iter().enumerate().map(|(origin, operations)| apply_all(win, origin, &operations));
    let applied = applied.fold(Ok(()), Result::and);
    win.active.borrow_mut().fences += 1;
    service::catch_up(win);
    applied.and(finish_answers(win))
}

pub fn win_fence(assertions: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    check_assertions(assertions)?;
    check_may_fence(&win)?;
    win.active.borrow_mut().access =
        if assertions & MODE_NOSUCCEED == 0 { Access::Fenced } else { Access::Closed };
    fence(&win)
}

/// The ranks in the window of a group's members, in order.
fn ranks_of(group: Handle<Group>, win: &Win) -> Result<Vec<usize>> {
    let ranks: Option<Vec<usize>> = group.get()?.members().map(|it| win.comm.group.rank_of(it)).collect();
    let Some(mut ranks) = ranks else { bail!(ERR_GROUP, "The group has ranks that are not in the window.") };
    ranks.sort_unstable();
    Ok(ranks)
}

/// It waits for no target, since each applies nothing until it has posted.
pub fn win_start(group: Handle<Group>, assertions: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let targets = ranks_of(group, &win)?;
    check_assertions(assertions)?;
    check_not_locked(&win)?;
    let mut active = win.active.borrow_mut();
    active.give_way()?;
    take_turn(&mut active.turns_as_origin, targets.iter().copied());
    active.access = Access::Started(targets);
    Ok(())
}

/// Takes out the operations that fetch, and the accumulations that MPI orders before any of those.
fn take_urgent(operations: &mut Vec<u8>) -> Vec<u8> {
    let all = Vec::from_iter(Operation::all(operations));
    let (mut is_urgent, mut later) = (vec![false; all.len()], Vec::<Range<i64>>::new());
    for ((operation, _), is_urgent) in all.iter().zip(&mut is_urgent).rev() {
        let (span, is_ordered) =
            (operation.region.span(), !matches!(operation.change, Change::None | Change::Put));
        let overlaps = |other: &Range<i64>| span.start < other.end && other.start < span.end;
        *is_urgent = operation.fetches || is_ordered && later.iter().any(overlaps);
        if *is_urgent && is_ordered && later.last() != Some(&span) {
            later.push(span);
        }
    }
    let (mut urgent, mut others) = (Vec::new(), Vec::new());
    for ((operation, operand), is_urgent) in all.iter().zip(is_urgent) {
        append(if is_urgent { &mut urgent } else { &mut others }, operation, operand);
    }
    *operations = others;
    urgent
}

pub fn win_complete(win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let (targets, mut kept, fetches) = {
        let active = &mut *win.active.borrow_mut();
        let Access::Started(targets) = &mut active.access else {
            bail!(ERR_RMA_SYNC, "No MPI_Win_start came before.")
        };
        let targets = std::mem::take(targets);
        active.access = Access::Closed;
        (targets, std::mem::take(&mut active.kept), !active.answers.is_empty())
    };
    for (&target, operations) in kept.iter_mut().filter(|_| fetches) {
        let urgent = take_urgent(operations);
        if !urgent.is_empty() {
            service::send(&win, target, Order::Apply, &urgent, &[]);
        }
    }
    // No target may close its epoch before it has served those.
    let answered = finish_answers(&win);
    for &target in &targets {
        let (to, context) = (win.comm.group.world_rank(target), win.comm.context.get().epochs());
        let operations = kept.remove(&target).unwrap_or_default();
        regrow_rank::send(Address { to, context, tag: 0 }, &(operations.len() as u64).to_le_bytes());
        if !operations.is_empty() {
            regrow_rank::send(Address { to, context, tag: 0 }, &operations);
        }
    }
    take_turn(&mut win.active.borrow_mut().turns_as_origin, targets);
    answered
}

/// # Safety
/// `room` must stay valid until the request completes.
unsafe fn receive(win: &Win, origin: usize, room: &mut [u8]) -> Request {
    let source = Some(win.comm.group.world_rank(origin));
    let pattern = Pattern { source, context: win.comm.context.get().epochs(), tag: Some(0) };
    // SAFETY: the caller's promise.
    unsafe { regrow_rank::receive(pattern, room.as_mut_ptr(), room.len()) }
}

pub fn win_post(group: Handle<Group>, assertions: i32, win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let origins = ranks_of(group, &win)?;
    check_assertions(assertions)?;
    win.active.borrow().check_not_posted()?;
    let expect = |&origin: &usize| {
        let mut len = Box::new([0; 8]);
        // SAFETY: the box is kept until the request has been waited for.
        Visitor { origin, request: unsafe { receive(&win, origin, &mut *len) }, len }
    };
    win.active.borrow_mut().exposure = Some(origins.iter().map(expect).collect());
    take_turn(&mut win.active.borrow_mut().turns_as_target, origins);
    service::catch_up(&win);
    Ok(())
}

fn not_posted() -> Error {
    Error::new(ERR_RMA_SYNC, "No MPI_Win_post came before.")
}

pub fn win_wait(win: Handle<Win>) -> Result<()> {
    let win = win.get()?;
    let visitors = win.active.borrow_mut().exposure.take().ok_or_else(not_posted)?;
    // Whatever is served in this epoch comes before all the rest.
    visitors.iter().for_each(|visitor| _ = progress::wait(visitor.request));
    let mut applied = Ok(());
    for Visitor { origin, len, .. } in &visitors {
        let mut operations = vec![0; u64::from_le_bytes(**len) as usize];
        if !operations.is_empty() {
            // SAFETY: it is waited for at once.
            progress::wait(unsafe { receive(&win, *origin, &mut operations) });
        }
        applied = applied.and(apply_all(&win, *origin, &operations));
    }
    take_turn(&mut win.active.borrow_mut().turns_as_target, visitors.iter().map(|visitor| visitor.origin));
    service::catch_up(&win);
    applied
}

pub fn win_test(win: Handle<Win>, flag: Out) -> Result<()> {
    let requests = |visitors: &Vec<Visitor>| Vec::from_iter(visitors.iter().map(|visitor| visitor.request));
    let requests = win.get()?.active.borrow().exposure.as_ref().map(requests).ok_or_else(not_posted)?;
    progress::poll_background();
    let is_over = requests.is_empty() || regrow_rank::test_all(&requests);
    flag.set(is_over)?;
    if is_over { win_wait(win) } else { Ok(()) }
}
