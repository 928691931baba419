//! What each daemon writes as it leaves, so that `status`, `events` and `attach` work after the end.
//!
//! A view grows with the job, and nearly all daemons leave with the same one. It is therefore kept
//! apart, once for each roster version, and a daemon's own file holds only its own ranks.
//!
//! Each has the job's id in its name and its contents, because the daemons of a job that was moved away still write to its old path.

use crate::archive::checked::{decode, encode};
use crate::{Costs, JobDir, RankReport, files};
use regrow_control::View;
use regrow_protocol::roster::{End, Roster};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

const NOTES: &str = "farewells";
const VIEWS: &str = "views";
const COMMITTED: &str = "committed";
/// An empty file in each leg's directory. If a disk is too full for the record of a finish, a rename can still note that.
pub(crate) const END_MARK: &str = "end-mark";
const FINISHED: &str = "end-mark.finished";

/// Whether the program has ended with 0, even if a doubt has made that 1.
pub fn is_finish(end: &End, roster: &Roster) -> bool {
    let have_all_succeeded = || roster.ranks.distinct().all(|rank| rank.exit == Some(0));
    end.code == 0 || !end.halted && end.code == 1 && !roster.doubts.is_empty() && have_all_succeeded()
}

#[derive(Clone, Debug)]
pub struct ExitRecord {
    /// The name of the machine that is leaving.
    pub machine: String,
    pub view: View,
    /// Its own ranks.
    pub ranks: Vec<RankReport>,
    /// Its own, under its name.
    pub costs: BTreeMap<String, Costs>,
    pub end: End,
    /// Whether the consensus group decided `end`. If not, this daemon gave up by itself, and the
    /// job may be going on without it.
    pub committed: bool,
    /// For how long a lease that this daemon gave could still run. For the whole job, it is known only if every machine has said.
    pub leases_left: Option<Duration>,
}

impl ExitRecord {
    /// The `machine` of a console that has given up because nobody answered it.
    pub const UNANSWERED: &str = "unanswered console";

    /// That of a command, which has no ranks and gives no leases.
    pub fn of_onlooker(name: &str, view: &View, end: End, committed: bool) -> ExitRecord {
        let (machine, view) = (name.into(), view.clone());
        ExitRecord { machine, view, ranks: Vec::new(), costs: [].into(), end, committed, leases_left: None }
    }

    /// Its writer may have been the one that was cut off, so it says nothing to whoever gets an answer from the job.
    pub fn is_from_silence(&self) -> bool {
        !self.committed && self.machine == ExitRecord::UNANSWERED
    }
}

/// An exit record without its view.
#[derive(Serialize, Deserialize)]
struct Note {
    job: u64,
    machine: String,
    ranks: Vec<RankReport>,
    costs: BTreeMap<String, Costs>,
    end: End,
    committed: bool,
    leases_left: Option<Duration>,
    version: u64,
}

impl Note {
    /// Greater for an exit record that knows better. It also names the view.
    fn authority(&self) -> (bool, u64) {
        (self.committed, self.version)
    }

    fn view_name(&self) -> String {
        format!("{:016x}.{}.{}", self.job, self.version, if self.committed { COMMITTED } else { "alone" })
    }
}

impl JobDir {
    /// Writes the exit record atomically. It is synced when this returns.
    pub fn write_exit_record(&self, exit_record: &ExitRecord) -> io::Result<()> {
        let ExitRecord { view: View { roster, .. }, end, committed, .. } = exit_record;
        self.publish_exit_record(exit_record).inspect_err(|_| {
            if *committed && is_finish(end, roster) && !roster.has_ended_early() && self.require_own().is_ok()
            {
                let _ = fs::rename(self.leg_path().join(END_MARK), self.mark_of_finish(end.code));
                let _ = files::sync_directory(self.leg_path());
            }
        })
    }

    fn mark_of_finish(&self, code: i32) -> PathBuf {
        self.leg_path().join(format!("{FINISHED}.{code}"))
    }

