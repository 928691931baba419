//! File calls by a signal handler that has interrupted Regrow. The receipts are in use then, so these go unrecorded.
//!
//! Such a call is made all the same, behind a fence that the next checkpoint ends.

use super::child_claims::claims_of_call;
use super::claims::Log;
use super::table::is_listed;
use super::{concerns_us, paths, pipes, sync_for_others};
use crate::fence::{self, Fence};
use crate::outage::patiently;
use crate::safeguards::{self, Actor, Checks};
use crate::session::Session;
use crate::undoing::complaint;
use libc::*;
use regrow_sys::process::starts_thread;
use regrow_sys::{Edited, Look, Op, Returned, Role, Syscall, Transfer, borrow, halt_by, role};
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};

/// Whether a handler has made a call that no session has heard of yet.
static HAS_NEWS: AtomicBool = AtomicBool::new(false);
/// How often a session has heard of such calls, and ended their claims.
static REPORTS: AtomicU64 = AtomicU64::new(0);
/// One bit for each descriptor that a handler has opened for writing. What passes through those is never recorded.
static OPENED: [AtomicU64; 16] = [const { AtomicU64::new(0) }; 16];
/// Whether a handler has changed what the table of files should follow, such as a lock or a descriptor's meaning.
static IS_TABLE_STALE: AtomicBool = AtomicBool::new(false);

const DEED: &str = "used a file or started a process in a signal handler that interrupted Regrow";

fn why_fenced() -> String {
    "it used a file or started a process in a signal handler that interrupted Regrow, which cannot be \
                      replayed. Have the handler set a flag, and the program act on that"
        .into()
}

fn holder(rank: u32, reports: u64) -> String {
    format!("{rank}.handler-{reports}")
}

/// Whether a capture makes up for the lack of a record of this call. `None` if none is needed.
fn is_transient(call: Syscall) -> Option<bool> {
    match call.op() {
        op if let Some(place) = op.place() => {
            paths::is_recorded_change(call, place).then_some(!matches!(op, Op::Enter(_)))
        }
        // The shell of a `system` is recorded.
        Op::Start => (!starts_thread(call) && !role::is_lending()).then_some(false),
        Op::Write(Transfer { fd, at: None, .. }) if pipes::is_copied_to_logs(fd) => Some(false),
        _ if pipes::is_vector_for_logs(call) => Some(false),
        op if !op.takes_descriptor() || !concerns_us(call) => None,
        Op::Request { .. } => call.changed_descriptor().map(|_| true),
        Op::Read(Transfer { at: Some(_), .. }) | Op::Look { at: Look::Status | Look::FileSystem, .. } => None,
        Op::WorkingDirectory | Op::Sync(_) | Op::Control { command: F_GETFD | F_SETFD | F_GETFL, .. } => None,
        // A reserved number is none of the program's. A restore's own files get those if the program has all that are lower.
        Op::Close(fd) if !is_listed(fd) => None,
        Op::Read(_) | Op::Write(_) | Op::Seek { .. } | Op::Edit(_, Edited::Length(_)) => Some(true),
        _ => Some(false),
    }
}

/// Comes before each call that is made from inside Regrow. The result is the call's, if that has been dealt with.
pub fn before_call(call: Syscall, checks: &'static Checks) -> Option<Returned> {
    let is_transient = is_transient(call).filter(|_| role::is_rank())?;
    IS_TABLE_STALE.fetch_or(!is_transient, SeqCst);
    let changed = safeguards::change(Actor::Unrecorded(Role::Handler, checks), call);
    if call.open_flags().is_none() {
        return changed;
    }
    let opened = changed.unwrap_or_else(|| call.execute());
    match usize::try_from(opened).map(|fd| OPENED.get(fd / 64)) {
        Ok(Some(word)) => drop(word.fetch_or(1 << (opened % 64), SeqCst)),
        Ok(None) => IS_TABLE_STALE.store(true, SeqCst),
        Err(_) => {}
    }
    Some(opened)
}

/// Raises the fence, and opens claims that the next session ends.
pub fn claim(call: Syscall) {
    let board = Role::Handler.board();
    let mut log = Log::new((board.rank(), 0));
    log.directory = board.claims();
    fence::raise(Fence::Handler, &why_fenced());
    let announce = |_| log.open_claims(&holder(log.rank, REPORTS.load(SeqCst)), &claims_of_call(call)?);
    if let Err(errno) = patiently(|_| super::nfs::refresh_for(call)).and_then(|()| patiently(announce)) {
        halt_by(&board, &complaint(errno));
    }
    super::parted::note_handlers_call(call);
    HAS_NEWS.store(true, SeqCst);
}

#[inline]
pub fn has_news() -> bool {
    HAS_NEWS.load(Relaxed)
}

/// What handlers have left that no capture makes up for. It continues a sentence that starts with the rank's name.
pub fn flaw() -> Option<String> {
    let is_open = |fd: RawFd| !is_listed(fd) && rustix::io::fcntl_getfd(borrow(fd)).is_ok();
    let has_opened = |&fd: &usize| OPENED[fd / 64].load(SeqCst) >> (fd % 64) & 1 == 1;
    (IS_TABLE_STALE.load(SeqCst) || (0..64 * OPENED.len()).filter(has_opened).any(|fd| is_open(fd as RawFd)))
        .then(|| format!("has {DEED}, with effects that no checkpoint holds"))
}

impl Session<'_> {
    /// Tells the user of what handlers have done. In replay their calls may have gone to placeholders.
    #[cold]
    pub fn report_handlers(&mut self) {
        if self.files.is_detached {
            self.require_no_handler_news();
        }
        HAS_NEWS.store(false, SeqCst);
        let (own, reports) = (&self.files.claims, REPORTS.fetch_add(1, SeqCst));
        // If this fails they stay open, which is safe.
        let _ = Log::of_children(own.directory.clone()).end_claims(&holder(own.rank, reports));
        self.files.has_had_helpers = true;
        self.warn_once("handler", || {
            format!("has {DEED}, which cannot be recorded. The job will halt if this rank fails before its next checkpoint")
        });
        if let Some(flaw) = flaw() {
            self.warn_once("handler's effects", || format!("{flaw}. The job will halt if this rank fails"));
        }
    }

    pub(super) fn require_no_handler_news(&mut self) {
        if has_news() {
            self.recorder.halt(why_fenced());
        }
    }

    /// Call as a later incarnation begins.
    pub(super) fn require_no_fence(&mut self) {
        (regrow_sys::upcalls::get().carry_termination)();
        fence::forget_raised();
        Fence::AT_RESTART.into_iter().for_each(|fence| self.require_down(fence));
        // That fence is raised again before the capture, so no receipt takes it to a copy of the job directory.
        if IS_TABLE_STALE.load(SeqCst) {
            self.recorder.halt(why_fenced());
        }
    }

    /// Live, before a capture. The epoch advances first, so that a handler which interrupts this fences the new one.
    pub(super) fn begin_epoch(&mut self) {
        (regrow_sys::upcalls::get().carry_termination)();
        if fence::begin_epoch() {
            self.files.has_had_helpers = true;
            sync_for_others();
            if flaw().is_some() {
                fence::raise(Fence::Handler, &why_fenced());
            }
        }
    }
}
