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
//! The successor then goes on if it can prove that no harm is left, and otherwise halts the job.
//!
//! Either list may lack the call. So a successor also looks whether bytes that it has written over have come back.
//!
//! A call whose process cannot be shown to have stopped is left to `in_flight`, which needs no word from it.

pub mod effects;
mod helpers;
mod in_flight;
mod reads;

pub use helpers::{end_helpers_change, note_helpers_change};
pub use in_flight::{Doomed, MOST_SOUGHT, note_company};

use super::change::TIMES;
use super::claims::{Action, Claim, Log, Tick, frame, frames, key};
use super::location::{Location, THOROUGH, refresh, reopen};
use super::scratch::is_mapped_anywhere;
use super::write::Written;
use crate::lease;
use crate::outage::patiently;
use crate::session::Session;
use libc::{F_SETFL, O_CREAT, O_NOATIME, O_TRUNC, SYS_pwrite64};
use regrow_protocol::halt::MAY_BE_WRONG;
use regrow_shm::{Board, clock};
use regrow_sys::paths::{join, parent, show};
use regrow_sys::process::{sleep, thread_id};
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Returned, Role, Syscall, borrow, role};
use regrow_undo::identity::FileId;
use rustix::fs::{OFlags, Timespec};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

/// The most bytes that are kept to mend one file.
const MOST_KEPT: usize = 1 << 20;
/// How many of a run's latest writes to one file are looked for, and how much of each.
const MOST_DOUBTED: (usize, usize) = (256, 4096);
/// How long to search for such a file when it has moved.
const BRIEF: Duration = Duration::from_millis(200);
/// Longer than a tick of the clock by which the kernel stamps files.
const JIFFY: Duration = Duration::from_millis(20);
/// There once a process of the job has asked to read without moving the time of last access.
const UNSEEN_READS: &[u8] = b"unseen-reads";

#[derive(Default)]
pub struct Remade {
    /// Whether the change that is being made was in doubt.
    pub is_due: bool,
    notes: Vec<Note>,
    own: Maker,
    /// The files in which this incarnation has made writes again.
    watched: Vec<Watched>,
    doubted: Vec<Doubted>,
    in_flight: Vec<in_flight::Watch>,
    pub(super) reads: reads::Reads,
    /// Whether the rank has ever changed a file.
    has_changed: bool,
}

impl Remade {
    /// A new leg has new lists, and its clock starts again.
    pub(super) fn enter_leg(&mut self) {
        self.forget_incarnation();
        self.doubted.iter_mut().for_each(|it| it.since = 0);
    }

    fn forget_incarnation(&mut self) {
        (self.is_due, self.notes, self.own, self.watched) = Default::default();
    }

    /// Live or in replay, for each write at a known offset.
    pub(super) fn note_write(&mut self, file: FileId, start: u64, bytes: &[u8]) {
        self.has_changed = true;
        if !self.in_flight.is_empty() {
            let claim =
                Claim { key: key(&file), range: start..start + bytes.len() as u64, action: Action::Write };
            self.in_flight.iter_mut().for_each(|it| it.follow_write(&claim, bytes));
        }
        let doubted = self.doubted.iter_mut().filter(|it| it.at.id == file);
        doubted
            .flat_map(|it| &mut it.pieces)
            .for_each(|piece| overlay(piece.start, &mut piece.new, start, bytes));
    }

    /// Likewise for an append, once its place is known.
    pub(super) fn note_append(&mut self, file: FileId, start: u64, bytes: &[u8]) {
        self.in_flight.iter_mut().for_each(|it| it.follow_append(file, start, bytes));
        self.note_write(file, start, bytes);
    }

