//! Decides what becomes of each system call that the C library is about to make.
//!
//! Any thread may be here at any time. So whether a call is recorded is decided from its arguments
//! alone, without a lock, and the same way in every incarnation.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

pub mod renumbering;
mod variants;

use crate::children::{Start, pipes, segments};
use crate::files;
use crate::files::turns::{self, Step};
use crate::session::Question;
use crate::threads::{self, Patience};
use crate::{children, code, datagrams, identity, script, time, undoing};
use libc::*;
use regrow_sys::table::{BY_LOADER, NUMBERS, is_watched};
use regrow_sys::{Op, Place, Returned, Role, Syscall, borrow, buffer, failure, role};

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

/// Whether the call reaches something that others share, in a way that nothing here can follow.
pub fn is_unseen(call: Syscall) -> bool {
    matches!(call.op(), Op::Ipc(_) | Op::Refused(_))
        && !(call.number == SYS_shmat && segments::is_private(call.int(0)))
}

pub enum Routed {
    /// The C library should go on and make the call.
    Unwatched,
    Answered(Returned),
    /// The call must be made on the program's own stack, and its result given to [`children::started`].
    StartsChild,
}

/// `stack` is the program's stack pointer, which matters only to a call that starts a child.
pub fn route(call: Syscall, stack: usize) -> Routed {
    let op = call.op();
    if op == Op::Start && !children::starts_thread(call) {
        crate::unplaced_output::note();
        role::expect_child();
    }
    if children::rehearsal::is_copy() {
        return children::rehearsal::answer(call).map_or(Routed::Unwatched, Routed::Answered);
    }
    // A capture closes its own files through the C library, and nothing below may run while memory is being copied.
    if op == Op::Unwatched || regrow_snapshot::is_copying() {
        return Routed::Unwatched;
    }
    // That thread has descriptors of its own, whose numbers would be taken for the program's.
    if regrow_undo::is_recorders_thread() {
        return Routed::Unwatched;
    }
    if (op.takes_descriptor() || op.place().is_some()) && call.number != SYS_mmap {
        crate::note_acting_thread();
    }
    if op == Op::Variant {
        return Routed::Answered(variants::answer(call));
    }
    if let Some(result) = files::trail::follow(call) {
        return Routed::Answered(result);
    }
    let (asked, mut moved_paths) = (call, Vec::new());
    let mut call = undoing::redirects::follow(call, &mut moved_paths);
    if let Some(result) = crate::last_words::before_call(call) {
        return Routed::Answered(result);
    }
    regrow_snapshot::note_call(call.number, &call.args);
    if let Some(result) = code::route(call).or_else(|| identity::answer(call)) {
        return Routed::Answered(result);
    }
    if call.number == SYS_prlimit64 && role::is_in_script() {
        script::note_limit(call);
    }
    if call.number == SYS_prlimit64
        // A child that shares the rank's memory must leave the rank's limits there.
        && (role::is_rank() || !role::is_open() && (role::is_in_script() || role::is_child()))
        && let Some(result) = regrow_sys::limits::answer(call, || identity::getpid())
    {
        return Routed::Answered(result);
    }
    if threads::is_inside()
        && let Some(result) = files::handlers::before_call(call)
    {
        return Routed::Answered(result);
    }
    if (op == Op::Memory || matches!(op, Op::Map { flags, .. } if flags & MAP_FIXED != 0))
        && let Some(result) = files::before_remapping(call)
    {
        return Routed::Answered(result);
    }
    if matches!(op, Op::Exec(_) | Op::Exit) {
        children::note_leaving(call);
    }
    if let Some(result) = crate::signals::interrupt_sleep(call) {
        return Routed::Answered(result);
    }
    let pass = script::joining::admit(call);
    if let Some(result) = crate::signals::watch_termination(call) {
        return Routed::Answered(result);
    }
    files::stdin::before_call(call);
    script::companions::before_printing(call);
    if role::is_in_script() && role::is_rank() && !threads::is_inside() {
        crate::Session::before_early_call(call);
    }
    if (role::is_in_script() || role::is_child()) && !role::is_rank() {
        call = files::inventory::with_aliases(call, &mut moved_paths);
        files::lock_gaps::check_for_others(call);
    }
    let listed = files::semaphores::list_opening(call);
    files::note_unseen_reads(call);
    files::nfs::note_stores(call);
    let offset_turn = undoing::shared_offsets::OffsetTurn::take(call);
    let file_call = crate::outage::others::FileCall::begin(call);
    let result = match op {
        _ if let Some(result) = datagrams::route(call) => Some(result),
        _ if let Some(result) = files::sockets::route(call) => Some(result),
        Op::Send if role::is_child() => children::calls::route(call),
        Op::Send if Role::of_helper() == Some(Role::Script) => script::route(call),
        Op::Memory | Op::Sleep | Op::Send | Op::Termination => None,
        Op::Signal if role::is_in_script() && crate::signals::is_wrapped_in_script(call.int(0)) => {
            crate::signals::set_action(call)
        }
        Op::Signal if !role::is_rank() => crate::signals::set_bare_action(call),
        Op::Deadline => time::wait(call),
        // Even a rank may yet turn out to have been waiting for the real one.
        Op::Wait if role::is_in_script() => script::route(call),
        _ if Role::of_helper() == Some(Role::Script) => script::route(call),
        _ if role::is_child() => children::calls::route(call),
        Op::Start if role::is_rank() => match children::start(call, stack) {
            Start::Unrecorded => None,
            Start::Replayed(result) => Some(result),
            Start::Live => return Routed::StartsChild,
        },
        _ if let Some(result) = children::use_shared_offset(call) => Some(result),
        _ if (op == Op::Pipe || op.takes_descriptor()) && pipes::concerns_us(call) && role::is_rank() => {
            pipes::route(call)
        }
        Op::Clock if role::is_rank() => time::answer(call),
        _ => answer(call),
    };
    if result == Some(undoing::redirects::FOLLOW_AGAIN) {
        return route(asked, stack);
    }
    let is_recorded = result.is_some() && role::is_rank();
    let result = result.or_else(|| identity::translate_thread(call));
    let mut result = result.or_else(|| code::before_kernel(call));
    if result.is_none() && (role::is_open() || role::is_in_script()) {
        result = script::companions::rest_in(call)
            .or_else(|| time::wait_through_checkpoints(call))
            .or_else(|| time::transfer_through_checkpoints(call));
    }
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
        result = Some(file_call.finish(result));
    }
    if pass.is_some() || offset_turn.is_some() || !moved_paths.is_empty() {
        result.get_or_insert_with(|| call.execute());
    }
    if !is_recorded && !threads::is_inside() {
        result = renumbering::show_unrecorded(call, result);
    }
    undoing::times::show_to_others(call, identity::finish(call, result))
        .map_or(Routed::Unwatched, Routed::Answered)
}

