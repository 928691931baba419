//! The program's files: whether they can be as at the archive again, and making them so.

mod moved;

use super::choice::Choice;
use crate::contact::address;
use crate::words::{Result, refusal, say};
use regrow_control::Founder;
use regrow_job::{Description, JobDir};
use regrow_undo::copies::{OpenFile, Since};
use regrow_undo::{OnDoubt, Undo};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// Files that have passed their check.
pub struct Files {
    pub(super) undo: Undo,
    id: u64,
    cut: u64,
    on_doubt: OnDoubt,
    /// What the ranks had open.
    pub(super) open: Vec<OpenFile>,
    /// If they are copies: the doubts that the user has accepted.
    copy: Option<BTreeSet<String>>,
}

impl Files {
    /// It changes nothing. `hosts` are those of the next leg.
    pub fn check(
        job: &JobDir,
        choice: &Choice,
        hosts: &[Founder],
        since: Since,
        on_doubt: OnDoubt,
    ) -> Result<Files> {
        let Description { programs, home, id, .. } = job.description();
        let are_remote = |hosts: &[Founder]| hosts.iter().any(|host| !address::is_local(host.address.ip()));
        let undo = job.undo();
        let cut = choice.archive.name.number;
        let is_copy = undo.is_copy().map_err(|cause| {
            refusal!(
                "cannot read {}: {cause}. Nothing was changed. Repair that, and resume again.",
                undo.directory().display()
            )
        })?;
        let undo = undo.going_on_remotely(are_remote(hosts)).alive_at(job.last_heartbeat());
        let open = Vec::from_iter(choice.labels.iter().flat_map(|it| it.state.open_files.clone()));
        let refused = |cause| refusal!("{cause}");
        let require_places = |are_copies| {
            let displaced = undo.first_displaced(cut, &open, are_copies, home.as_deref()).map_err(refused)?;
            displaced.map_or(Ok(()), |it| moved::refuse(&it, on_doubt))
        };
        if is_copy || undo.has_copied_files(cut, &open, since, on_doubt).map_err(refused)? {
            let is_taken =
                |home: &&PathBuf| JobDir::open(home).is_ok_and(|there| there.description().id != *id);
            if let Some(home) = home.as_ref().filter(is_taken).filter(|_| on_doubt == OnDoubt::Refuse)
                && undo.has_other_directory(&open).map_err(refused)?
            {
                return Err(refusal!(
                    "another job is now in {}, and this one's ranks would write to its files, in {}. Nothing was changed. Move that job and its files away, and put the copies in their place.",
                    home.display(),
                    programs[0].cwd.display()
                ));
            }
            if let Some(path) = home.as_ref().and_then(|home| undo.first_left_behind(&open, home))
                && is_copy
                && on_doubt == OnDoubt::Refuse
            {
                return Err(refusal!(
                    "the job has been copied out of {}, and its ranks would write to whatever is there now. Nothing was changed. Move that away, and put the copy in its place, or a symbolic link to it.",
                    path.display()
                ));
            }
            require_places(true)?;
            let copy = Some(undo.check_copy(cut, &open, since, on_doubt).map_err(refused)?);
            return Files { undo, id: *id, cut, on_doubt, open, copy }.unless_ahead(choice);
        }
        require_places(false)?;
        undo.check_original(cut, &open, since, on_doubt).map_err(refused)?;
        Files { undo, id: *id, cut, on_doubt, open, copy: None }.unless_ahead(choice)
    }

    fn unless_ahead(self, choice: &Choice) -> Result<Files> {
        if self.on_doubt == OnDoubt::Refuse {
            let time = UNIX_EPOCH + Duration::from_millis(choice.index.archived.unix_ms);
            self.undo.check_stamps(self.id, time, &self.open).map_err(|cause| refusal!("{cause}"))?;
        }
        Ok(self)
    }

    pub fn are_copies(&self) -> bool {
        self.copy.is_some()
    }

    pub fn are_changed_on_server(&self) -> bool {
        let records = rustix::fs::statfs(self.undo.directory().join(self.cut.to_string()));
        records.is_ok_and(|it| !regrow_undo::identity::is_own_disk(it.f_type))
    }

    pub fn put_back(&self) -> Result<()> {
        let report = match &self.copy {
            Some(doubts) => {
                doubts.iter().for_each(|doubt| say(format_args!("warning: the job is a copy, and {doubt}")));
                self.undo.take_up_copy(self.cut, &self.open)
            }
            None => self
                .undo
                .roll_back(self.cut, self.on_doubt)
                .and_then(|report| self.undo.take_up_late_copies(self.cut, &self.open).map(|()| report)),
        };
        report.map_err(|cause| refusal!("{cause}"))?.lines().iter().for_each(say);
        self.undo.note_links(&self.open).map_err(|cause| refusal!("{cause}"))?;
        self.undo.stamp(self.id, &self.open).map_err(|cause| refusal!("{cause}"))?;
        self.undo.renew_token().map_err(|cause| {
            refusal!(
                "cannot write in {}: {cause}. Repair that, and resume again.",
                self.undo.directory().display()
            )
        })
    }
}
