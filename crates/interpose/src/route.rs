//! Decides what becomes of each system call that the C library is about to make.
//!
//! Any thread may be here at any time. So whether a call is recorded is decided from its arguments
//! alone, without a lock, and the same way in every incarnation.
//!
//! The program's stack may be small (`patch::entry`). So the stages are not inlined, and a call pays only for its own.

mod machine;
mod variants;

use libc::*;
use regrow_clocks as time;
use regrow_files as files;
use regrow_files::outage::others::FileCall;
use regrow_files::undoing::shared_offsets::OffsetTurn;
use regrow_files::{renumbering, segments, turns, undoing};
use regrow_processes::children::{self, Start, pipes};
use regrow_processes::{Session, code, datagrams, identity, network, script, signals, unwatched};
use regrow_sys::table::{BY_LOADER, NUMBERS, is_watched};
use regrow_sys::{Look, Op, Place, Returned, Role, Syscall, role};
use regrow_threads as threads;

/// The stubs look here before they save any register.
pub static WATCHED: [bool; NUMBERS] = {
    assert!(BY_LOADER == regrow_code::loader::HOOKED);
    let (mut table, mut number) = ([false; NUMBERS], 0);
    while number < NUMBERS {
        table[number] = is_watched(number as i64);
        number += 1;
    }
    table
};

pub enum Routed {
    /// The C library should go on and make the call.
    Unwatched,
    Answered(Returned),
    /// The call must be made on the program's own stack, and its result given to [`children::started`].
    StartsChild,
}

impl From<Option<Returned>> for Routed {
    fn from(result: Option<Returned>) -> Routed {
        result.map_or(Routed::Unwatched, Routed::Answered)
    }
}

/// `stack` is the program's stack pointer, which matters only to a call that starts a child.
pub fn route(asked: Syscall, stack: usize) -> Routed {
    let op = asked.op();
    if op == Op::Start && !regrow_sys::process::starts_thread(asked) {
        regrow_threads::unplaced_output::note();
        role::expect_child();
    }
    if children::rehearsal::is_copy() {
        return children::rehearsal::answer(asked).into();
    }
    // A capture closes its own files through the C library, and nothing below may run while memory is being copied.
    // The recorder's thread has descriptors of its own, whose numbers would be taken for the program's.
    if op == Op::Unwatched || regrow_snapshot::is_copying() || regrow_undo::is_recorders_thread() {
        return Routed::Unwatched;
    } else if op == Op::Variant {
        return Routed::Answered(variants::answer(asked));
    } else if (op.takes_descriptor() || op.place().is_some()) && asked.number != SYS_mmap {
        crate::note_acting_thread();
    } else if matches!(op, Op::Exec(_)) {
        children::begin_unseen_shell();
    }
    if let Some(result) = files::trail::follow(asked) {
        return Routed::Answered(result);
    }
    let mut moved_paths = Vec::new();
    let mut call = undoing::redirects::follow(asked, &mut moved_paths);
    if let Some(result) = answer_at_once(call, &op) {
        return Routed::Answered(result);
    }

    // A thread of the script may be one of the rank's once it has been admitted.
    let pass = script::joining::admit(call);
    if let Some(result) = signals::watch_termination(call) {
        return Routed::Answered(result);
    }
    let helper = Role::of_helper();
    if helper.is_some() {
        call = files::inventory::with_aliases(call, &mut moved_paths);
    }
    note(call, &op, helper);
    let listed = matches!(op, Op::Open { .. }).then(|| files::semaphores::list_opening(call)).flatten();
    let offset_turn = matches!(op, Op::Write(_) | Op::Copy { .. }).then(|| OffsetTurn::take(call)).flatten();
    let file_call = FileCall::begin(call);

    let result = match dispatch(call, &op, helper, stack) {
        Routed::Answered(undoing::redirects::FOLLOW_AGAIN) => return route(asked, stack),
        Routed::Answered(result) => Some(result),
        Routed::Unwatched => None,
        Routed::StartsChild => return Routed::StartsChild,
    };
    let is_recorded = result.is_some() && role::is_rank();
    let mut result = result.or_else(|| make_with_care(call));
    if matches!(op, Op::Open { .. }) && role::is_rank() && !threads::is_inside() {
        // Any path, recorded or not, can lead to a channel that a child has.
        let fd = *result.get_or_insert_with(|| call.execute()) as i32;
        if fd >= 0 && files::is_unrecorded(fd) {
            pipes::note_opened(fd);
        }
    }
    if listed.is_some() {
        result.get_or_insert_with(|| call.execute());
    }
    if let Some(file_call) = file_call {
        result = Some(file_call.finish(result, answer_helper));
    }
    // These must outlive the call, so it cannot be left to the C library.
    if pass.is_some() || offset_turn.is_some() || !moved_paths.is_empty() {
        result.get_or_insert_with(|| call.execute());
    }
    if !matches!(op, Op::Look { at: Look::Status, .. }) {
        return identity::finish(call, result).into();
    } else if !is_recorded && !threads::is_inside() {
        result = renumbering::show_unrecorded(call, result);
    }
    undoing::times::show_to_others(call, identity::finish(call, result)).into()
}