    /// Likewise for any other change, after which it is not known what the file should hold.
    pub(super) fn note_change(&mut self, claims: &[Claim]) {
        self.has_changed = true;
        self.in_flight.iter_mut().for_each(|it| it.follow_change(claims));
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
    fn has_come_back(&self, file: &OwnedFd) -> bool {
        let mut found = vec![0; self.new.len()];
        rustix::io::pread(file, &mut found[..], self.start) == Ok(found.len())
            && has_come_back(&self.old, &self.new, &found)
    }
}

/// Applies a write of `bytes` at `start` to a `copy` of the file from `offset` on.
fn overlay(offset: u64, copy: &mut [u8], start: u64, bytes: &[u8]) {
    let (first, end) = (start.max(offset), (start + bytes.len() as u64).min(offset + copy.len() as u64));
    if first < end {
        copy[(first - offset) as usize..(end - offset) as usize]
            .copy_from_slice(&bytes[(first - start) as usize..(end - start) as usize]);
    }
}

/// Any other change is no late write's, but a user's or a script's.
fn has_come_back(old: &[u8], new: &[u8], found: &[u8]) -> bool {
    found != new && (0..found.len()).all(|at| [old[at], new[at]].contains(&found[at]))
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
    cut: u64,
    /// The rank's own later writes there.
    later: Written,
    /// The time of last access, if any read will move that.
    read: Option<Timespec>,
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
    call.place().map_or_else(|| path_of(call.int(0)), |place| call.path(place.argument).into())
}

fn last_read(file: RawFd) -> Option<Timespec> {
    regrow_nfs::refresh_at(borrow(file), b"").ok()?;
    let status = rustix::fs::fstat(borrow(file)).ok()?;
    Some(Timespec { tv_sec: status.st_atime, tv_nsec: status.st_atime_nsec as i64 })
}

/// The same if any read will move it. NFS's server keeps it, but the clients of other file servers need not report their reads.
/// A mapping reports only that it was made. Nor does a file system that can share blocks between files count such a copy as a read.
fn last_read_if_shown(file: RawFd) -> Option<Timespec> {
    let is_mapped = || rustix::fs::fstat(borrow(file)).map(|it| is_mapped_anywhere((it.st_dev, it.st_ino)));
    match regrow_undo::identity::system_of(borrow(file)).ok()? {
        libc::NFS_SUPER_MAGIC => last_read(file),
        libc::EXT4_SUPER_MAGIC | libc::TMPFS_MAGIC if is_mapped() == Ok(false) => {
            last_read(file).filter(|it| it.tv_nsec != 0)
        }
        _ => None,
    }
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
    let flags = call.open_flags();
    if flags.is_some_and(|flags| flags & (O_CREAT | O_TRUNC) == 0) {
        return;
    }
    let (log, thread) = (helpers_log(board), thread_id());
    let name = format!("{}{thread}", helpers_prefix(board)).into_bytes();
    let _ = patiently(|_| log.write(log.open(&name, OFlags::TRUNC)?, &name_in(call)));
    lease::await_on(board);
    let _ = patiently(|_| rustix::fs::unlink(log.path(&name)));
}

/// Comes before each call by any process of the job.
pub fn note_unseen_reads(call: Syscall) {
    let flags = match call.op() {
        Op::Control { command: F_SETFL, .. } => Some(call.int(2)),
        _ => call.open_flags(),
    };
    if flags.is_some_and(|flags| flags & O_NOATIME != 0)
        && let Some(board) = role::find_board()
    {
        let _ = patiently(|_| Log::of_rank(&board).open(UNSEEN_READS, OFlags::empty()));
    }
}

impl Session<'_> {
    /// Live: makes a call that changes what is claimed.
    pub(crate) fn execute_change(&mut self, call: Syscall, claims: &[Claim]) -> Returned {
        if self.files.remade.is_due {
            self.note_remade(claims.to_vec(), name_in(call));
        }
        let is_changed = |it: &Watched| {
            claims.iter().any(|claim| [it.at.key(), key(&(it.at.id, TIMES))].contains(&claim.key))
        };
        self.files.remade.watched.retain(|it| !is_changed(it));
        let board = Role::Rank.board();
        match super::inventory::Election::of(&board, call) {
            Some(election) => election.hold(&board, self.recorder.cut(), self.files.remade.is_due),
            None => self.execute_write(call, claims),
        }
    }

