//! A job that is resumed from a copy, or from a backup. Whoever does that vouches that its files were copied with it.
//!
//! So each file that the rank, its mappings or its script had is now the one at its path, and an old id is never searched
//! for: that would find the original. The first incarnation decides which those are, before any rank changes a name, and
//! writes that in `claims/copies/RANK`. A successor that is restored from the same archive goes by that.

use super::attach::BRIEF;
use super::claims::{Action, Claim, Log, Tick, frame, frames, key};
use super::location::{Location, open_path, path_of};
use super::table::{Found, Kind, State, Version, examine, version, version_of};
use super::{Files, sleep};
use crate::Session;
use regrow_code::Name;
use regrow_shm::clock;
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, FileType, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// How long a rank gives the others to decide, if it has itself met a copied file, and if not. In that case its machine
/// may just have a job directory of its own, in which they are never seen.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(600), Duration::from_secs(5));
/// There once a rank has gone on without having heard from them all.
const IMPATIENT: &[u8] = b"copies/impatient";

/// What has become of a file of the last leg.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Fate {
    Same,
    Copied { id: FileId, path: Vec<u8>, version: Version },
    Missing,
}

/// By the ids of the last leg.
pub(super) type Fates = BTreeMap<FileId, Fate>;

/// `tar` and some file systems round a time down.
pub(super) fn is_copy_of(copy: Version, original: Version) -> bool {
    (copy.0, copy.1) == (original.0, original.1)
        && [1, 100, 1000, 1_000_000, 1_000_000_000]
            .iter()
            .any(|unit| copy.2 == original.2 - original.2 % unit)
}

/// What the latest capture that looked for a script's file or directory saw of it. Only a copy of the job goes by that.
pub struct Sighting {
    /// Where it was last seen.
    path: Vec<u8>,
    /// It was no longer there, nor found under another name.
    is_lost: bool,
    /// Of an input, with a tick no later than that.
    version: Option<(Version, Tick)>,
}

impl Files {
    pub(super) fn has_a_file_open(&mut self) -> bool {
        self.table
            .files()
            .any(|it| it.state == State::Attached && matches!(it.found.kind, Kind::Regular | Kind::Input))
    }
}

/// What the archive says of a file.
pub struct Sought {
    at: Location,
    is_directory: bool,
    /// `None` if it is not known.
    seen: Option<Version>,
    /// If that is from the rank's own capture, a tick no later than it. Only others can have changed the file since.
    captured: Option<Tick>,
    /// It is not found by its id, or there is nothing to find.
    is_exempt: bool,
    /// Whatever is at its path is known to be another.
    has_left: bool,
}

impl Sought {
    pub(super) fn new(found: &Found, seen: Option<Version>, captured: Option<Tick>, is_gone: bool) -> Sought {
        let has_id = matches!(found.kind, Kind::Regular | Kind::Input | Kind::Directory);
        Sought {
            at: found.at.clone(),
            is_directory: found.kind == Kind::Directory,
            seen,
            captured,
            is_exempt: is_gone || !has_id || found.at.is_on_another_host(),
            has_left: false,
        }
    }

    /// Ranks are not captured at one instant. Before the cut another may have written to the file, or replaced it.
    fn may_have_become(&self, now: Version, last: &Log) -> Result<bool> {
        let Some(seen) = self.seen.filter(|&seen| !is_copy_of(now, seen)) else { return Ok(true) };
        let is_other = |rank| self.captured.is_none() || rank != last.rank;
        let write = || Claim::whole(self.at.key(), Action::Write);
        let is_explained = now.0 == seen.0
            || now.0 > seen.0
                && (last.is_claimed_for_good(self.at.key())?
                    || last.ticks_of(write(), 0, |rank, _| is_other(rank))?.next().transpose()?.is_some());
        let name = self.at.path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
        let is_removed = |since| {
            let counts = |rank, action| is_other(rank) && action == Action::RemoveName;
            Ok(last
                .ticks_of(Claim::whole(key(&name), Action::Write), since, counts)?
                .next()
                .transpose()?
                .is_some())
        };
        let since = self.captured.unwrap_or(0);
        if !is_explained || !is_removed(since)? {
            return Ok(is_explained);
        }
        // What lost the name before this file was first written was another.
        let written = last.ticks_of(write(), 0, |_, _| true)?.collect::<Result<Vec<_>>>()?;
        is_removed(since.max(written.into_iter().min().unwrap_or(0))).map(|it| !it)
    }

