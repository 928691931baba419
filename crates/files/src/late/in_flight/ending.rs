//! As a rank ends, it writes down what it knows of each call in flight. The last one fences them (`regrow_undo::fence`).

use super::{Fate, Watch, is_of, job, records};
use crate::claims::Log;
use crate::late::BRIEF;
use crate::late::effects::State;
use crate::location::THOROUGH;
use crate::session::Session;
use regrow_sys::doubt;
use regrow_sys::paths::join;
use regrow_undo::fence::{NOTES, Note, Sign, doubt_about_future, doubt_about_past};
use regrow_undo::identity::FileId;
use regrow_undo::printed::Printed;
use rustix::fs::OFlags;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

impl Watch {
    /// A call that changes a name does not depend on which file has it.
    pub(super) fn can_be_fenced(&self) -> bool {
        matches!(self.record.state, State::Bytes(..) | State::Length(_) | State::Append(..))
    }
}

impl Session<'_> {
    /// The launcher would go on printing to the old file, and a copy of the job directory does not show which rank is the last.
    pub(super) fn can_fence(&mut self, watch: &Watch) -> bool {
        let printed = Printed::name(watch.record.at.id);
        watch.can_be_fenced()
            && !self.lacks_logs()
            && self.in_job_directory(|log| log.read(printed.as_bytes(), 0)).is_none()
    }

    /// The call does not show in its file, which is as `found`.
    pub(super) fn leave_to_last_rank(&mut self, watch: &Watch, fate: Fate, found: &State) {
        let (record, signs) = (&watch.record, watch.effect.signs(found));
        let is_a_threat = fate == Fate::Unheard && watch.effect.would_harm(found);
        // Nobody knows what other ranks have left there, so only what differs from the call is sure to be theirs.
        // This rank may have written over the part that showed the call, and left the rest.
        let is_blurred = matches!(record.state, State::Length(_)) || watch.effect.is_overtaken();
        let may_show =
            watch.has_company && (is_blurred || signs.contains(&None) || self.may_show_in_part(watch, found));
        let can_be_fenced = *found != State::Opaque && self.can_fence(watch);
        if is_a_threat && (may_show || !can_be_fenced) {
            return doubt::note(&doubt_about_future(&watch.story()));
        } else if may_show {
            return doubt::note(&doubt_about_past(&watch.story()));
        }
        self.leave_note(watch, signs.into_iter().flatten().filter(|_| is_a_threat).collect());
    }

    /// Another rank may have written over a part of what the call had put back.
    fn may_show_in_part(&mut self, watch: &Watch, found: &State) -> bool {
        let changed = self.in_job_directory(|log| {
            log.ended_in(|rank| !is_of(rank, &watch.name), &watch.record.claim, watch.since(log))
        });
        watch.effect.may_show_within(&changed, found)
    }

    fn may_have_read(&self, Watch { record, .. }: &Watch) -> bool {
        self.files.remade.reads.may_include(record.at.id, &record.claim.range, record.by.time)
    }

    pub(super) fn leave_note(&mut self, watch: &Watch, signs: Vec<Sign>) {
        // A resume may have brought it back as a copy.
        let (at, identify) = (&watch.record.at, |file: OwnedFd| FileId::of(file.as_fd()).ok());
        let patience = if watch.is_deleted() { Duration::ZERO } else { BRIEF };
        if watch.can_be_fenced() {
            let note = Note {
                file: at.find(patience).and_then(identify).unwrap_or(at.id),
                path: at.path.clone(),
                story: watch.story(),
                has_read: self.may_have_read(watch),
                has_company: watch.has_company,
                signs,
            };
            let (mut log, name) = (Log::default(), format!("{}.{}", watch.name, self.files.claims.rank));
            (log.directory, log.is_remote) = (join(&job(), NOTES.as_bytes()), true);
            let bytes = postcard::to_stdvec(&note).expect("a Vec has room");
            self.in_job_directory(|_| log.write(log.open(name.as_bytes(), OFlags::empty())?, &bytes));
        }
    }

    /// The rank that a call was of may end before this one changes or reads the same bytes.
    pub(super) fn review_calls_of_others(&mut self) {
        for mut watch in self.in_job_directory(|log| records(|name| !is_of(log.rank, name))) {
            let (fate, has_changed) = self.in_job_directory(|log| {
                let has_changed =
                    log.has_ended(|rank| rank == log.rank, &watch.record.claim, watch.since(log))?;
                Ok((watch.fate(log)?, has_changed == Some(true)))
            });
            let has_read = self.may_have_read(&watch);
            if fate == Fate::Gone || !has_changed && !has_read {
                continue;
            }
            // What the rank of an append has counted shows whether that has landed, whoever else has appended.
            let is_append = watch.appended.take().is_some();
            watch.has_company = has_changed && !is_append;
            let Some(file) = watch.follow(THOROUGH) else {
                self.review_missing(&mut watch, fate, true);
                continue;
            };
            if is_append {
                continue;
            }
            let found = has_changed.then(|| watch.effect.look(file.as_fd()).unwrap_or(State::Opaque));
            match found {
                Some(State::Opaque) if fate == Fate::Unheard => {
                    doubt::note(&doubt_about_future(&watch.story()))
                }
                Some(State::Opaque) => doubt::note(&doubt_about_past(&watch.story())),
                Some(found) if fate == Fate::Unheard && watch.effect.would_harm(&found) => {
                    self.leave_to_last_rank(&watch, fate, &found)
                }
                Some(found) if self.may_show_in_part(&watch, &found) => {
                    doubt::note(&doubt_about_past(&watch.story()))
                }
                _ => self.leave_note(&watch, Vec::new()),
            }
        }
    }
}
