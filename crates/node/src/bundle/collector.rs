//! Asks the daemons for what a rank's bundle needs, and writes that.

use super::format::{self, Bundle, Draft, Index, Source, make_directories};
use super::history::{Account, Origin};
use super::values::Found;
use super::wire::{Ask, Call, Stretch, time_left};
use regrow_job::{Description, InputCheck, JobDir, StoredInput};
use regrow_protocol::roster::Roster;
use regrow_protocol::{Mark, Rank};
use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// A running job may free what has just been named. It is then asked again, so many times in all.
const ATTEMPTS: u32 = 3;

pub struct Collector<'a> {
    job: &'a JobDir,
    roster: &'a Roster,
    deadline: Instant,
    /// The latest. Neighbouring ranks mostly share a machine.
    call: Option<Call>,
}

pub(super) struct Begun {
    draft: Draft,
    index: Index,
    path: PathBuf,
}

impl<'a> Collector<'a> {
    pub fn new(job: &'a JobDir, roster: &'a Roster, deadline: Instant) -> Collector<'a> {
        Collector { job, roster, deadline, call: None }
    }

    fn new_call(&self, rank: Rank) -> io::Result<Call> {
        let placement = self.roster.placement(rank).ok_or_else(|| io::Error::other("it has not started"))?;
        Call::to(placement.machine, self.roster, self.job, self.deadline)
    }

    /// Talks to the daemon of `rank`.
    fn with_call<T>(&mut self, rank: Rank, talk: impl FnOnce(&mut Call) -> io::Result<T>) -> io::Result<T> {
        let machine = self.roster.placement(rank).map(|it| it.machine);
        let open = self.call.take().filter(|call| Some(call.machine) == machine);
        let mut call = open.map_or_else(|| self.new_call(rank), Ok)?;
        talk(&mut call).inspect(|_| self.call = Some(call))
    }

    pub(super) fn account(&mut self, rank: Rank) -> io::Result<Account> {
        self.with_call(rank, |call| call.account(rank))
    }

    /// Writes the rank's bundle, as it is now, at `directory/RANK`.
    pub fn collect(&mut self, rank: Rank, directory: &Path) -> io::Result<Bundle> {
        let begun = self.begin_now(rank, directory)?;
        self.finish(begun)
    }

    pub(super) fn begin_now(&mut self, rank: Rank, directory: &Path) -> io::Result<Begun> {
        let mut attempt = |may_lack| {
            let account = self.account(rank)?;
            self.begin(rank, &account, directory, may_lack)
        };
        (1..ATTEMPTS).find_map(|_| attempt(false).ok()).map_or_else(|| attempt(true), Ok)
    }

    /// Takes all that a running job soon frees, from the earliest origin for which that can be had. If there is none, it
    /// `may_lack` some messages.
    pub(super) fn begin(
        &mut self,
        rank: Rank,
        account: &Account,
        directory: &Path,
        may_lack: bool,
    ) -> io::Result<Begun> {
        let mut shortfall = account.shortfall.clone();
        for (number, origin) in (1..).zip(&account.origins) {
            let is_last = number == account.origins.len();
            let (mut draft, sources) =
                match self.gather(rank, account, origin, directory, may_lack && is_last) {
                    Err(cause) if !is_last => {
                        shortfall = Some(cause.to_string());
                        continue;
                    }
                    gathered => gathered?,
                };
            draft.write(format::RECEIPTS, |put| put(&account.receipts[origin.receipts..]))?;
            self.copy_reads(rank, &mut draft)?;
            let job = Description {
                resumed: None,
                on_event: None,
                home: None,
                input: InputCheck::Waived,
                ..self.job.description().clone()
            };
            let index = Index {
                rank,
                leg: self.job.leg(),
                standing: account.standing,
                checkpoint: origin.checkpoint,
                reach: origin.reach,
                shortfall,
                sources,
                platform: account.platform.clone(),
                pause: self.roster.archives.pause,
                job,
                claims: self.job.claims(),
                digests: BTreeMap::new(),
            };
            return Ok(Begun { draft, index, path: directory.join(rank.to_string()) });
        }
        Err(io::Error::other("it was started by a script, and has no checkpoint yet"))
    }

    /// Adds what stays in the job directory.
    pub(super) fn finish(&self, Begun { mut draft, index, path }: Begun) -> io::Result<Bundle> {
        let home = format!("{}/{}", format::HOMES, index.rank);
        draft.copy(&home, &self.job.path().join(&home))?;
        if let Some(Ok(StoredInput::Whole(bytes))) = (index.rank == 0).then(|| self.job.read_input()) {
            draft.write(format::STDIN, |put| put(&bytes))?;
        }
        copy_code(&self.job.code(), &draft.path().join(format::CODE), self.deadline)?;
        draft.finish(index, &path)
    }

    /// The messages and the checkpoint.
    fn gather(
        &mut self,
        rank: Rank,
        account: &Account,
        origin: &Origin,
        directory: &Path,
        may_lack: bool,
    ) -> io::Result<(Draft, BTreeMap<Rank, Source>)> {
        let ask = |number| {
            let mut call = self.new_call(rank)?;
            call.send(&Ask::Checkpoint { rank, number }).map(|()| call)
        };
        let (fetching, mut draft) = (origin.checkpoint.map(ask).transpose()?, Draft::begin(directory)?);
        require_room(
            directory,
            account.streams(origin).map(|(_, it)| it.end.position - it.start.position).sum(),
        )?;
        let mut sources = BTreeMap::new();
        for (from, marks) in account.streams(origin) {
            let start = marks.start;
            let gap = draft.write(&format::messages(from), |put| self.copy_stream(from, rank, marks, put))?;
            if let Some(gap) = gap.clone().filter(|_| !may_lack) {
                return Err(io::Error::other(gap));
            }
            sources.insert(from, Source { start, gap });
        }
        if let Some(mut call) = fetching {
            let (len, key) = (call.head()?, self.job.key().to_hex());
            require_room(directory, len)?;
            draft.write(format::CHECKPOINT, |put| call.body(len, |piece| put(&without(&key, piece))))?;
        }
        Ok((draft, sources))
    }

    /// Says why it has not got all of the stream, if it has not.
    fn copy_stream(
        &mut self,
        from: Rank,
        to: Rank,
        Range { start, end }: Range<Mark>,
        put: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<Option<String>> {
        let (mut mark, mut written) = (start, Ok(()));
        let copied = self.with_call(from, |call| {
            call.send(&Ask::Stream(Stretch { from, to, range: start.position..end.position }))?;
            let len = call.head()?;
            call.body(len, |piece| {
                (mark, written) = (mark.after(piece), put(piece));
                written.as_ref().copied().map_err(|cause| cause.kind().into())
            })
        });
        written.map(|()| match copied {
            Err(cause) => Some(cause.to_string()),
            Ok(()) if mark.position < end.position => Some(format!("rank {from} was still replaying")),
            Ok(()) if mark.digest != end.digest => Some(format!("rank {from} had overwritten its log")),
            Ok(()) => None,
        })
    }

    fn copy_reads(&self, rank: Rank, draft: &mut Draft) -> io::Result<()> {
        let (job, holder) = (self.job.path(), format!("{}.{rank}.", self.job.leg()));
        for directory in regrow_nfs::read_dir(job.join(regrow_undo::READS)).into_iter().flatten().flatten() {
            let name = directory.file_name().to_string_lossy().into_owned();
            let Some(call) = name.strip_prefix(&holder) else { continue };
            for piece in regrow_nfs::read_dir(directory.path()).into_iter().flatten().flatten() {
                time_left(self.deadline)?;
                require_room(draft.path(), piece.metadata().map_or(0, |it| it.len()))?;
                // A replay is the first leg of a job of its own.
                let name = format!("{}/0.{rank}.{call}/{}", regrow_undo::READS, piece.file_name().display());
                draft.copy(&name, &piece.path())?;
            }
        }
        Ok(())
    }

    /// Follows NaNs back from `rank`, always to a source whose first is about the earliest. Gives the rank at which that
    /// ends, and its earliest source if it has one, since a NaN soon comes back to the rank that made it. None if none came.
    pub(super) fn trace_nans(&mut self, rank: Rank, account: &Account) -> Vec<Rank> {
        let (mut path, mut senders) = (vec![rank], self.first_senders_of_nans(rank, account));
        while let Some(&sender) = senders.iter().find(|it| !path.contains(it)) {
            path.push(sender);
            senders =
                self.account(sender).map(|it| self.first_senders_of_nans(sender, &it)).unwrap_or_default();
        }
        let last = path.pop().filter(|&last| last != rank);
        last.map(|last| [last].into_iter().chain(senders.first().copied().filter(|&it| it != last)).collect())
            .unwrap_or_default()
    }

    /// Streams have no times, so the earliest is that with the greatest part of its stream after it. It comes first, and
    /// then those that are too close to tell.
    fn first_senders_of_nans(&mut self, to: Rank, account: &Account) -> Vec<Rank> {
        const TOO_CLOSE: u64 = 8;
        let mut from_origin = |origin| -> io::Result<_> {
            let mut all = Vec::new();
            for (from, marks) in account.streams(origin) {
                let ask =
                    Ask::FirstNan(Stretch { from, to, range: marks.start.position..marks.end.position });
                let found: Option<Found> = self.with_call(from, |call| call.ask(&ask))?;
                all.extend(found.map(|found| (found, from)));
            }
            Ok(all)
        };
        let mut all = account.origins.iter().find_map(|origin| from_origin(origin).ok()).unwrap_or_default();
        all.sort_by(|a, b| a.0.part(0).total_cmp(&b.0.part(0)));
        all.iter().take_while(|it| it.0.part(0) <= all[0].0.part(TOO_CLOSE)).map(|it| it.1).collect()
    }
}

