//! What a child prints is part of the rank's output, which replay has to produce again. So the child is
//! given files in memory as its stdout and stderr, and the rank prints what they hold once it has ended.

use super::pipes;
use crate::Session;
use crate::files::replace_descriptor;
use crate::session::Question;
use crate::syscall::borrow;
use rustix::fs::MemfdFlags;
use rustix::io::fcntl_dupfd_cloexec;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

const OUTPUTS: [RawFd; 2] = [1, 2];
const PIECE: usize = 64 << 10;
/// Replay has none of these descriptors, so they must not take numbers that the program would be given.
const ASIDE: RawFd = 800;

pub type Printed = [Option<OwnedFd>; 2];

/// One of the rank's outputs, while a file in memory stands in for it.
pub struct Diverted {
    fd: RawFd,
    original: OwnedFd,
    memory: OwnedFd,
}

pub fn divert() -> [Option<Diverted>; 2] {
    OUTPUTS.map(|fd| {
        let original = fcntl_dupfd_cloexec(borrow(fd), ASIDE).ok().filter(|_| !pipes::is_ranks_own(fd))?;
        let memory = rustix::fs::memfd_create("output", MemfdFlags::CLOEXEC).ok()?;
        let memory = fcntl_dupfd_cloexec(memory, ASIDE).ok()?;
        replace_descriptor(memory.as_raw_fd(), fd);
        Some(Diverted { fd, original, memory })
    })
}

impl Diverted {
    pub fn end(self) -> OwnedFd {
        replace_descriptor(self.original.as_raw_fd(), self.fd);
        self.memory
    }
}

impl Session<'_> {
    /// `printed` is `None` if an earlier incarnation ran the child.
    pub(super) fn print_for_child(&mut self, question: Question, printed: Option<Printed>) {
        let memory = |output: usize| printed.as_ref().and_then(|printed| printed[output].as_ref());
        let lens = self.remember(question, |session| {
            if printed.is_none() {
                session.halt_for_child();
            }
            let size = |memory| rustix::fs::fstat(memory).map_or(0, |status| status.st_size as usize);
            [0, 1].map(|output| memory(output).map_or(0, size))
        });
        for (output, len) in lens.into_iter().enumerate() {
            for start in (0..len).step_by(PIECE) {
                let mut piece = vec![0; PIECE.min(len - start)];
                self.remember_filling(question, &mut piece, |session, piece| {
                    let memory = memory(output).unwrap_or_else(|| session.halt_for_child());
                    ((), rustix::io::pread(memory, piece, start as u64).unwrap_or(0))
                });
                self.write_for_program(OUTPUTS[output], &piece);
            }
        }
    }
}
