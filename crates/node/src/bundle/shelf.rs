//! `JOB/bundles`, where the bundles of failed ranks go. Thousands may fail at once, so their daemons first take a place.
//!
//! ```text
//! RANK/            a bundle
//! RANK.missing     why there is none
//! .place-LEG.N     one of the few, taken for the rank that it names
//! .nan-LEG         a failed rank, and then those in which the NaNs that it was sent may have begun
//! .writing-RANK    changes while a daemon writes for that rank
//! ```

use super::format::Bundle;
use regrow_job::JobDir;
use regrow_protocol::Rank;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

const PLACES: u32 = 3;
const WRITING: &str = ".writing-";
/// For all that follows from one failure.
pub const MOST_TIME: Duration = Duration::from_secs(60);
pub const BEAT: Duration = Duration::from_millis(250);
/// A daemon whose beat has been missed for this long is gone.
pub const SILENCE: Duration = Duration::from_secs(3);

pub struct Shelf {
    path: PathBuf,
    leg: u32,
}

fn create(path: PathBuf) -> io::Result<File> {
    File::options().write(true).create_new(true).mode(0o600).open(path)
}

/// Calls `beat` now and then, until `work` is done.
pub fn with_beat<T>(mut beat: impl FnMut() + Send, work: impl FnOnce() -> T) -> T {
    let (_working, done) = mpsc::channel::<()>();
    std::thread::scope(move |scope| {
        let _working = _working;
        let _ = std::thread::Builder::new().name("bundle-beat".into()).spawn_scoped(scope, move || {
            while done.recv_timeout(BEAT) == Err(RecvTimeoutError::Timeout) {
                beat();
            }
        });
        work()
    })
}

impl Shelf {
    pub fn of(job: &JobDir) -> Shelf {
        Shelf { path: job.path().join("bundles"), leg: job.leg() }
    }

    pub(super) fn make(job: &JobDir) -> io::Result<Shelf> {
        let shelf = Shelf::of(job);
        match job.require_own().and_then(|()| DirBuilder::new().mode(0o700).create(&shelf.path)) {
            Err(cause) if cause.kind() != ErrorKind::AlreadyExists => Err(cause),
            _ => Ok(shelf),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn place(&self, number: u32) -> PathBuf {
        self.path.join(format!(".place-{}.{number}", self.leg))
    }

    pub(super) fn take_place(&self, rank: Rank) -> Option<u32> {
        (0..PLACES).find(|&number| create(self.place(number)).and_then(|mut it| write!(it, "{rank}")).is_ok())
    }

    /// The rank has not ended the job after all. Deletes its bundle, and those that were traced from it.
    pub(super) fn withdraw(&self, rank: Rank) {
        let origins = self.nan_trace().filter(|(failed, _)| *failed == rank).map(|(_, origins)| origins);
        let is_traced = |other| origins.iter().flatten().any(|&it| it == other);
        for bundle in self.bundles().iter().filter(|it| it.index.rank == rank || is_traced(it.index.rank)) {
            let _ = fs::remove_dir_all(&bundle.path);
        }
        let _ = origins.map(|_| fs::remove_file(self.trace()));
        let is_its =
            |place: &PathBuf| regrow_nfs::read_to_string(place).is_ok_and(|it| it == rank.to_string());
        let files = (0..PLACES).map(|number| self.place(number)).filter(is_its).chain([self.excuse(rank)]);
        files.for_each(|file| _ = fs::remove_file(file));
        let _ = fs::remove_dir(&self.path);
    }

    fn trace(&self) -> PathBuf {
        self.path.join(format!(".nan-{}", self.leg))
    }

    pub(super) fn note_nan_trace(&self, failed: Rank, origins: &[Rank]) -> io::Result<()> {
        Ok(serde_json::to_writer(create(self.trace())?, &(failed, origins))?)
    }

    pub fn nan_trace(&self) -> Option<(Rank, Vec<Rank>)> {
        serde_json::from_slice(&regrow_nfs::read(self.trace()).ok()?).ok()
    }

    pub(super) fn has(&self, rank: Rank) -> bool {
        Bundle::open(&self.path.join(rank.to_string())).is_ok_and(|it| it.index.leg == self.leg)
    }

    fn excuse(&self, rank: Rank) -> PathBuf {
        self.path.join(format!("{rank}.missing"))
    }

    /// Shows others that `write` is under way, and keeps its error.
    pub(super) fn while_writing(&self, rank: Rank, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (path, mut beats) = (self.path.join(format!("{WRITING}{rank}")), 0);
        let _ = (fs::remove_file(self.excuse(rank)), fs::write(&path, ""));
        let beat = || {
            beats += 1;
            let _ = fs::write(&path, beats.to_string());
        };
        let outcome = with_beat(beat, write);
        if let Err(cause) = &outcome {
            let _ = create(self.excuse(rank)).and_then(|mut it| write!(it, "{cause}"));
        }
        let _ = fs::remove_file(path);
        outcome
    }

    pub fn why_missing(&self, rank: Rank) -> Option<String> {
        regrow_nfs::read_to_string(self.excuse(rank)).ok().filter(|it| !it.is_empty())
    }

    fn entries(&self) -> impl Iterator<Item = (String, PathBuf)> {
        let all = regrow_nfs::read_dir(&self.path).into_iter().flatten().flatten();
        all.map(|it| (it.file_name().to_string_lossy().into_owned(), it.path()))
    }

    /// Returns once no live daemon is writing here, or when `is_impatient`.
    pub fn await_writers(&self, mut is_impatient: impl FnMut() -> bool) {
        let (began, mut last, mut changed) = (Instant::now(), Vec::new(), Instant::now());
        while began.elapsed() < MOST_TIME && changed.elapsed() < SILENCE && !is_impatient() {
            let writers = self.entries().filter(|(name, _)| name.starts_with(WRITING));
            let beats = Vec::from_iter(writers.map(|(_, path)| regrow_nfs::read(path).ok()));
            if beats.is_empty() {
                return;
            } else if beats != last {
                (last, changed) = (beats, Instant::now());
            }
            std::thread::sleep(BEAT / 10);
        }
    }

    /// Those of this leg, in order of rank.
    pub fn bundles(&self) -> Vec<Bundle> {
        let named = self.entries().filter(|(name, _)| name.parse::<Rank>().is_ok());
        let mut all = Vec::from_iter(named.filter_map(|(_, path)| Bundle::open(&path).ok()));
        all.retain(|it| it.index.leg == self.leg);
        all.sort_by_key(|it| it.index.rank);
        all
    }
}
