//! Archives in the job directory: which there are, making one valid, and deleting them.
//!
//! ```text
//! JOB/archives/NUMBER.LEG/
//!   0, 1, 2, ...   each rank's checkpoint, written by its own machine (`part`)
//!   index          written last, by one atomic step. Without it the directory is no archive
//!   damaged        a machine has found one of the parts to be wrong
//! ```

pub(crate) mod checked;
mod part;

pub use part::{Label, RankState};

use crate::{JobDir, files};
use regrow_control::Event;
use regrow_protocol::Rank;
use regrow_protocol::roster::{Archived, Doubt};
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

const ARCHIVES: &str = "archives";
/// Beside them, so that the loss of all is not taken for there having been none.
const WAS_ARCHIVED: &str = "was-archived";
const INDEX: &str = "index";
const DAMAGED: &str = "damaged";

/// A leg that was cut off may use a number again, which the next leg must not take for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveName {
    pub number: u64,
    pub leg: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub archived: Archived,
    /// The digest of the features of the CPU that its checkpoints need.
    pub cpu: u64,
    /// The job's history so far, in case no machine lives to leave an exit record.
    pub events: Vec<Event>,
    pub doubts: Vec<Doubt>,
}

/// The directory of one archive, which need not exist or be whole.
#[derive(Clone)]
pub struct Archive {
    job: JobDir,
    pub name: ArchiveName,
}

impl JobDir {
    /// The archive of this number that this leg makes.
    pub fn own_archive(&self, number: u64) -> Archive {
        Archive { job: self.clone(), name: ArchiveName { number, leg: self.leg() } }
    }

    /// The archive of this number that the roster keeps, which an earlier leg may have made.
    pub fn kept_archive(&self, number: u64) -> Archive {
        let inherited = self.inherited_archives().iter().find(|name| name.number == number);
        inherited.map_or_else(|| self.own_archive(number), |&name| Archive { job: self.clone(), name })
    }

    /// The archive that this leg went on from.
    pub fn origin(&self) -> Option<Archive> {
        Some(Archive { job: self.clone(), name: *self.inherited_archives().last()? })
    }

    /// The archives that have been made valid, and that lie in this leg's past, newest first. They may be damaged.
    ///
    /// It fails if it may have left one out, as when the file server is away.
    pub fn archives(&self) -> io::Result<Vec<Archive>> {
        let mut archives = Vec::new();
        for archive in self.archive_directories()? {
            let name = archive.name;
            if name.leg > self.leg() && !self.is_superseded()? {
                let lost = self.path_of_leg(name.leg);
                return Err(io::Error::other(format!("one is from {}, which is missing", lost.display())));
            }
            let is_ours = name.leg == self.leg() || self.inherited_archives().contains(&name);
            match is_ours.then(|| regrow_nfs::open(archive.path().join(INDEX))) {
                Some(Ok(_)) => archives.push(archive),
                Some(Err(error))
                    if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
                {
                    let path = archive.path();
                    return Err(io::Error::new(error.kind(), format!("{}: {error}", path.display())));
                }
                _ => {}
            }
        }
        Ok(archives)
    }

    /// Whether an archive has ever been made valid.
    pub fn was_archived(&self) -> bool {
        regrow_nfs::open(self.path().join(WAS_ARCHIVED)).is_ok()
    }

    /// Fails if [`JobDir::newest_archive`] may have missed one.
    pub fn check_archives_are_readable(&self) -> io::Result<()> {
        self.archives()?.iter().try_for_each(|archive| regrow_nfs::read(archive.path().join(INDEX)).map(drop))
    }

    /// What a resume would try first.
    pub fn newest_archive(&self) -> Option<Archived> {
        self.archives().iter().flatten().find_map(|archive| archive.index().ok()).map(|index| index.archived)
    }

    /// The job's latest events, as far as they are on disk, for when no machine is left to tell them.
    pub fn events_on_disk(&self) -> Vec<Event> {
        let archived = self
            .archives()
            .iter()
            .flatten()
            .find_map(|archive| archive.index().ok())
            .map(|index| index.events);
        let inherited = self.description().resumed.as_ref().map(|resumed| resumed.past.events.clone());
        let latest = |events: &Vec<Event>| events.last().map(|event| event.number);
        let mut events = archived.into_iter().chain(inherited).max_by_key(latest).unwrap_or_default();
        // What a console has written down since is not synced, and may have gaps.
        for event in self.history(&[]) {
            if event.number == latest(&events).unwrap_or(0) + 1 {
                events.push(event);
            }
        }
        events
    }

    pub fn greatest_archive_number(&self) -> io::Result<u64> {
        Ok(self.archive_directories()?.first().map_or(0, |archive| archive.name.number))
    }