    /// The same for a write at a known offset, which the caller reports to [`Session::follow_write`].
    pub(super) fn execute_write(&mut self, call: Syscall, claims: &[Claim]) -> Returned {
        let result = self.execute_leased(call);
        if result >= 0 && self.recorder.lease_end().is_some_and(|end| clock() >= end) {
            let entry = frame(&(self.files.remade.own.incarnation, claims));
            self.in_job_directory(|log| log.write(log.open(&list_name(log.rank), OFlags::APPEND)?, &entry));
        }
        result
    }

    pub(super) fn follow_write(&mut self, fd: RawFd, start: u64, bytes: &[u8]) {
        let files = &mut self.files;
        let id = files.table[fd].found.at.id;
        files.remade.watched.retain_mut(|it| {
            let (first, end) = (start.max(it.span.start), it.span.end.min(start + bytes.len() as u64));
            if it.at.id != id || first >= end {
                return true;
            }
            it.later.hold_back(0, first, &bytes[(first - start) as usize..(end - start) as usize]);
            it.later.held().map(|(_, bytes)| bytes.len().max(1024)).sum::<usize>() <= MOST_KEPT
        });
    }

    /// Call before the change is made again. This incarnation may fail too before any checkpoint remembers that.
    pub(super) fn note_remade(&mut self, claims: Vec<Claim>, name: Vec<u8>) {
        self.add_note(Note::Remade(self.files.remade.own, claims, name));
    }

    fn add_note(&mut self, note: Note) {
        self.in_job_directory(|log| {
            log.write(log.open(&notes_name(log.rank), OFlags::APPEND)?, &frame(&note))
        });
        self.files.remade.notes.push(note);
    }

    /// The writes of a run that began at `since` have just been made again. All of them lie within `span`.
    pub(super) fn watch_remade(&mut self, fd: RawFd, span: Range<u64>, since: Tick) {
        let at = self.files.table[fd].found.at.clone();
        let read = at.host.and_then(|_| last_read_if_shown(fd));
        read.inspect(|_| sleep(JIFFY));
        let watched = Watched { at, span, since, cut: self.recorder.cut(), later: Written::default(), read };
        self.files.remade.watched.push(watched);
    }

    /// Replay has ended within a run that began at `since`, and still holds back its writes.
    pub(super) fn doubt_writes(&mut self, fd: RawFd, since: Tick) {
        let files = &mut self.files;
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
        for mut doubted in std::mem::take(&mut self.files.remade.doubted) {
            let pieces = Vec::from_iter(doubted.pieces.iter().filter(|it| it.old != it.new));
            if !pieces.is_empty() {
                let now = self.new_tick();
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
            self.files.remade.doubted.push(doubted);
        }
    }

    fn open_to_compare(&mut self, at: &mut Location) -> Option<OwnedFd> {
        // In replay the file may be ahead of the rank, or behind it. And to close the file would drop such a lock.
        let is_in_replay = self.files.run.is_in_doubt || self.recorder.is_replaying_receipts();
        (!is_in_replay && !self.has_process_lock(at)).then_some(())?;
        // The writes to a copy that a resume has made are not followed.
        let found = at.follow(BRIEF).filter(|it| FileId::of(it.as_fd()).is_ok_and(|id| id == at.id))?;
        // A move of the time of last access would keep `mend` from its proof.
        let open = |flags| reopen(found.as_raw_fd(), flags);
        open(OFlags::NOATIME).or_else(|_| open(OFlags::RDONLY)).ok().filter(|file| refresh(file).is_ok())
    }

    /// Call as a later incarnation begins.
    pub(super) fn note_late_calls(&mut self, incarnation: u32) {
        let own = Maker { incarnation, known: self.in_job_directory(read_list).len() };
        let notes = self.in_job_directory(|log| log.read(&notes_name(log.rank), u64::MAX));
        let notes = frames(&mut notes.unwrap_or_default().0);
        let remade = &mut self.files.remade;
        remade.forget_incarnation();
        (remade.own, remade.notes) = (own, notes);
        self.load_calls_in_flight();
        if self.files.leg.is_new {
            self.note_calls_of_last_leg();
        }
    }

    /// Call before a capture, and before the program ends.
    pub fn require_no_late_call(&mut self, is_ending: bool) {
        // A rank that uses no files must not wait for their server at each capture.
        if self.files.remade.own.incarnation > 0 && (is_ending || self.files.has_had_helpers) {
            self.require_no_late_helper();
        }
        self.review_calls_in_flight(is_ending);
        if !self.files.remade.notes.is_empty() {
            self.settle_late_calls();
        }
        self.require_no_old_bytes();
    }

    fn settle_late_calls(&mut self) {
        let list = self.in_job_directory(read_list);
        let (mut settled, mut suspects) = (0, Vec::new());
        let (notes, mut lates) = (&self.files.remade.notes, Vec::new());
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
            if by + 1 != self.files.remade.own.incarnation || self.undo_harm(late).is_none() {
                self.halt_for_late_call(name);
            }
        }
        // On a file server, a write that has returned may still be in a cache.
        let has_landed = self.files.remade.watched.iter().all(|it| it.at.host.is_some());
        if !suspects.is_empty() && has_landed {
            self.add_note(Note::Settled(list.len()));
        }
    }

