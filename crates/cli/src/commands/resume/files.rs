//! The program's files: whether they can be as at the archive again, and making them so.

use super::choice::Choice;
use crate::contact::address;
use crate::words::{Result, refusal, say};
use regrow_control::Founder;
use regrow_job::{Description, JobDir};
use regrow_undo::copies::OpenFile;
use regrow_undo::{OnDoubt, Undo};
use std::collections::BTreeSet;
use std::path::Path;

/// Files that have passed their check.
pub struct Files {
    pub(super) undo: Undo,
    cut: u64,
    on_doubt: OnDoubt,
    /// If the job directory is a copy: what the ranks had open, and the doubts that the user has accepted.
    copy: Option<(Vec<OpenFile>, BTreeSet<String>)>,
}

impl Files {
    /// It changes nothing. `hosts` are those of the next leg, if they are known. `has_run_on` is about the archive.
    pub fn check(
        job: &JobDir,
        choice: &Choice,
        hosts: &[Founder],
        has_run_on: bool,
        on_doubt: OnDoubt,
    ) -> Result<Files> {
        let Description { programs, environment, hosts: last_hosts, .. } = job.description();
        let are_remote = |hosts: &[Founder]| hosts.iter().any(|host| !address::is_local(host.address.ip()));
        let undo = programs.iter().fold(Undo::in_job(job.path()), |undo, program| {
            let temporary = program.variables.get("TMPDIR").or(environment.get("TMPDIR"));
            undo.working_in(&program.cwd, temporary.map(Path::new).filter(|it| it.is_absolute()))
        });
        let cut = choice.archive.name.number;
        let is_copy = undo.is_copy().map_err(|cause| {
            refusal!(
                "cannot read {}: {cause}. Nothing was changed. Repair that, and resume again.",
                undo.directory().display()
            )
        })?;
        let undo =
            undo.going_on_remotely(are_remote(if is_copy && hosts.is_empty() { last_hosts } else { hosts }));
        let checked = match is_copy {
            true => {
                let open = Vec::from_iter(choice.labels.iter().flat_map(|it| it.state.open_files.clone()));
                undo.check_copy(cut, &open, has_run_on, on_doubt).map(|doubts| Some((open, doubts)))
            }
            false => undo.check(cut, on_doubt).map(|()| None),
        };
        Ok(Files { copy: checked.map_err(|cause| refusal!("{cause}"))?, undo, cut, on_doubt })
    }

    pub fn are_copies(&self) -> bool {
        self.copy.is_some()
    }

    pub fn put_back(&self) -> Result<()> {
        let report = match &self.copy {
            Some((open, doubts)) => {
                doubts.iter().for_each(|doubt| say(format_args!("warning: the job is a copy, and {doubt}")));
                self.undo.take_up_copy(self.cut, open)
            }
            None => self.undo.roll_back(self.cut, self.on_doubt),
        };
        report.map_err(|cause| refusal!("{cause}"))?.lines().iter().for_each(say);
        self.undo.renew_token().map_err(|cause| {
            refusal!(
                "cannot write in {}: {cause}. Repair that, and resume again.",
                self.undo.directory().display()
            )
        })
    }
}