/// Routes a call that takes the place of the program's, and makes it if need be. It must start no child.
pub fn make(call: Syscall) -> Returned {
    if let Routed::Answered(result) = route(call, 0) { result } else { call.execute() }
}

/// The result of a call that needs none of the rules for files, or that a handler makes while the receipts are in use.
#[inline(never)]
fn answer_at_once(call: Syscall, op: &Op) -> Option<Returned> {
    if let answer @ Some(_) = regrow_processes::last_words::before_call(call) {
        return answer;
    }
    regrow_snapshot::note_call(call.number, &call.args);
    let answer = code::route(call).or_else(|| identity::answer(call));
    answer
        .or_else(|| threads::is_inside().then(|| files::handlers::before_call(call, &script::CHECKS))?)
        .or_else(|| match *op {
            Op::Identity if call.number == SYS_prlimit64 => set_limit(call),
            Op::Memory => files::before_remapping(call, unwatched::begin),
            Op::Map { flags, .. } if flags & MAP_FIXED != 0 => {
                files::before_remapping(call, unwatched::begin)
            }
            Op::Exec(_) | Op::Exit => {
                children::note_leaving(call);
                None
            }
            _ => signals::interrupt_sleep(call),
        })
}

fn set_limit(call: Syscall) -> Option<Returned> {
    if role::is_in_script() {
        script::note_limit(call);
    }
    // A child that shares the rank's memory must leave the rank's limits there.
    let has_own = if role::is_open() { role::is_rank() } else { Role::of_helper().is_some() };
    has_own.then(|| regrow_sys::limits::answer(call, || identity::getpid()))?
}

/// Tells those who have to know of the call before it is made. They may wait or halt, but do not answer it.
#[inline(never)]
fn note(call: Syscall, op: &Op, helper: Option<Role>) {
    files::stdin::before_call(call);
    if helper.is_some() {
        unwatched::relaunch::note(call, op);
        files::lock_gaps::check_for_others(call);
    } else {
        script::companions::before_printing(call);
        if role::is_in_script() && !threads::is_inside() {
            Session::before_early_call(call);
        }
    }
    match op {
        Op::Open { .. } | Op::Control { .. } => files::note_unseen_reads(call),
        Op::Map { .. } => files::nfs::note_stores(call),
        _ => {}
    }
}

