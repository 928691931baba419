//! A command that is run by `system`, as Fortran's `execute_command_line` does, is one change to the
//! world with one result. If it is in doubt, it is run again unless it has raised a fence (`files::trail`).

use super::inherited::Offsets;
use super::pipes::{self, Given};
use super::printing;
use super::trails::Trailhead;
use crate::Session;
use regrow_clocks::Used;
use regrow_files::Intent;
use regrow_files::session::{Layer, Question};
use regrow_files::turns::Step;
use regrow_sys::limits::imposed;
use regrow_sys::loan::has_descendants;
use regrow_sys::role;
use regrow_threads::Patience;
use std::ffi::{CStr, c_char, c_int, c_void};

type System = unsafe extern "C" fn(*const c_char) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C" fn system(command: *const c_char) -> c_int {
    // SAFETY: the C library has this function, with this type, and the caller passes what it expects.
    let run = || unsafe {
        std::mem::transmute::<*mut libc::c_void, System>(libc::dlsym(libc::RTLD_NEXT, c"system".as_ptr()))(
            command,
        )
    };
    if command.is_null() || !role::is_rank() {
        return run();
    }
    // SAFETY: a command is a string.
    let text = unsafe { CStr::from_ptr(command) }.to_bytes();
    // Before `MPI_Init` this may be a script, and the command the real rank.
    let recorded =
        |session: &mut Session| session.recorder.has_joined().then(|| session.run_command(text, run));
    Session::enter_for(Step::Call, Patience::Endless, recorded).flatten().unwrap_or_else(run)
}

type Words = *const *const c_char;
type Spawn =
    unsafe extern "C" fn(*mut c_int, *const c_char, *const c_void, *const c_void, Words, Words) -> c_int;

/// Replay starts no child, so it would not notice that it had asked for another. This puts the words in a receipt.
fn vouch_for(words: impl Iterator<Item = *const c_char>) {
    if role::is_rank() {
        // SAFETY: the callers pass the strings of a command.
        let strings = words.flat_map(|word| unsafe { CStr::from_ptr(word) }.to_bytes_with_nul());
        let question = Question::new(libc::SYS_execveat, &Vec::from_iter(strings.copied()));
        Session::enter(Patience::Endless, |session| {
            session.recorder.has_joined().then(|| session.remember(question, |_| ()))
        });
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn popen(command: *const c_char, mode: *const c_char) -> *mut c_void {
    type Popen = unsafe extern "C" fn(*const c_char, *const c_char) -> *mut c_void;
    vouch_for([command].into_iter().filter(|it| !it.is_null()));
    // SAFETY: the C library has this function, with this type, and the caller passes what it expects.
    unsafe {
        std::mem::transmute::<*mut c_void, Popen>(libc::dlsym(libc::RTLD_NEXT, c"popen".as_ptr()))(
            command, mode,
        )
    }
}

macro_rules! spawn {
    ($function:ident, $name:literal) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $function(
            pid: *mut c_int,
            path: *const c_char,
            actions: *const c_void,
            attributes: *const c_void,
            arguments: Words,
            environment: Words,
        ) -> c_int {
            // SAFETY: the list ends with a null pointer.
            let words = (0..).take_while(|_| !arguments.is_null()).map(|at| unsafe { *arguments.add(at) });
            vouch_for([path].into_iter().chain(words).take_while(|it| !it.is_null()));
            // SAFETY: the C library has this function, with this type, and the caller passes what it expects.
            unsafe {
                let next =
                    std::mem::transmute::<*mut c_void, Spawn>(libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()));
                next(pid, path, actions, attributes, arguments, environment)
            }
        }
    };
}

spawn!(posix_spawn, c"posix_spawn");
spawn!(posix_spawnp, c"posix_spawnp");

impl Session<'_> {
    fn run_command(&mut self, command: &[u8], run: impl FnOnce() -> c_int) -> c_int {
        let question = Question::new(libc::SYS_execve, command);
        let Intent { before: (is_unseen, head), in_doubt } = self
            .files()
            .intend(question, |session| (pipes::has_unrecorded(Given::Inheritable), Trailhead::new(session)));
        if in_doubt && is_unseen {
            self.files().halt_for_unseen_exchange();
        } else if pipes::hand_over(in_doubt, Given::Inheritable).is_none() && !in_doubt {
            self.files().halt_for_child();
        }
        let (mut lent, mut printed) = (self.files().lend_files(), None);
        let mut offsets = Offsets::share();
        let (status, used) = self.remember(question, |session| {
            if in_doubt {
                session.prepare_to_run_again(command, head);
                // Real files have just taken the places of those of replay.
                (lent, offsets) = (session.files().lend_files(), Offsets::share());
            }
            session.files().require_inherited_files();
            session.give_trail(lent.family, head, in_doubt);
            let mut diverted = printing::divert();
            let loan = session.files().await_lease_for_child();
            let before = Used::in_kernel();
            let status = diverted.during(|| imposed(libc::SYS_clone, run));
            drop(loan);
            session.require_trail_followed(lent.family);
            printed = Some(diverted.end());
            // This may take long, and once the status is saved the command can no longer be run again.
            if !has_descendants() {
                regrow_files::sync_for_others();
                lent.is_synced = true;
            }
            (status, Used::in_kernel().since(before))
        });
        let is_live = printed.is_some();
        self.clocks.reaped.add(used);
        self.files().take_back_files(question, is_live.then_some(&lent));
        self.take_back_descriptors(question, is_live.then_some(&offsets));
        self.print_for_child(question, printed);
        self.take_back_trail(lent.family);
        self.files().lower_fence_of_commands();
        status
    }

    /// Replay has ended within the command, and has left the rank no other child.
    fn prepare_to_run_again(&mut self, command: &[u8], head: Option<Trailhead>) {
        if let Err(deed) = self.files().require_no_trace(head.map(|it| it.home)) {
            self.recorder.halt(format!(
                "it failed while it was running the command `{}`, and how far that got cannot be known{}",
                String::from_utf8_lossy(command),
                deed.map_or(String::new(), |deed| format!(". It cannot be run again, since {deed}"))
            ));
        }
        // The pipes hold what they did before the command.
        pipes::take_back();
        pipes::hand_over(false, Given::Inheritable);
    }
}