/// Routes a call that takes the place of the program's, and makes it if need be. It must start no child.
pub fn make(call: Syscall) -> Returned {
    if let Routed::Answered(result) = route(call, 0) { result } else { call.execute() }
}

/// The call's result, or `None` if the C library should go on and make it.
fn answer(call: Syscall) -> Option<Returned> {
    let op = call.op();
    if op.takes_descriptor() && !files::concerns_us(call) {
        // Regrow lists the processes too, to learn who else has a scratch file or a semaphore.
        let is_listing = matches!(op, Op::List(_)) && role::is_rank() && !threads::is_inside();
        return is_listing.then(|| script::ids::list_in_rank(call))?;
    }
    match op {
        Op::Loader | Op::Clock | Op::Start | Op::Pipe => None,
        _ if !role::is_rank() => None,
        Op::Identity => children::address(call)
            .or_else(|| identity::translate_group(call))
            .or_else(|| identity::translate(call))
            .or_else(|| script::ids::check_in_rank(call).map(|it| identity::show_group(call, it))),
        Op::Machine if threads::is_recorded_thread() => ask_machine(call),
        Op::Machine if call.number == SYS_getrandom && turns::has_thread_used_files() => ask_machine(call),
        Op::Machine => None,
        Op::Signal => crate::signals::set_action(call),
        Op::Exec(_) | Op::Exit => children::leave(call),
        Op::Wait => children::wait(call),
        Op::Network => warn_of_network(call).or_else(|| connect(call)),
        Op::NewSegment => segments::answer(call),
        Op::Ipc(what) => segments::answer(call).or_else(|| use_only_once(call, what)),
        Op::MemoryFile => {
            turns::enter(turns::Ask::Descriptor(AT_FDCWD), |session| session.create_in_memory(call))
        }
        Op::Refused(name) => {
            match (call.number == SYS_openat2).then(|| files::without_openat2(call)).flatten() {
                Some(plain) => answer(plain),
                None => files::refuse(name, rustix::io::Errno::NOSYS),
            }
        }
        _ if op.takes_descriptor() => files::on_descriptor(call),
        _ => {
            let (place, mut translated) = (call.place()?, call);
            let mut paths = Vec::new();
            for Place { argument, .. } in call.places() {
                if let Some(real) = identity::real_path(call.path(argument)) {
                    translated = translated.with(argument, paths.push_mut(real).as_ptr() as usize);
                }
            }
            script::ids::check_in_rank(translated);
            files::on_path(translated, place).or_else(|| (!paths.is_empty()).then(|| translated.execute()))
        }
    }
}

fn ask_machine(call: Syscall) -> Option<Returned> {
    let filled = match call.number {
        SYS_sysinfo => Some((0, size_of::<sysinfo>())),
        SYS_uname => Some((0, size_of::<utsname>())),
        SYS_getitimer | SYS_timer_gettime | SYS_timerfd_gettime => Some((1, size_of::<itimerspec>())),
        SYS_adjtimex => Some((0, size_of::<timex>())),
        SYS_clock_adjtime => Some((1, size_of::<timex>())),
        _ => None,
    };
    if let Some((argument, len)) = filled {
        // The kernel reads some of these before it fills them.
        // SAFETY: it would use this buffer.
        let given = || unsafe { buffer(call.args[argument], len) };
        let mut answer = Some(given().to_vec()).filter(|it| !it.is_empty())?;
        let result = turns::enter_for(Step::Call, Patience::Brief, |session| {
            session.remember_filling(Question::about(call.number, 0), &mut answer, |_, answer| {
                (call.with(argument, answer.as_mut_ptr() as usize).execute(), len)
            })
        })?;
        given().copy_from_slice(&answer);
        return Some(result);
    }
    files::in_pieces(call.args[1], files::MOST_RECORDED, |done, len| {
        let piece = call.with(0, call.args[0] + done).with(1, len);
        let observe = |session: &mut crate::Session| session.observe_counted(piece, 0);
        match threads::is_recorded_thread() {
            true => turns::enter_for(Step::Call, Patience::Brief, observe),
            false => turns::enter(turns::Ask::Randomness, observe),
        }
    })
}

