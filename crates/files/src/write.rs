//! Writes at a known offset. They come in *runs*, each of which is announced and claimed as one change.
//!
//! A write that the kernel has accepted may still die with the machine, in its cache. So before a rank communicates,
//! or changes anything else, it *settles* the run: it syncs what it has written, and makes a receipt of that. Replay
//! drops the writes that were settled.
//!
//! A write that succeeds has no receipt of its result, so a successor does not know how far the last run got. It holds
//! back that run's writes until it needs a new receipt, since its predecessor cannot have got beyond that. Then it
//! makes those that are not in the files, unless another rank has written there since the run began.
//!
//! The successor must also prove that its predecessor wrote nothing else. A write that continues at the end of a file
//! is its own evidence: before it there was nothing. Any other is preceded by its digest, in a receipt or in `overwrites`.
//!
//! A file server's client may drop writes in an outage. So a live rank holds those too, until they are synced.

use super::claims::{Action, Claim, Stage, Tick, key};
use super::late::effects;
use super::location::{refresh, reopen};
use super::mapped_words::{BusyWords, MappedWords};
use super::table::{Kind, State, is_listed};
use crate::session::{Layer, Question, Session};
use regrow_protocol::crc;
use regrow_protocol::rank::Recalled;
use regrow_shm::{WRITES_MADE_AT, clock};
use regrow_sys::limits::{is_too_long, lift_limits, repeat_signal};
use regrow_sys::{Returned, Role, Syscall, borrow, failure, returned};
use regrow_undo::identity::{true_size, true_size_where};
use rustix::fs::OFlags;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

/// Replay holds a run in memory, so a rank settles after this many bytes.
const MOST_UNSETTLED: u64 = 64 << 20;
/// More than a run has writes.
const POSITIONS: u64 = 2 * MOST_UNSETTLED;
/// A wide claim gives way to one on what was written, once it is this old or there are so many ranges.
const MOST_UNPUBLISHED: (Duration, usize) = (Duration::from_millis(100), 4096);

/// The position of a write, and the digest of its run up to there.
pub type Progress = [u64; 2];

#[derive(Default)]
pub struct Run {
    /// When it was announced. `None` if the rank has settled.
    pub since: Option<Tick>,
    /// An earlier incarnation announced it.
    pub is_in_doubt: bool,
    /// When its files were claimed, if they are now.
    claimed: Option<Duration>,
    len: u64,
    digest: u64,
    /// Numbers the latest write, from a multiple of [`POSITIONS`] that stands for the run.
    position: u64,
    /// The last write that an earlier incarnation is known to have made on this machine, whose cache has not been lost.
    /// With it goes the digest of the run so far.
    pub made_here: Progress,
    /// Where this incarnation leaves the same for its successor.
    on_board: BusyWords,
    pub overwrites: super::overwrites::Overwrites,
    /// In doubt: the writes that no receipt shows to have returned, in order.
    unanswered: Vec<(RawFd, Range<u64>)>,
}

impl Run {
    fn progress(&self) -> Progress {
        [self.position, self.digest]
    }

    fn note_made(&mut self) {
        let (board, progress) = (Role::Rank.board(), self.progress());
        if !self.on_board.store(progress, || MappedWords::of(board.0, WRITES_MADE_AT as usize)) {
            board.set_writes_made(progress);
        }
    }

    /// Before a capture.
    pub fn unmap(&mut self) {
        (self.on_board, self.overwrites.in_file) = Default::default();
    }

    fn digest_with(&self, start: u64, bytes: &[u8]) -> u64 {
        crc(crc(self.digest, &start.to_le_bytes()), bytes)
    }

    pub fn has(&self, position: u64) -> bool {
        position / POSITIONS == self.id()
    }

    pub fn id(&self) -> u64 {
        self.position / POSITIONS
    }

    /// Of the latest write.
    fn was_made_here(&self) -> bool {
        self.has(self.made_here[0]) && self.position <= self.made_here[0]
    }

    fn trails_predecessor(&self) -> bool {
        self.was_made_here() && self.position != self.made_here[0] || self.overwrites.has_other()
    }

    pub fn note_restore(&mut self) {
        (self.is_in_doubt, self.overwrites.has_looked) = (self.since.is_some(), false);
    }

    /// The new leg's clock starts again.
    pub fn enter_leg(&mut self) {
        (self.since, self.overwrites.keeper) = (self.since.map(|_| 0), None);
    }
}

/// What a run has done to one file.
#[derive(Default)]
pub struct Written {
    /// Other ranks' earlier changes to the file are before this, or before the run.
    since: Tick,
    /// Contains all of `unpublished`.
    claimed: Range<u64>,
    unpublished: Vec<Range<u64>>,
    /// What has been written without a digest in a receipt. It starts where the file ended at the latest such receipt.
    extension: Option<Range<u64>>,
    /// Those digests go in the job directory, after the first.
    has_keeper: bool,
    /// By their offsets, each with its position in the run. They do not overlap. Live, they are the writes to a file
    /// server that have not been synced.
    held_back: BTreeMap<u64, (u64, Vec<u8>)>,
    /// It has been written in this run, and those writes are no longer held.
    has_forgotten: bool,
    /// The run was in doubt at the latest capture, and others had changed the file beyond its start.
    has_company: bool,
    /// That was in an earlier leg.
    is_unexplained: bool,
}

