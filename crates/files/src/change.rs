//! Makes a change exactly once, though the rank may fail at any moment of it.
//!
//! ```text
//! receipt: how things stand  ->  claim: begun  ->  the call  ->  claim: ended, with the result  ->  receipt: the result
//! ```
//!
//! A successor that has the first receipt and not the last looks in its predecessor's claims. Only a failure within
//! the call leaves no result there. It then looks at the files, and at the claims of the other ranks.

use super::ask::Asked;
use super::claims::{Action, Claim, Rival, Stage, Tick, key};
use super::late::{Doomed, effects};
use super::location::{Location, reopen};
use super::names::Name;
use super::pinned::{LOOK_AGAIN, Pinned};
use super::table::State;
use crate::safeguards::{self, Actor};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::limits::repeat_signal;
use regrow_sys::paths::show;
use regrow_sys::process::sleep;
use regrow_sys::procfs::proc_path;
use regrow_sys::{Edited, Op, Returned, Syscall, Target, at, failure};
use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// What claims call a file's times, among its attributes.
pub const TIMES: &[u8] = b"times";
/// Likewise all its other attributes, each of which has a range.
pub const ATTRIBUTES: &[u8] = b"attributes";
/// How long a rival that failed too is given to find out what it had done.
const PATIENCE: (u32, Duration) = (40, Duration::from_millis(50));

pub struct Intent<T> {
    /// How things stood when the change was announced.
    pub before: T,
    /// An earlier incarnation announced it, and may have gone on to make it.
    pub in_doubt: bool,
}

/// A change that the rank has announced, and is about to make.
pub struct Announced<'a> {
    pub claims: &'a [Claim],
    /// Those that it changes, as they were looked up.
    names: &'a [Name],
    doomed: Option<Doomed>,
}

impl Announced<'_> {
    /// Only known kinds of file system give such proof.
    pub fn is_on_server(&self) -> bool {
        self.names.iter().any(|name| name.directory.id.is_proof() && name.directory.host.is_none())
    }
}

/// What a call is about to do to a file that exists.
#[derive(Serialize, Deserialize)]
pub struct Edit {
    pub file: Location,
    pub claim: Claim,
    /// Differs afterwards, if the call would not do the same a second time.
    witness: u64,
    /// The call would change nothing.
    is_void: bool,
}

impl Edit {
    /// `None` if the call names no file, and so will fail. An error may have passed by the time that the call is made.
    pub fn of(call: Syscall) -> rustix::io::Result<Option<Edit>> {
        let origin = call.place().map_or(Some(call.int(0)), |it| {
            (!call.path(it.argument).starts_with(b"/")).then_some(it.directory)
        });
        match Edit::look(call) {
            Err(rustix::io::Errno::STALE) if origin.is_some_and(super::nfs::is_deleted_on_server) => Ok(None),
            looked => super::names::unless_absent(looked),
        }
    }

