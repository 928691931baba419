//! Other programs that a rank starts. What they do is not recorded.
//!
//! A command that is run by `system`, as Fortran's `execute_command_line` does, is one change to the
//! world with one result, so replay can skip it. Any other child is run again, and the user is told.

use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow};
use crate::threads::{self, Patience};
use rustix::fs::MemfdFlags;
use std::ffi::{CStr, c_char, c_int};
use std::os::fd::{AsRawFd, OwnedFd};

const OUTPUTS: [c_int; 2] = [1, 2];
const PIECE: usize = 64 << 10;

type System = unsafe extern "C" fn(*const c_char) -> c_int;

#[unsafe(no_mangle)]
unsafe extern "C" fn system(command: *const c_char) -> c_int {
    // SAFETY: the C library has this function, with this type, and the caller passes what it expects.
    let run = || unsafe {
        std::mem::transmute::<*mut libc::c_void, System>(libc::dlsym(libc::RTLD_NEXT, c"system".as_ptr()))(
            command,
        )
    };
    if command.is_null() || !threads::is_rank() {
        return run();
    }
    // SAFETY: a command is a string.
    let text = unsafe { CStr::from_ptr(command) }.to_bytes();
    // Before `MPI_Init` this may be a script, and the command the real rank.
    let recorded =
        |session: &mut Session| session.recorder.has_joined().then(|| session.run_command(text, run));
    threads::enter(Patience::Endless, recorded).flatten().unwrap_or_else(run)
}

/// The system calls that start a process or end this program. The caller makes them afterwards.
pub fn prepare(call: Syscall) -> Option<Returned> {
    let flags = match call.number {
        libc::SYS_clone => call.args[0],
        libc::SYS_clone3 => call.input(0)?,
        _ => 0,
    };
    let is_leaving = matches!(call.number, libc::SYS_execve | libc::SYS_execveat | libc::SYS_exit_group);
    if flags & libc::CLONE_THREAD as usize == 0 {
        // A thread must be able to end the process while another waits for a message.
        threads::enter(if is_leaving { Patience::Brief } else { Patience::Endless }, |session| {
            session.settle();
            session.recorder.bequeath(call.number == libc::SYS_exit_group);
            if is_leaving {
                session.leave_files();
            } else {
                session.warn_once("child", || {
                    "starts a child process. If the rank fails before its next checkpoint, the child runs \
                     again, and repeats whatever it did to files"
                        .into()
                });
            }
        });
    }
    None
}

impl Session<'_> {
    fn run_command(&mut self, command: &[u8], run: impl FnOnce() -> c_int) -> c_int {
        let question = Question::new(libc::SYS_execve, command);
        let in_doubt = self.intend(question, |_| ()).in_doubt;
        let mut printed = [Vec::new(), Vec::new()];
        let (status, lens) = self.remember(question, |session| {
            if in_doubt {
                session.recorder.halt(format!(
                    "it failed while it was running the command `{}`, and how far that got cannot be known",
                    String::from_utf8_lossy(command)
                ));
            }
            let diverted = OUTPUTS.map(Diverted::new);
            session.recorder.await_lease();
            let status = run();
            printed = diverted.map(|diverted| diverted.map(Diverted::finish).unwrap_or_default());
            (status, [printed[0].len(), printed[1].len()])
        });
        // What it printed is part of the rank's output, which replay has to produce again.
        for ((fd, mut printed), len) in OUTPUTS.into_iter().zip(printed).zip(lens) {
            let is_at_hand = printed.len() == len;
            printed.resize(len, 0);
            for piece in printed.chunks_mut(PIECE) {
                let len = self.remember_filling(question, piece, |_, piece| {
                    let len = if is_at_hand { piece.len() } else { 0 };
                    (len, len)
                });
                self.write_for_program(fd, &piece[..len]);
            }
        }
        status
    }
}

/// One of the rank's outputs, while a file in memory stands in for it.
struct Diverted {
    fd: c_int,
    original: OwnedFd,
}

impl Diverted {
    fn new(fd: c_int) -> Option<Diverted> {
        let original = rustix::io::fcntl_dupfd_cloexec(borrow(fd), 3).ok()?;
        let memory = rustix::fs::memfd_create("output", MemfdFlags::CLOEXEC).ok()?;
        crate::files::replace_descriptor(memory.as_raw_fd(), fd);
        Some(Diverted { fd, original })
    }

    fn finish(self) -> Vec<u8> {
        let mut printed = vec![0; rustix::fs::fstat(borrow(self.fd)).map_or(0, |it| it.st_size as usize)];
        let len = rustix::io::pread(borrow(self.fd), &mut printed[..], 0).unwrap_or(0);
        printed.truncate(len);
        crate::files::replace_descriptor(self.original.as_raw_fd(), self.fd);
        printed
    }
}
