//! **The one table of system calls.** Whatever depends on what a call does to files asks here, so that no two rules can
//! disagree about a form of it. A new call needs a line here, or a reason in `tests/table.rs` for having none.

use crate::Syscall;
use crate::op::Filled::{Counted, Whole};
use crate::op::Target::{Name, Open};
use crate::op::{Edited, End, Filled, Look, Made, Op, Place, Target, Transfer};
use libc::*;

/// Greater than the number of any call that concerns us.
pub const NUMBERS: usize = 512;
/// Stands for any call by the dynamic loader, whose real number is the last argument.
pub const BY_LOADER: i64 = NUMBERS as i64 - 1;
const FIRST_UNKNOWN: i64 = 467;

pub const SHARED_MEMORY: &str = "System V shared memory";

/// The gate needs to see every mask of signals, and every stack for them.
pub const fn is_watched(number: i64) -> bool {
    !matches!(Syscall { number, args: [0; 6] }.op(), Op::Unwatched)
        || matches!(number, SYS_rt_sigprocmask | SYS_sigaltstack)
}

/// A path that is relative to the working directory.
const fn here(argument: usize, follows: bool) -> Place {
    Place { directory: AT_FDCWD, argument, follows }
}

const fn look(file: Target, at: Look, filled: Filled) -> Op {
    Op::Look { file, at, filled }
}

const fn open(place: Place, flags: i32, mode: u32) -> Op {
    let follows = flags & O_NOFOLLOW == 0 && flags & (O_CREAT | O_EXCL | O_PATH) != O_CREAT | O_EXCL;
    Op::Open { place: Place { follows, ..place }, flags, mode }
}

