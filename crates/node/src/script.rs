//! `regrow __finish IMAGE...`: what a restored rank becomes as it exits, if a script had started it.
//!
//! Each argument is a descriptor that holds a process of that script, captured as it waited for the one before.

use regrow_shm::{Board, fd};
use rustix::process::{Pid, Signal, WaitOptions};
use std::fs::File;
use std::os::fd::{FromRawFd, RawFd};

pub fn finish() -> ! {
    let images: Option<Vec<RawFd>> = std::env::args().skip(2).map(|word| word.parse().ok()).collect();
    let (Some(images), Some(board)) = (images, Board::inherited()) else {
        eprintln!("regrow: only a rank finishes its script");
        std::process::exit(2);
    };
    for (output, stream) in fd::OUTPUTS.into_iter().zip([1, 2]) {
        // SAFETY: this replaces what the rank printed to, which nothing here owns.
        unsafe { libc::dup2(output, stream) };
    }
    for image in images {
        // SAFETY: this process has one thread.
        let child = unsafe { libc::fork() };
        if child == 0 {
            // SAFETY: the rank left the image there, and nothing else owns it.
            let error =
                regrow_snapshot::restore(unsafe { File::from_raw_fd(image) }, 0, &crate::code::locate);
            board.complain(&format!("the script that started it cannot be brought back: {error}"));
            std::process::exit(regrow_snapshot::RESTORE_FAILED);
        }
        let child = Pid::from_raw(child.max(0));
        match child.map(|child| rustix::process::waitpid(Some(child), WaitOptions::empty())) {
            Some(Ok(Some((_, status)))) if board.complaint().is_none() => {
                board.set_child_status(status.as_raw())
            }
            _ => crash(),
        }
    }
    let status = board.child_status();
    if libc::WIFEXITED(status) { std::process::exit(libc::WEXITSTATUS(status)) } else { crash() }
}

/// The daemon then halts the job if there is a complaint, and otherwise restarts the rank.
fn crash() -> ! {
    loop {
        let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::KILL);
    }
}
