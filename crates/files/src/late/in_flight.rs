//! The last call of a machine that has frozen, or is cut off from its file server, lands whenever that wakes or the link heals.
//! If only the reply was lost, NFS may make it a second time.
//!
//! ```text
//! JOB/in-flight/n017.7.1f3a    a call that rank 7 may have had under way on n017. It outlasts failures and legs
//! ```
//!
//! The rank's successors look at that file before they change the same part, before each capture and as they end, until its
//! process has provably stopped (`fate`), or the user deletes the record. A write that has landed over later ones is undone if
//! nobody has read the file since. Any other harm halts the job. One that could still be done when the rank ends is left to `ending`.
//! Other ranks do not look, so their changes are left to `company`.

mod appends;
mod company;
mod deleted;
mod ending;
mod fate;

pub use appends::MOST_SOUGHT;
pub use company::note_company;
pub use deleted::Doomed;

use super::effects::{Effect, State};
use super::{BRIEF, last_read, last_read_if_shown, read_list};
use crate::Files;
use crate::claims::{Action, Claim, Log, Origin, Tick, Unended, frames, key};
use crate::file_times::calendar;
use crate::location::{Location, THOROUGH, reopen};
use crate::session::Session;
use appends::Tally;
use fate::Fate;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{join, parent, show};
use regrow_sys::process::sleep;
use regrow_sys::{Role, borrow, doubt};
use regrow_undo::fence::{doubt_about_future, doubt_about_past};
use regrow_undo::identity::FileId;
use rustix::fs::{OFlags, Timespec};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

/// How long a request may trail a later one of the same computer.
const TRAIL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Record {
    by: Unended,
    at: Location,
    claim: Claim,
    state: State,
    /// The leg in which it was found, and the time there.
    found: (u32, Tick),
    /// When a resume found it, which knows nothing of it but its claim.
    resumed: Option<Duration>,
}

pub struct Watch {
    name: String,
    record: Record,
    effect: Effect,
    /// In the place of that, for an append.
    appended: Option<Tally>,
    /// The cut and the file's time of last access, when it was last seen unharmed.
    unread: Option<(u64, Timespec)>,
    /// It has been seen changed, and not by this rank.
    has_company: bool,
    /// It can no longer land, but whether any rank has read it is known only at the end.
    is_over: bool,
}

fn job() -> Vec<u8> {
    parent(&Role::Rank.board().undo()).into()
}

fn claims_of_leg(leg: u32) -> Vec<u8> {
    join(&job(), if leg == 0 { "claims".into() } else { format!("legs/{leg}/claims") }.as_bytes())
}

fn directory() -> Log {
    let mut log = Log::default();
    (log.directory, log.is_remote) = (join(&job(), b"in-flight"), true);
    log
}

fn records(is_wanted: impl Fn(&str) -> bool) -> Result<Vec<Watch>> {
    let (log, mut all) = (directory(), Vec::new());
    for name in log.list(b".")?.into_iter().filter(|name| !name.starts_with('.') && is_wanted(name)) {
        let (bytes, _) = log.read(name.as_bytes(), u64::MAX)?.unwrap_or_default();
        all.extend(postcard::from_bytes(&bytes).map(|record| Watch::new(name, record)));
    }
    Ok(all)
}

fn is_of(rank: u32, name: &str) -> bool {
    name.rsplit('.').nth(1) == Some(&rank.to_string())
}

impl Watch {
    fn new(name: String, mut record: Record) -> Watch {
        let state = match &mut record.state {
            State::Bytes(start, bytes) => State::Bytes(*start, std::mem::take(bytes)),
            state => state.clone(),
        };
        Watch {
            name,
            appended: if let State::Append(start, sought) = &state {
                Some(Tally::new(*start, sought))
            } else {
                None
            },
            effect: Effect::new(state, record.resumed.is_some()),
            record,
            unread: None,
            has_company: false,
            is_over: false,
        }
    }

    pub fn follow_write(&mut self, written: &Claim, bytes: &[u8]) {
        if written.overlaps(&self.record.claim) {
            self.effect.follow_write(written.range.start, bytes);
        }
    }

    pub fn follow_append(&mut self, file: FileId, start: u64, bytes: &[u8]) {
        let tally = self.appended.iter_mut().filter(|_| self.record.at.id == file);
        tally.for_each(|it| it.follow_append(start, bytes));
    }

    pub fn follow_change(&mut self, claims: &[Claim]) {
        let claims = Vec::from_iter(claims.iter().filter(|it| it.overlaps(&self.record.claim)));
        if claims.iter().any(|it| it.action == Action::Write) {
            self.appended.iter_mut().for_each(Tally::follow_other_change);
        }
        if !claims.is_empty() && self.record.resumed.is_none() {
            self.effect.follow_change(&claims, &self.record.claim);
        }
    }