    /// Deletes whatever is older than the newest of `kept`, and is not among them. So goes what earlier legs have left
    /// and this one has not inherited, such as an archive that was being written, since no resume can go back to that.
    pub fn prune_archives(&self, kept: &[Archived]) -> io::Result<()> {
        let Some(newest) = kept.last() else { return Ok(()) };
        let is_kept = |number| kept.iter().any(|kept| kept.number == number);
        let is_surplus = |&Archive { name, .. }: &Archive| {
            name.number < newest.number && !is_kept(name.number)
                || name.leg < self.leg() && !self.inherited_archives().contains(&name)
        };
        let surplus: Vec<_> = self.archive_directories()?.into_iter().filter(is_surplus).collect();
        surplus.iter().try_for_each(Archive::remove)
    }

    /// `kept`, after an older archive that is whole if it has only one. A machine that could not see the job directory
    /// has every archive taken off the list, but none may go until two newer ones are valid.
    pub fn with_fallback(&self, kept: &[Archived]) -> io::Result<Vec<Archived>> {
        let [only] = kept else { return Ok(kept.to_vec()) };
        for archive in self.archives()?.iter().filter(|archive| archive.name.number < only.number) {
            match archive.index().and_then(|index| archive.labels().map(|_| index)) {
                Ok(index) => return Ok(vec![index.archived, *only]),
                Err(finding) if matches!(finding.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => {}
                Err(cause) => return Err(cause),
            }
        }
        Ok(kept.to_vec())
    }

    fn inherited_archives(&self) -> &[ArchiveName] {
        self.description().resumed.as_ref().map_or(&[], |resumed| &resumed.archives)
    }

    fn archive_directories(&self) -> io::Result<Vec<Archive>> {
        let parse = |name: String| {
            let (number, leg) = name.split_once('.')?;
            Some(ArchiveName { number: number.parse().ok()?, leg: leg.parse().ok()? })
        };
        let entries = match regrow_nfs::read_dir(self.path().join(ARCHIVES)) {
            // A file system that is not mounted lacks the job directory too.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return regrow_nfs::read_dir(self.path()).map(|_| vec![]);
            }
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let mut names =
            Vec::from_iter(entries.iter().filter_map(|it| parse(it.file_name().into_string().ok()?)));
        names.sort();
        Ok(names.into_iter().rev().map(|name| Archive { job: self.clone(), name }).collect())
    }
}

impl Archive {
    pub fn path(&self) -> PathBuf {
        self.job.path().join(ARCHIVES).join(format!("{}.{}", self.name.number, self.name.leg))
    }

    pub fn index(&self) -> io::Result<Index> {
        if let Ok(finding) = regrow_nfs::read_to_string(self.path().join(DAMAGED)) {
            return Err(damaged(finding));
        }
        let index = checked::decode::<Index>(&regrow_nfs::read(self.path().join(INDEX))?);
        index
            .filter(|it| it.archived.number == self.name.number)
            .ok_or_else(|| damaged("its index is damaged"))
    }

    /// Makes it valid, if every rank's part is there. Fills in its size, and gives that.
    pub fn publish(&self, mut index: Index) -> io::Result<u64> {
        index.archived.bytes = self.labels()?.iter().map(|label| label.len).sum();
        if self.job.is_superseded()? {
            return Err(io::Error::other("the job has been resumed elsewhere"));
        }
        files::publish(&self.path(), INDEX, &checked::encode(&index))?;
        if !self.job.was_archived() {
            files::publish(self.job.path(), WAS_ARCHIVED, b"")?;
        }
        Ok(index.archived.bytes)
    }

    /// Every rank's, in order. This shows that all parts are there at their full length.
    pub fn labels(&self) -> io::Result<Vec<Label>> {
        regrow_nfs::refresh(self.path());
        (0..self.job.description().ranks).map(|rank| self.label(rank)).collect()
    }

    /// No resume will use it again.
    pub fn mark_damaged(&self, finding: &str) -> io::Result<()> {
        files::publish(&self.path(), DAMAGED, finding.as_bytes())
    }

    /// Like [`remove_part`](Self::remove_part), it does nothing once the job has been resumed. The next leg may have gone
    /// on from this archive, although the leg that wrote it has given it up.
    pub fn remove(&self) -> io::Result<()> {
        if self.job.is_superseded()? {
            return Ok(());
        }
        // It must stop being valid before it stops being whole.
        unless_missing(fs::remove_file(self.path().join(INDEX)))?;
        unless_missing(fs::remove_dir_all(self.path()))
    }

    pub fn remove_part(&self, rank: Rank) -> io::Result<()> {
        if self.job.is_superseded()? {
            return Ok(());
        }
        unless_missing(fs::remove_file(self.path().join(INDEX)))?;
        unless_missing(fs::remove_file(self.part(rank)))?;
        // This fails for all but the last.
        let _ = fs::remove_dir(self.path());
        Ok(())
    }

    fn part(&self, rank: Rank) -> PathBuf {
        self.path().join(rank.to_string())
    }
}

/// An error of this kind says that the archive is wrong, and not that this machine cannot read it.
fn damaged(finding: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, finding.into())
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
