//! The world outside a rank's process: files, clocks, random numbers, its own name, and other programs.
//!
//! One rule covers them all. **What a rank learns from outside is a receipt, and replay does not go
//! outside.** A call that is replayed gets the recorded answer, and changes nothing. A call that is
//! live changes something only once every receipt before it is saved, and under a lease.
//!
//! | Module | What it does |
//! |---|---|
//! | `patch` | diverts the C library's system calls, including those that it makes for itself |
//! | `gate` | has the kernel trap all other system calls |
//! | `route` | decides which of them concern us, without taking a lock |
//! | `safeguards` | is the one way in which any process of a rank changes a file |
//! | `order` | records what threads decide among themselves |
//! | `session` | records an answer, or repeats it |
//! | `time`, `identity`, `canary`, `random_device`, `datagrams`, `files`, `children` | know what each call means |
//! | `code`, `library_ids` | make the rank and its script run the kept copies of programs and libraries |
//! | `core_file` | leaves one when the rank crashes for the last time |
//! | `script` | watches the processes around the rank, and brings them back with it |
//! | `fence`, `doubt` | halt a restart, or end the job with code 1, for what cannot be recorded |
//! | `background` | lets an archive go on without a monitor |
//! | `unwatched` | deals with programs that do not load this library |
//! | `lease` | keeps a process that has been paused from making a change late |
//! | `outage` | keeps a file server's errors from stopping this work |
//! | `undoing` | keeps what is needed to put files back as they were at an archive |
//!
//! This code runs inside `malloc` and inside stdio's locks. It makes its own system calls, leaves
//! `errno` alone, and relies on the library that contains it to have an allocator of its own.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod areas;
mod background;
mod canary;
mod children;
mod code;
mod collectors;
mod core_file;
mod datagrams;
pub mod doubt;
mod family;
pub mod fence;
mod files;
mod fork;
mod gate;
mod identity;
mod ids;
mod last_words;
mod lease;
mod library_ids;
mod loaded;
mod loan;
mod moving;
mod network;
mod order;
mod outage;
mod patch;
mod processes;
mod python;
mod random_device;
mod route;
mod safeguards;
mod script;
mod session;
mod signals;
mod threads;
mod time;
mod undoing;
mod unplaced_output;
mod unwatched;
mod upcalls;

pub use areas::main_stack;
pub use children::{is_starting_child, may_vanish as may_lose_children, print_before_abort};
pub use code::become_kept_program;
pub use collectors::SideStack;
pub use files::handlers::has_news as has_handler_news;
pub use files::machine::SURROUNDINGS;
pub use files::turns::{Step, Wait, enable_entries, share_entries};
pub use fork::set_fork_handler;
pub use order::entries;
pub use order::notes as thread_notes;
pub use order::timers::is_for_this_thread as has_own_timers;
pub use outage::{LONGEST_OUTAGE, is_outage, is_outage_general};
pub use patch::{divert_instructions, wrap_imports};
pub use processes::Session;
pub use python::is_interpreter;
pub use regrow_sys::limits::lift_limits;
pub use regrow_sys::{halt_by, process::has_had_threads, process::thread, role::is_rank};
pub use route::make;
pub use script::{
    await_lease_of_script, before_change, die_with_parent, is_awaited, note_finalized, take_over_from_tee,
};
pub use session::{Layer, Recorder};
pub use signals::take_termination;
pub use threads::{Patience, Runtime, Sleep, note_recorded_thread};
pub use time::{RESOLUTION as CLOCK_RESOLUTION, now_for_any_thread};
pub use unplaced_output::{excuse_buffered_output, note_acting_thread, note_call_among_threads};

use regrow_sys::role;
use std::os::fd::RawFd;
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

