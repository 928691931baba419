//! Compares in replay what a child of `fork` or `vfork` ran, though replay has no such child.
//!
//! At its `exec` the child notes where each word lies, and its digest. Those that the rank finds in its own memory become
//! a receipt, and replay must have the same. What a child of `fork` puts together itself is compared by a
//! [`rehearsal`](super::rehearsal).
//!
//! After `vfork` that is done at once, while the caller still has every word. So replay may have them anywhere, as it does
//! if threads or an interpreter have used the heap otherwise. After `fork` it is done when the child is waited for.

use super::inherited::Frames;
use super::memory;
use crate::Session;
use crate::session::Question;
use crate::syscall::{Syscall, borrow};
use regrow_shm::{Board, fd};
use rustix::fs::{Mode, OFlags};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The family of the child that is being started, if its words are wanted. A new program starts with zero.
static FAMILY: AtomicU64 = AtomicU64::new(0);

/// In a child: one more than the digest of the first command that it has tried, or [`INCOMPARABLE`].
static FIRST_COMMAND: AtomicU64 = AtomicU64::new(0);
const INCOMPARABLE: u64 = u64::MAX;

/// The child's own frames lie within this much below the rank's.
const CHILDS_STACK: usize = 64 << 20;
const VFORKED_STACK: usize = 1 << 20;
const LONGEST: usize = 128 << 10;

/// A word's address, its length and its digest.
pub type Word = (usize, u32, u32);

pub struct Words {
    /// The function that has made the child may have returned by the time that this is waited for.
    frames: Frames,
    /// Whether the rest of the memory is the same in replay. Threads use the heap in an order that timing decides.
    is_rest_steady: bool,
}

impl Words {
    /// Call as a child is started, or was the first time. Replay has no family.
    pub fn watch(family: u64, stack: usize) -> Words {
        FAMILY.store(family, Relaxed);
        FIRST_COMMAND.store(0, Relaxed);
        Words {
            frames: Frames::above(stack),
            is_rest_steady: super::variables::is_alone() && !crate::is_interpreter(),
        }
    }

    /// In the rank, as soon as its child of `vfork` has gone.
    pub fn of_vfork(&self, family: u64) -> Vec<Word> {
        let frames = self.frames.copy().0;
        let is_childs = |start: usize| (frames.saturating_sub(VFORKED_STACK)..frames).contains(&start);
        noted(family).filter(|word| !is_childs(word.0) && self.has(word)).collect()
    }

    /// In replay, at the same point.
    pub fn has_anywhere(&self, mut words: Vec<Word>) -> bool {
        words.retain(|word| !self.has(word));
        if words.is_empty() {
            return true;
        }
        let mut areas = memory::areas().unwrap_or_default();
        areas.sort_by_key(|area| (!area.is_anonymous, area.range.len()));
        // The bytes since the last zero, and where they end.
        let (mut text, mut end) = (Vec::new(), 0);
        let finish = |text: &mut Vec<u8>, words: &mut Vec<Word>| {
            let last = |len: u32| text.len().checked_sub(len as usize).map(|start| &text[start..]);
            words.retain(|&(_, len, digest)| last(len).is_none_or(|it| crc32fast::hash(it) != digest));
            text.clear();
        };
        memory::read(&areas, |address, bytes| {
            let follows_gap = std::mem::replace(&mut end, address + bytes.len()) != address;
            for (index, piece) in bytes.split(|&byte| byte == 0).enumerate() {
                if (index > 0 || follows_gap) && !text.is_empty() {
                    finish(&mut text, &mut words);
                }
                text.extend_from_slice(piece);
            }
            if text.len() > 2 * LONGEST {
                text.drain(..LONGEST);
            }
            !words.is_empty()
        });
        finish(&mut text, &mut words);
        words.is_empty()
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
        (frames..frames + bytes.len()).contains(&start)
            || self.is_rest_steady && start.abs_diff(frames) > CHILDS_STACK
    }
}

fn noted(family: u64) -> impl Iterator<Item = Word> {
    let noted = Board(borrow(fd::BOARD)).words(family).into_iter().flatten();
    noted.map(|[start, rest]| (start as usize, (rest >> 32) as u32, rest as u32)).filter(|word| word.1 > 0)
}

/// In the rank, once the child has started.
pub fn end_watch() {
    FAMILY.store(0, Relaxed);
}

/// Where the arguments of an `execve` lie.
fn arguments(call: Syscall) -> impl Iterator<Item = usize> {
    let slot = move |index| call.with(0, call.args[1] + index * size_of::<usize>()).input::<usize>(0);
    (0..).take_while(move |_| call.args[1] != 0).map_while(slot).take_while(|&address| address != 0)
}

/// Of all those arguments.
pub fn digest(call: Syscall) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for address in arguments(call) {
        hasher.update(call.with(0, address).path(0));
        hasher.update(&[0]);
    }
    hasher.finalize()
}

/// Whether this is a child that has yet to try its first command.
pub fn is_before_command() -> bool {
    FAMILY.load(Relaxed) != 0 && FIRST_COMMAND.load(Relaxed) == 0 && crate::undoing::others::is_child()
}

/// A call has failed which succeeds for the child's copy, so that may rightly come to another command.
pub fn note_failure() {
    FIRST_COMMAND.store(INCOMPARABLE, Relaxed);
}

/// In a child, before its `execve`.
pub fn note(call: Syscall) {
    let family @ 1.. = FAMILY.load(Relaxed) else { return };
    let mut note = [[0; 2]; regrow_shm::MOST_WORDS];
    let _ = FIRST_COMMAND.compare_exchange(0, u64::from(digest(call)) + 1, Relaxed, Relaxed);
    note[0] = [FIRST_COMMAND.load(Relaxed), 0];
    for (room, address) in note[1..].iter_mut().zip([call.args[0]].into_iter().chain(arguments(call))) {
        let call = call.with(0, address);
        *room =
            [address as u64, (call.path(0).len() as u64) << 32 | u64::from(crc32fast::hash(call.path(0)))];
    }
    Board(borrow(fd::LENT_BOARD)).set_words(family, &note);
}

impl Session<'_> {
    /// A child of `fork` has ended.
    pub(super) fn compare_words(&mut self, question: Question, pid: i32, family: u64, words: &Words) {
        let mut is_replayed = true;
        let (found, command): (Vec<Word>, Option<u64>) = self.remember(question, |_| {
            is_replayed = false;
            let command = Board(borrow(fd::BOARD)).words(family).map(|note| note[0][0]);
            let command = command.filter(|&it| it != INCOMPARABLE).and_then(|it| it.checked_sub(1));
            (noted(family).filter(|word| words.is_steady(word) && words.has(word)).collect(), command)
        });
        let is_another = super::rehearsal::take_command(pid)
            .zip(command)
            .is_some_and(|(now, first)| u64::from(now) != first);
        if is_replayed && (is_another || !found.iter().all(|word| words.has(word))) {
            self.diverge_in_words();
        }
    }

    pub(super) fn diverge_in_words(&mut self) -> ! {
        self.diverge("it gave a child another command than it did the first time")
    }
}
