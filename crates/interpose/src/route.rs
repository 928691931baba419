//! Decides what becomes of each system call that the C library is about to make.
//!
//! Any thread may be here at any time. So whether a call is recorded is decided from its arguments
//! alone, without a lock, and the same way in every incarnation.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

pub mod renumbering;
#[cfg(test)]
mod tests;
mod variants;

use crate::children::{Start, pipes, segments};
use crate::files::turns::{self, Step};
use crate::files::{self, Place};
use crate::session::Question;
use crate::threads::{self, Patience};
use crate::{children, code, datagrams, identity, script, time, undoing};
use libc::*;
use regrow_sys::{Returned, Syscall, borrow, buffer, failure};

/// Greater than the number of any call that concerns us.
pub const NUMBERS: usize = 512;

const LAST_NUMBER: i64 = NUMBERS as i64 - 1;
/// Every call before this has a [`Kind`], or a reason in `tests` for having none.
const FIRST_UNKNOWN: i64 = 467;

/// The stubs look here before they save any register.
pub static WATCHED: [bool; NUMBERS] = {
    let (mut table, mut number) = ([false; NUMBERS], 0);
    while number < NUMBERS {
        table[number] = is_watched(number as i64);
        number += 1;
    }
    table
};

/// The gate needs to see every mask of signals, and every stack for them.
pub const fn is_watched(number: i64) -> bool {
    kind(number).is_some() || matches!(number, SYS_rt_sigprocmask | SYS_sigaltstack)
}