    fn path(&self) -> Vec<u8> {
        match &self.record.state {
            State::Name(name, _) => join(&self.record.at.path, name),
            _ => self.record.at.path.clone(),
        }
    }

    fn fate(&self, log: &mut Log) -> Result<Fate> {
        let Record { by, at, claim, found, resumed, .. } = &self.record;
        let is_this = |(incarnation, late): &(u32, Vec<Claim>)| {
            *incarnation == by.incarnation && late.iter().any(|it| it.overlaps(claim))
        };
        let is_listed_here =
            found.0 == Role::Rank.board().leg() && resumed.is_none() && is_of(log.rank, &self.name);
        if is_listed_here && frames(&mut read_list(log)?).iter().any(is_this) {
            return Ok(Fate::Landed);
        }
        // A record that names no computer is in one machine's copy of the job directory.
        let is_dismissed = || -> Result<bool> {
            Ok(by.origin.host != 0 && directory().read(self.name.as_bytes(), 0)?.is_none())
        };
        match by.fate(at.host.is_some(), *resumed)? {
            Fate::Unheard => is_dismissed().map(|it| if it { Fate::Gone } else { Fate::Unheard }),
            // It may have landed before the reboot, and only the user can rule that out.
            Fate::Gone if self.eludes_looks(log)? => {
                let is_harmless = is_dismissed()? || by.was_gone_by(resumed.unwrap_or_default())?;
                Ok(if is_harmless { Fate::Gone } else { Fate::Returned })
            }
            fate => Ok(fate),
        }
    }

    /// Whether it can have done harm that its file does not show.
    fn eludes_looks(&self, log: &Log) -> Result<bool> {
        let Record { at, state, .. } = &self.record;
        if !self.can_be_fenced() || at.host.is_some() {
            return Ok(*state == State::Opaque);
        }
        let is_spoilt = self.appended.as_ref().is_some_and(Tally::is_spoilt);
        Ok(is_spoilt || at.find(Duration::ZERO).is_none() || self.is_met(log)?)
    }

    fn doubt(&self, fate: Fate) {
        let words = if fate == Fate::Unheard { doubt_about_future } else { doubt_about_past };
        doubt::note(&words(&self.story()));
    }

    fn story(&self) -> String {
        let (path, computer) = (self.path(), show(&self.record.by.origin.computer));
        format!(
            "has a file in danger: {computer} was changing {} when it was lost, and the job has changed that since",
            show(&path)
        )
    }
}

impl Files {
    pub(crate) fn has_call_in_flight(&self, claims: &[Claim]) -> bool {
        self.remade.in_flight.iter().any(|it| claims.iter().any(|claim| claim.overlaps(&it.record.claim)))
    }
}