impl Written {
    pub(super) fn held(&self) -> impl DoubleEndedIterator<Item = (u64, &[u8])> {
        self.held_back.iter().map(|(&start, (_, bytes))| (start, &bytes[..]))
    }

    /// Those of them that were made last.
    pub(super) fn latest(&self, count: usize) -> impl Iterator<Item = (u64, &[u8])> {
        let mut all = Vec::from_iter(&self.held_back);
        all.sort_by_key(|(_, (position, _))| *position);
        all.into_iter().rev().take(count).map(|(&start, (_, bytes))| (start, &bytes[..]))
    }

    /// Those from that position on, joined where they touch.
    fn stretches_from(&self, first: u64) -> Vec<(u64, Vec<u8>)> {
        let mut all = Vec::<(u64, Vec<u8>)>::new();
        for (&start, (_, bytes)) in self.held_back.iter().filter(|(_, (position, _))| *position >= first) {
            match all.last_mut() {
                Some((last, joined)) if *last + joined.len() as u64 == start => joined.extend(bytes),
                _ => all.push((start, bytes.clone())),
            }
        }
        all
    }

    /// From the first of those to the last.
    fn span(&self) -> Option<Range<u64>> {
        let (last, bytes) = self.held().next_back()?;
        Some(self.held().next()?.0..last + bytes.len() as u64)
    }

    pub(super) fn hold_back(&mut self, position: u64, start: u64, bytes: &[u8]) {
        self.supersede(start..start + bytes.len() as u64);
        self.held_back.insert(start, (position, bytes.to_vec()));
    }

    /// Drops what is held of a range that has been written again, since to make that would undo the later write.
    fn supersede(&mut self, range: Range<u64>) {
        for edge in [range.start, range.end] {
            if let Some((&first, (made, earlier))) = self.held_back.range_mut(..edge).next_back()
                && first + earlier.len() as u64 > edge
            {
                let rest = (*made, earlier.split_off((edge - first) as usize));
                self.held_back.insert(edge, rest);
            }
        }
        self.held_back.extract_if(range, |_, _| true).for_each(drop);
    }

    /// The first place where the file has more than it had at the latest digest, and than replay has written since. If
    /// no other rank has been there, an earlier incarnation wrote that. What is lost with a machine reads as zeroes.
    fn surplus(&self, file: Option<&OwnedFd>, size: u64) -> Option<Range<u64>> {
        const PIECE: u64 = 1 << 20;
        let extension = self.extension.clone()?;
        let first_other = |start: u64, own: &[u8]| {
            let mut held = vec![0; own.len()];
            let len = rustix::io::pread(file?, &mut held[..], start).ok()?;
            let index = held[..len].iter().zip(own).position(|(&held, &own)| held != 0 && held != own)?;
            Some(start + index as u64..start + index as u64 + 1)
        };
        let zeroes = vec![0; PIECE as usize];
        // Anything further on that has only zeroes before it shows in the file's length.
        let mut beyond = (extension.end..size.min(extension.end + MOST_UNSETTLED)).step_by(PIECE as usize);
        (self.held_back.range(extension.start..).find_map(|(&start, (_, own))| first_other(start, own)))
            .or_else(|| beyond.find_map(|start| first_other(start, &zeroes)))
            // A change of length claims what follows the new end.
            .or_else(|| (size > extension.end).then(|| size - 1..size + 1))
    }

    /// The claims of the last leg are not read in this one.
    pub(super) fn enter_leg(&mut self) {
        (self.since, self.is_unexplained) = (0, self.is_unexplained || self.has_company);
    }

    fn note(&mut self, range: Range<u64>) {
        let ranges = &mut self.unpublished;
        match ranges.last_mut() {
            Some(last) if (last.start..=last.end).contains(&range.start) => {
                last.end = last.end.max(range.end)
            }
            _ => ranges.push(range),
        }
    }
}

impl super::Files {
    /// To the kernel a System V segment is a file, and its id is that file's inode.
    pub(crate) fn note_unannounced_segment(&mut self, id: u64) {
        self.unannounced.push((0, id));
    }
}