#[derive(Clone, Copy)]
enum Kind {
    /// A call by the dynamic loader.
    Loader,
    Clock,
    Deadline,
    /// It concerns us only because a checkpoint would end it.
    Sleep,
    /// The program may learn of `SIGTERM` by it.
    Termination,
    Identity,
    Machine,
    /// Another call can do the same.
    Variant,
    Start,
    Leave,
    Wait,
    Signal,
    Pipe,
    Network,
    /// It reaches what the kernel keeps for any process on this machine, and no receipt can hold.
    Ipc(&'static str),
    NewSegment,
    MemoryFile,
    /// It could reach files behind our back. Its callers have other ways, for older kernels.
    Refused(&'static str),
    Descriptor,
    /// Changes memory, where a file may be mapped.
    Memory,
    /// Names a file. The arguments are a path, or a directory and a path.
    Path {
        at: Option<usize>,
        path: usize,
    },
}

impl Kind {
    fn place(self, call: Syscall) -> Option<Place> {
        let Kind::Path { at, path } = self else { return None };
        Some(Place { directory: at.map_or(AT_FDCWD, |at| call.int(at)), argument: path })
    }
}

/// Where the call's path is, if it has one.
pub fn place_of(call: Syscall) -> Option<Place> {
    kind(call.number)?.place(call)
}

pub fn takes_descriptor(call: Syscall) -> bool {
    matches!(kind(call.number), Some(Kind::Descriptor))
}

/// Whether it may end or change a mapping of a file.
pub fn changes_memory(call: Syscall) -> bool {
    matches!(kind(call.number), Some(Kind::Memory)) || call.number == SYS_mmap && call.int(3) & MAP_FIXED != 0
}

/// Whether the call reaches something that others share, in a way that nothing here can follow.
pub fn is_unseen(call: Syscall) -> bool {
    matches!(kind(call.number), Some(Kind::Ipc(_) | Kind::Refused(_)))
        && !(call.number == SYS_shmat && segments::is_private(call.int(0)))
}

pub enum Routed {
    /// The C library should go on and make the call.
    Unwatched,
    Answered(Returned),
    /// The call must be made on the program's own stack, and its result given to [`children::started`].
    StartsChild,
}

const fn kind(number: i64) -> Option<Kind> {
    Some(match number {
        regrow_code::loader::HOOKED => Kind::Loader,
        SYS_clock_gettime | SYS_getrusage | SYS_times => Kind::Clock,
        SYS_futex | SYS_clock_nanosleep | SYS_timer_settime | SYS_timerfd_settime => Kind::Deadline,
        SYS_nanosleep | SYS_pause | SYS_rt_sigtimedwait => Kind::Sleep,
        SYS_recvfrom | SYS_recvmsg | SYS_sendto | SYS_sendmsg | SYS_accept | SYS_accept4 | SYS_setsockopt => {
            Kind::Sleep
        }
        SYS_sendmmsg | SYS_recvmmsg => Kind::Sleep,
        SYS_gettid | SYS_getppid | SYS_kill | SYS_tkill | SYS_tgkill | SYS_rt_sigqueueinfo => Kind::Identity,
        SYS_rt_tgsigqueueinfo | SYS_sched_getaffinity | SYS_sched_setaffinity | SYS_prlimit64 => {
            Kind::Identity
        }
        SYS_getpgid | SYS_getsid | SYS_getpriority | SYS_setpriority | SYS_pidfd_open => Kind::Identity,
        SYS_getpgrp | SYS_setpgid | SYS_setsid | SYS_timer_create | SYS_clock_getres => Kind::Identity,
        SYS_getpid
        | SYS_pidfd_send_signal
        | SYS_kcmp
        | SYS_ioprio_get
        | SYS_ioprio_set
        | SYS_perf_event_open
        | SYS_sched_getparam
        | SYS_sched_setparam
        | SYS_sched_getscheduler
        | SYS_sched_setscheduler
        | SYS_sched_getattr
        | SYS_sched_setattr
        | SYS_sched_rr_get_interval
        | SYS_get_robust_list
        | SYS_move_pages
        | SYS_migrate_pages
        | SYS_process_vm_readv
        | SYS_process_vm_writev => Kind::Identity,
        SYS_getrandom | SYS_uname | SYS_sysinfo | SYS_getitimer | SYS_timer_gettime | SYS_timerfd_gettime
        | SYS_adjtimex | SYS_clock_adjtime => Kind::Machine,
        SYS_time | SYS_gettimeofday | SYS_getdents | SYS_eventfd | SYS_signalfd | SYS_getrlimit
        | SYS_setrlimit | SYS_pkey_mprotect => Kind::Variant,
        SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => Kind::Start,
        SYS_execve | SYS_execveat | SYS_exit_group => Kind::Leave,
        SYS_wait4 | SYS_waitid | SYS_rt_sigsuspend => Kind::Wait,
        SYS_pipe | SYS_pipe2 | SYS_socketpair | SYS_eventfd2 | SYS_poll | SYS_ppoll => Kind::Pipe,
        SYS_select | SYS_pselect6 | SYS_tee | SYS_vmsplice => Kind::Pipe,
        SYS_epoll_ctl | SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => Kind::Pipe,
        SYS_rt_sigaction => Kind::Signal,
        SYS_signalfd4 | SYS_rt_sigpending => Kind::Termination,
        SYS_memfd_create => Kind::MemoryFile,
        SYS_shmget => Kind::NewSegment,
        SYS_shmat => Kind::Ipc(segments::WHAT),
        SYS_semop | SYS_semtimedop | SYS_semctl => Kind::Ipc("a System V semaphore"),
        SYS_msgsnd | SYS_msgrcv | SYS_mq_open => Kind::Ipc("a message queue"),
        SYS_munmap | SYS_mprotect | SYS_mremap | SYS_madvise => Kind::Memory,
        SYS_mlock | SYS_mlock2 | SYS_mlockall => Kind::Memory,
        SYS_connect | SYS_bind => Kind::Network,
        SYS_openat2 => Kind::Refused("`openat2` with flags in `resolve`"),
        SYS_remap_file_pages => Kind::Refused("`remap_file_pages`"),
        SYS_io_setup => Kind::Refused("`io_setup`"),
        SYS_io_uring_setup => Kind::Refused("`io_uring_setup`"),
        SYS_open_by_handle_at => Kind::Refused("`open_by_handle_at`"),
        463..=466 => Kind::Refused("`setxattrat`, `getxattrat`, `listxattrat` and `removexattrat`"),
        FIRST_UNKNOWN..=LAST_NUMBER => Kind::Refused("a system call that is newer than Regrow"),

        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_getdents64 => Kind::Descriptor,
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 | SYS_lseek => Kind::Descriptor,
        SYS_close | SYS_close_range | SYS_dup | SYS_dup2 | SYS_dup3 | SYS_fcntl | SYS_flock => {
            Kind::Descriptor
        }
        SYS_fstat | SYS_fstatfs | SYS_fgetxattr | SYS_flistxattr | SYS_ioctl | SYS_mmap => Kind::Descriptor,
        SYS_fsync | SYS_fdatasync | SYS_sync_file_range | SYS_fadvise64 | SYS_readahead => Kind::Descriptor,
        SYS_ftruncate | SYS_fallocate | SYS_fchmod | SYS_fchown | SYS_fchdir | SYS_getcwd => Kind::Descriptor,
        SYS_fsetxattr | SYS_fremovexattr | SYS_sendfile | SYS_copy_file_range | SYS_splice => {
            Kind::Descriptor
        }

        SYS_open | SYS_creat | SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_statfs | SYS_chdir
        | SYS_getxattr | SYS_lgetxattr | SYS_listxattr | SYS_llistxattr | SYS_setxattr | SYS_lsetxattr
        | SYS_removexattr | SYS_lremovexattr | SYS_mkdir | SYS_rmdir | SYS_unlink | SYS_rename
        | SYS_mknod | SYS_truncate | SYS_chmod | SYS_chown | SYS_lchown | SYS_utime | SYS_utimes => {
            Kind::Path { at: None, path: 0 }
        }
        SYS_openat | SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat
        | SYS_mkdirat | SYS_unlinkat | SYS_renameat | SYS_renameat2 | SYS_mknodat | SYS_fchmodat
        | SYS_fchmodat2 | SYS_fchownat | SYS_utimensat | SYS_futimesat => Kind::Path { at: Some(0), path: 1 },
        // What matters in a link is the name that it makes.
        SYS_link | SYS_symlink => Kind::Path { at: None, path: 1 },
        SYS_symlinkat => Kind::Path { at: Some(1), path: 2 },
        SYS_linkat => Kind::Path { at: Some(2), path: 3 },
        _ => return None,
    })
}

/// `stack` is the program's stack pointer, which matters only to a call that starts a child.
pub fn route(call: Syscall, stack: usize) -> Routed {
    if matches!(kind(call.number), Some(Kind::Start)) && !children::starts_thread(call) {
        crate::unplaced_output::note();
        threads::expect_child();
    }
    if children::rehearsal::is_copy() {
        return children::rehearsal::answer(call).map_or(Routed::Unwatched, Routed::Answered);
    }
    // A capture closes its own files through the C library, and nothing below may run while memory is being copied.
    let Some(kind) = kind(call.number).filter(|_| !regrow_snapshot::is_copying()) else {
        return Routed::Unwatched;
    };
    // That thread has descriptors of its own, whose numbers would be taken for the program's.
    if regrow_undo::is_recorders_thread() {
        return Routed::Unwatched;
    }
    if matches!(kind, Kind::Descriptor | Kind::Path { .. }) && call.number != SYS_mmap {
        crate::note_acting_thread();
    }
    if matches!(kind, Kind::Variant) {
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
    if call.number == SYS_prlimit64 && script::is_watched() {
        script::note_limit(call);
    }
    if call.number == SYS_prlimit64
        // A child that shares the rank's memory must leave the rank's limits there.
        && (threads::is_rank() || !threads::is_open() && (script::is_watched() || undoing::others::is_child()))
        && let Some(result) = regrow_sys::limits::answer(call, || identity::getpid())
    {
        return Routed::Answered(result);
    }
    if threads::is_inside()
        && let Some(result) = files::handlers::before_call(call)
    {
        return Routed::Answered(result);
    }
    if changes_memory(call)
        && let Some(result) = files::before_remapping(call)
    {
        return Routed::Answered(result);
    }
    if matches!(kind, Kind::Leave) {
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
    if script::is_watched() && threads::is_rank() && !threads::is_inside() {
        crate::Session::before_early_call(call, kind.place(call));
    }
    if (script::is_watched() || undoing::others::is_child()) && !threads::is_rank() {
        call = files::inventory::with_aliases(call, &mut moved_paths);
        files::lock_gaps::check_for_others(call);
    }
    let listed = files::semaphores::list_opening(call);
    files::note_unseen_reads(call);
    files::nfs::note_stores(call);
    let offset_turn = undoing::shared_offsets::OffsetTurn::take(call);
    let file_call = crate::outage::others::FileCall::begin(call);
    let is_send = matches!(call.number, SYS_sendto | SYS_sendmsg | SYS_sendmmsg);
    let result = match kind {
        _ if let Some(result) = datagrams::route(call) => Some(result),
        _ if let Some(result) = files::sockets::route(call) => Some(result),
        Kind::Sleep if is_send && undoing::others::is_child() => undoing::others::route(call),
        Kind::Sleep if is_send && script::is_watched() && !threads::is_rank() => script::route(call, None),
        Kind::Memory | Kind::Sleep | Kind::Termination => None,
        Kind::Signal if script::is_watched() && crate::signals::is_wrapped_in_script(call.int(0)) => {
            crate::signals::set_action(call)
        }
        Kind::Signal if !threads::is_rank() => crate::signals::set_bare_action(call),
        Kind::Deadline => time::wait(call),
        // Even a rank may yet turn out to have been waiting for the real one.
        Kind::Wait if script::is_watched() => script::route(call, None),
        _ if script::is_watched() && !threads::is_rank() => script::route(call, kind.place(call)),
        _ if undoing::others::is_child() => undoing::others::route(call),
        Kind::Start if threads::is_rank() => match children::start(call, stack) {
            Start::Unrecorded => None,
            Start::Replayed(result) => Some(result),
            Start::Live => return Routed::StartsChild,
        },
        Kind::Descriptor if let Some(result) = children::use_shared_offset(call) => Some(result),
        Kind::Descriptor | Kind::Pipe if pipes::concerns_us(call) && threads::is_rank() => pipes::route(call),
        Kind::Clock if threads::is_rank() => time::answer(call),
        _ => answer(call, kind),
    };
    if result == Some(undoing::redirects::FOLLOW_AGAIN) {
        return route(asked, stack);
    }
    let is_recorded = result.is_some() && threads::is_rank();
    let result = result.or_else(|| identity::translate_thread(call));
    let mut result = result.or_else(|| code::before_kernel(call));
    if result.is_none() && (threads::is_open() || script::is_watched()) {
        result = script::companions::rest_in(call)
            .or_else(|| time::wait_through_checkpoints(call))
            .or_else(|| time::transfer_through_checkpoints(call));
    }
    if let Some(place) = kind.place(call)
        && files::flags_of(call, place).is_some()
        && threads::is_rank()
        && !threads::is_inside()
    {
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
fn answer(call: Syscall, kind: Kind) -> Option<Returned> {
    match kind {
        Kind::Loader | Kind::Clock | Kind::Deadline | Kind::Start | Kind::Pipe | Kind::Memory => None,
        Kind::Sleep | Kind::Termination | Kind::Variant => None,
        Kind::Descriptor if call.number != SYS_getdents64 && !files::concerns_us(call) => None,
        _ if !threads::is_rank() => None,
        // Regrow lists the processes too, to learn who else has a scratch file or a semaphore.
        Kind::Descriptor if !files::concerns_us(call) && threads::is_inside() => None,
        Kind::Descriptor if !files::concerns_us(call) => script::ids::list_in_rank(call),
        Kind::Identity => children::address(call)
            .or_else(|| identity::translate_group(call))
            .or_else(|| identity::translate(call))
            .or_else(|| script::ids::check_in_rank(call, None).map(|it| identity::show_group(call, it))),
        Kind::Machine if threads::is_recorded_thread() => ask_machine(call),
        Kind::Machine if call.number == SYS_getrandom && turns::has_thread_used_files() => ask_machine(call),
        Kind::Machine => None,
        Kind::Signal => crate::signals::set_action(call),
        Kind::Leave => children::leave(call),
        Kind::Wait => children::wait(call),
        Kind::Network => warn_of_network(call).or_else(|| connect(call)),
        Kind::NewSegment => segments::answer(call),
        Kind::Ipc(what) => segments::answer(call).or_else(|| use_only_once(call, what)),
        Kind::MemoryFile => {
            turns::enter(turns::Ask::Descriptor(AT_FDCWD), |session| session.create_in_memory(call))
        }
        Kind::Refused(name) => {
            match (call.number == SYS_openat2).then(|| files::without_openat2(call)).flatten() {
                Some(plain) => answer(plain, self::kind(plain.number)?),
                None => files::refuse(name, rustix::io::Errno::NOSYS),
            }
        }
        Kind::Descriptor => files::on_descriptor(call),
        Kind::Path { .. } => {
            let (place, mut translated) = (kind.place(call)?, call);
            let mut paths = Vec::new();
            for Place { argument, .. } in [Some(place), files::second_place(call)].into_iter().flatten() {
                if let Some(real) = identity::real_path(call.path(argument)) {
                    translated = translated.with(argument, paths.push_mut(real).as_ptr() as usize);
                }
            }
            script::ids::check_in_rank(translated, Some(place));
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
