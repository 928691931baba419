//! A call that has entered the kernel cannot be turned back (`lease`). If the machine freezes there, the change may
//! land after a successor has made it again, and spoil the file.
//!
//! ```text
//! claims/late-7         the calls of rank 7 that have outlasted their leases
//! claims/remade-7       the changes that its successors have found missing, and made again
//! JOB/late/7.ab12.99    a call of its script's or its child's, until another lease shows that they were not replaced
//! ```
//!
//! Nearly always such a call was only slow, or the pause came after it. A rank's matters only if it is in both lists.
//! The successor then goes on if nobody has written those bytes since, and otherwise halts the job.
//!
//! Either list may lack the call. So a successor also looks whether bytes that it has written over have come back.

use super::change::TIMES;
use super::claims::{Action, Claim, Log, Tick, frame, frames, key};
use super::location::{Location, refresh, reopen};
use super::{flags_of, join, parent, path_of, show};
use crate::Session;
use crate::outage::patiently;
use crate::syscall::{Returned, Syscall, borrow};
use libc::{O_CREAT, O_TRUNC};
use regrow_protocol::machine::MAY_BE_WRONG;
use regrow_shm::{Board, clock, fd};
use regrow_undo::identity::FileId;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// How many of a run's latest writes to one file are looked for, and how much of each.
const MOST_DOUBTED: (usize, usize) = (256, 4096);
/// How long to search for such a file when it has moved.
const BRIEF: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Remade {
    /// Whether the change that is being made was in doubt.
    pub is_due: bool,
    notes: Vec<Note>,
    own: Maker,
    /// The files in which this incarnation has made writes again.
    watched: Vec<Watched>,
    doubted: Vec<Doubted>,
}

impl Remade {
    /// A new leg has new lists, and its clock starts again.
    pub(super) fn enter_leg(&mut self) {
        *self = Remade { doubted: std::mem::take(&mut self.doubted), ..Remade::default() };
        self.doubted.iter_mut().for_each(|it| it.since = 0);
    }

    /// Live or in replay, for each write at a known offset.
    pub(super) fn note_write(&mut self, file: FileId, start: u64, bytes: &[u8]) {
        let doubted = self.doubted.iter_mut().filter(|it| it.at.id == file);
        doubted.flat_map(|it| &mut it.pieces).for_each(|piece| piece.follow(start, bytes));
    }

    /// Likewise for any other change, after which it is not known what the file should hold.
    pub(super) fn note_change(&mut self, claims: &[Claim]) {
        self.doubted.retain(|it| claims.iter().all(|claim| claim.key != it.at.key()));
    }
}

/// The writes to one file that a predecessor may yet make, whether or not the file lacked them.
struct Doubted {
    at: Location,
    /// When the file was last seen without them.
    since: Tick,
    pieces: Vec<Piece>,
}

struct Piece {
    start: u64,
    old: Vec<u8>,
    /// What this rank has there by now.
    new: Vec<u8>,
}

impl Piece {
    fn follow(&mut self, start: u64, bytes: &[u8]) {
        let first = start.max(self.start);
        let end = (start + bytes.len() as u64).min(self.start + self.new.len() as u64);
        if first < end {
            self.new[(first - self.start) as usize..(end - self.start) as usize]
                .copy_from_slice(&bytes[(first - start) as usize..(end - start) as usize]);
        }
    }

