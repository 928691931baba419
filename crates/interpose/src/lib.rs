//! The world outside a rank's process: files, clocks, random numbers, its own name, and other programs.
//!
//! One rule covers them all. **What a rank learns from outside is a receipt, and replay does not go
//! outside.** A call that is replayed gets the recorded answer, and changes nothing. A call that is
//! live changes something only once every receipt before it is saved, and under a lease.
//!
//! This crate catches the calls, and hands each to the layer that knows what it means. A layer owns its state, and its
//! session has only that and what lies below.
//!
//! | Layer, from the top | What it does |
//! |---|---|
//! | `patch` | diverts the C library's system calls, including those that it makes for itself |
//! | `gate` | has the kernel trap all other system calls |
//! | `route` | decides which of them concern us, without taking a lock |
//! | [`regrow_processes`] | children, scripts, signals, sockets, and the rank's own identity and code |
//! | [`regrow_clocks`] | clocks, and waits |
//! | [`regrow_files`] | files, and how an answer is recorded or repeated |
//! | [`regrow_threads`] | which thread is recorded, and what threads decide among themselves |
//! | [`regrow_sys`] | system calls, and what the kernel says of a process |
//!
//! This code runs inside `malloc` and inside stdio's locks. It makes its own system calls, leaves
//! `errno` alone, and relies on the library that contains it to have an allocator of its own.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod gate;
mod patch;
mod random_device;
mod route;

pub use crate::patch::{divert_instructions, wrap_imports};
pub use crate::route::make;
pub use regrow_clocks::{RESOLUTION as CLOCK_RESOLUTION, now_for_any_thread};
pub use regrow_files::areas::main_stack;
pub use regrow_files::fence;
pub use regrow_files::handlers::has_news as has_handler_news;
pub use regrow_files::machine::SURROUNDINGS;
pub use regrow_files::outage::{LONGEST_OUTAGE, is_outage, is_outage_general};
pub use regrow_files::session::{Layer, Recorder};
pub use regrow_files::turns::{Step, Wait, enable_entries, share_entries};
pub use regrow_processes::Session;
pub use regrow_processes::children::{
    is_starting_child, may_vanish as may_lose_children, print_before_abort,
};
pub use regrow_processes::code::become_kept_program;
pub use regrow_processes::script::{
    await_lease_of_script, before_change, die_with_parent, is_awaited, note_finalized, take_over_from_tee,
};
pub use regrow_processes::signals::take_termination;
pub use regrow_sys::fork::set_fork_handler;
pub use regrow_sys::limits::lift_limits;
pub use regrow_sys::process::{has_had_threads, thread};
pub use regrow_sys::role::is_rank;
pub use regrow_sys::{doubt, halt_by};
pub use regrow_threads::collectors::SideStack;
pub use regrow_threads::order::timers::is_for_this_thread as has_own_timers;
pub use regrow_threads::order::{entries, notes as thread_notes};
pub use regrow_threads::python::is_interpreter;
pub use regrow_threads::unplaced_output::{
    excuse_buffered_output, note_acting_thread, note_call_among_threads,
};
pub use regrow_threads::{Patience, Runtime, Sleep, note_recorded_thread};

use regrow_clocks as time;
use regrow_files as files;
use regrow_files::{session, undoing};
use regrow_processes as processes;
use regrow_processes::{code, identity, script, signals, unwatched};
use regrow_sys::{loan, role, upcalls};
use regrow_threads as threads;
use std::sync::OnceLock;
use std::time::Duration;

static DIVERTED: OnceLock<Result<(), String>> = OnceLock::new();

fn set_upcalls() {
    upcalls::set(upcalls::Upcalls {
        make,
        watch_copy: gate::note_process,
        list_processes: script::ids::list_in_rank,
        disguise_status: identity::disguise_status,
        carry_termination: signals::carry_termination,
    });
}

/// Until [`intercept`], they are watched as a script's are. The process must have one thread.
pub fn divert_system_calls() {
    // A sanitizer starts at the first use of a thread's variable. It must not do so later, within a session, where its own
    // calls would be trapped into code that uses such variables again.
    thread_local!(static FIRST_USE: std::cell::Cell<u8> = const { std::cell::Cell::new(0) });
    FIRST_USE.with(|it| std::hint::black_box(it).set(1));
    set_upcalls();
    DIVERTED.get_or_init(patch::install);
    // Later the process may have been restored, or have lost sight of `/proc`.
    let _ = (is_interpreter(), files::this_host());
    // SAFETY: there is one thread, and that is what `entry` is for.
    unsafe { code::divert_loader(patch::entry) };
    files::stdin::watch();
    script::watch();
    loan::note_loan();
    undoing::others::watch();
    identity::watch();
    unwatched::serve_if_summoned();
    files::trail::follow_libraries();
}

/// All that a rank remembers about the world outside. It is plain memory, so checkpoints contain it.
pub struct Outside {
    pub files: files::Files,
    clocks: time::Clocks,
    pub processes: processes::Processes,
}

/// How the runtime lets a thread in.
pub struct Entrance {
    pub enter: session::Door<Session<'static>>,
    pub runtime: Runtime,
}

fn open(Entrance { enter, runtime }: Entrance) {
    processes::DOOR.get_or_init(|| enter);
    time::DOOR.get_or_init(|| {
        |patience, action| processes::DOOR.wait()(patience, &mut |it| action(&mut it.clocks()))
    });
    session::DOOR.get_or_init(|| {
        |patience, action| processes::DOOR.wait()(patience, &mut |it| action(&mut it.files()))
    });
    threads::open(runtime);
}

impl Outside {
    /// The job's clock showed zero at `created`, since 1970. `place` is this rank, and the number of ranks.
    pub fn new(created: Option<Duration>, place: (u32, u32)) -> Outside {
        set_upcalls();
        files::note_beginning_of_replay(created.unwrap_or_default());
        Outside {
            files: files::Files::new(place),
            clocks: time::Clocks::new(created),
            processes: Default::default(),
        }
    }

    #[inline]
    pub fn session<'a>(&'a mut self, recorder: &'a mut dyn Recorder) -> Session<'a> {
        Session { files: &mut self.files, clocks: &mut self.clocks, processes: &mut self.processes, recorder }
    }
}

/// From now on the calls that [`divert_system_calls`] diverted come here, through `entrance`.
pub fn intercept(session: &mut Session, entrance: Entrance) {
    if let Err(reason) = DIVERTED.get_or_init(|| Err("Regrow was loaded too late".into())) {
        return session.recorder.warn(format!(
            "cannot have its files and clocks recorded, because {reason}. The job will halt if this rank fails"
        ));
    }
    let _lifted = lift_limits();
    gate::small_stacks::make_own();
    session.begin_recording();
    open(entrance);
}

/// The same for files alone, and for a caller that hands in each call by [`make`].
pub fn intercept_files(session: &mut Session, entrance: Entrance) {
    session.files().join_leg();
    session.files().adopt_inherited_files();
    open(entrance);
}

/// Call when the rank has been restarted or restored.
pub fn require_recording(session: &mut Session) {
    // A child of `fork` that calls `MPI_Init` has a copy of what was its parent's, and cannot go on with that.
    if !matches!(DIVERTED.get(), Some(Ok(()))) || session.recorder.has_joined() && !role::is_open() {
        session.recorder.halt("what it did to files was not recorded, so replay might do it again".into());
    }
    session.prepare_for_replay();
}