impl Syscall {
    #[inline(never)]
    pub const fn op(&self) -> Op {
        const STAT: usize = size_of::<stat>();
        const STATFS: usize = size_of::<statfs>();
        const SET: Edited = Edited::Attribute { is_set: true };
        const UNSET: Edited = Edited::Attribute { is_set: false };
        let (fd, name, link) = (self.int(0), Name(here(0, true)), Name(here(0, false)));
        match self.number {
            SYS_open => open(here(0, true), self.int(1), self.word(2)),
            SYS_openat => open(self.below(1, true), self.int(2), self.word(3)),
            SYS_creat => open(here(0, true), O_CREAT | O_WRONLY | O_TRUNC, self.word(1)),

            SYS_stat => look(name, Look::Status, Whole(1, STAT)),
            SYS_lstat => look(link, Look::Status, Whole(1, STAT)),
            SYS_fstat => look(Open(fd), Look::Status, Whole(1, STAT)),
            SYS_newfstatat => look(self.by_flags(3), Look::Status, Whole(2, STAT)),
            SYS_statx => look(self.by_flags(2), Look::Status, Whole(4, size_of::<statx>())),
            SYS_statfs => look(name, Look::FileSystem, Whole(1, STATFS)),
            SYS_fstatfs => look(Open(fd), Look::FileSystem, Whole(1, STATFS)),
            SYS_access => look(name, Look::Access, Whole(0, 0)),
            SYS_faccessat => look(Name(self.below(1, true)), Look::Access, Whole(0, 0)),
            SYS_faccessat2 => look(self.by_flags(3), Look::Access, Whole(0, 0)),
            SYS_readlink => look(link, Look::Link, Counted(1)),
            SYS_readlinkat => look(Name(self.below(1, false)), Look::Link, Counted(2)),
            SYS_getxattr => look(name, Look::Attributes, Counted(2)),
            SYS_lgetxattr => look(link, Look::Attributes, Counted(2)),
            SYS_fgetxattr => look(Open(fd), Look::Attributes, Counted(2)),
            SYS_listxattr => look(name, Look::Attributes, Counted(1)),
            SYS_llistxattr => look(link, Look::Attributes, Counted(1)),
            SYS_flistxattr => look(Open(fd), Look::Attributes, Counted(1)),

            SYS_chdir => Op::Enter(name),
            SYS_fchdir => Op::Enter(Open(fd)),
            SYS_getcwd => Op::WorkingDirectory,

            SYS_mkdir => Op::Make(here(0, false), Made::Directory { mode: self.word(1) }),
            SYS_mkdirat => Op::Make(self.below(1, false), Made::Directory { mode: self.word(2) }),
            SYS_mknod => Op::Make(here(0, false), Made::Node { mode: self.word(1) }),
            SYS_mknodat => Op::Make(self.below(1, false), Made::Node { mode: self.word(2) }),
            SYS_symlink => Op::Make(here(1, false), Made::SymbolicLink),
            SYS_symlinkat => Op::Make(self.below(2, false), Made::SymbolicLink),
            SYS_link => Op::Link { from: here(0, false), to: here(1, false) },
            SYS_linkat => {
                let from = self.below(1, self.int(4) & AT_SYMLINK_FOLLOW != 0);
                Op::Link { from, to: self.below(3, false) }
            }
            SYS_unlink => Op::Remove { place: here(0, false), flags: 0 },
            SYS_rmdir => Op::Remove { place: here(0, false), flags: AT_REMOVEDIR },
            SYS_unlinkat => Op::Remove { place: self.below(1, false), flags: self.int(2) },
            SYS_rename => Op::Move { from: here(0, false), to: here(1, false), flags: 0 },
            SYS_renameat => Op::Move { from: self.below(1, false), to: self.below(3, false), flags: 0 },
            SYS_renameat2 => {
                Op::Move { from: self.below(1, false), to: self.below(3, false), flags: self.word(4) }
            }

            SYS_truncate => Op::Edit(name, Edited::Length(self.long(1))),
            SYS_ftruncate => Op::Edit(Open(fd), Edited::Length(self.long(1))),
            SYS_fallocate => Op::Edit(
                Open(fd),
                Edited::Space { mode: self.int(1), start: self.long(2), len: self.long(3) },
            ),
            SYS_chmod => Op::Edit(name, Edited::Mode(self.word(1))),
            SYS_fchmod => Op::Edit(Open(fd), Edited::Mode(self.word(1))),
            SYS_fchmodat => Op::Edit(Name(self.below(1, true)), Edited::Mode(self.word(2))),
            SYS_fchmodat2 => Op::Edit(self.by_flags(3), Edited::Mode(self.word(2))),
            SYS_chown => Op::Edit(name, self.owner(1)),
            SYS_lchown => Op::Edit(link, self.owner(1)),
            SYS_fchown => Op::Edit(Open(fd), self.owner(1)),
            SYS_fchownat => Op::Edit(self.by_flags(4), self.owner(2)),
            SYS_setxattr => Op::Edit(name, SET),
            SYS_lsetxattr => Op::Edit(link, SET),
            SYS_fsetxattr => Op::Edit(Open(fd), SET),
            SYS_removexattr => Op::Edit(name, UNSET),
            SYS_lremovexattr => Op::Edit(link, UNSET),
            SYS_fremovexattr => Op::Edit(Open(fd), UNSET),
            SYS_utime | SYS_utimes => Op::Edit(name, Edited::Times),
            SYS_futimesat => Op::Edit(Name(self.below(1, true)), Edited::Times),
            SYS_utimensat => Op::Edit(self.by_flags(3), Edited::Times),

            SYS_read => Op::Read(self.transfer(false, false)),
            SYS_pread64 => Op::Read(self.transfer(false, true)),
            SYS_readv => Op::Read(self.transfer(true, false)),
            SYS_preadv => Op::Read(self.transfer(true, true)),
            SYS_preadv2 => Op::Read(self.flagged_transfer()),
            SYS_write => Op::Write(self.transfer(false, false)),
            SYS_pwrite64 => Op::Write(self.transfer(false, true)),
            SYS_writev => Op::Write(self.transfer(true, false)),
            SYS_pwritev => Op::Write(self.transfer(true, true)),
            SYS_pwritev2 => Op::Write(self.flagged_transfer()),
            SYS_sendfile => Op::Copy { from: self.end(1), to: End { fd, offset: None }, len: 3 },
            SYS_copy_file_range | SYS_splice => Op::Copy { from: self.end(0), to: self.end(2), len: 4 },

            SYS_getdents64 => Op::List(fd),
            SYS_lseek => Op::Seek { fd, whence: self.int(2) },
            SYS_fsync | SYS_fdatasync => Op::Sync(fd),
            SYS_sync_file_range | SYS_fadvise64 | SYS_readahead => Op::Advise(fd),
            SYS_flock => Op::Lock { fd, is_query: false },
            SYS_fcntl => match self.int(1) {
                F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW => Op::Lock { fd, is_query: false },
                F_GETLK | F_OFD_GETLK => Op::Lock { fd, is_query: true },
                F_DUPFD | F_DUPFD_CLOEXEC => Op::Duplicate { fd, onto: None },
                command => Op::Control { fd, command },
            },
            // The kernel ignores the upper half.
            SYS_ioctl => Op::Request { fd, request: self.word(1) as Ioctl },
            SYS_mmap if self.int(3) & MAP_ANONYMOUS != 0 => Op::Map { fd: None, flags: self.int(3) },
            SYS_mmap => Op::Map { fd: Some(self.int(4)), flags: self.int(3) },
            SYS_dup => Op::Duplicate { fd, onto: None },
            SYS_dup2 | SYS_dup3 => Op::Duplicate { fd, onto: Some(self.int(1)) },
            SYS_close => Op::Close(fd),
            SYS_close_range => Op::CloseRange,
            SYS_memfd_create => Op::MemoryFile,

            SYS_clone | SYS_clone3 | SYS_fork | SYS_vfork => Op::Start,
            SYS_execve => Op::Exec(here(0, true)),
            SYS_execveat => Op::Exec(self.below(1, self.int(4) & AT_SYMLINK_NOFOLLOW == 0)),
            SYS_exit_group => Op::Exit,
            SYS_wait4 | SYS_waitid | SYS_rt_sigsuspend => Op::Wait,
            SYS_rt_sigaction => Op::Signal,
            SYS_signalfd4 | SYS_rt_sigpending => Op::Termination,
            SYS_getpid | SYS_gettid | SYS_getppid | SYS_getpgid | SYS_getpgrp | SYS_getsid => Op::Identity,
            SYS_setpgid | SYS_setsid | SYS_kill | SYS_tkill | SYS_tgkill | SYS_kcmp => Op::Identity,
            SYS_rt_sigqueueinfo | SYS_rt_tgsigqueueinfo | SYS_pidfd_open => Op::Identity,
            SYS_pidfd_send_signal | SYS_prlimit64 | SYS_timer_create | SYS_clock_getres => Op::Identity,
            SYS_getpriority | SYS_setpriority | SYS_ioprio_get | SYS_ioprio_set => Op::Identity,
            SYS_sched_getaffinity | SYS_sched_setaffinity | SYS_sched_rr_get_interval => Op::Identity,
            SYS_sched_getparam | SYS_sched_setparam | SYS_sched_getattr | SYS_sched_setattr => Op::Identity,
            SYS_sched_getscheduler | SYS_sched_setscheduler | SYS_get_robust_list => Op::Identity,
            SYS_move_pages | SYS_migrate_pages | SYS_perf_event_open => Op::Identity,
            SYS_process_vm_readv | SYS_process_vm_writev => Op::Identity,

            SYS_clock_gettime | SYS_getrusage | SYS_times => Op::Clock,
            SYS_futex | SYS_clock_nanosleep | SYS_timer_settime | SYS_timerfd_settime => Op::Deadline,
            SYS_nanosleep | SYS_pause | SYS_rt_sigtimedwait | SYS_setsockopt => Op::Sleep,
            SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg | SYS_accept | SYS_accept4 => Op::Sleep,
            SYS_getrandom | SYS_uname | SYS_sysinfo | SYS_adjtimex | SYS_clock_adjtime => Op::Machine,
            SYS_getitimer | SYS_timer_gettime | SYS_timerfd_gettime => Op::Machine,
            SYS_munmap | SYS_mprotect | SYS_mremap | SYS_madvise => Op::Memory,
            SYS_mlock | SYS_mlock2 | SYS_mlockall => Op::Memory,
            SYS_pipe | SYS_pipe2 | SYS_socketpair | SYS_eventfd2 | SYS_poll | SYS_ppoll => Op::Pipe,
            SYS_select | SYS_pselect6 | SYS_tee | SYS_vmsplice => Op::Pipe,
            SYS_epoll_ctl | SYS_epoll_wait | SYS_epoll_pwait | SYS_epoll_pwait2 => Op::Pipe,
            SYS_connect | SYS_bind => Op::Network,
            SYS_sendto | SYS_sendmsg | SYS_sendmmsg => Op::Send,
            SYS_shmget => Op::NewSegment,
            SYS_shmat => Op::Ipc(SHARED_MEMORY),
            SYS_semop | SYS_semtimedop | SYS_semctl => Op::Ipc("a System V semaphore"),
            SYS_msgsnd | SYS_msgrcv | SYS_mq_open => Op::Ipc("a message queue"),

            BY_LOADER => Op::Loader,
            SYS_time | SYS_gettimeofday | SYS_getdents | SYS_eventfd | SYS_signalfd => Op::Variant,
            SYS_getrlimit | SYS_setrlimit | SYS_pkey_mprotect => Op::Variant,
            SYS_openat2 => Op::Refused("`openat2` with flags in `resolve`"),
            SYS_remap_file_pages => Op::Refused("`remap_file_pages`"),
            SYS_io_setup => Op::Refused("`io_setup`"),
            SYS_io_uring_setup => Op::Refused("`io_uring_setup`"),
            SYS_open_by_handle_at => Op::Refused("`open_by_handle_at`"),
            463..=466 => Op::Refused("`setxattrat`, `getxattrat`, `listxattrat` and `removexattrat`"),
            FIRST_UNKNOWN..BY_LOADER => Op::Refused("a system call that is newer than Regrow"),
            _ => Op::Unwatched,
        }
    }