    /// Any other change is no late write's, but a user's or a script's.
    fn has_come_back(&self, file: &OwnedFd) -> bool {
        let mut found = vec![0; self.new.len()];
        rustix::io::pread(file, &mut found[..], self.start) == Ok(found.len())
            && found != self.new
            && (0..found.len()).all(|at| [self.old[at], self.new[at]].contains(&found[at]))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Maker {
    incarnation: u32,
    /// The length of the list of late calls as it began. Those had ended before it looked at any file.
    known: usize,
}

#[derive(Serialize, Deserialize)]
enum Note {
    /// With the name of the file.
    Remade(Maker, Vec<Claim>, Vec<u8>),
    /// The late calls up to this length of their list have left no harm.
    Settled(usize),
}

/// What has happened since to the part of a file in which a late write may land.
struct Watched {
    at: Location,
    span: Range<u64>,
    since: Tick,
    /// Covers the rank's own later writes there.
    overwritten: Option<Range<u64>>,
}

fn list_name(rank: u32) -> Vec<u8> {
    format!("late-{rank}").into()
}

fn notes_name(rank: u32) -> Vec<u8> {
    format!("remade-{rank}").into()
}

fn read_list(log: &mut Log) -> rustix::io::Result<Vec<u8>> {
    Ok(log.read(&list_name(log.rank), u64::MAX)?.unwrap_or_default().0)
}

fn name_in(call: Syscall) -> Vec<u8> {
    crate::route::place_of(call)
        .map_or_else(|| path_of(call.int(0)), |place| call.path(place.argument).into())
}

/// It outlasts a leg, since a failure beside a child halts the job, and the call then lands in the next one.
fn helpers_log(board: &Board<BorrowedFd>) -> Log {
    let mut log = Log::of_rank(board);
    log.directory = join(parent(&board.undo()), b"late");
    log
}

/// How the names of this incarnation's entries there begin.
fn helpers_prefix(board: &Board<BorrowedFd>) -> String {
    format!("{}.{:x}.", board.rank(), key(&(board.claims(), board.incarnation())))
}

/// In a script, a child or a signal handler, whose `call` has succeeded after the end of the lease.
pub fn note_late_call(board: &Board<BorrowedFd>, call: Syscall) {
    let flags = crate::route::place_of(call).and_then(|place| flags_of(call, place));
    if flags.is_some_and(|flags| flags & (O_CREAT | O_TRUNC) == 0) {
        return;
    }
    let (log, thread) = (helpers_log(board), rustix::thread::gettid().as_raw_nonzero());
    let name = format!("{}{thread}", helpers_prefix(board)).into_bytes();
    let _ = patiently(|_| log.write(log.open(&name, OFlags::TRUNC)?, &name_in(call)));
    crate::undoing::others::await_any_lease(board);
    let _ = patiently(|_| rustix::fs::unlink(log.path(&name)));
}

impl Session<'_> {
    /// Live: makes a call that changes what is claimed.
    pub(super) fn execute_change(&mut self, call: Syscall, claims: &[Claim]) -> Returned {
        if self.outside.files.remade.is_due {
            self.note_remade(claims.to_vec(), name_in(call));
        }
        let is_changed = |it: &Watched| {
            claims.iter().any(|claim| [it.at.key(), key(&(it.at.id, TIMES))].contains(&claim.key))
        };
        self.outside.files.remade.watched.retain(|it| !is_changed(it));
        self.execute_write(call, claims)
    }

    /// The same for a write at a known offset, which the caller reports to [`Session::follow_write`].
    pub(super) fn execute_write(&mut self, call: Syscall, claims: &[Claim]) -> Returned {
        let result = self.execute_leased(call);
        if result >= 0 && self.recorder.lease_end().is_some_and(|end| clock() >= end) {
            let entry = frame(&(self.outside.files.remade.own.incarnation, claims));
            self.in_job_directory(|log| log.write(log.open(&list_name(log.rank), OFlags::APPEND)?, &entry));
        }
        result
    }

    pub(super) fn follow_write(&mut self, fd: RawFd, start: u64, bytes: &[u8]) {
        let files = &mut self.outside.files;
        let id = files.table[fd].found.at.id;
        for it in files.remade.watched.iter_mut().filter(|it| it.at.id == id) {
            let (first, end) = (start.max(it.span.start), it.span.end.min(start + bytes.len() as u64));
            if first < end {
                let before = it.overwritten.take().unwrap_or(first..end);
                it.overwritten = Some(before.start.min(first)..before.end.max(end));
            }
        }
    }

    /// Call before the change is made again. This incarnation may fail too before any checkpoint remembers that.
    pub(super) fn note_remade(&mut self, claims: Vec<Claim>, name: Vec<u8>) {
        self.add_note(Note::Remade(self.outside.files.remade.own, claims, name));
    }

    fn add_note(&mut self, note: Note) {
        self.in_job_directory(|log| {
            log.write(log.open(&notes_name(log.rank), OFlags::APPEND)?, &frame(&note))
        });
        self.outside.files.remade.notes.push(note);
    }

    /// The writes of a run that began at `since` have just been made again. All of them lie within `span`.
    pub(super) fn watch_remade(&mut self, fd: RawFd, span: Range<u64>, since: Tick) {
        let at = self.outside.files.table[fd].found.at.clone();
        self.outside.files.remade.watched.push(Watched { at, span, since, overwritten: None });
    }

    /// Replay has ended within a run that began at `since`, and still holds back its writes.
    pub(super) fn doubt_writes(&mut self, fd: RawFd, since: Tick) {
        let files = &mut self.outside.files;
        let (at, written) = (files.table[fd].found.at.clone(), &files.table[fd].written);
        let pieces = written.iter().flat_map(|it| it.latest(MOST_DOUBTED.0)).map(|(start, bytes)| {
            let old = bytes[..bytes.len().min(MOST_DOUBTED.1)].to_vec();
            Piece { start, new: old.clone(), old }
        });
        let pieces = Vec::from_iter(pieces);
        files.remade.doubted.retain(|it| it.at.id != at.id);
        files.remade.doubted.extend((!pieces.is_empty()).then_some(Doubted { at, since, pieces }));
    }

    /// Halts if a file has bytes of a predecessor's again, over which this rank has written. One that cannot be compared
    /// now is given up, since a later leg would not know who else has written it meanwhile.
    fn require_no_old_bytes(&mut self) {
        for mut doubted in std::mem::take(&mut self.outside.files.remade.doubted) {
            let pieces = Vec::from_iter(doubted.pieces.iter().filter(|it| it.old != it.new));
            if !pieces.is_empty() {
                let now = self.read_tick();
                let Some(file) = self.open_to_compare(&mut doubted.at) else { continue };
                let has_come_back = pieces.iter().any(|piece| piece.has_come_back(&file));
                // NFS would write back the whole of a page that it has read.
                let _ = refresh(&file);
                if has_come_back {
                    if self.is_left_alone(&[Claim::whole(doubted.at.key(), Action::Write)], doubted.since) {
                        self.halt_for_late_call(&doubted.at.path);
                    }
                    continue;
                }
                doubted.since = now;
            }
            self.outside.files.remade.doubted.push(doubted);
        }
    }

    fn open_to_compare(&mut self, at: &mut Location) -> Option<OwnedFd> {
        // In replay the file may be ahead of the rank, or behind it. And to close the file would drop such a lock.
        let is_in_replay = self.outside.files.run.is_in_doubt || self.recorder.is_replaying_receipts();
        (!is_in_replay && !self.has_process_lock(at)).then_some(())?;
        // The writes to a copy that a resume has made are not followed.
        let found = at.follow(BRIEF).filter(|it| FileId::of(it.as_fd()).is_ok_and(|id| id == at.id))?;
        reopen(found.as_raw_fd(), OFlags::RDONLY).ok().filter(|file| refresh(file).is_ok())
    }

    /// Call as a later incarnation begins.
    pub(super) fn note_late_calls(&mut self, incarnation: u32) {
        let own = Maker { incarnation, known: self.in_job_directory(read_list).len() };
        let notes = self.in_job_directory(|log| log.read(&notes_name(log.rank), u64::MAX));
        let notes = frames(&mut notes.unwrap_or_default().0);
        let doubted = std::mem::take(&mut self.outside.files.remade.doubted);
        self.outside.files.remade = Remade { own, notes, doubted, ..Remade::default() };
    }

    /// Call before a capture, and before the program ends.
    pub(crate) fn require_no_late_call(&mut self, is_ending: bool) {
        // A rank that uses no files must not wait for their server at each capture.
        if self.outside.files.remade.own.incarnation > 0 && (is_ending || self.outside.has_had_helpers) {
            self.require_no_late_helper();
        }
        if !self.outside.files.remade.notes.is_empty() {
            self.settle_late_calls();
        }
        self.require_no_old_bytes();
    }

    fn settle_late_calls(&mut self) {
        let list = self.in_job_directory(read_list);
        let (mut settled, mut suspects) = (0, Vec::new());
        let (notes, mut lates) = (&self.outside.files.remade.notes, Vec::new());
        for note in notes.iter().rev() {
            match note {
                Note::Settled(len) => settled = settled.max(*len),
                Note::Remade(maker, own, _) => {
                    let news = list.get(maker.known.max(settled)..).unwrap_or_default();
                    for (by, claims) in frames::<(u32, Vec<Claim>)>(&mut news.to_vec()) {
                        let meets =
                            |late: &Claim| by < maker.incarnation && own.iter().any(|it| it.overlaps(late));
                        lates.extend(claims.into_iter().filter(meets).map(|late| (by, late)));
                    }
                }
            }
        }
        // Whatever else was missing may have waited in the same machine's cache, and landed with the late call.
        for (by, late) in &lates {
            for note in notes {
                let Note::Remade(maker, own, name) = note else { continue };
                for mut claim in own.iter().filter(|_| *by < maker.incarnation).cloned() {
                    if claim.overlaps(late) {
                        claim.range =
                            claim.range.start.min(late.range.start)..claim.range.end.max(late.range.end);
                    }
                    suspects.push((*by, claim, name.clone()));
                }
            }
        }
        for (by, late, name) in &suspects {
            // Only the very next incarnation is sure to have written the same bytes.
            if by + 1 != self.outside.files.remade.own.incarnation || !self.is_harmless(late) {
                self.halt_for_late_call(name);
            }
        }
        // On a file server, a write that has returned may still be in a cache.
        let has_landed = self.outside.files.remade.watched.iter().all(|it| it.at.host.is_some());
        if !suspects.is_empty() && has_landed {
            self.add_note(Note::Settled(list.len()));
        }
    }

    fn require_no_late_helper(&mut self) {
        let board = Board(borrow(fd::BOARD));
        let (log, rank, own) = (helpers_log(&board), format!("{}.", board.rank()), helpers_prefix(&board));
        let late = self.in_job_directory(|_| {
            let names = log.list(b".")?;
            let name = names.into_iter().find(|it| it.starts_with(&rank) && !it.starts_with(&own));
            name.map_or(Ok(None), |name| log.read(name.as_bytes(), u64::MAX))
        });
        if let Some((name, _)) = late {
            self.halt_for_late_call(if name.is_empty() { b"a file" } else { &name });
        }
    }

    /// A late write has put there what the file held once this incarnation had made that again. It has done no harm if
    /// nobody has written those bytes since.
    fn is_harmless(&mut self, late: &Claim) -> bool {
        let is_apart = |it: &Range<u64>| it.end <= late.range.start || late.range.end <= it.start;
        let covers = |it: &Watched| {
            it.at.key() == late.key && it.span.start <= late.range.start && late.range.end <= it.span.end
        };
        let watched = &self.outside.files.remade.watched;
        let Some(index) = watched.iter().position(covers) else { return false };
        let (since, is_intact) =
            (watched[index].since, watched[index].overwritten.as_ref().is_none_or(is_apart));
        self.outside.files.remade.watched[index].since = self.read_tick();
        is_intact && self.is_left_alone(std::slice::from_ref(late), since)
    }

    fn halt_for_late_call(&mut self, name: &[u8]) -> ! {
        let name = show(name).into_owned();
        self.note_unseen(format!("a machine that had been replaced changed {name}"));
        self.recorder.halt(format!(
            "a machine that was paused in the middle of changing {name} has finished that after it was \
             replaced, {MAY_BE_WRONG}. Have the cluster fence a machine that falls silent"
        ))
    }
}