    fn look(call: Syscall) -> rustix::io::Result<Edit> {
        let opened = match call.place().map(|place| (place, call.path(place.argument))) {
            None => reopen(call.int(0), OFlags::PATH),
            Some((place, [])) => reopen(place.directory, OFlags::PATH),
            Some((place, path)) => {
                let mut flags = OFlags::PATH | OFlags::CLOEXEC;
                flags.set(OFlags::NOFOLLOW, !place.follows);
                rustix::fs::openat(at(place.directory), path, flags, Mode::empty())
            }
        }?;
        let (file, status) = (Location::of(opened.as_fd())?, rustix::fs::fstat(&opened)?);
        let (size, is_regular) = (status.st_size as u64, status.st_mode & S_IFMT == S_IFREG);
        let bytes = |range| Claim { key: file.key(), range, action: Action::Write };
        let attribute = |name: &[u8]| {
            let place = key(&name) / 2;
            Claim { key: key(&(file.id, ATTRIBUTES)), range: place..place + 1, action: Action::Write }
        };
        let Op::Edit(_, edited) = call.op() else {
            // It empties the file as it opens that.
            return Ok(Edit { claim: bytes(0..u64::MAX), file, witness: 0, is_void: size == 0 });
        };
        let (claim, witness, is_void) = match edited {
            Edited::Length(len) => (bytes(len..u64::MAX), 0, is_regular && size == len),
            Edited::Space { mode, start, len } => {
                match (mode & !FALLOC_FL_KEEP_SIZE, start.saturating_add(len)) {
                    (0, end) => (bytes(end..end.saturating_add(1)), 0, size >= end),
                    _ if mode & (FALLOC_FL_COLLAPSE_RANGE | FALLOC_FL_INSERT_RANGE) != 0 => {
                        (bytes(start..u64::MAX), size, false)
                    }
                    (_, end) => (bytes(start..end), 0, false),
                }
            }
            Edited::Attribute { .. } => {
                let value = rustix::fs::getxattr(proc_path(opened.as_raw_fd()), call.path(1), &mut [0; 0]);
                (attribute(call.path(1)), value.is_ok().into(), false)
            }
            Edited::Times => (Claim::whole(key(&(file.id, TIMES)), Action::Write), 0, false),
            Edited::Mode(_) | Edited::Owner { .. } => (attribute(b"owner and mode"), 0, false),
        };
        Ok(Edit { file, claim, witness, is_void })
    }
}

