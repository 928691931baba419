//! Other programs that a rank starts after `MPI_Init`. They belong to the world outside, so replay does not
//! run them. It is given what the rank learnt from them: the process id, what came through a pipe (`pipes`),
//! what it left in the rank's descriptors (`inherited`), how it ended (`waiting`), and what it printed (`printing`).
//!
//! A child that had not been waited for when the rank failed has got nobody knows how far. That halts the job, unless
//! nothing has come of its start yet ([`Session::is_start_void`]). So does a process that a child has left in the background, until the rank has seen that it has ended.

pub mod calls;
mod commands;
pub mod exchange;
mod inherited;
pub mod pipes;
mod printing;
pub mod rehearsal;
mod relay;
mod trails;
mod vfork;
mod waiting;
mod zombies;

pub use inherited::use_shared_offset;
pub use printing::print_before_abort;
pub use waiting::{may_vanish, note_reaper, reap_in_place_of, wait};

use crate::Session;
use inherited::{Frames, Offsets};
use libc::*;
use pipes::Given;
use printing::Diverted;
use regrow_files::session::{Layer, Question};
use regrow_files::{Intent, Lent};
use regrow_protocol::rank::Recalled;
use regrow_sys::family::UNREAPED;
use regrow_sys::limits::impose_on_child;
use regrow_sys::loan::{Loan, is_alive};
use regrow_sys::process::{flags_of, suspends_parent};
use regrow_sys::{Returned, Role, Syscall, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use rehearsal::Rehearsed;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use trails::Trailhead;

const START: i64 = SYS_clone;
/// How long an exit after which a script goes on waits for another thread's turn to end.
const EXIT_PATIENCE: std::time::Duration = std::time::Duration::from_secs(5);

/// Held from the decision to start a child until its id is known.
static IS_STARTING: AtomicBool = AtomicBool::new(false);
/// Whether the child that is being started has exited while it still shared the rank's memory.
static HAS_GIVEN_UP: AtomicBool = AtomicBool::new(false);
/// True in a rank that has started a child, and in that child until its `exec`.
static IS_RANKS_IMAGE: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct Children {
    unreaped: BTreeMap<i32, Child>,
    zombies: zombies::Zombies,
    starting: (Diverted, Lent),
    before_start: (Offsets, Frames),
    /// Whether the child that is being started could be started anew.
    is_repeatable: bool,
    /// Whether its command is to be compared in replay.
    is_compared: bool,
    /// Whether the rank has read from no child since it started the latest.
    is_unheard: bool,
    loan: Option<Loan>,
    /// The family that has the trail.
    trailed: Option<u64>,
    /// The rank has exited or called `exec`, so its script or another program may run in its place.
    has_left: bool,
}

struct Child {
    /// `None` if an earlier incarnation started it.
    printed: Option<printing::Printed>,
    lent: Lent,
    offsets: Option<Offsets>,
    /// Set if it puts its command together itself. In replay it holds what a [`rehearsal`] has come to.
    command: Option<Option<u64>>,
}

impl Children {
    #[inline]
    pub fn may_be_running(&self) -> bool {
        !self.unreaped.is_empty() || is_starting_child() || self.has_left
    }

    /// Whether a process of that family may be alive. One that cannot be watched may have closed the board.
    pub(crate) fn may_have(&self, family: u64) -> bool {
        self.unreaped.values().any(|child| child.lent.family == family) || is_alive(family)
    }

    pub fn has_unreaped(&self) -> bool {
        !self.unreaped.is_empty()
    }

    pub fn outdate_lent(&mut self) {
        self.unreaped.values_mut().for_each(|child| child.lent.outdate());
    }

    pub fn has_replayed(&self) -> bool {
        self.unreaped.values().any(|child| child.printed.is_none())
    }
}

/// What to do with a call that starts a process.
pub enum Start {
    Unrecorded,
    Replayed(Returned),
    /// Make it, and pass its result to [`started`].
    Live,
}

/// The first thing that a child of `vfork` or `posix_spawn` does.
pub fn begin_in_shared_memory() {
    impose_on_child(false);
}

/// `stack` is the program's stack pointer.
pub fn start(call: Syscall, stack: usize) -> Start {
    let flags = flags_of(call);
    if flags & CLONE_THREAD != 0 {
        if !threads::is_inside() {
            regrow_clocks::note_thread();
        }
        return Start::Unrecorded;
    }
    vfork::parkable(|is_librarys| {
        let origin = match call.number {
            _ if flags & CLONE_VM == 0 || !suspends_parent(call) => Origin::Fork,
            SYS_vfork if vfork::is_interpreters(call) => Origin::Interpreter,
            SYS_clone | SYS_clone3 if is_librarys => Origin::Spawn,
            _ => Origin::Vfork,
        };
        loop {
            let start = |session: &mut Session| {
                (!IS_STARTING.load(Acquire)).then(|| session.start_child(call, stack, origin, None))
            };
            match Session::enter(Patience::Endless, start) {
                None => return Start::Unrecorded,
                Some(Some(Start::Replayed(pid @ 1..))) if origin.is_compared() => return rehearse(call, pid),
                Some(Some(start)) => return start,
                Some(None) => rustix::thread::sched_yield(),
            }
        }
    })
}

/// Whose code a child runs until its `exec`, and in which memory.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Fork,
    /// The program's own.
    Vfork,
    /// A `vfork` by Python or Julia.
    Interpreter,
    /// `posix_spawn`, whose words have a receipt.
    Spawn,
}