impl Session<'_> {
    /// Call as a later incarnation begins. The image has the watches from before its capture.
    pub(super) fn load_calls_in_flight(&mut self) {
        let known = Vec::from_iter(self.files.remade.in_flight.iter().map(|it| it.name.clone()));
        let new = self.in_job_directory(|log| {
            records(|name| is_of(log.rank, name) && !known.iter().any(|it| it == name))
        });
        self.files.remade.in_flight.extend(new);
    }

    /// Live, for a change in doubt. Says whether a predecessor may yet make it.
    pub(crate) fn note_call_in_flight(&mut self, at: &Location, claim: &Claim, state: State) -> bool {
        self.note_call_since(None, at, claim, state)
    }

    /// The same where others may have changed those bytes `since` an earlier time.
    pub(crate) fn note_call_since(
        &mut self,
        since: Option<Tick>,
        at: &Location,
        claim: &Claim,
        state: State,
    ) -> bool {
        let mut senders = self.in_job_directory(|log| log.unended(log.incarnation));
        if at.host.is_none()
            && self.lacks_logs()
            && !self.in_job_directory(|log| log.knows(log.incarnation.saturating_sub(1)))
        {
            let origin = Origin { computer: b"a lost machine".into(), ..Origin::default() };
            senders.push(Unended {
                was_in_doubt: false,
                incarnation: u32::MAX,
                origin,
                time: calendar(),
                claims: vec![claim.clone()],
            });
        }
        senders.retain(|by| {
            by.claims.iter().any(|it| it.overlaps(claim))
                && self.in_job_directory(|_| by.may_yet_land(at.host.is_some(), None))
        });
        if senders.is_empty() {
            return false;
        }
        self.files.remade.is_due = false;
        let found = (Role::Rank.board().leg(), since.unwrap_or_else(|| self.new_tick()));
        for by in senders {
            self.watch(Record {
                by,
                at: at.clone(),
                claim: claim.clone(),
                state: state.clone(),
                found,
                resumed: None,
            });
        }
        true
    }

    /// Call in a new leg. A rank that got no successor in the last has left only its claim.
    pub(super) fn note_calls_of_last_leg(&mut self) {
        let mut leg = Log::new((self.files.claims.rank, 0));
        let mut unended = Vec::new();
        for earlier in (0..Role::Rank.board().leg().max(1)).rev() {
            leg.directory = claims_of_leg(earlier);
            unended.extend(self.in_job_directory(|_| leg.unended(u32::MAX)));
            unended.extend(self.in_job_directory(|_| leg.unended_of_helpers()));
            // It has then taken up those of the legs before.
            if self.in_job_directory(|_| leg.parts()).contains_key(&leg.rank) {
                break;
            }
        }
        self.watch_unknown(unended, calendar());
    }

    /// A command that is about to be run again had a change under way. Nothing has been taken back.
    pub(crate) fn note_calls_of_helpers(&mut self) {
        let unended = self.in_job_directory(|log| log.unended_of_helpers());
        self.watch_unknown(unended, Duration::ZERO);
    }

    /// Only their claims are known. What they had done by the time `undone` has been taken back.
    fn watch_unknown(&mut self, unended: Vec<Unended>, undone: Duration) {
        for by in unended {
            let host = by.origin.is_on_own_disk.then_some(by.origin.host);
            let at = Location { path: by.origin.path.clone(), host, ..Location::default() };
            let may_land = self.in_job_directory(|_| by.may_yet_land(host.is_some(), Some(undone)));
            if let Some(claim) = by.claims.first().filter(|_| may_land).cloned() {
                self.watch(Record {
                    by,
                    at,
                    claim,
                    state: State::Opaque,
                    found: (Role::Rank.board().leg(), 0),
                    resumed: Some(undone),
                });
            }
        }
    }

    fn watch(&mut self, record: Record) {
        let (rank, computer) = (self.files.claims.rank, show(&record.by.origin.computer));
        let name = format!("{computer}.{rank}.{:x}", key(&(record.by.time, &record.claim)));
        if self.files.remade.in_flight.iter().all(|it| it.name != name) {
            let (log, bytes) = (directory(), postcard::to_stdvec(&record).expect("a Vec has room"));
            self.in_job_directory(|_| deleted::mark(record.at.id));
            self.in_job_directory(|_| log.write(log.open(name.as_bytes(), OFlags::empty())?, &bytes));
            let read = record.at.find(Duration::ZERO).and_then(|file| last_read_if_shown(file.as_raw_fd()));
            let unread = read.map(|read| (self.recorder.cut(), read));
            self.files.remade.in_flight.push(Watch { unread, ..Watch::new(name, record) });
        }
    }

    /// Live. The program must not be given bytes that a late write has put back.
    pub(crate) fn check_read(&mut self, fd: RawFd, start: u64, bytes: &[u8]) {
        let files = &self.files;
        let shows = |it: &Watch| {
            it.record.at.id == files.table[fd].found.at.id
                && it.effect.may_show_in_read(start, bytes, borrow(fd))
        };
        if files.remade.in_flight.iter().any(|it| !it.has_company && shows(it)) {
            self.review_calls_in_flight(false);
        }
    }

    /// Live. Another rank may have read what a late write has put there, and afterwards nothing would show that.
    pub(crate) fn look_before_writing(&mut self, fd: RawFd, range: Range<u64>) {
        if self.files.remade.in_flight.is_empty() {
            return;
        }
        self.require(fd);
        let (written, mut may_have_landed) =
            (Claim { key: self.key_of(fd), range, action: Action::Write }, false);
        for watch in &mut self.files.remade.in_flight {
            if !watch.has_company && written.overlaps(&watch.record.claim) {
                let _lifted = lift_limits();
                if !watch.effect.is_overtaken() {
                    // Whatever has been read so far was right.
                    watch.unread = last_read_if_shown(fd).map(|read| (self.recorder.cut(), read));
                }
                let unread =
                    watch.unread.filter(|it| watch.effect.is_mendable() && Some(it.1) == last_read(fd));
                may_have_landed |=
                    watch.effect.may_be_hidden_by(written.range.clone(), borrow(fd)) != Ok(false);
                watch.unread = unread.and_then(|(cut, _)| Some((cut, last_read(fd)?)));
            }
        }
        if may_have_landed {
            self.review_calls_in_flight(false);
        }
    }

    /// It makes no receipt.
    pub(crate) fn review_calls_in_flight(&mut self, is_ending: bool) {
        // In replay a file may be ahead of the rank, or behind it.
        let files = &self.files;
        if !is_ending && (files.is_detached || files.run.is_in_doubt || self.recorder.is_replaying_receipts())
        {
            return;
        }
        let _lifted = lift_limits();
        for mut watch in std::mem::take(&mut self.files.remade.in_flight) {
            if !is_ending && watch.is_over
                || self.review(&mut watch, is_ending)
                || self.in_job_directory(|log| watch.is_getting_company(log))
            {
                self.files.remade.in_flight.push(watch);
            } else {
                let _ = rustix::fs::unlink(directory().path(watch.name.as_bytes()));
            }
        }
        let files = &self.files;
        if is_ending && (files.remade.has_changed || !files.remade.reads.is_empty()) {
            self.review_calls_of_others();
        }
    }

    /// Says whether the call may yet land.
    fn review(&mut self, watch: &mut Watch, is_ending: bool) -> bool {
        let fate = self.in_job_directory(|log| watch.fate(log));
        if fate == Fate::Returned && !watch.is_over && watch.record.at.host.is_none() {
            sleep(TRAIL);
        }
        // This reads every rank's claims.
        watch.has_company |=
            (is_ending || fate != Fate::Unheard) && self.in_job_directory(|log| watch.is_met(log));
        if watch.appended.is_some() {
            return self.review_append(watch, fate, is_ending);
        }
        let doing = format!("look at {}", show(&watch.path()));
        let (file, found) = match watch.record.resumed {
            Some(_) => (None, State::Opaque),
            None => {
                let patience = if is_ending || fate != Fate::Unheard { THOROUGH } else { BRIEF };
                let Some(file) = watch.follow(patience) else {
                    return self.review_missing(watch, fate, is_ending);
                };
                let read = last_read(file.as_raw_fd());
                watch.unread = watch.unread.filter(|unread| Some(unread.1) == read);
                let found = self.despite_outage(&doing, || watch.effect.look(file.as_fd()));
                (Some(file), found.unwrap_or(State::Opaque))
            }
        };
        let (shows, would_harm) = (watch.effect.shows_in(&found), watch.effect.would_harm(&found));
        watch.has_company |=
            would_harm && !watch.effect.is_overtaken() || !shows && watch.effect.is_foreign(&found);
        watch.has_company = watch.has_company || shows && self.in_job_directory(|log| watch.is_met(log));
        if shows && !watch.has_company {
            if file.as_ref().and_then(|file| self.repair(watch, file, &found)).is_none() {
                self.halt_for_late_call(&watch.path());
            }
            return self.review(watch, is_ending);
        }
        // Then the job may have read it, and written over it again.
        let may_be_read = fate == Fate::Landed && would_harm && watch.unread.is_none();
        let is_untold = found == State::Opaque && would_harm && fate == Fate::Returned;
        let is_blurred = watch.can_be_fenced() || watch.effect.is_overtaken();
        let may_show = watch.has_company && (is_blurred || shows || !would_harm) && fate != Fate::Gone;
        if may_be_read || is_untold || may_show && (is_ending || fate != Fate::Unheard) {
            watch.doubt(fate);
        } else if is_ending && fate != Fate::Gone {
            self.leave_to_last_rank(watch, fate, &found);
        } else if fate == Fate::Unheard && would_harm && (watch.has_company || !watch.can_be_fenced()) {
            self.warn_once("in flight", || {
                format!("{}. Switch that machine off and delete JOB/in-flight/{}, or the job may end with a doubt", watch.story(), watch.name)
            });
        }
        watch.unread =
            file.and_then(|file| Some((self.recorder.cut(), last_read_if_shown(file.as_raw_fd())?)));
        fate == Fate::Unheard
    }

    /// Writes the rank's own bytes again, if it is proved that nobody has read the late ones.
    fn repair(&mut self, watch: &mut Watch, file: &OwnedFd, found: &State) -> Option<()> {
        let (State::Bytes(start, bytes), (cut, _)) = (found, watch.unread?) else { return None };
        self.recorder.await_lease();
        // An archive may have been taken of the late bytes.
        (self.recorder.cut() == cut && watch.effect.is_mendable()).then_some(())?;
        let file = reopen(file.as_raw_fd(), OFlags::RDWR).ok()?;
        regrow_nfs::bypass_cache(file.as_fd()).ok()?;
        let (lost, read) = (watch.effect.lost_in(*start, bytes), last_read(file.as_raw_fd())?);
        watch.unread = Some((cut, self.mend(&file, &watch.record.claim, &lost, read)?));
        Some(())
    }
}