impl Session<'_> {
    /// Announces a change, with what `look` finds beforehand.
    pub fn intend<T: Serialize + DeserializeOwned>(
        &mut self,
        question: Question,
        look: impl FnOnce(&mut Self) -> T,
    ) -> Intent<T> {
        self.disclose_segments();
        self.settle();
        let mut in_doubt = true;
        let before = self.remember(question, |session| {
            in_doubt = false;
            look(session)
        });
        Intent { before, in_doubt }
    }

    /// The same for a change that will be claimed, with the time. `claims` says what it concerns.
    pub(super) fn announce<T: Serialize + DeserializeOwned>(
        &mut self,
        asked: Asked,
        look: impl Fn(&mut Self) -> T,
        claims: impl Fn(&T) -> Vec<Claim>,
    ) -> Intent<(Tick, T)> {
        let intent = self.intend(asked.question, |session| {
            session.require_all(asked);
            let (since, found) = (session.read_tick(), look(session));
            session.tick_as_guest(&claims(&found)).map_or((since, found), |since| (since, look(session)))
        });
        self.files.last_live = intent.before.0;
        let log = &mut self.files.claims;
        log.change = key(&(log.change, asked.question, intent.before.0));
        intent
    }

    /// The result of a change that has been announced. Unless that is known, `make` finds it, and says what was changed.
    pub(super) fn once<T: Serialize + DeserializeOwned>(
        &mut self,
        asked: Asked,
        in_doubt: bool,
        claims: &[Claim],
        make: impl FnOnce(&mut Self) -> (T, Vec<Claim>),
    ) -> T {
        // The change would hide that one has landed.
        if !in_doubt && self.files.has_call_in_flight(claims) {
            self.review_calls_in_flight(false);
        }
        self.files.remade.note_change(claims);
        self.remember(asked.question, |session| {
            // Until then, an earlier incarnation may still be about to make it.
            session.recorder.await_lease();
            if in_doubt {
                if let Some(outcome) = session.logged_outcome() {
                    let files = &mut session.files;
                    files.is_detached |= files.carried.has_moved();
                    return postcard::from_bytes(&outcome).unwrap_or_else(|_| session.stray());
                }
                session.claim(Stage::Doubted, claims.to_vec(), None);
            }
            session.require_all(asked);
            session.files.remade.is_due = in_doubt;
            let (result, changed) = make(session);
            session.files.remade.is_due = false;
            let outcome = postcard::to_stdvec(&result).expect("a Vec has room");
            session.claim(Stage::Ended, changed, Some((session.files.claims.change, outcome)));
            result
        })
    }

    /// Live, within [`once`](Self::once). A program would ignore a file server's error, or take it for an answer. The change
    /// may have been made all the same, so `make` is called again, and told that it is in doubt.
    pub(super) fn change_despite_outage<T>(
        &mut self,
        is_on_server: bool,
        in_doubt: bool,
        claims: &[Claim],
        mut make: impl FnMut(&mut Self, bool) -> (Returned, T),
    ) -> (Returned, T) {
        // A file that has been deleted stays stale.
        let outage = |result| {
            crate::outage::outage_of(result)
                .filter(|&errno| is_on_server && errno != rustix::io::Errno::STALE)
        };
        let mut made = make(self, in_doubt);
        // A frozen predecessor's call may have landed between the judgement and this one.
        if in_doubt
            && [EEXIST, ENOENT].map(failure).contains(&made.0)
            && self.files.has_call_in_flight(claims)
        {
            self.claim(Stage::Doubted, claims.to_vec(), None);
            made = make(self, true);
        }
        if outage(made.0).is_none() {
            return made;
        }
        self.wait_out("change a file", |session| {
            session.files.claims.was_begun = true;
            session.claim(Stage::Doubted, claims.to_vec(), None);
            let made = make(session, true);
            outage(made.0).map_or(Ok(made), Err)
        })
    }

    /// What `judge` proves of a change in doubt, from the files and the rivals that it returns. Without proof, this halts.
    pub(super) fn await_proof<T>(
        &mut self,
        doing: &str,
        mut judge: impl FnMut(&mut Self) -> (Option<T>, Vec<Rival>),
    ) -> T {
        let mut rival = None;
        for _ in 0..PATIENCE.0 {
            match judge(self) {
                (Some(proved), _) => return proved,
                (None, rivals) => rival = rivals.first().map(|rival| rival.rank),
            }
            sleep(PATIENCE.1);
        }
        if let Some(rank) = rival {
            self.halt_for_rival(doing, rank);
        }
        self.recorder
            .halt(format!("it failed while {doing}, and a process that is no rank has changed that since"))
    }

    /// Live, within [`once`](Self::once). `names` are those that the call changes, as they were looked up.
    pub(super) fn execute_claimed(&mut self, call: Syscall, claims: &[Claim], names: &[Name]) -> Returned {
        let mut change = Announced { claims, names, doomed: None };
        let result = safeguards::change(Actor::Rank(self, &mut change), call);
        change.doomed.into_iter().filter(|_| result == Some(0)).for_each(|it| it.note_deleted());
        result.expect("the rank makes what it has announced")
    }

    /// Marks the claims as begun, and ties the call to the files that they name. The error is the call's result.
    pub(crate) fn begin_change(
        &mut self,
        call: Syscall,
        change: &mut Announced,
    ) -> Result<Option<Pinned>, Returned> {
        let Announced { claims, names, .. } = *change;
        let threshold = names.first().and_then(|_| self.files.claims.threshold());
        let named = names.first().map(|name| Location { path: name.path(), ..name.directory.clone() });
        let edited = || Some(Edit::of(call).ok()??.file);
        self.files.claims.subject = named.or_else(edited).unwrap_or_default();
        change.doomed = self.doomed_by(call, names);
        self.claim(Stage::Begun, claims.to_vec(), None);
        let pinned =
            if names.is_empty() { Pinned::of_truncation(call).transpose()? } else { Pinned::of(call) };
        if pinned.as_ref().is_some_and(|pinned| !pinned.keeps_to(names)) {
            return Err(LOOK_AGAIN);
        }
        self.files.threshold = threshold;
        Ok(pinned)
    }

    pub(super) fn look_at(&mut self, call: Syscall) -> Option<Edit> {
        self.persist("look at a file that it is about to change", |_| Edit::of(call))
    }

    /// A change to a file's length, its contents or its attributes, other than by writing.
    pub(super) fn edit(&mut self, call: Syscall, asked: Asked) -> Returned {
        let look = |session: &mut Self| {
            session.refuse_if_missed(call);
            session.look_at(call)
        };
        let claims_of = |edit: &Option<Edit>| Vec::from_iter(edit.as_ref().map(|edit| edit.claim.clone()));
        let Intent { before: (since, edit), in_doubt } = self.announce(asked, look, claims_of);
        let claims = claims_of(&edit);
        let resized = match call.op() {
            Op::Edit(Target::Open(fd), edited) if !edited.is_attribute() => Some(fd),
            _ => None,
        };
        let mut is_replayed = true;
        let withheld = self.files.carried.withhold(edit.as_ref().map(|it| &it.file.path[..]).as_slice());
        let result = self.once(asked, in_doubt, &claims, |session| {
            is_replayed = false;
            let is_on_server = edit.as_ref().is_none_or(|edit| edit.file.host.is_none());
            let (result, ()) =
                session.change_despite_outage(is_on_server, in_doubt, &claims, |session, in_doubt| {
                    let is_made =
                        in_doubt && edit.as_ref().is_some_and(|edit| session.was_edited(call, edit, since));
                    (if is_made { 0 } else { session.execute_claimed(call, &claims, &[]) }, ())
                });
            resized.into_iter().for_each(|fd| session.sync_run(fd));
            // Even one that fails may have changed the file's times, unless it had no right to.
            let is_barred = resized.is_some_and(|fd| !session.files.table[fd].is_writable());
            (result, if is_barred { Vec::new() } else { claims.clone() })
        });
        self.files.take_back_copies(withheld);
        if let (0, Some(edit)) = (result, &edit) {
            self.files.carried.note_edit(&edit.file, call);
            self.stamp_copies(vec![edit.file.clone()]);
        }
        let len = match call.op() {
            Op::Edit(_, Edited::Length(len)) => len,
            Op::Edit(_, Edited::Space { start, len, .. }) => start.saturating_add(len),
            _ => 0,
        };
        if is_replayed {
            repeat_signal(result, len);
        }
        resized.into_iter().for_each(|fd| self.put_off_sync(fd));
        self.note_attributes_of_removed(asked.question);
        result
    }

    /// Whether an earlier incarnation made the call, and it must not be made again. Otherwise that does no harm.
    pub(super) fn was_edited(&mut self, call: Syscall, before: &Edit, since: Tick) -> bool {
        let doing = format!("changing {}", show(&before.file.path));
        self.refresh_for(call);
        let state = match call.op() {
            Op::Open { .. } | Op::Edit(_, Edited::Length(_)) => {
                Some(effects::State::Length(before.claim.range.start))
            }
            // That only makes room.
            Op::Edit(_, Edited::Space { mode: 0 | FALLOC_FL_KEEP_SIZE, .. }) => None,
            _ => Some(effects::State::Opaque),
        };
        // One that would have changed nothing then may do so later.
        if let Some(state) = state {
            self.note_call_in_flight(&before.file, &before.claim, state);
        }
        let Some(now) = self.look_at(call).filter(|now| now.file.id == before.file.id) else {
            self.recorder.halt(format!("it failed while {doing}, and that name is no longer the same file's"))
        };
        if !now.is_void
            && let [rival, ..] =
                &self.rivals(std::slice::from_ref(&before.claim), since, now.file.host.is_none(), &doing)[..]
        {
            self.halt_for_rival(&doing, rival.rank);
        }
        // Emptying a file that is empty now would not be harmless a moment later, when another rank has written there.
        let may_resize = match call.place() {
            Some(_) => rustix::fs::access(&now.file.path[..], rustix::fs::Access::WRITE_OK).is_ok(),
            None => self.files.table[call.int(0)].is_writable(),
        };
        now.witness != before.witness || now.is_void && may_resize && call.number != SYS_fallocate
    }

    /// Whether a change concerns a file that is as much the rank's own as its memory.
    pub(super) fn is_scratch(&self, fd: Option<i32>) -> bool {
        let table = &self.files.table;
        fd.is_some_and(|fd| table.contains(fd) && table[fd].state == State::Scratch)
    }
}