impl Session<'_> {
    /// Call before the rank sends, receives or waits: it may tell another rank how far it has come, or be told.
    pub fn prepare_to_communicate(&mut self) {
        self.files.unannounced.clear();
        self.disclose_segments();
        self.check_early_mappings();
        self.settle();
        if !self.recorder.is_replaying_receipts() {
            self.attach();
        }
    }

    /// `appends` overrides the file's own flag.
    pub(super) fn write(
        &mut self,
        fd: RawFd,
        bytes: &[u8],
        at: Option<u64>,
        appends: Option<bool>,
    ) -> Returned {
        self.disclose_segments();
        let has_flag = self.files.table[fd].found.flags & libc::O_APPEND != 0;
        if at.is_none() || appends.unwrap_or(has_flag) {
            self.follow_offset(fd);
        }
        let file = &self.files.table[fd];
        let flag = appends.filter(|&appends| appends != has_flag);
        let question = Question::about(libc::SYS_write, fd as usize);
        if file.state == State::Scratch {
            let result = write_with(Syscall::execute, fd, bytes, at, flag);
            self.halt_if_outage(fd, result);
            return result;
        } else if !file.is_writable() {
            return failure(libc::EBADF);
        } else if bytes.is_empty() {
            return 0;
        } else if file.is_copy {
            self.halt_for_copy(fd);
        } else if file.found.kind == Kind::Generated {
            return self.remember(question, |_| write_with(Syscall::execute, fd, bytes, at, flag));
        } else if appends.unwrap_or(has_flag) {
            return self.append(fd, bytes, at.is_none());
        }
        let (start, inode) = (at.unwrap_or(file.found.offset), file.found.shown);
        // Writes are held back description by description, so those of two must not overlap.
        let table = &self.files.table;
        if file.written.is_none()
            && !table.select(|it| it.written.is_some() && it.found.shown == inode).is_empty()
        {
            self.settle();
        }
        // Each step of a run's first write would lift them anew.
        let _lifted = self.files.run.since.is_none().then(lift_limits);
        if self.files.run.since.is_none() {
            let intent = self.intend(question, |session| session.read_tick());
            let files = &mut self.files;
            (files.run.since, files.run.is_in_doubt) = (Some(intent.before), intent.in_doubt);
            files.last_live = intent.before;
            files.run.position = key(&(intent.before, self.recorder.position().0)) / POSITIONS * POSITIONS;
            files.is_detached |= intent.in_doubt;
        }
        let digest = self.vouch_for_write(fd, start, bytes);
        let recalled = self.recorder.recall();
        // Such a write has a receipt, so a predecessor cannot have got beyond it.
        if self.files.run.is_in_doubt
            && matches!(recalled, Recalled::Live)
            && is_too_long(start + bytes.len() as u64)
        {
            self.attach();
        }
        let mut has_arrived = false;
        let result = match recalled {
            Recalled::Live if !self.files.run.is_in_doubt => {
                self.look_before_writing(fd, start..start + bytes.len() as u64);
                self.claim_for_writing(fd, start..start + bytes.len() as u64);
                let turn = self.await_lease_in_turn(fd, start..start + bytes.len() as u64, at.is_none());
                let write = |session: &mut Self| session.write_leased(fd, bytes, at, flag);
                let result = self.write_despite_outage(fd, start..start + bytes.len() as u64, write);
                drop(turn);
                // On NFS the receipt tells a successor that this write is no longer on its way, so it must not be sent again.
                has_arrived = self.is_uncached(fd);
                if result == bytes.len() as i64 && !has_arrived {
                    self.recorder.pass();
                } else {
                    self.recorder.note(Some(question.encode(&result, &[])));
                }
                result
            }
            Recalled::Live => {
                self.recorder.pass();
                if self.files.table[fd].found.at.host.is_none() {
                    self.files.run.unanswered.push((fd, start..start + bytes.len() as u64));
                }
                bytes.len() as i64
            }
            Recalled::Missed => bytes.len() as i64,
            Recalled::Found(outcome) => {
                let result = question.decode(&outcome, &mut []).unwrap_or_else(|| self.stray());
                repeat_signal(result, start + 1);
                result
            }
        };

        let Ok(len @ 1..) = usize::try_from(result) else { return result };
        let files = &mut self.files;
        let (file, run, end) = (&mut files.table[fd], &mut files.run, start + len as u64);
        files.windows.note_write(inode, end);
        files.rewritten_blocks.note_write(inode, start, &bytes[..len]);
        files.remade.note_write(file.found.at.id, start, &bytes[..len]);
        files.carried.note_write(&file.found.at, start, &bytes[..len]);
        let written = file.written.get_or_insert_default();
        written.note(start..end);
        if let Some(extension) = written.extension.as_mut().filter(|extension| extension.end == start) {
            extension.end = end;
        }
        let ranges = written.unpublished.len();
        run.position += 1;
        // A file server's client may have dropped it even here, and told only the predecessor.
        let may_be_lost = file.found.at.host.is_none() || run.is_in_doubt && !run.was_made_here();
        if may_be_lost && !has_arrived {
            written.hold_back(run.position, start, &bytes[..len]);
        } else if !written.held_back.is_empty() {
            // A checkpoint that was taken in doubt has brought those.
            written.supersede(start..end);
        }
        if at.is_none() {
            file.found.offset = end;
        }
        run.digest =
            digest.filter(|_| len == bytes.len()).unwrap_or_else(|| run.digest_with(start, &bytes[..len]));
        run.len += len as u64;
        if !run.is_in_doubt && len == bytes.len() {
            run.note_made();
        } else if run.is_in_doubt && run.position == run.made_here[0] && run.progress() != run.made_here {
            self.halt_for_other_bytes(fd);
        }
        // The program may read this through a mapping, so it must not be held back.
        if run.len >= MOST_UNSETTLED || files.mappings.values().any(|mapping| mapping.is_of(inode)) {
            self.settle();
        } else if ranges >= MOST_UNPUBLISHED.1 {
            self.publish_writes();
        }
        result
    }

    /// Gives or checks the digest that precedes a write, and returns it, unless that only extends the file.
    fn vouch_for_write(&mut self, fd: RawFd, start: u64, bytes: &[u8]) -> Option<u64> {
        let files = &mut self.files;
        let written = files.table[fd].written.get_or_insert_default();
        let (end, has_keeper) = (written.extension.as_ref().map(|it| it.end), written.has_keeper);
        // A successor needs a new receipt when another thread comes first, and must then know how far this one wrote.
        let known_end = end.filter(|_| !files.turns.are_short());
        let recalled = self.recorder.recall();
        if known_end == Some(start) && !matches!(recalled, Recalled::Found(_)) {
            matches!(recalled, Recalled::Live).then(|| self.recorder.pass());
            return None;
        }
        let digest = files.run.digest_with(start, bytes);
        let question = Question::about(libc::SYS_pwrite64, fd as usize);
        let write = [files.run.position + 1, digest];
        let (since, size, keeper) = match (recalled, known_end) {
            (Recalled::Live, Some(end)) if has_keeper => {
                self.vouch_in_job_directory(fd, write);
                self.recorder.pass();
                (0, end, None)
            }
            (Recalled::Missed, Some(end)) if has_keeper => (0, end, None),
            (Recalled::Missed, _) => self.halt_for_other_bytes(fd),
            (Recalled::Live, _) => {
                let _lifted = lift_limits();
                self.attach();
                self.require(fd);
                let since = if end.is_none() { self.tick_for_file(fd) } else { 0 };
                // A size that is too small can only make a successor halt, so the file server is asked once in a run.
                let is_remote = self.files.table[fd].found.at.host.is_none();
                let size = end.unwrap_or_else(|| true_size_where(borrow(fd), is_remote).unwrap_or(0));
                let answer = (since, size, self.keeper_for(fd));
                self.recorder.note(Some(question.encode(&(digest, answer), &[])));
                answer
            }
            (Recalled::Found(outcome), _) => match question.decode::<(u64, _)>(&outcome, &mut []) {
                Some((recorded, answer)) if recorded == digest => answer,
                Some(_) => self.halt_for_other_bytes(fd),
                None => self.stray(),
            },
        };
        let files = &mut self.files;
        let (written, overwrites) =
            (files.table[fd].written.get_or_insert_default(), &mut files.run.overwrites);
        let end = size.max(start + bytes.len() as u64);
        written.extension = Some(end..end);
        (written.since, written.has_keeper) = (written.since.max(since), has_keeper || keeper.is_some());
        (overwrites.keeper, overwrites.latest) = (keeper.or(overwrites.keeper), write);
        Some(digest)
    }

    /// Live, before the run's first write to `fd`: its [`Written::since`].
    fn tick_for_file(&mut self, fd: RawFd) -> Tick {
        let files = &self.files;
        // Nothing can have ordered another rank's change before this one.
        if files.unannounced.contains(&files.table[fd].found.shown) && self.locked_files().is_empty() {
            return 0;
        }
        self.tick_as_guest(&[Claim::whole(self.key_of(fd), Action::Write)]).unwrap_or(0)
    }

    fn since_for(&self, fd: RawFd) -> Tick {
        let files = &self.files;
        files.run.since.max(files.table[fd].written.as_ref().map(|it| it.since)).unwrap_or(0)
    }

    pub(super) fn halt_for_other_bytes(&mut self, fd: RawFd) -> ! {
        let name = self.files.table[fd].name();
        self.diverge(&format!("what it wrote to {name} differs from the first time"))
    }

    /// Writes all of `bytes` as if the program had, be `fd` a file or not.
    pub fn write_for_program(&mut self, fd: RawFd, mut bytes: &[u8]) {
        if crate::pipes::is_copied_to_logs(fd) {
            self.write_logs(bytes);
        }
        while !bytes.is_empty() {
            let result = match is_listed(fd) {
                true => self.write(fd, bytes, None, None),
                false => returned(rustix::io::write(borrow(fd), bytes)),
            };
            match result {
                1.. => bytes = &bytes[result as usize..],
                _ if result == failure(libc::EINTR) => {}
                _ => return,
            }
        }
    }

    fn written_files(&self) -> Vec<RawFd> {
        self.files.table.select(|file| file.written.is_some())
    }

    /// A claim that has to be widened is doubled, so that a long run needs few.
    fn claim_for_writing(&mut self, fd: RawFd, range: Range<u64>) {
        self.require(fd);
        if self.files.table[fd].written.as_ref().is_none_or(|it| it.claimed.is_empty()) {
            let _lifted = lift_limits();
            self.require_no_intruder_in(fd);
        }
        let claimed = &mut self.files.table[fd].written.get_or_insert_default().claimed;
        if claimed.start <= range.start && range.end <= claimed.end {
            return;
        }
        let len = claimed.end - claimed.start;
        *claimed = match len {
            0 => range,
            _ if range.start < claimed.start => range.start.saturating_sub(len)..claimed.end.max(range.end),
            _ => claimed.start..range.end.saturating_add(len),
        };
        let files = self.written_files().into_iter().map(|fd| &self.files.table[fd]);
        let claims = files.filter_map(|file| {
            Some(Claim {
                key: file.found.at.key(),
                range: file.written.as_ref()?.claimed.clone(),
                action: Action::Write,
            })
        });
        let claims = claims.collect();
        self.recorder.await_lease();
        self.choose_subject();
        self.claim(Stage::Begun, claims, None);
        self.files.run.claimed.get_or_insert_with(clock);
        self.list_before_change(fd);
    }

    fn choose_subject(&mut self) {
        let (written, files) = (self.written_files(), &mut self.files);
        let at = written.into_iter().map(|fd| &files.table[fd].found.at).min_by_key(|at| at.host.is_some());
        files.claims.subject = at.cloned().unwrap_or_default();
    }

    fn unpublished_claims(&self) -> Vec<Claim> {
        let files = self.written_files().into_iter().map(|fd| &self.files.table[fd]);
        let claims = files.flat_map(|file| {
            let (key, ranges) = (file.found.at.key(), file.written.iter().flat_map(|it| &it.unpublished));
            ranges.map(move |range| Claim { key, range: range.clone(), action: Action::Write })
        });
        claims.collect()
    }

    /// Ends the wide claim, if there is one. Timing may decide when, so this makes no receipt.
    pub(super) fn publish_writes(&mut self) {
        if self.files.run.claimed.take().is_some() {
            self.claim(Stage::Ended, self.unpublished_claims(), Some((self.files.run.id(), Vec::new())));
            self.files
                .table
                .files()
                .flat_map(|file| &mut file.written)
                .for_each(|it| (it.claimed, it.unpublished) = (0..0, Vec::new()));
        }
    }

    /// A successor of this capture is in doubt only of later writes.
    pub(super) fn renew_run(&mut self) {
        if self.files.run.since.is_some() && !self.files.run.is_in_doubt {
            self.files.run.since = Some(self.read_tick());
            let written = self.files.table.files().flat_map(|file| &mut file.written);
            written.for_each(|written| written.extension = None);
        }
    }

    /// The program may be watching a file for the sign of a rank that in turn is waiting for this one's claim to end.
    pub(crate) fn publish_old_writes(&mut self) {
        if self.files.run.claimed.is_some_and(|claimed| clock() > claimed + MOST_UNPUBLISHED.0) {
            self.store_and_publish_writes();
        }
    }

    /// A file server stamps a file when it gets the bytes. If their claim had ended by then, a rank that has locked
    /// another part would take that stamp for an outsider's (`lock_gaps`).
    pub(super) fn store_and_publish_writes(&mut self) {
        if self.files.run.claimed.is_some() && !self.locked_files().is_empty() {
            self.written_files().into_iter().for_each(|fd| self.sync_run(fd));
        }
        self.publish_writes();
    }

    /// A rank that only writes needs no new receipt, however far it gets. Once it has written more than its files hold,
    /// it is past its predecessor, and a capture makes those writes, so that a job that stops there has them.
    pub(super) fn end_doubt_if_ahead(&mut self) {
        // The next leg will not have the notes of this one.
        if self.files.run.is_in_doubt && !self.recorder.is_replaying_receipts() && self.read_overwrites() {
            self.last_overwrite();
        }
        if self.is_ahead_of_files() {
            // Until then, an earlier incarnation may still be writing.
            self.recorder.await_lease();
            if self.is_ahead_of_files() {
                self.attach();
            }
        }
        if !self.files.run.is_in_doubt {
            return;
        }
        for fd in self.written_files() {
            let (key, written) = (self.key_of(fd), self.files.table[fd].written.as_ref());
            let Some(start) = written.and_then(|it| Some(it.extension.as_ref()?.start)) else { continue };
            let is_alone = self.is_left_alone(
                &[Claim { key, range: start..u64::MAX, action: Action::Write }],
                self.since_for(fd),
            );
            self.files.table[fd].written.get_or_insert_default().has_company = !is_alone;
        }
    }

    fn is_ahead_of_files(&mut self) -> bool {
        let run = &self.files.run;
        let Some(since) = run.since.filter(|_| run.is_in_doubt) else { return false };
        if run.trails_predecessor() || self.recorder.is_replaying_receipts() {
            return false;
        }
        let mut is_ahead = false;
        for fd in self.written_files() {
            let Some((file, size, end)) = self.extended_file(fd) else { continue };
            let Some(size) = size else { return false };
            if size <= end {
                is_ahead |= size < end;
                continue;
            }
            // Another rank has made it longer, or else the predecessor has got further.
            let (written, key) = (self.files.table[fd].written.as_ref(), self.key_of(fd));
            let is_missing = written.and_then(|it| it.held().next_back()).is_some_and(|(start, own)| {
                let mut held = vec![0; own.len()];
                file.as_ref().is_some_and(|file| rustix::io::pread(file, &mut held[..], start).is_ok())
                    && held != own
            });
            let surplus = written.and_then(|it| it.surplus(file.as_ref(), size));
            if let Some(claim) = surplus.map(|range| Claim { key, range, action: Action::Write })
                && self.may_have_changed(&claim, since)
                && self.is_left_alone(&[claim], self.since_for(fd))
            {
                return false;
            }
            is_ahead |= is_missing;
        }
        is_ahead
    }

    /// If the run has extended a file: that, opened for reading, its size if it can be found, and how far the run has got.
    fn extended_file(&self, fd: RawFd) -> Option<(Option<OwnedFd>, Option<u64>, u64)> {
        let file = &self.files.table[fd];
        let end = file.written.as_ref()?.extension.as_ref()?.end;
        let found = file.found.at.find(Duration::ZERO);
        let size = found.as_ref().and_then(|found| true_size(found.as_fd()).ok());
        let opened =
            found.filter(|_| size > Some(end)).and_then(|it| reopen(it.as_raw_fd(), OFlags::RDONLY).ok());
        Some((opened.filter(|it| refresh(it).is_ok()), size, end))
    }

    /// Replay has ended within a run.
    pub(super) fn finish_writes(&mut self) {
        let run = &mut self.files.run;
        let Some(since) = run.since.filter(|_| std::mem::take(&mut run.is_in_doubt)) else { return };
        self.last_overwrite();
        let written = self.written_files();
        if let (true, [fd, ..]) = (self.files.run.trails_predecessor(), &written[..]) {
            self.halt_for_other_bytes(*fd);
        }
        written.iter().for_each(|&fd| self.require(fd));
        // Until then, an earlier incarnation may still be writing.
        self.recorder.await_lease();
        let surplus = written.iter().filter_map(|&fd| {
            let (key, range) = (self.files.table[fd].found.at.key(), self.surplus(fd)?);
            let claim = Claim { key, range, action: Action::Write };
            self.may_have_changed(&claim, since).then_some((fd, claim))
        });
        let surplus: Vec<_> = surplus.collect();
        self.choose_subject();
        self.claim(Stage::Doubted, self.unpublished_claims(), None);
        let spans = Vec::from_iter(written.iter().map(|&fd| self.files.table[fd].written.as_ref()?.span()));
        let in_flight = self.note_write_in_flight();
        written
            .iter()
            .filter(|fd| !in_flight.contains(fd))
            .for_each(|&fd| self.doubt_writes(fd, self.since_for(fd)));
        let missing: Vec<_> = written.iter().map(|&fd| (fd, self.missing_writes(fd))).collect();
        for (fd, missing) in missing.iter().filter(|(_, missing)| !missing.is_empty()) {
            let file = &self.files.table[*fd];
            let (key, doing) = (file.found.at.key(), format!("writing {}", file.name()));
            let claim = |(_, start, bytes): &(u64, u64, Vec<u8>)| Claim {
                key,
                range: *start..start + bytes.len() as u64,
                action: Action::Write,
            };
            let claims: Vec<_> = missing.iter().map(claim).collect();
            if let [rival, ..] =
                &self.rivals(&claims, self.since_for(*fd), file.found.at.host.is_none(), &doing)[..]
            {
                self.halt_for_rival(&doing, rival.rank);
            }
            let range = claims[0].range.start..claims[claims.len() - 1].range.end;
            let name = self.files.table[*fd].found.at.path.clone();
            if !in_flight.contains(fd) {
                self.note_remade(vec![Claim { key, range, action: Action::Write }], name);
            }
        }
        for (fd, claim) in surplus {
            let file = &self.files.table[fd];
            let (is_shared, doing) = (file.found.at.host.is_none(), format!("writing {}", file.name()));
            if self.rivals(&[claim], self.since_for(fd), is_shared, &doing).is_empty() {
                self.halt_for_other_bytes(fd);
            }
        }
        // A lock may guard these writes. All the opening, which would drop it again, is done by now.
        self.retake_locks();
        // Another rank may be waiting for the last of them as a sign that the others are there.
        let mut writes =
            Vec::from_iter(missing.iter().flat_map(|(fd, missing)| missing.iter().map(move |it| (*fd, it))));
        writes.sort_by_key(|&(_, &(position, ..))| position);
        writes.into_iter().for_each(|(fd, (_, start, bytes))| self.write_again(fd, *start, bytes));
        for ((fd, missing), span) in missing.iter().zip(spans) {
            span.filter(|_| !missing.is_empty())
                .into_iter()
                .for_each(|span| self.watch_remade(*fd, span, self.since_for(*fd)));
        }
        self.files.run.claimed = Some(clock());
        self.publish_writes();
        self.files.run.note_made();
    }

    /// Returns the files that a predecessor may yet write to, which are now watched for that.
    fn note_write_in_flight(&mut self) -> Vec<RawFd> {
        let mut writes = self.last_writes_to_nfs();
        let senders = self.in_job_directory(|log| log.unended(log.incarnation));
        // Each write before the latest digest had returned. But a predecessor that was in doubt itself may be making any again.
        let is_any = senders.len() > 1 || senders.iter().any(|it| it.was_in_doubt);
        let first = if is_any { 0 } else { self.files.run.overwrites.latest[0] };
        for fd in self.written_files().into_iter().filter(|&fd| !self.is_uncached(fd)) {
            let written = self.files.table[fd].written.iter();
            writes.extend(
                written.flat_map(|it| it.stretches_from(first)).map(|(start, bytes)| (fd, start, bytes)),
            );
        }
        let watched = writes.into_iter().filter_map(|(fd, start, bytes)| {
            let at = self.files.table[fd].found.at.clone();
            let claim =
                Claim { key: at.key(), range: start..start + bytes.len() as u64, action: Action::Write };
            self.note_call_in_flight(&at, &claim, effects::State::Bytes(start, bytes)).then_some(fd)
        });
        watched.collect()
    }

    /// There each write has arrived before the next is sent. So only the first that is missing, or the one before it, can be on its way.
    fn last_writes_to_nfs(&mut self) -> Vec<(RawFd, u64, Vec<u8>)> {
        let mut last = [None, None];
        for (fd, range) in std::mem::take(&mut self.files.run.unanswered) {
            let held = self.files.table[fd].written.as_ref().and_then(|it| it.held_back.get(&range.start));
            let Some((_, bytes)) = held.filter(|_| self.is_uncached(fd)) else { continue };
            let state = effects::State::Bytes(range.start, bytes.clone());
            let is_there = effects::Effect::new(state.clone(), false).look(borrow(fd)).as_ref() == Ok(&state);
            last = [last[1].take(), Some((fd, range.start, bytes.clone()))];
            if !is_there {
                break;
            }
        }
        last.into_iter().flatten().collect()
    }

    fn surplus(&mut self, fd: RawFd) -> Option<Range<u64>> {
        let files = &self.files;
        let written = files.table[fd].written.as_ref().filter(|it| it.extension.is_some())?;
        // The claims that would explain it have stayed in the last leg.
        if written.is_unexplained {
            return None;
        }
        let file = reopen(fd, OFlags::RDONLY).ok();
        let size = file.as_ref().map_or_else(|| true_size(borrow(fd)), refresh).unwrap_or(u64::MAX - 1);
        written.surplus(file.as_ref(), size)
    }

    /// Of the writes that were held back, the parts that the file does not have, each with its position and offset.
    fn missing_writes(&mut self, fd: RawFd) -> Vec<(u64, u64, Vec<u8>)> {
        let written = self.files.table[fd].written.get_or_insert_default();
        written.has_forgotten = true;
        let file = reopen(fd, OFlags::RDONLY).and_then(|file| refresh(&file).map(|_| file));
        let missing =
            std::mem::take(&mut written.held_back).into_iter().filter_map(|(start, (position, bytes))| {
                let mut held = vec![0; bytes.len()];
                let len = file
                    .as_ref()
                    .map_or(0, |file| rustix::io::pread(file, &mut held[..], start).unwrap_or(0));
                let differs = |&index: &usize| index >= len || held[index] != bytes[index];
                let (first, last) = ((0..bytes.len()).find(differs)?, (0..bytes.len()).rfind(differs)?);
                Some((position, start + first as u64, bytes[first..=last].to_vec()))
            });
        missing.collect()
    }

    pub(super) fn write_leased(
        &mut self,
        fd: RawFd,
        bytes: &[u8],
        at: Option<u64>,
        appends: Option<bool>,
    ) -> Returned {
        let found = &self.files.table[fd].found;
        let start = at.unwrap_or(found.offset);
        let is_append = appends.unwrap_or(found.flags & libc::O_APPEND != 0);
        let range = if is_append { 0..u64::MAX } else { start..start + bytes.len() as u64 };
        let claims = [Claim { key: found.at.key(), range, action: Action::Write }];
        let write = |session: &mut Self| {
            let execute = if is_append { Self::execute_change } else { Self::execute_write };
            write_with(|call| execute(session, call, &claims), fd, bytes, at, appends)
        };
        let result = match self.is_uncached(fd) {
            true => self.write_uncached(fd, is_append, write).unwrap_or_else(|errno| returned(Err(errno))),
            false => write(self),
        };
        if !is_append {
            self.follow_write(fd, start, &bytes[..result.max(0) as usize]);
        }
        result
    }

    fn write_again(&mut self, fd: RawFd, mut start: u64, mut rest: &[u8]) {
        let file = &self.files.table[fd];
        let (appends, name) = ((file.found.flags & libc::O_APPEND != 0).then_some(false), file.name());
        while !rest.is_empty() {
            self.await_lease_to_write(fd, start..start + rest.len() as u64);
            let result = self.write_leased(fd, rest, Some(start), appends);
            let Ok(len) = usize::try_from(result) else {
                let error = std::io::Error::from_raw_os_error(-result as i32);
                self.recorder.halt(format!("what it wrote to {name} cannot be written again: {error}"))
            };
            (start, rest) = (start + len as u64, &rest[len..]);
        }
    }

    /// Live: a failed sync may have dropped any write since the last one that succeeded, and a second would not say so.
    /// Nor would reading, which a cache may answer. So they are all made again, by the rule for a successor's.
    pub(super) fn store_again(&mut self, fd: RawFd, errno: Errno) {
        let (files, may_change_unasked) = (&self.files, self.files.may_change_unasked(self.helpers));
        let file = &files.table[fd];
        let is_held = !may_change_unasked && !file.written.as_ref().is_some_and(|it| it.has_forgotten);
        if !self.is_outage_of(fd, errno) || !is_held {
            self.halt_unstored(fd, errno);
        }
        let mut writes = Vec::from_iter(
            file.written
                .iter()
                .flat_map(|it| &it.held_back)
                .map(|(&start, (position, bytes))| (*position, start..start + bytes.len() as u64)),
        );
        writes.sort_by_key(|&(position, _)| position);
        let (key, name, since) = (file.found.at.key(), file.name(), self.since_for(fd));
        let appends = (file.found.flags & libc::O_APPEND != 0).then_some(false);
        let claims = Vec::from_iter(writes.iter().map(|(_, range)| Claim {
            key,
            range: range.clone(),
            action: Action::Write,
        }));
        // Others that met the same outage must not wait for this rank, as it will for them. A successor must watch for these.
        if self.files.run.claimed.is_some() || !claims.is_empty() {
            self.choose_subject();
            self.claim(Stage::Doubted, [self.unpublished_claims(), claims.clone()].concat(), None);
            self.files.run.claimed.get_or_insert_with(clock);
        }
        self.wait_out(&format!("store what it wrote to {name}"), |session| {
            rustix::fs::fsync(borrow(fd))?;
            let doing = format!("writing {name}");
            if !claims.is_empty()
                && let [rival, ..] = &session.rivals(&claims, since, true, &doing)[..]
            {
                session.halt_for_rival(&doing, rival.rank);
            }
            for (_, range) in &writes {
                session.await_lease_to_write(fd, range.clone());
                let held = &session.files.table[fd].written.get_or_insert_default().held_back;
                let bytes = held[&range.start].1.clone();
                match session.write_leased(fd, &bytes, Some(range.start), appends) {
                    error @ ..0 => return Err(Errno::from_raw_os_error(-error as i32)),
                    len if len as u64 != range.end - range.start => return Err(Errno::IO),
                    _ => {}
                }
            }
            rustix::fs::fsync(borrow(fd))
        });
        self.publish_writes();
    }

    /// Live: a sync of `fd` has succeeded.
    pub(super) fn note_stored(&mut self, fd: RawFd) {
        let files = &mut self.files;
        if let Some(written) = files.table[fd].written.as_mut().filter(|_| !files.run.is_in_doubt) {
            (written.held_back, written.has_forgotten) = Default::default();
        }
    }

    /// Live. The error of a write may be that of an earlier one, which no sync would then report.
    fn write_despite_outage(
        &mut self,
        fd: RawFd,
        range: Range<u64>,
        write: impl Fn(&mut Self) -> Returned,
    ) -> Returned {
        let result = write(self);
        let Some(errno) = self.outage_in(fd, result).filter(|_| !super::nfs::is_deleted_on_server(fd)) else {
            return result;
        };
        let mut failed = errno;
        self.wait_out(&format!("write {}", self.files.table[fd].name()), |session| {
            session.store_again(fd, failed);
            session.claim_for_writing(fd, range.clone());
            session.await_lease_to_write(fd, range.clone());
            let result = write(session);
            session.outage_in(fd, result).inspect(|&errno| failed = errno).map_or(Ok(result), Err)
        })
    }

    pub fn settle(&mut self) {
        if self.files.run.since.is_none() {
            return;
        }
        let (digest, written) = (self.files.run.digest, self.written_files());
        let recorded = self.remember(Question::about(libc::SYS_sync, 0), |session| {
            written.iter().for_each(|&fd| session.sync_run(fd));
            // A file server stamps a file when it gets the bytes, and the log's stamp must follow that for `locks`.
            if session.files.run.claimed.is_none() && !session.locked_files().is_empty() {
                session.claim(Stage::Ended, Vec::new(), None);
            }
            session.publish_writes();
            digest
        });
        if recorded != digest {
            let names: Vec<_> = written.iter().map(|&fd| self.files.table[fd].name()).collect();
            self.diverge(&format!("what it wrote to {} differs from the first time", names.join(" or ")));
        }
        let run = &mut self.files.run;
        *run = Run { made_here: run.made_here, ..Run::default() };
        for &fd in &written {
            self.put_off_sync(fd);
            self.files.table[fd].written = None;
        }
        self.stamp_copies(written.iter().map(|&fd| self.files.table[fd].found.at.clone()).collect());
        self.files.undo_recorder.iter_mut().for_each(regrow_undo::UndoRecorder::pause);
    }

    /// `bytes` are being printed to what was the pipe to `tee`.
    pub fn write_logs(&mut self, bytes: &[u8]) {
        for log in self.files.logs.clone() {
            self.write_for_program(log, bytes);
        }
    }
}

