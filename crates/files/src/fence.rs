//! Fences: synced files in the job directory, each of which says that a rank has done something that cannot be repeated.
//!
//! A fence is raised before the deed, and a successor that finds it halts the job. Any process of the rank may raise one,
//! with no session, and so may a signal handler.
//!
//! ```text
//! claims/fences/KIND-RANK.INCARNATION    a line `EPOCH WORDS` for each time that it was raised
//! ```
//!
//! Each capture advances the rank's *epoch*. Some fences hold only for a successor whose checkpoint is from no later one.
//! The script knows no epoch, so [`Fence::Trap`] has the time instead, and holds unless the rank has kept later images.

use crate::claims::Log;
use crate::outage::{insist, patiently};
use crate::session::Session;
use regrow_shm::Board;
use regrow_sys::role;
use rustix::fs::OFlags;
use rustix::io::Result;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// In bytes. The last line is the one that counts.
const LONGEST_WORDS: usize = 1500;

static EPOCH: AtomicU64 = AtomicU64::new(1);
/// When the rank began to collect the images that it has of its script.
static SCRIPT_KEPT: AtomicU64 = AtomicU64::new(0);
/// Companions count epochs of their own, on the board.
static COMPANIONS_KEPT: AtomicU64 = AtomicU64::new(0);
/// The latest epoch in which this process has raised each fence that a checkpoint ends.
static RAISED: [AtomicU64; KINDS] = [const { AtomicU64::new(0) }; KINDS];
const KINDS: usize = regrow_shm::FENCE_KINDS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fence {
    /// A signal handler has used a file while the receipts were in use.
    Handler,
    /// The rank has handled a signal from another process.
    Signal,
    Datagram,
    /// A process of the script has gone on from the wait in which it was captured.
    Trap,
    /// A process beside the rank has changed something since it was captured.
    Companion,
    /// The script has changed a file before the program's first checkpoint.
    Start,
    /// The script has changed a file after the program.
    LastLines,
    /// A command has changed a file, and its status is not saved yet.
    Command,
}

const _: () =
    assert!((Fence::Command as usize) < KINDS && Fence::Start as usize == regrow_shm::PASSING_FENCE_KINDS);

impl Fence {
    /// Those that every restart looks for. The others concern only one that gets as far as what they stand for.
    pub const AT_RESTART: [Fence; 5] =
        [Fence::Handler, Fence::Signal, Fence::Datagram, Fence::Trap, Fence::Companion];

    /// The others are raised by processes that know no epoch.
    fn ends_with_checkpoint(self) -> bool {
        matches!(self, Fence::Handler | Fence::Signal | Fence::Datagram)
    }

    /// What a successor's checkpoint holds of the epochs in this fence's file.
    fn first_unheld(self) -> u64 {
        match self {
            Fence::Trap => &SCRIPT_KEPT,
            Fence::Companion => &COMPANIONS_KEPT,
            _ => &EPOCH,
        }
        .load(SeqCst)
    }

    /// Each incarnation has its own, so that one which has been replaced cannot lower its successor's.
    fn name(self, rank: u32, incarnation: u32) -> Vec<u8> {
        let kinds = ["handler", "signal", "datagram", "trap", "companion", "start", "last-lines", "command"];
        format!("fences/{}-{rank}.{incarnation}", kinds[self as usize]).into()
    }
}

fn board() -> Option<Board<BorrowedFd<'static>>> {
    role::find_board().filter(|board| !board.is_dismissed())
}

/// `words` are the reason of a successor's halt, and start with "it" or "its". A fence that stands keeps its first words.
///
/// Wait for the lease after this and not before, so that a successor sees the fence of every change that was made.
pub fn raise(fence: Fence, words: &str) {
    let Some(board) =
        board().filter(|_| matches!(fence, Fence::Trap | Fence::Companion) || !is_raised(fence))
    else {
        return;
    };
    let epoch = match fence {
        Fence::Trap => now(),
        Fence::Companion => board.companions_epoch().into(),
        _ if fence.ends_with_checkpoint() => EPOCH.load(SeqCst),
        _ => u64::MAX,
    };
    let words = words[..words.floor_char_boundary(LONGEST_WORDS)].replace('\n', " ");
    let log = Log::of_rank(&board);
    insist(&board, |_| {
        let file = log.open(&fence.name(log.rank, board.incarnation()), OFlags::APPEND | OFlags::SYNC)?;
        log.write(&file, format!("\n{epoch} {words}").as_bytes())
    });
    if Fence::AT_RESTART.contains(&fence) {
        // A capture that is under way would leave the receipt behind, unless the daemon finds this.
        board.set_fence(fence as usize, true);
        // A successor may have looked already, or have only a copy of the job directory.
        board.hand_in_passing_fence();
    }
    match fence.ends_with_checkpoint() {
        true => RAISED[fence as usize].store(epoch, SeqCst),
        false => board.set_fence(fence as usize, true),
    }
}

