//! What a child prints is part of the rank's output, which replay has to produce again. So the child is given pipes of
//! its own in place of the daemon's, and the rank prints what came through them once the child has ended. That goes to
//! the output which the child inherited, whatever the program has done with its own descriptors since.
//!
//! An output that is a file needs none of this. The child inherits it like any other file.

use super::pipes;
use super::relay::Relay;
use crate::Session;
use regrow_files::session::{Layer, Question};
use regrow_files::{open_descriptors, replace_descriptor};
use regrow_sys::borrow;
use rustix::fs::FileType;
use rustix::io::{fcntl_dupfd_cloexec, fcntl_getfd};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::ptr::null_mut;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The first two are the daemon's pipes, which the program cannot move. The others count only as pipes of a wrapper's.
const OUTPUTS: [RawFd; 4] = [regrow_shm::fd::OUTPUTS[0], regrow_shm::fd::OUTPUTS[1], 1, 2];
const PIECE: usize = 64 << 10;
/// Replay has none of these descriptors, so they must not take numbers that the program would be given.
pub(super) const ASIDE: RawFd = 800;

/// One for each output. Those that are the same pipe share the first, which keeps their order.
pub type Printed = [Option<Relay>; OUTPUTS.len()];

/// The rank's outputs and their duplicates, while other pipes stand in for them.
#[derive(Default)]
pub struct Diverted {
    originals: Vec<(RawFd, OwnedFd)>,
    relays: Printed,
}

/// Which pipe this is, unless the rank has made it.
fn pipe_at(fd: RawFd) -> Option<(u64, bool)> {
    let status = rustix::fs::fstat(borrow(fd)).ok().filter(|_| !pipes::is_ranks_own(fd))?;
    FileType::from_raw_mode(status.st_mode).is_fifo().then_some((status.st_ino, pipes::is_copied_to_logs(fd)))
}

fn is_relays(fd: RawFd) -> bool {
    fd >= ASIDE && fcntl_getfd(borrow(fd)).is_ok_and(|flags| !flags.is_empty())
}

/// A descriptor of the relay's output that replay will have too.
fn lasting_output(relay: &Relay) -> Option<RawFd> {
    let pipe = |fd| pipe_at(fd).map(|(inode, _)| inode);
    let wanted = pipe(relay.output())?;
    let is_same = |&fd: &RawFd| pipe(fd) == Some(wanted);
    let programs = || open_descriptors().ok()?.into_iter().filter(|&fd| !is_relays(fd)).find(is_same);
    OUTPUTS.into_iter().find(is_same).or_else(programs)
}

pub fn divert() -> Diverted {
    let outputs = OUTPUTS.map(pipe_at);
    let mut diverted = Diverted::default();
    let mut entrances: [Option<OwnedFd>; OUTPUTS.len()] = Default::default();
    let open = open_descriptors().unwrap_or_else(|_| vec![1, 2]);
    let output_of = |fd| {
        let pipe = pipe_at(fd).filter(|_| !is_relays(fd))?;
        Some((fd, outputs.iter().position(|&output| output == Some(pipe))?))
    };
    for (fd, output) in open.into_iter().filter_map(output_of) {
        let Ok(original) = fcntl_dupfd_cloexec(borrow(fd), ASIDE) else { continue };
        if entrances[output].is_none() {
            (diverted.relays[output], entrances[output]) =
                Relay::start(&original, pipes::is_copied_to_logs(fd)).ok().unzip();
        }
        if let Some(entrance) = &entrances[output] {
            replace_descriptor(entrance.as_raw_fd(), fd);
            diverted.originals.push((fd, original));
        }
    }
    diverted
}

/// The relays of the command that the rank is waiting for. Whoever takes this pointer may use them.
static AWAITED: AtomicPtr<Printed> = AtomicPtr::new(null_mut());

/// For a signal handler or a second thread that aborts while a command runs. Its last words have gone to the relays too.
pub fn print_before_abort() {
    // SAFETY: `during` keeps the relays alive and leaves them alone for as long as it cannot take the pointer back.
    let relays = unsafe { AWAITED.swap(null_mut(), Acquire).as_mut() };
    relays.into_iter().flatten().flatten().for_each(Relay::print);
}

impl Diverted {
    pub fn during<T>(&mut self, command: impl FnOnce() -> T) -> T {
        AWAITED.store(&raw mut self.relays, Release);
        let result = command();
        // A thread that has taken the pointer is about to end the process.
        while AWAITED.swap(null_mut(), Acquire).is_null() {
            rustix::thread::sched_yield();
        }
        result
    }

    pub fn end(self) -> Printed {
        for (fd, original) in &self.originals {
            replace_descriptor(original.as_raw_fd(), *fd);
        }
        self.relays
    }
}

impl Session<'_> {
    /// `printed` is `None` if an earlier incarnation ran the child.
    pub(super) fn print_for_child(&mut self, question: Question, mut printed: Option<Printed>) {
        let outputs = self.remember(question, |session| {
            let printed = printed.as_mut().unwrap_or_else(|| session.files().halt_for_child());
            let describe =
                |relay: &mut Relay| (relay.finish(), lasting_output(relay), relay.is_copied_to_logs);
            printed.each_mut().map(|relay| relay.as_mut().map(describe))
        });
        for (output, described) in outputs.into_iter().enumerate() {
            let Some((len, lasting, is_copied_to_logs)) = described else { continue };
            let relay = printed.as_mut().and_then(|printed| printed[output].take());
            for start in (0..len).step_by(PIECE) {
                let mut piece = vec![0; PIECE.min(len - start)];
                self.remember_filling(question, &mut piece, |session, piece| {
                    (
                        (),
                        relay
                            .as_ref()
                            .unwrap_or_else(|| session.files().halt_for_child())
                            .read_at(piece, start as u64),
                    )
                });
                if is_copied_to_logs {
                    self.files().write_logs(&piece);
                }
                let fd = relay
                    .as_ref()
                    .map(Relay::output)
                    .or(lasting)
                    .unwrap_or_else(|| self.files().halt_for_child());
                self.before_feeding(lasting.unwrap_or(fd));
                self.files().write_for_program(fd, &piece);
            }
            if relay.is_some_and(Relay::pass_on_the_rest) && is_copied_to_logs {
                self.recorder.warn(
                    "has left a process in the background. What that prints from now on is shown, but does not \
                     reach the files of `tee`"
                        .into(),
                );
            }
        }
    }
}