impl Origin {
    fn is_compared(self) -> bool {
        matches!(self, Origin::Fork | Origin::Interpreter)
    }
}

fn rehearse(call: Syscall, pid: Returned) -> Start {
    let Rehearsed::Command(command) = rehearsal::rehearse(call) else { return Start::Replayed(0) };
    Session::enter(Patience::Endless, |session| {
        session.processes.children.unreaped.entry(pid as i32).and_modify(|it| it.command = Some(command));
    });
    Start::Replayed(pid)
}

/// No checkpoint may be taken while this holds, since the rank's outputs are not its own.
pub fn is_starting_child() -> bool {
    IS_STARTING.load(Relaxed)
}

/// Some process is about to exit or to call `exec`, which may be a child of `vfork`.
pub fn note_leaving(call: Syscall) {
    let is_ranks_child = role::is_open() && !role::is_rank();
    if call.number == SYS_exit_group {
        HAS_GIVEN_UP.fetch_or(is_ranks_child && is_starting_child(), Release);
    } else if IS_RANKS_IMAGE.load(Relaxed) && role::is_child() {
        rehearsal::note_command(call);
    }
}

/// Comes first before `exec`. The C library makes the shell of `system` while its caller is inside Regrow, so that begins
/// unseen. It shares the rank's memory, so if it lifted the limits before this, it would take lifted ones for the program's.
pub fn begin_unseen_shell() {
    if role::is_open() && !role::is_rank() && threads::is_inside() {
        impose_on_child(false);
    }
}

pub fn started(result: Returned) {
    Session::enter(Patience::Endless, |session| {
        let children = &mut session.processes.children;
        let ((diverted, lent), (offsets, frames)) =
            (std::mem::take(&mut children.starting), std::mem::take(&mut children.before_start));
        let (is_repeatable, command) = (children.is_repeatable, children.is_compared.then_some(None));
        children.loan = None;
        let printed = Some(diverted.end());
        let changes = HAS_GIVEN_UP.swap(false, Acquire).then(|| frames.changes());
        session.remember(Question::about(START, 1), |_| (result, changes.unwrap_or_default()));
        if is_repeatable && result > 0 {
            // Whatever leaves the rank from here on waits for this miss to be saved.
            session.recorder.recall();
            session.recorder.note(None);
        }
        if result < 0 {
            session.require_trail_followed(lent.family);
            session.take_back_trail(lent.family);
        }
        session.adopt_child(result, Child { printed, lent, offsets: Some(offsets), command });
    });
    IS_STARTING.store(false, Release);
}

/// The system calls that end this program. The caller makes them afterwards.
pub fn leave(call: Syscall) -> Option<Returned> {
    let leave = |session: &mut Session| {
        let unreaped: Vec<i32> = session.processes.children.unreaped.keys().copied().collect();
        if !unreaped.is_empty() {
            // Going live shows whether the first time got this far.
            session.remember(Question::about(SYS_exit_group, 1), |_| ());
            unreaped.into_iter().for_each(|pid| session.bury_child(pid));
        }
        // A replay may come this far without going live, though the predecessor's descendants have died with it.
        if session.files.has_descendants && session.files.is_detached() {
            session.files().halt_for_child();
        }
        session.files().settle();
        session.files().delete_all_hidden();
        session.files().require_no_late_call(true);
        if call.number != SYS_exit_group && !session.recorder.has_joined() {
            session.become_script();
        }
        session.files().release_all_locks();
        session.processes.children.has_left = session.recorder.has_joined();
        if call.number != SYS_exit_group && session.recorder.has_joined() {
            session.become_another_program(call);
        } else {
            regrow_shm::Board::inherited().inspect(|board| crate::unwatched::before(board, call));
            session.leave_to_script(call.int(0));
        }
    };
    // A thread must be able to end the process while another waits for a message, or runs a command that never ends.
    let is_awaited = call.number == SYS_exit_group && crate::script::awaits_rank();
    if is_awaited {
        threads::begin_exit();
    }
    let deadline = regrow_shm::clock() + EXIT_PATIENCE;
    while Session::enter(Patience::Brief, leave).is_none() && call.number == SYS_exit_group {
        if !is_awaited || threads::is_inside() || regrow_shm::clock() > deadline {
            crate::script::leave_unrecorded();
            break;
        }
    }
    crate::script::note_leaving();
    None
}

