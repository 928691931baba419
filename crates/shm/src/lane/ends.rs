//! The two ends of one stream in a lane. The rank moves each on by a compare-and-swap, which fails once the daemon has
//! closed it. Neither ever waits for the other.

use super::frame::fold;
use crate::sync::{AtomicU64, fence};
use regrow_protocol::Mark;
use regrow_protocol::machine::OutletState;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};

const CLOSED: u64 = 1 << 63;
/// An end shows no greater position, whatever a program writes over it.
pub const FURTHEST: u64 = !CLOSED;

#[derive(Default)]
#[repr(C, align(128))]
pub struct Outlet {
    claimed: AtomicU64,
    shipped: AtomicU64,
    /// The furthest that the rank has tried to claim, [scrambled](scramble). It bounds what a wild store makes of `claimed`.
    bound: AtomicU64,
    kept_from: AtomicU64,
    /// How far the daemon has shipped the stream on its own path.
    by_daemon: AtomicU64,
    /// For the job's figures.
    bytes: AtomicU64,
    /// No [loan](super::loan) that starts before this may be believed.
    recalled: Recalled,
}

/// The receiver reads this often, so it has its own cache line.
#[derive(Default)]
#[repr(C, align(64))]
struct Recalled(AtomicU64);

impl Outlet {
    /// Before the rank knows of it.
    pub fn open(&self, sent: u64) {
        [&self.claimed, &self.shipped, &self.by_daemon]
            .into_iter()
            .for_each(|word| word.store(sent, Relaxed));
        self.bound.store(scramble(sent), Relaxed);
        self.kept_from.store(u64::MAX, Release);
    }

    pub fn state(&self) -> OutletState {
        let shipped = self.shipped.load(Acquire);
        let claimed = (self.claimed.load(Acquire) & !CLOSED).min(unscramble(self.bound.load(Relaxed)));
        OutletState { claimed, shipped: shipped.min(claimed), kept_from: self.kept_from.load(Relaxed) }
    }

    pub fn close(&self) -> OutletState {
        self.claimed.fetch_or(CLOSED, AcqRel);
        self.state()
    }

    pub fn note_shipped_by_daemon(&self, end: u64) {
        self.by_daemon.store(end.max(self.by_daemon.load(Relaxed)), Relaxed);
    }

    pub fn bytes_shipped(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Where the rank should go on. `None` once it is closed.
    #[inline]
    pub(crate) fn next(&self) -> Option<u64> {
        let claimed = self.claimed.load(Relaxed);
        (claimed & CLOSED == 0).then(|| claimed.max(self.by_daemon.load(Relaxed)))
    }

    #[inline]
    pub(crate) fn claim(&self, at: u64, len: u64) -> bool {
        self.bytes.store(self.bytes.load(Relaxed).wrapping_add(len), Relaxed);
        self.bound.store(scramble(at + len), Relaxed);
        self.claimed.compare_exchange(self.claimed.load(Relaxed) & !CLOSED, at + len, AcqRel, Relaxed).is_ok()
    }

    /// Whether anything has been claimed, and has yet to leave.
    pub(crate) fn is_under_way(&self) -> bool {
        self.claimed.load(Relaxed) & !CLOSED != self.shipped.load(Acquire)
    }

    /// All that was claimed has left.
    #[inline]
    pub(crate) fn note_shipped(&self) {
        self.shipped.store(self.claimed.load(Relaxed) & !CLOSED, Release);
    }

    /// Call before any byte that may have been lent, up to `end`, is changed in the log.
    pub(crate) fn recall(&self, end: u64) {
        self.recalled.0.fetch_max(end, Relaxed);
        fence(SeqCst);
    }

    pub(super) fn recalled(&self) -> u64 {
        self.recalled.0.load(Relaxed)
    }

    pub(super) fn keep_from(&self, position: u64) {
        self.kept_from.store(position, Relaxed);
    }
}

/// Nearly any change to such a word makes it stand for a position that no stream reaches, and so do zeros.
#[inline]
fn scramble(position: u64) -> u64 {
    (!position).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn unscramble(word: u64) -> u64 {
    !word.wrapping_mul(0xf1de_83e1_9937_733d)
}

/// A mark is two words. So the rank writes it beside the last one, and commits it by counting. Beside the digest is a
/// check, since a daemon that believed a neighbour's wild store would leave a gap in the stream.
#[derive(Default)]
#[repr(C, align(128))]
pub struct Inlet {
    commits: AtomicU64,
    marks: [[AtomicU64; 3]; 2],
}

impl Inlet {
    #[inline]
    pub(crate) fn commit(&self, mark: Mark) -> bool {
        let commits = self.commits.load(Relaxed) & !CLOSED;
        let [position, digest, check] = &self.marks[(commits as usize + 1) % 2];
        // A daemon that sees these stores must see the last commit too, and so know that it has read the wrong mark.
        fence(Release);
        position.store(mark.position, Relaxed);
        digest.store(mark.digest, Relaxed);
        check.store(seal(mark, commits + 1), Relaxed);
        self.commits.compare_exchange(commits, commits + 1, AcqRel, Relaxed).is_ok()
    }

    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.commits.load(Acquire) & CLOSED == 0
    }

    /// The latest mark that was committed. The outer `None` is for one that is damaged, or moves too fast to be read.
    pub fn taken(&self) -> Option<Option<Mark>> {
        const TRIES: usize = if cfg!(loom) { 1 } else { 1000 };
        (0..TRIES).find_map(|_| self.try_read())
    }

    pub fn close(&self) -> Option<Mark> {
        self.commits.fetch_or(CLOSED, AcqRel);
        self.try_read().flatten()
    }

    fn try_read(&self) -> Option<Option<Mark>> {
        let commits = self.commits.load(Acquire) & !CLOSED;
        let [position, digest, check] =
            self.marks[commits as usize % 2].each_ref().map(|word| word.load(Relaxed));
        fence(Acquire);
        let mark = (commits > 0).then_some(Mark { position: position & !CLOSED, digest, line: 0 });
        let is_whole = mark.is_none_or(|mark| seal(mark, commits) == check);
        (is_whole && self.commits.load(Relaxed) & !CLOSED == commits).then_some(mark)
    }
}

/// Zeros do not pass for a mark.
#[inline]
fn seal(mark: Mark, commits: u64) -> u64 {
    u64::from(!fold(mark.position ^ commits.rotate_left(32), mark.digest))
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    #[test]
    fn a_wild_store_into_an_outlet_is_not_taken_for_a_claim() {
        for (word, bit) in (0..3).flat_map(|word| (0..63).map(move |bit| (word, bit))) {
            let outlet = Outlet::default();
            outlet.open(100);
            assert!(outlet.claim(100, 20));
            outlet.note_shipped();
            [&outlet.claimed, &outlet.bound, &outlet.shipped][word].fetch_add(1 << bit, Relaxed);
            assert_eq!((outlet.state().claimed, outlet.state().shipped), (120, 120));
        }
    }

    #[test]
    fn a_wild_store_into_an_inlet_is_not_taken_for_a_mark() {
        for word in 0..4 {
            let (inlet, mark) = (Inlet::default(), Mark::START.after(b"taken"));
            assert!(inlet.commit(mark));
            assert_eq!(inlet.taken(), Some(Some(mark)));
            [&inlet.commits, &inlet.marks[1][0], &inlet.marks[1][1], &inlet.marks[1][2]][word]
                .fetch_add(1001, Relaxed);
            assert_eq!((inlet.taken(), inlet.close()), (None, None));
        }
    }
}