#[inline(never)]
fn dispatch(call: Syscall, op: &Op, helper: Option<Role>, stack: usize) -> Routed {
    let result = match (op, helper) {
        _ if let answer @ Some(_) = datagrams::route(call).or_else(|| files::sockets::route(call)) => answer,
        (Op::Memory | Op::Sleep | Op::Termination, _) | (Op::Send, None) => None,
        (Op::Signal, _) if role::is_in_script() && signals::is_wrapped_in_script(call.int(0)) => {
            signals::set_action(call)
        }
        (Op::Signal, _) if !role::is_rank() => signals::set_bare_action(call),
        (Op::Deadline, _) => time::wait(call),
        // Even a rank may yet turn out to have been waiting for the real one.
        (Op::Wait, _) if role::is_in_script() => script::route(call),
        (_, Some(Role::Script)) => script::route(call),
        (_, Some(_)) => children::calls::route(call),
        (Op::Start, None) if role::is_rank() => match children::start(call, stack) {
            Start::Unrecorded => None,
            Start::Replayed(result) => Some(result),
            Start::Live => return Routed::StartsChild,
        },
        (_, None) if op.takes_descriptor() || *op == Op::Pipe => use_descriptor(call, op),
        _ if !role::is_rank() => None,
        _ if let Some(place) = op.place() => use_path(call, place),
        _ => answer_rank(call, op),
    };
    result.into()
}

/// For a call that is tried again after an outage.
fn answer_helper(role: Role, call: Syscall) -> Option<Returned> {
    let answer = if role == Role::Script { script::route(call) } else { children::calls::route(call) };
    answer.or_else(|| code::before_kernel(call))
}

/// Most such calls concern nobody, and so do not ask whether this is the rank.
fn use_descriptor(call: Syscall, op: &Op) -> Option<Returned> {
    match op {
        _ if let answer @ Some(_) = children::use_shared_offset(call) => answer,
        _ if pipes::concerns_us(call) && role::is_rank() => pipes::route(call),
        _ if files::concerns_us(call) && role::is_rank() => files::on_descriptor(call),
        // Regrow lists the processes too, to learn who else has a scratch file or a semaphore.
        Op::List(_) if role::is_rank() && !threads::is_inside() => script::ids::list_in_rank(call),
        _ => None,
    }
}

#[inline(never)]
fn answer_rank(call: Syscall, op: &Op) -> Option<Returned> {
    match *op {
        Op::Clock => time::answer(call),
        Op::Identity => use_id(call),
        Op::Machine => machine::answer(call),
        Op::Signal => signals::set_action(call),
        Op::Exec(_) | Op::Exit => children::leave(call),
        Op::Wait => children::wait(call),
        Op::Network => network::answer(call),
        Op::NewSegment => segments::answer(call),
        Op::Ipc(what) => segments::answer(call).or_else(|| {
            segments::use_only_once(call, what);
            None
        }),
        Op::MemoryFile => {
            turns::enter(turns::Ask::Descriptor(AT_FDCWD), |session| session.create_in_memory(call))
        }
        Op::Refused(name) => {
            match (call.number == SYS_openat2).then(|| files::without_openat2(call)).flatten() {
                Some(plain) => use_path(plain, plain.place()?),
                None => files::refuse(name, rustix::io::Errno::NOSYS),
            }
        }
        _ => None,
    }
}

#[inline(never)]
fn use_id(call: Syscall) -> Option<Returned> {
    children::address(call)
        .or_else(|| identity::translate_group(call))
        .or_else(|| identity::translate(call))
        .or_else(|| script::ids::check_in_rank(call).map(|it| identity::show_group(call, it)))
}

#[inline(never)]
fn use_path(mut call: Syscall, place: Place) -> Option<Returned> {
    let mut paths = Vec::new();
    for Place { argument, .. } in call.places() {
        if let Some(real) = identity::real_path(call.path(argument)) {
            call = call.with(argument, paths.push_mut(real).as_ptr() as usize);
        }
    }
    script::ids::check_in_rank(call);
    files::on_path(call, place).or_else(|| (!paths.is_empty()).then(|| call.execute()))
}

/// Makes a call that nobody has answered, if the C library could not be left to.
#[inline(never)]
fn make_with_care(call: Syscall) -> Option<Returned> {
    identity::translate_thread(call).or_else(|| code::before_kernel(call)).or_else(|| {
        (role::is_open() || role::is_in_script()).then_some(())?;
        script::companions::rest_in(call)
            .or_else(|| time::wait_through_checkpoints(call))
            .or_else(|| time::transfer_through_checkpoints(call))
    })
}