    /// `last` has the claims of the archive's leg.
    fn fate(&self, last: &Log) -> Result<Fate> {
        if self.is_exempt || self.at.find(Duration::ZERO).is_some() {
            return Ok(Fate::Same);
        } else if self.has_left {
            return Ok(Fate::Missing);
        }
        let file = match open_path(CWD, &self.at.path) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::ACCESS) => return Ok(Fate::Missing),
            file => file?,
        };
        let status = examine(file.as_fd(), b"")?;
        let is_file = FileType::from_raw_mode(status.stx_mode.into()).is_file();
        if is_file == self.is_directory || is_file && !self.may_have_become(version_of(&status), last)? {
            return Ok(Fate::Missing);
        }
        Ok(Fate::Copied {
            id: FileId::of(file.as_fd())?,
            path: self.at.path.clone(),
            version: version_of(&status),
        })
    }
}

impl Session<'_> {
    /// Call at each capture, since a copy has only paths to go by. It makes no receipt.
    pub(super) fn look_for_files_of_script(&mut self) {
        let (files, is_alive) = (&mut self.outside.files, self.outside.script.is_kept());
        let uses_files = files.claims.change != 0 || files.has_a_file_open();
        for named in self.outside.script.named() {
            let Found { at, kind, flags, .. } = &named.found;
            if !matches!(kind, Kind::Regular | Kind::Input | Kind::Directory)
                || named.is_kept()
                || at.is_on_another_host()
                || Name::in_path(&at.path).is_some()
                || files.table.files().any(|it| it.found.at.id == at.id)
            {
                continue;
            }
            let last = named.sighting.as_ref().map_or(&at.path, |it| &it.path).clone();
            let was_lost = named.sighting.as_ref().is_some_and(|it| it.is_lost);
            let shown = is_alive.then(|| named.path_shown()).flatten();
            let is_written = super::open::is_change(*flags);
            // A rank that uses no files must not wait for their server.
            if !uses_files && !is_written && (was_lost || shown.as_ref().is_none_or(|it| *it == last)) {
                named.sighting.iter_mut().for_each(|it| it.version = None);
                continue;
            }
            let tick = (!is_written && *kind != Kind::Directory).then(|| files.claims.peek_tick());
            let closed = named.own.and_then(|own| files.table.watched.get(&own)?.clone()).map(|it| it.0);
            let from = |path, patience| Location { path, ..at.clone() }.find(patience);
            let mut likely = [shown, Some(last.clone()), closed, Some(at.path.clone())].into_iter().flatten();
            let file = likely.find_map(|path| from(path, Duration::ZERO));
            let file = file.or_else(|| (!was_lost).then(|| from(last.clone(), BRIEF))?);
            named.sighting = Some(Sighting {
                path: file.as_ref().map_or(last, |it| path_of(it.as_raw_fd())),
                is_lost: file.is_none(),
                version: tick.and_then(|tick| Some((version(file.as_ref()?.as_fd())?, tick))),
            });
        }
    }

    /// Every file that the rank may have to find again, other than those in its table.
    pub(super) fn files_besides_table(&mut self) -> impl Iterator<Item = &mut Found> {
        let (files, script) = (&mut self.outside.files, &mut self.outside.script);
        let mapped = files.mappings.values_mut().map(|it| &mut it.file);
        let of_script = files.script_files.iter_mut().map(|it| &mut it.found);
        mapped.chain(of_script).chain(script.named().iter_mut().map(|it| &mut it.found))
    }

    /// Call before the rank is seen to have started. `last` has the claims of the archive's leg, and `moved` is where the
    /// job directory was then and where it is now.
    pub(super) fn take_copied_files(&mut self, last: &Log, moved: [&[u8]; 2]) -> Fates {
        let name = format!("copies/{}", last.rank).into_bytes();
        // A predecessor that was only paused may add its own opinion, so the first stands.
        let read = |log: &mut Log| {
            Ok(frames::<Fates>(&mut log.read(&name, u64::MAX)?.unwrap_or_default().0).into_iter().next())
        };
        let fates = loop {
            if let Some(fates) = self.in_job_directory(read) {
                break fates;
            }
            let fates = self.decide_fates(last, moved);
            self.in_job_directory(|log| {
                log.write(log.open(&name, OFlags::APPEND | OFlags::SYNC)?, &frame(&fates))
            });
        };
        let apply = |found: &mut Found| match fates.get(&found.at.id) {
            Some(Fate::Copied { id, path, .. }) => (found.at.id, found.at.path) = (*id, path.clone()),
            Some(Fate::Missing) => found.at.give_up(),
            Some(Fate::Same) | None => {}
        };
        self.outside.files.table.files().for_each(|file| apply(&mut file.found));
        self.files_besides_table().for_each(apply);
        let has_met_copy = fates.values().any(|it| matches!(it, Fate::Copied { .. }));
        self.outside.files.leg.patience_in_copy = Some(if has_met_copy { PATIENCE.0 } else { PATIENCE.1 });
        fates
    }

    fn decide_fates(&mut self, last: &Log, [from, to]: [&[u8]; 2]) -> Fates {
        let files = &mut self.outside.files;
        // Of those that have one file, the first knows best where it was.
        let mut all = Vec::from_iter(files.table.files().map(|it| {
            let is_gone = it.is_lost || it.is_copy || it.attributes.is_some() || it.state == State::Scratch;
            Sought::new(&it.found, it.captured_version, Some(it.captured_tick), is_gone)
        }));
        all.extend(files.mappings.values().map(|it| it.sought()));
        for named in self.outside.script.named() {
            let seen = (!super::open::is_change(named.found.flags)).then_some(named.found.version);
            let mut sought = Sought::new(&named.found, seen, None, named.is_kept());
            if let Some(Sighting { path, is_lost, version }) = &named.sighting {
                (sought.at.path, sought.has_left) = (path.clone(), *is_lost);
                if let &Some((version, tick)) = version {
                    (sought.seen, sought.captured) = (Some(version), Some(tick));
                }
            } else if let Some(Some((path, _))) = named.own.and_then(|own| files.table.watched.get(&own)) {
                sought.at.path = path.clone();
            }
            all.push(sought);
        }
        let mut fates = Fates::new();
        for mut sought in all {
            // Stdin is kept in the job directory.
            if let Some(rest @ [b'/', ..]) = sought.at.path.strip_prefix(from).filter(|_| !from.is_empty()) {
                let at = Location { path: [to, rest].concat(), ..sought.at.clone() };
                if sought.at.find(Duration::ZERO).is_none() {
                    sought.at = at;
                }
            }
            let doing = format!("open {} again", super::show(&sought.at.path));
            fates.entry(sought.at.id).or_insert_with(|| self.persist(&doing, |_| sought.fate(last)));
        }
        if self.in_job_directory(|log| log.read(IMPATIENT, 0)).is_some() {
            for fate in fates.values_mut() {
                if matches!(fate, Fate::Copied { path, .. } if self.may_lead_elsewhere(path)) {
                    *fate = Fate::Missing;
                }
            }
        }
        fates
    }

    /// Whether this leg may have changed any name in the path.
    fn may_lead_elsewhere(&mut self, path: &[u8]) -> bool {
        let names = path.split(|&byte| byte == b'/').filter(|name| !name.is_empty());
        let claims = Vec::from_iter(names.map(|name| Claim::whole(key(&name), Action::Write)));
        self.is_claimed(&claims, 0) || !self.is_untouched(&claims, 0)
    }

    /// Call before the rank's first change. The others must find the files as they were copied.
    pub(super) fn await_ranks_in_copy(&mut self) {
        let Some(patience) = self.outside.files.leg.patience_in_copy.take() else { return };
        let began = clock();
        while self.in_job_directory(|log| log.lacks_a_rank()) {
            if clock() > began + patience {
                self.in_job_directory(|log| log.open(IMPATIENT, OFlags::SYNC));
                break;
            }
            sleep(((clock() - began) / 4).clamp(Duration::from_millis(10), Duration::from_secs(2)));
        }
    }
}