    /// The end of a job that has finished, if an exit record could not be written.
    pub fn marked_finish(&self) -> Option<End> {
        let code = [0, 1].into_iter().find(|&code| regrow_nfs::exists(self.mark_of_finish(code)))?;
        let report =
            if code == 0 { "" } else { "the program has ended with code 0, but its answer may be wrong." };
        Some(End { code, halted: false, report: report.into() })
    }

    fn publish_exit_record(&self, exit_record: &ExitRecord) -> io::Result<()> {
        let ExitRecord { machine, view, ranks, costs, end, committed, leases_left } = exit_record;
        let note = Note {
            job: self.description().id,
            machine: machine.clone(),
            ranks: ranks.clone(),
            costs: costs.clone(),
            end: end.clone(),
            committed: *committed,
            leases_left: *leases_left,
            version: view.roster.version,
        };
        let views = self.leg_path().join(VIEWS);
        if !regrow_nfs::exists(views.join(note.view_name())) {
            files::publish(&views, &note.view_name(), &encode(view))?;
        }
        // A cut-off daemon must not overwrite what its successor of the same name has committed.
        let name = format!("{machine}.{}", note.view_name());
        files::publish(&self.leg_path().join(NOTES), &name, &encode(&note))
    }

    /// The end that some daemon has left with, if it was committed. Only one file is read, so all can afford to ask.
    pub fn committed_end(&self) -> Option<End> {
        let directory = self.leg_path().join(NOTES);
        let mut committed = files::published(&directory).filter(|name| name.ends_with(COMMITTED));
        let note = committed.find_map(|name| self.own_note(&directory.join(name)));
        note.map(|note| note.end).or_else(|| self.marked_finish())
    }

    /// Whether the job may have ended with 0, though [`JobDir::last_exit_record`] does not say so. That leaves out what it cannot read.
    pub fn may_have_finished(&self) -> bool {
        let id = format!(".{:016x}.", self.description().id);
        let is_end = |name: &str| name.contains(&id) && name.ends_with(COMMITTED);
        let may_have_ended = match regrow_nfs::read_dir(self.leg_path().join(NOTES)) {
            Err(error) => !matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory),
            Ok(mut entries) => {
                entries.any(|it| it.map_or(true, |it| is_end(&it.file_name().to_string_lossy())))
            }
        };
        may_have_ended && self.committed_end().is_none_or(|end| end.code == 0)
    }

    /// The exit record that knows best, a committed one before any other, with every daemon's `ranks` and `costs`.
    pub fn last_exit_record(&self) -> Option<ExitRecord> {
        let directory = self.leg_path().join(NOTES);
        let mut notes: Vec<Note> =
            files::published(&directory).filter_map(|name| self.own_note(&directory.join(name))).collect();
        // Of two that knew the same roster, a daemon's says why the job ended, and a console's guess does not.
        notes.sort_by_key(|note| (note.authority(), note.machine != ExitRecord::UNANSWERED));
        let views = self.leg_path().join(VIEWS);
        let (best, view): (_, View) =
            notes.iter().rev().find_map(|note| Some((note, read(&views.join(note.view_name()))?)))?;
        // A name that two lives of a machine have had is there once.
        let committed = notes.iter().filter(|note| note.committed);
        let leases =
            BTreeMap::from_iter(committed.filter_map(|note| Some((&note.machine, note.leases_left?))));
        let machines = &view.roster.machines;
        let have_all_said =
            leases.len() == machines.len() && machines.values().all(|it| leases.contains_key(&it.name));
        Some(ExitRecord {
            leases_left: leases.into_values().max().filter(|_| have_all_said),
            machine: best.machine.clone(),
            view,
            ranks: notes.iter().flat_map(|note| note.ranks.iter().cloned()).collect(),
            costs: notes.iter().flat_map(|note| note.costs.clone()).collect(),
            end: best.end.clone(),
            committed: best.committed,
        })
    }

    fn own_note(&self, path: &Path) -> Option<Note> {
        read(path).filter(|note: &Note| note.job == self.description().id)
    }
}

fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    decode(&regrow_nfs::read(path).ok()?)
}