/// Whether this incarnation has raised it, and it still stands. It does not ask the job directory.
pub fn is_raised(fence: Fence) -> bool {
    match fence.ends_with_checkpoint() {
        true => RAISED[fence as usize].load(SeqCst) >= EPOCH.load(SeqCst),
        false => board().is_some_and(|board| board.has_fence(fence as usize)),
    }
}

/// Nothing may raise it meanwhile. One that stays by an error can only halt the job.
pub fn lower(fence: Fence) {
    let Some(board) = board().filter(|board| board.has_fence(fence as usize)) else { return };
    board.set_fence(fence as usize, false);
    let path = Log::of_rank(&board).path(&fence.name(board.rank(), board.incarnation()));
    let _ = patiently(|_| rustix::fs::unlink(&path[..]));
}

/// The words of an earlier incarnation's fence. The answer is final once that incarnation's lease has run out.
///
/// A copy of the job directory lacks the fences that were raised on other machines.
pub fn standing(fence: Fence) -> Option<String> {
    let board = board()?;
    insist(&board, |_| find(&Log::of_rank(&board), fence, board.incarnation()))
}

fn find(log: &Log, fence: Fence, incarnation: u32) -> Result<Option<String>> {
    for earlier in 0..incarnation {
        let Some((lines, _)) = log.read(&fence.name(log.rank, earlier), 2 * LONGEST_WORDS as u64)? else {
            continue;
        };
        let lines = String::from_utf8_lossy(&lines);
        let last = lines.rsplit('\n').next().and_then(|line| line.split_once(' '));
        match last.map(|(epoch, words)| (epoch.parse::<u64>(), words)) {
            Some((Ok(epoch), _)) if epoch < fence.first_unheld() => {}
            Some((Ok(_), words)) => return Ok(Some(words.to_owned())),
            _ => {
                return Ok(Some(
                    "it failed just as it set out to do something that cannot be repeated".into(),
                ));
            }
        }
    }
    Ok(None)
}

impl Session<'_> {
    /// Halts the job if that is [standing].
    pub fn require_down(&mut self, fence: Fence) {
        let incarnation = board().map_or(0, |board| board.incarnation());
        if let Some(words) = self.in_job_directory(|log| find(log, fence, incarnation)) {
            self.recorder.halt(words);
        }
    }
}

/// This process has been restored, and what it had raised was another incarnation's.
pub fn forget_raised() {
    RAISED.iter().for_each(|epoch| epoch.store(0, SeqCst));
}

fn now() -> u64 {
    regrow_shm::clock().as_nanos() as u64
}

/// The rank is about to collect its script's images. A process withdraws its image before it raises [`Fence::Trap`].
pub fn begin_keeping_script() {
    board().inspect(|board| board.set_fence(Fence::Trap as usize, false));
    SCRIPT_KEPT.store(now(), SeqCst);
}

/// The rank has collected its companions, or restored them.
pub fn begin_epoch_of_companions(epoch: u32) {
    board().inspect(|board| board.set_fence(Fence::Companion as usize, false));
    board().inspect(|board| board.set_companions_epoch(epoch));
    COMPANIONS_KEPT.store(epoch.into(), SeqCst);
}

/// Call before a capture. Gives whether a handler had raised its fence in the epoch that this ends.
pub fn begin_epoch() -> bool {
    if let Some(board) = board().filter(Board::has_standing_passing_fence) {
        let ended = Fence::AT_RESTART.into_iter().filter(|fence| fence.ends_with_checkpoint());
        ended.for_each(|fence| board.set_fence(fence as usize, false));
    }
    EPOCH.fetch_add(1, SeqCst) <= RAISED[Fence::Handler as usize].load(SeqCst)
}
