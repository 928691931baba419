//! **The one way in which a call changes a file,** whoever makes it. Any of them may be on a machine that was paused, and has been
//! replaced.
//!
//! | Step | So that | The rank | A script, a child or a handler |
//! |---|---|---|---|
//! | claim | no successor makes a change again, over this one or in its place | has announced it in a receipt | raises a fence, and opens a claim unless it is a script |
//! | record | a resume can take it back, and a move knows what it leaves behind | waits for a file server in its session | waits by itself |
//! | lease | it does not land after a successor has looked | asks its daemon | reads the board |
//!
//! The rank's writes take the same steps once for a whole run (`crate::write`, `crate::append`).

use crate::inventory::{self, Election};
use crate::pinned::Pinned;
use crate::session::Session;
use crate::undoing::others;
use crate::{Announced, lease, writing_through};
use regrow_shm::Board;
use regrow_sys::{Returned, Role, Syscall};
use std::os::fd::BorrowedFd;

/// What the layer of processes has to do among these steps.
pub struct Checks {
    /// A script claims nothing, so whatever another process could notice needs a fence.
    pub raise_fences: fn(Syscall),
    /// Answers a call that names a process which is no longer the one that is meant.
    pub check_ids: fn(&Board<BorrowedFd>, Syscall) -> Option<Returned>,
    /// Sees to code that is about to run without this library.
    pub note_unwatched: fn(&Board<BorrowedFd>, Syscall),
}

pub enum Actor<'a, 'session, 'change> {
    Rank(&'a mut Session<'session>, &'a mut Announced<'change>),
    /// It has no receipts. Any of its calls may come here, since only these steps can tell whether one changes a file.
    Unrecorded(Role, &'static Checks),
}

/// `None` if the call changes no file, and has not been made.
pub fn change(mut actor: Actor, call: Syscall) -> Option<Returned> {
    let role = if let Actor::Unrecorded(role, _) = actor { role } else { Role::Rank };
    let board = &role.board();
    if matches!(role, Role::Rank | Role::Child) {
        crate::await_resumed_ranks(board, call);
    }

    let mut pinned = (role == Role::Child).then(|| Pinned::of(call)).flatten();
    match (&mut actor, &pinned) {
        (Actor::Rank(session, _), _) => session.require_no_intruder_for(call),
        (Actor::Unrecorded(Role::Script, checks), _) => (checks.raise_fences)(call),
        _ if role == Role::Handler => crate::handlers::claim(call),
        (_, Some(Pinned { failure: Some(_), .. })) => {}
        (_, pinned) => crate::claim_for_child(pinned.as_ref().map_or(call, |it| it.call)),
    }
    if let Actor::Unrecorded(Role::Script | Role::Child, checks) = actor
        && let answer @ Some(_) = (checks.check_ids)(board, call)
    {
        return answer;
    }

    match &mut actor {
        Actor::Rank(session, change) => {
            session.await_lease_for(call, change.is_on_server());
            // Other ranks wait for a change that has begun, and the record may have taken long.
            pinned = match session.begin_change(call, change) {
                Ok(pinned) => pinned,
                Err(result) => return Some(result),
            };
        }
        Actor::Unrecorded(_, checks) => keep_record(board, call, checks),
    }

    let form = pinned.as_ref().map_or(call, |it| it.call);
    let result = match actor {
        Actor::Rank(session, change) => Some(session.execute_change(form, change.claims)),
        _ if let Some(election) = Election::of(board, call) => Some(election.hold(board, board.cut(), false)),
        _ if role == Role::Handler => lease::change(board, call, form),
        _ => writing_through::open(board, form)
            .or_else(|| crate::lock_for_child(board, call))
            .or_else(|| lease::change(board, call, form)),
    };
    pinned.map_or(result, |pinned| Some(pinned.answer(result.unwrap_or_else(|| form.execute()))))
}

fn keep_record(board: &Board<BorrowedFd>, call: Syscall, checks: &Checks) {
    writing_through::note_system(board, call);
    others::note_closing(call);
    // A record of how a file was must not come late either, and making one may take long.
    lease::await_for(board, call);
    (checks.note_unwatched)(board, call);
    others::keep_for(board, call);
    inventory::before_call(board, call.without_resolve());
    lease::await_for(board, call);
}