/// Until [`Session::intercept`], they are watched as a script's are. The process must have one thread.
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

    /// The descriptors that a checkpoint must not open again, because replay decides what they name.
    pub fn placeholders(&self) -> Vec<RawFd> {
        self.files.placeholders().into_iter().chain(self.processes.companions.placeholders()).collect()
    }

    /// After [`Session::before_capture`]: why a rank that was restored from the capture would have to halt.
    pub fn flaw(&self) -> Option<String> {
        match &self.processes.script {
            _ if !role::is_open() => Some("cannot have its files recorded".into()),
            script::Script::Kept(Err(reason)) => {
                Some(format!("was started by a script that cannot be brought back: {reason}"))
            }
            _ => (self.processes.companions.flaw().or_else(code::flaw).or_else(files::handlers::flaw))
                .or_else(|| self.files.flaw())
                .or_else(|| self.processes.script.flaw(&self.processes.companions)),
        }
    }

    /// Likewise, what only its files or its background stand in the way of, if it is to go on elsewhere.
    pub fn roots(&self) -> Option<String> {
        let lock = self.files.locked_by_script().map(|name| format!("has a script with a lock on {name}"));
        lock.or_else(|| self.processes.background.hindrance())
            .or_else(|| self.processes.script.hindrance())
            .or_else(|| self.files.roots())
    }
}

impl Session<'_> {
    /// From now on the calls that [`divert_system_calls`] diverted come here, through `entrance`.
    pub fn intercept(&mut self, entrance: Entrance) {
        if let Err(reason) = DIVERTED.get_or_init(|| Err("Regrow was loaded too late".into())) {
            return self.recorder.warn(format!(
                "cannot have its files and clocks recorded, because {reason}. The job will halt if this rank fails"
            ));
        }
        let _lifted = lift_limits();
        self.files().join_leg();
        self.check_build();
        gate::small_stacks::make_own();
        self.learn_identity();
        self.clocks().set_clocks();
        script::joining::hold_other_threads();
        self.files().adopt_inherited_files();
        self.files().adopt_stdin();
        self.files().adopt_early_files();
        children::pipes::adopt(&self.files().inherited_descriptors());
        open(entrance);
    }

    /// The same for files alone, and for a caller that hands in each call by [`make`].
    pub fn intercept_files(&mut self, entrance: Entrance) {
        self.files().join_leg();
        self.files().adopt_inherited_files();
        open(entrance);
    }

    /// Call when the rank has been restarted or restored.
    pub fn require_recording(&mut self) {
        // A child of `fork` that calls `MPI_Init` has a copy of what was its parent's, and cannot go on with that.
        if !matches!(DIVERTED.get(), Some(Ok(()))) || self.recorder.has_joined() && !role::is_open() {
            self.recorder.halt("what it did to files was not recorded, so replay might do it again".into());
        }
        self.require_kept_build();
        core_file::prepare();
        // After a resume there is nothing to replay, and the system may have been brought up to date meanwhile.
        if !self.files.comes_from_archive() {
            files::expect_replay();
        }
    }

    /// Another process has become the rank, so this one's calls are its own affair.
    pub fn stop_intercepting(&mut self) {
        regrow_sys::role::set_open(false);
    }

    /// Call before a capture, and [`Session::after_capture`] after it.
    pub fn before_capture(&mut self) {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse);
        files::note_beginning_of_replay(now.try_into().unwrap_or_default());
        self.files().await_servers_for_capture();
        self.keep_script();
        self.files().note_early_mappings();
        self.files().prepare_files_for_capture();
        self.look_at_background();
        self.processes.reluctance = self.find_reluctance();
        identity::cpus::follow_daemon();
        self.files.kernel.0.before_capture();
        self.clocks.note_capture();
        time::freeze();
        role::forget_process();
    }

    pub fn after_capture(&mut self, is_restored: bool) {
        role::note_process();
        time::thaw(is_restored);
        if is_restored {
            gate::note_process();
            unplaced_output::forget();
            identity::tell_commands();
            // It knows file systems by the device numbers of the machine that it was on.
            self.files.undo_recorder = None;
            self.clocks.note_restore();
            self.files().detach_files();
            self.files().join_leg();
            self.files().replay_early_mappings();
        } else {
            self.processes.companions.release();
        }
    }
}