/// A call that takes a process id first, and returns a number. In replay that id may be a stranger's.
pub fn address(call: Syscall) -> Option<Returned> {
    if UNREAPED.load(Relaxed) == 0 && !zombies::are_any()
        || !matches!(call.number, SYS_kill | SYS_getpgid | SYS_getsid)
    {
        return None;
    }
    Session::enter(Patience::Endless, |session| {
        // After a restore that id is a stranger's, or nobody's.
        if call.number == SYS_kill && session.processes.ended_children().contains(&call.int(0)) {
            return Some(0);
        }
        let is_child = session.processes.children.unreaped.contains_key(&call.int(0).wrapping_abs());
        let make = |_: &mut Session| crate::identity::show_group(call, call.execute());
        is_child.then(|| session.remember(Question::about(call.number, call.args[0]), make))
    })?
}

/// Whether a child could change the rank's memory: through its copy of a shared mapping, or by writing to one of the
/// `scratch` files that is mapped. The rank's link to its daemon is not used.
fn shares_memory(is_a_copy: bool, scratch: &[(u64, u64)]) -> bool {
    if !is_a_copy && scratch.is_empty() {
        return false;
    }
    regrow_files::areas::any("self", |area| {
        // The child may make its copy writable. It claims that only for a file that had a name when it was mapped.
        let (start, is_nameless) = (area.start as usize, area.name.ends_with(b" (deleted)"));
        let is_unclaimed = is_nameless && !regrow_files::has_file(start..start + 1);
        let is_scratch = is_nameless && scratch.iter().any(|file| file.1 == area.inode);
        let is_writable = i32::from(area.protection) & PROT_WRITE != 0;
        !area.name.starts_with(b"/memfd:regrow-")
            && (is_scratch || is_a_copy && area.shared && (is_unclaimed || is_writable))
    })
}