    /// The form of a call that opens, makes, moves or removes a name in which a directory comes before each path.
    pub fn with_directories(self) -> Syscall {
        let (here, [a, b, c, ..]) = (AT_FDCWD as usize, self.args);
        let form = |number, [a, b, c, d]: [usize; 4]| Syscall { number, args: [a, b, c, d, 0, 0] };
        match self.number {
            SYS_open => form(SYS_openat, [here, a, b, c]),
            SYS_creat => form(SYS_openat, [here, a, (O_CREAT | O_WRONLY | O_TRUNC) as usize, b]),
            SYS_mkdir => form(SYS_mkdirat, [here, a, b, 0]),
            SYS_mknod => form(SYS_mknodat, [here, a, b, c]),
            SYS_unlink => form(SYS_unlinkat, [here, a, 0, 0]),
            SYS_rmdir => form(SYS_unlinkat, [here, a, AT_REMOVEDIR as usize, 0]),
            SYS_symlink => form(SYS_symlinkat, [a, here, b, 0]),
            SYS_link => form(SYS_linkat, [here, a, here, b]),
            SYS_rename => form(SYS_renameat, [here, a, here, b]),
            _ => self,
        }
    }

    /// The `openat` that an `openat2` amounts to, if its limits on the path let it succeed. Any other call stays as it is.
    pub fn without_resolve(self) -> Syscall {
        match (self.number == SYS_openat2).then(|| self.input::<u64>(2)).flatten() {
            Some(flags) => Syscall { number: SYS_openat, ..self.with(2, flags as usize) },
            None => self,
        }
    }

    const fn word(&self, argument: usize) -> u32 {
        self.args[argument] as u32
    }

    const fn long(&self, argument: usize) -> u64 {
        self.args[argument] as u64
    }

    /// A path that comes after its directory.
    const fn below(&self, argument: usize, follows: bool) -> Place {
        Place { directory: self.int(argument - 1), argument, follows }
    }

    /// The first two arguments, where another says whether a link is followed.
    const fn by_flags(&self, argument: usize) -> Target {
        Name(self.below(1, self.int(argument) & AT_SYMLINK_NOFOLLOW == 0))
    }

    const fn owner(&self, argument: usize) -> Edited {
        Edited::Owner { user: self.word(argument), group: self.word(argument + 1) }
    }

    const fn transfer(&self, is_vector: bool, has_offset: bool) -> Transfer {
        Transfer {
            fd: self.int(0),
            at: if has_offset { Some(self.long(3)) } else { None },
            flags: 0,
            is_vector,
        }
    }

    const fn flagged_transfer(&self) -> Transfer {
        Transfer { flags: self.int(5), ..self.transfer(true, self.long(3) != u64::MAX) }
    }

    const fn end(&self, argument: usize) -> End {
        End { fd: self.int(argument), offset: Some(argument + 1) }
    }
}
