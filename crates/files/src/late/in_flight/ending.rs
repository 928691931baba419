//! As a rank ends, it writes down what it knows of each call in flight. The last one fences them (`regrow_undo::fence`).

use super::{Fate, Watch, is_of, job, records};
use crate::claims::Log;
use crate::late::BRIEF;
use crate::late::effects::State;
use crate::location::THOROUGH;
use crate::session::Session;
use regrow_sys::paths::join;
use regrow_undo::fence::{NOTES, Note, Sign};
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
        let is_a_threat = fate == Fate::Unheard && watch.effect.would_harm(found);
        if is_a_threat && (*found == State::Opaque || !self.can_fence(watch)) {
            return watch.doubt(fate);
        }
        self.leave_note(watch, if is_a_threat { watch.effect.signs(found) } else { Vec::new() });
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
            let (fate, has_changed) = self.in_job_directory(|log| Ok((watch.fate(log)?, watch.is_met(log)?)));
            if fate == Fate::Gone || !has_changed && !self.may_have_read(&watch) {
                continue;
            }
            // What the rank of an append has counted shows whether that has landed, whoever else has appended.
            let is_append = watch.appended.take().is_some();
            watch.has_company = has_changed;
            let Some(file) = watch.follow(THOROUGH) else {
                self.review_missing(&mut watch, fate, true);
                continue;
            };
            // Only a change of name leaves nothing that a look could miss.
            let is_cleared = || {
                matches!(watch.record.state, State::Name(..))
                    && watch
                        .effect
                        .look(file.as_fd())
                        .is_ok_and(|it| fate != Fate::Unheard || !watch.effect.would_harm(&it))
            };
            if has_changed && !is_cleared() {
                watch.doubt(fate);
            } else if !is_append {
                self.leave_note(&watch, Vec::new());
            }
        }
    }
}