impl Session<'_> {
    /// `first` is the trail of an earlier start of this child, which has come to nothing.
    fn start_child(
        &mut self,
        call: Syscall,
        stack: usize,
        origin: Origin,
        first: Option<Trailhead>,
    ) -> Start {
        let is_a_copy = !suspends_parent(call);
        let runs_beside = is_a_copy && flags_of(call) & CLONE_VM != 0;
        let runs_program = matches!(origin, Origin::Fork | Origin::Vfork);
        if runs_program {
            self.files().share_semaphores();
        }
        if !self.recorder.has_joined() {
            // The child is part of the script, and may even become the rank.
            self.become_script();
            pipes::hand_to_script();
            return Start::Unrecorded;
        }
        let Intent { before: (is_unseen, head), in_doubt } =
            self.files().intend(Question::about(START, 0), |session| {
                // A successor waits for seconds here, and a failure meanwhile must not leave the start in doubt.
                session.recorder.await_lease();
                // A child that runs beside the rank in its memory may store there at any time.
                let is_unseen = runs_beside
                    || runs_program && session.files.semaphores.are_any_own()
                    || pipes::has_unrecorded(Given::Any)
                    || shares_memory(is_a_copy, &session.scratch_inodes());
                (is_unseen, first.or_else(|| Trailhead::new(session)))
            });
        if !in_doubt {
            pipes::hand_over(false, Given::Any).unwrap_or_else(|| self.files().halt_for_child());
            self.files().require_inherited_files();
            self.processes.children.starting = (printing::divert(), self.files().lend_files());
            self.give_trail(self.processes.children.starting.1.family, head, first.is_some());
            self.processes.children.loan = self.files().await_lease_for_child();
            if runs_beside {
                let board = Role::Child.board();
                crate::unwatched::note_deed(&board, "started a process that runs beside it in its memory");
            }
            self.processes.children.is_repeatable = head.is_some();
            self.processes.children.is_compared = origin.is_compared();
            let frames = if is_a_copy { Frames::default() } else { Frames::above(stack) };
            self.processes.children.before_start = (Offsets::share(), frames);
            // Replay takes both receipts of a start at once, so no look at the mappings may come between them.
            self.files.has_learnt = false;
            IS_RANKS_IMAGE.store(true, Relaxed);
            IS_STARTING.store(true, Relaxed);
            return Start::Live;
        }
        if is_unseen {
            self.files().halt_for_unseen_exchange();
        }
        // No parent is given zero, so that stands for a start whose result was lost.
        let (result, changes): (Returned, Vec<_>) = self.remember(Question::about(START, 1), |session| {
            session.require_repeatable_child(head);
            Default::default()
        });
        if result == 0 || result > 0 && head.is_some() && self.is_start_void(head) {
            return self.start_child(call, stack, origin, head);
        } else if origin == Origin::Vfork && result > 0 {
            regrow_sys::doubt::note(
                "has replayed a `vfork` of the program's own, and lacks whatever that child had stored in its memory. Use \
                 `posix_spawn` or `system`",
            );
        }
        Frames::change(stack, &changes);
        pipes::hand_over(true, Given::Any);
        Offsets::share();
        self.adopt_child(
            result,
            Child {
                printed: None,
                lent: Lent::default(),
                offsets: None,
                command: origin.is_compared().then_some(None),
            },
        );
        self.files.expect_attaching();
        Start::Replayed(result)
    }

    /// Whether a predecessor's child has to be started anew. It has to if replay ends here, since nothing has left the rank
    /// that depends on the child or its id. That halts the job unless the child can be run again.
    fn is_start_void(&mut self, head: Option<Trailhead>) -> bool {
        let question = Question::about(START, 2);
        match self.recorder.recall() {
            Recalled::Missed => return false,
            Recalled::Found(outcome) => {
                question.decode(&outcome, &mut []).unwrap_or_else(|| self.files().stray())
            }
            Recalled::Live => {
                self.files().attach();
                self.require_repeatable_child(head);
                self.recorder.note(Some(question.encode(&(), &[])));
            }
        }
        true
    }

    fn require_repeatable_child(&mut self, head: Option<Trailhead>) {
        if self.files().require_no_trace(head.map(|it| it.home)).is_err() {
            self.files().halt_for_child();
        }
    }

    /// Nothing is recorded from here on, so it must happen only once.
    fn become_another_program(&mut self, call: Syscall) {
        if self.files().intend(Question::about(SYS_execve, 1), |_| ()).in_doubt {
            self.recorder.halt(
                "it failed after it had called `exec`, and how far the new program got cannot be known. Run \
                 that with `system` instead"
                    .into(),
            );
        }
        self.leave_script_behind();
        // `execvp` tries one path after another, and the loan for the last must not end this one.
        self.processes.children.loan = None;
        self.processes.children.loan = self.files().await_lease_for_child();
        let board = Role::Child.board();
        crate::unwatched::before(&board, call);
        regrow_files::undoing::others::keep_for(&board, call);
    }

    fn adopt_child(&mut self, result: Returned, child: Child) {
        if result > 0 {
            if self.processes.children.zombies.forget(result as i32) {
                regrow_sys::doubt::note(
                    "has started a child with the id of an earlier one, for which it has not waited",
                );
            }
            waiting::note_starter();
            self.processes.children.is_unheard = true;
            self.processes.children.unreaped.insert(result as i32, child);
            UNREAPED.store(self.processes.children.unreaped.len(), Relaxed);
        }
    }

    fn bury_child(&mut self, pid: i32) {
        let Some(child) = self.processes.children.unreaped.remove(&pid) else { return };
        UNREAPED.store(self.processes.children.unreaped.len(), Relaxed);
        let question = Question::about(SYS_wait4, pid as usize);
        self.require_trail_followed(child.lent.family);
        if let Some(rehearsed) = child.command {
            let board = Role::Rank.board();
            let command = self.remember(question, |_| rehearsal::command_of(&board, child.lent.family));
            if child.printed.is_none() && command.is_some() && command != rehearsed {
                regrow_sys::doubt::note(
                    "has replayed a `fork`, and cannot show that the child would have run the same command as the first \
                     time. Run commands with `system`, `popen` or `posix_spawn`",
                );
            }
        }
        self.files().take_back_files(question, child.printed.is_some().then_some(&child.lent));
        self.take_back_descriptors(question, child.offsets.as_ref());
        self.print_for_child(question, child.printed);
        self.take_back_trail(child.lent.family);
        self.files().lower_fence_of_commands();
    }
}
