//! **What a rank was told about itself holds for its whole life,** for all its threads and for the commands that it runs.
//!
//! Programs put such things in file names and seeds, split their work by them, and compare them to find their neighbours.
//! A receipt would only repeat an answer. The next live one has to be the same too.
//!
//! | What a move or a resume changes | What the program is shown | Where |
//! |---|---|---|
//! | the machine's name in MPI | that of the machine to which the rank was dealt | `regrow_rank` |
//! | the host's name, and its count of processors | the first computer's | `home` |
//! | the address of that name | it can still be bound | `addresses` |
//! | the bytes of `/proc/self/exe` | those of the build that the job began with | `executable` |
//! | the CPUs that a thread may use, and the one that it is on | the first ones, each of which stands for a present one | `cpus` |
//! | the ids of the process, its parent, group, session and threads | the first ones | `ids` |
//! | the same in `/proc` | the first ones | `procfs` |
//! | the rank's id, to its commands | the first one | `commands` |
//! | the id of a restored script, to itself | the first one | `script` |
//! | the network's interfaces | the present ones, with a receipt | `interfaces` |
//! | clocks, and each thread's processor time | they go on from where they were | `time` |
//! | device numbers | the first ones, by mount point | `files` |
//! | inode numbers | the first ones, for open files and loaded libraries | `files`, `code` |
//! | the environment, the umask, soft limits and addresses | the first ones | the image, or the daemon |
//! | free memory, load, the kernel's release, the rest of `/proc` | the present ones, with a receipt | `route` |
//! | the kind of processor, the rest of `/sys` and `/etc` | the present ones | |

mod addresses;
mod commands;
pub mod cpus;
mod executable;
mod home;
mod interfaces;
mod listing;
mod procfs;
pub mod script;

pub use commands::watch;
pub use procfs::{disguise_status, in_own_proc, real_path};
pub use regrow_threads::ids::*;

use crate::Session;
use regrow_files::session::{Layer, Question};
use regrow_sys::process::{arguments_with_ids, real_pid};
use regrow_sys::{Returned, Syscall};
use std::sync::atomic::Ordering::Relaxed;

impl Session<'_> {
    /// Call as the process becomes the rank.
    pub(crate) fn learn_identity(&mut self) {
        self.learn_ids();
        self.learn_home();
        tell_commands();
    }

    pub fn learn_ids(&mut self) {
        let (pid, parent, [group, session], start) =
            self.remember(Question::about(libc::SYS_getpid, 0), |_| {
                (
                    real_pid(),
                    rustix::process::Pid::as_raw(rustix::process::getppid()),
                    [libc::SYS_getpgid, libc::SYS_getsid].map(real),
                    regrow_shm::start_of(real_pid() as u32),
                )
            });
        PID.store(pid, Relaxed);
        PARENT.store(parent, Relaxed);
        GROUP.store(group, Relaxed);
        SESSION.store(session, Relaxed);
        START.store(start.unwrap_or(0), Relaxed);
    }
}

/// Call after a restore too.
pub fn tell_commands() {
    if let Some(board) = regrow_shm::Board::inherited().filter(|board| board.incarnation() > 0) {
        board.set_first_ids(&first_ids());
        home::of_rank().inspect(|home| board.set_home(home, regrow_snapshot::affinity::present()));
        watch();
    }
}

/// Answers a call that needs no receipt, because every incarnation is given the same.
#[inline(never)]
pub fn answer(call: Syscall) -> Option<Returned> {
    match call.number {
        _ if let Some(result) = script::translate(call) => Some(result),
        libc::SYS_sched_getaffinity | libc::SYS_sched_setaffinity => cpus::answer(call),
        libc::SYS_clone | libc::SYS_clone3 | libc::SYS_fork | libc::SYS_vfork => commands::spare_first_ids(),
        libc::SYS_fcntl => set_owner(call),
        libc::SYS_connect => addresses::reach(call, 1),
        libc::SYS_sendto => addresses::reach(call, 4),
        _ => home::open(call)
            .or_else(|| executable::open(call))
            .or_else(|| executable::examine(call))
            .or_else(|| procfs::read_link(call))
            .or_else(|| procfs::list_threads(call))
            .or_else(|| commands::answer(call)),
    }
}

/// Comes last. `result` is the call's, if that has been made.
#[inline(never)]
pub fn finish(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    match call.number {
        libc::SYS_uname => Some(home::show_name(call, result.unwrap_or_else(|| call.execute()))),
        libc::SYS_bind => Some(addresses::bind(call, result.unwrap_or_else(|| call.execute()))),
        _ => executable::show_length(call, result),
    }
}

/// The system calls that take or give the id of a process or a thread.
pub fn translate(call: Syscall) -> Option<Returned> {
    match call.number {
        libc::SYS_getpid => Some(getpid().into()),
        libc::SYS_gettid => Some(gettid().into()),
        libc::SYS_getppid => Some(PARENT.load(Relaxed).into()),
        libc::SYS_kill if call.int(0) == PARENT.load(Relaxed) => signal_parent(call),
        _ => {
            let real = with_real_ids(call);
            arguments_with_ids(call).any(|at| real.int(at) != call.int(at)).then(|| real.execute())
        }
    }
}

/// The id of the first parent may be a stranger's by now.
fn signal_parent(call: Syscall) -> Option<Returned> {
    if crate::script::is_lost() && call.int(1) != 0 {
        crate::script::halt(
            "it sends a signal to the script that started it, which has no process between a failure and the end of \
             the program. Use a file instead",
        );
    }
    let parent = rustix::process::getppid()?;
    Some(call.with(0, parent.as_raw_pid() as usize).execute())
}
