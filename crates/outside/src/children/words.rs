//! Compares in replay what a child of `fork` or `vfork` ran, though replay has no such child.
//!
//! At its `exec` the child notes where each word lies, and its digest. Those that the rank finds in its own memory become
//! a receipt, and replay must have the same there. A word that the child has put together itself is not compared.

use super::inherited::Frames;
use crate::Session;
use crate::session::Question;
use crate::syscall::{Syscall, borrow};
use regrow_shm::{Board, fd};
use rustix::fs::{Mode, OFlags};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The family of the child that is being started, if its words are wanted. A new program starts with zero.
static FAMILY: AtomicU64 = AtomicU64::new(0);

/// The child's own frames lie within this much below the rank's.
const CHILDS_STACK: usize = 64 << 20;
const LONGEST: usize = 128 << 10;

/// A word's address, its length and its digest.
type Word = (usize, u32, u32);

pub struct Words {
    /// The function that has made the child may have returned by the time that this is waited for.
    frames: Frames,
    /// Whether they are the same in replay. With threads, what an earlier child of `vfork` stored there was not recorded.
    are_frames_steady: bool,
    /// Whether the rest of the memory is the same in replay. Threads use the heap in an order that timing decides.
    is_rest_steady: bool,
}

impl Words {
    /// Call as a child is started, or was the first time. Replay has no family.
    pub fn watch(family: u64, is_vfork: bool, stack: usize) -> Words {
        FAMILY.store(family, Relaxed);
        let (is_alone, is_interpreter) = (super::variables::is_alone(), crate::is_interpreter());
        Words {
            frames: Frames::above(stack),
            are_frames_steady: is_alone || is_interpreter || !is_vfork,
            is_rest_steady: is_alone && !is_interpreter,
        }
    }

    fn has(&self, &(start, len, digest): &Word) -> bool {
        let (frames, bytes) = self.frames.copy();
        if let Some(offset) = start.checked_sub(frames).filter(|&offset| offset < bytes.len()) {
            return bytes[offset..].get(..len as usize).is_some_and(|it| crc32fast::hash(it) == digest);
        }
        let mut word = vec![0; LONGEST.min(len as usize)];
        let memory =
            rustix::fs::open(c"/proc/thread-self/mem", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        memory.and_then(|memory| rustix::io::pread(memory, &mut word, start as u64)).is_ok()
            && crc32fast::hash(&word) == digest
    }

    /// A frame that has been left holds whatever a signal's frame has put there since.
    fn is_steady(&self, &(start, ..): &Word) -> bool {
        let (frames, bytes) = self.frames.copy();
        self.are_frames_steady && (frames..frames + bytes.len()).contains(&start)
            || self.is_rest_steady && start.abs_diff(frames) > CHILDS_STACK
    }
}

/// In the rank, once the child has started.
pub fn end_watch() {
    FAMILY.store(0, Relaxed);
}

/// In a child, before its `execve`.
pub fn note(call: Syscall) {
    let family @ 1.. = FAMILY.load(Relaxed) else { return };
    let slot = |index| call.with(0, call.args[1] + index * size_of::<usize>()).input::<usize>(0);
    let arguments = (0..).take_while(|_| call.args[1] != 0).map_while(slot);
    let mut note = [[0; 2]; regrow_shm::MOST_WORDS];
    for (room, address) in
        note.iter_mut().zip([call.args[0]].into_iter().chain(arguments).take_while(|&it| it != 0))
    {
        let call = call.with(0, address);
        *room =
            [address as u64, (call.path(0).len() as u64) << 32 | u64::from(crc32fast::hash(call.path(0)))];
    }
    Board(borrow(fd::LENT_BOARD)).set_words(family, &note);
}

impl Session<'_> {
    /// A child has ended.
    pub(super) fn compare_words(&mut self, question: Question, family: u64, words: &Words) {
        let mut is_replayed = true;
        let found: Vec<Word> = self.remember(question, |_| {
            is_replayed = false;
            let noted = Board(borrow(fd::BOARD)).words(family).into_iter().flatten();
            let noted = noted.map(|[start, rest]| (start as usize, (rest >> 32) as u32, rest as u32));
            noted.filter(|word| word.1 > 0 && words.is_steady(word) && words.has(word)).collect()
        });
        if is_replayed && !found.iter().all(|word| words.has(word)) {
            self.diverge("it gave a child another command than it did the first time");
        }
    }
}