/// The job's own last words, and the user's other files, need room too.
fn require_room(directory: &Path, len: u64) -> io::Result<()> {
    let space = rustix::fs::statvfs(directory)?;
    let is_enough = space.f_blocks == 0 || len <= space.f_bavail.saturating_mul(space.f_frsize) / 2;
    is_enough
        .then_some(())
        .ok_or_else(|| io::Error::other("it would take over half of the disk's free space"))
}

/// A rank reads the key's file to make sure of its job directory, so memory that it has freed may hold that or part of it.
fn without(key: &str, piece: &[u8]) -> Vec<u8> {
    let (words, mut piece) = (key.as_bytes().as_chunks::<8>().0, piece.to_vec());
    for word in piece.as_chunks_mut::<8>().0 {
        if word[0].is_ascii_hexdigit() && words.contains(word) {
            *word = [0; 8];
        }
    }
    piece
}

/// Files come and go while a job runs, but none that a rank has used.
fn copy_code(from: &Path, to: &Path, deadline: Instant) -> io::Result<()> {
    time_left(deadline)?;
    make_directories(to)?;
    for entry in regrow_nfs::read_dir(from)? {
        let entry = entry?;
        let (from, to, kind) = (entry.path(), to.join(entry.file_name()), entry.file_type()?);
        if kind.is_dir() {
            copy_code(&from, &to, deadline)?;
        } else if kind.is_symlink() {
            std::os::unix::fs::symlink(fs::read_link(from)?, to)?;
        } else if !entry.file_name().as_encoded_bytes().starts_with(b".draft")
            && entry.file_name() != ".claim"
        {
            require_room(to.parent().expect("it has been joined"), entry.metadata()?.len())?;
            fs::copy(from, &to).and_then(|_| fs::set_permissions(to, Permissions::from_mode(0o500)))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_word_of_the_key_is_wiped_and_nothing_else() {
        let key = "00112233445566778899aabbccddeeff";
        let memory = [b"pointer!", &key.as_bytes()[8..], b"0011223_"].concat();
        assert_eq!(super::without(key, &memory), [b"pointer!", &[0; 24][..], b"0011223_"].concat());
    }
}