/// Lets the call be made, and halts the job if replay comes to it.
pub fn use_only_once(call: Syscall, what: &'static str) -> Option<Returned> {
    threads::enter(Patience::Endless, |session| session.use_only_once(call.number, what));
    None
}

impl crate::Session<'_> {
    pub(crate) fn use_only_once(&mut self, number: i64, what: &'static str) {
        if self.intend(Question::about(number, 0), |_| ()).in_doubt {
            self.recorder.halt(format!("it used {what}, and what passed through that was not recorded"));
        }
        self.outside.has_used_ipc = true;
        self.warn_once(what, || format!("uses {what}. The job will halt if that has to be replayed"));
        self.recorder.await_lease();
    }
}

/// Whether an address is that of a server, other than those that the C library asks for names. It does that in whichever
/// thread first needs one, and to ask twice does no harm.
pub fn is_server(address: &[u8]) -> bool {
    const SERVICES: [&[u8]; 11] = [
        b"/var/run/nscd/",
        b"/run/nscd/",
        b"/run/systemd/",
        b"/var/lib/sss/",
        b"/var/run/nslcd/",
        b"/run/nslcd/",
        b"/var/run/samba/winbindd/",
        b"/run/samba/winbindd/",
        b"/var/run/avahi-daemon/",
        b"/run/avahi-daemon/",
        b"/dev/log",
    ];
    const SERVICE_PORTS: [u16; 5] = [0, 53, 111, 389, 636];
    let Some((family, rest)) = address.split_first_chunk() else { return false };
    match i32::from(sa_family_t::from_ne_bytes(*family)) {
        AF_UNIX => !rest.is_empty() && !SERVICES.iter().any(|service| rest.starts_with(service)),
        AF_INET | AF_INET6 => {
            rest.first_chunk().is_some_and(|&port| !SERVICE_PORTS.contains(&u16::from_be_bytes(port)))
        }
        _ => false,
    }
}

/// Whether the call opens a connection to anything but a name service.
pub fn reaches_server(call: Syscall) -> bool {
    // SAFETY: the kernel would read this address.
    let address = || unsafe { buffer(call.args[1], (call.int(2).max(0) as usize).min(128)) };
    // To connect a datagram socket sends nothing, and is how programs find out their own address.
    let kind = || rustix::net::sockopt::socket_type(borrow(call.int(0).max(0)));
    call.number == SYS_connect
        && is_server(address())
        && kind().is_ok_and(|kind| kind != rustix::net::SocketType::DGRAM)
}

/// What passes through a connection is not recorded, so replay must not ask a server for the same again.
fn connect(call: Syscall) -> Option<Returned> {
    reaches_server(call).then_some(())?;
    let question = Question::about(call.number, 0);
    let in_doubt = threads::enter(Patience::Endless, |session| {
        let in_doubt = session.intend(question, |_| ()).in_doubt;
        (!in_doubt).then(|| session.recorder.await_lease());
        in_doubt
    })?;
    // This may wait for long, and for another thread.
    let made =
        (!in_doubt).then(|| time::transfer_through_checkpoints(call).unwrap_or_else(|| call.execute()));
    threads::enter(Patience::Endless, |session| {
        let result = session.remember(question, |_| made.unwrap_or(0));
        if result == 0 || [EINPROGRESS, EINTR].map(failure).contains(&result) {
            if made.is_none() {
                session
                    .recorder
                    .halt("it connected to a server, and what passed between them was not recorded".into());
            }
            session.await_lease_to_ask(call);
            session.warn_once("server", || {
                "connects to a server. The job will halt if that has to be replayed".into()
            });
        }
        result
    })
}

/// Local sockets are left out: the C library tries one whenever it looks up a user.
fn warn_of_network(call: Syscall) -> Option<Returned> {
    let family = i32::from(call.input::<sa_family_t>(1)?);
    let port = u16::from_be(call.input::<[u16; 2]>(1).filter(|_| matches!(family, AF_INET | AF_INET6))?[1]);
    // Port zero is how the C library finds out which of its addresses it would use.
    if port != 0 || call.number == SYS_bind {
        threads::enter(Patience::Brief, |session| {
            session.warn_once("socket", || {
                format!(
                    "uses a network socket (port {port}). What passes through it is not recorded, and a \
                     checkpoint cannot bring it back"
                )
            });
        });
    }
    None
}