    fn require_no_late_helper(&mut self) {
        let board = Role::Rank.board();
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

    /// A late write has put there what the file held once this incarnation had made that again. If only this rank has
    /// written those bytes since, and nobody has read the file, it is enough to write its latest ones once more.
    fn undo_harm(&mut self, late: &Claim) -> Option<()> {
        let covers = |it: &Watched| {
            it.at.key() == late.key && it.span.start <= late.range.start && late.range.end <= it.span.end
        };
        let index = self.files.remade.watched.iter().position(covers)?;
        let watched = &self.files.remade.watched[index];
        let Watched { since, cut, read, .. } = *watched;
        let (at, range) = (watched.at.clone(), &late.range);
        let lost = watched
            .later
            .held()
            .filter(|(start, it)| *start < range.end && range.start < start + it.len() as u64);
        let lost = Vec::from_iter(lost.map(|(start, bytes)| {
            let (first, end) = (start.max(range.start), range.end.min(start + bytes.len() as u64));
            (first, bytes[(first - start) as usize..(end - start) as usize].to_vec())
        }));
        let (now, mut concerned) = (self.new_tick(), vec![late.clone()]);
        if !lost.is_empty() {
            concerned.push(Claim::whole(key(&(at.id, TIMES)), Action::Write));
            // The records of a later archive may have kept the wrong bytes.
            self.recorder.await_lease();
            (self.recorder.cut() == cut && self.is_left_alone(&concerned, since)).then_some(())?;
            let file = reopen(at.find(THOROUGH)?.as_raw_fd(), OFlags::RDWR).ok()?;
            self.files.remade.watched[index].read = Some(self.mend(&file, late, &lost, read?)?);
            drop(file);
            self.locked_files().into_iter().for_each(|fd| self.renew_locks(fd));
        }
        self.is_left_alone(&concerned, since).then_some(())?;
        self.files.remade.watched[index].since = now;
        Some(())
    }

    /// Gives the time of last access afterwards, if it is proved that nobody has read the file since that was `read`.
    fn mend(
        &mut self,
        file: &OwnedFd,
        late: &Claim,
        lost: &[(u64, Vec<u8>)],
        read: Timespec,
    ) -> Option<Timespec> {
        let fd = file.as_raw_fd();
        for (start, bytes) in lost {
            let args = [fd as usize, bytes.as_ptr() as usize, bytes.len(), *start as usize, 0, 0];
            let result =
                self.execute_write(Syscall { number: SYS_pwrite64, args }, std::slice::from_ref(late));
            (result == bytes.len() as i64).then_some(())?;
        }
        rustix::fs::fsync(file).ok()?;
        let is_unread =
            last_read(fd) == Some(read) && self.in_job_directory(|log| log.read(UNSEEN_READS, 0)).is_none();
        // This shows that the file system does move it.
        rustix::io::pread(file, &mut [0][..], late.range.start).ok()?;
        sleep(JIFFY);
        last_read(fd).filter(|&now| is_unread && now != read)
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