/// `appends` is given only where it differs from the file's own flag, since old kernels refuse it.
fn write_with(
    execute: impl FnOnce(Syscall) -> Returned,
    fd: RawFd,
    bytes: &[u8],
    at: Option<u64>,
    appends: Option<bool>,
) -> Returned {
    let flag = appends.map_or(0, |appends| if appends { libc::RWF_APPEND } else { libc::RWF_NOAPPEND });
    let part = [bytes.as_ptr() as usize, bytes.len()];
    let (number, [start, len]) = match (at, appends) {
        (Some(_), None) => (libc::SYS_pwrite64, part),
        (None, None) => (libc::SYS_write, part),
        _ => (libc::SYS_pwritev2, [&raw const part as usize, 1]),
    };
    let args = [fd as usize, start, len, at.unwrap_or(u64::MAX) as usize, 0, flag as usize];
    execute(Syscall { number, args })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_write_takes_the_place_of_what_it_covers() {
        let mut written = Written::default();
        for (start, bytes) in [(0, "aaaaaa"), (8, "bbbb"), (2, "cc"), (5, "dddd")] {
            written.hold_back(0, start, bytes.as_bytes());
        }
        let held: Vec<_> =
            written.held_back.iter().map(|(&at, it)| (at, str::from_utf8(&it.1).unwrap())).collect();
        assert_eq!(held, [(0, "aa"), (2, "cc"), (4, "a"), (5, "dddd"), (9, "bbb")]);
    }

    #[test]
    fn a_write_of_a_run_that_another_machines_clock_numbered_vouches_for_no_write_of_this_one() {
        let at = |tick: u64, write: u64| (tick + 1) * 2 * MOST_UNSETTLED + write;
        let is_made =
            |made| Run { position: at(2, 2), made_here: [made, 0], ..Run::default() }.was_made_here();
        assert_eq!([at(2, 1), at(2, 2), at(2, 3), at(50, 1)].map(is_made), [false, true, true, false]);
    }
}
