//! A roll-back removes only bytes that the job's marks account for. This finds the others.

use super::edits::{Writers, edited};
use super::past::{File, Past, identify};
use crate::common_logs::own_output;
use crate::identity::FileId;
use crate::record::{Access, Key, Original, Run, Was, key_of_name};
use crate::recording::access::GRANTED;
use crate::recording::ranges::RUN;
use crate::recording::shares::{
    BROUGHT, CUT, LOADING, MADE, REMADE, SHARE, Share, key_of_share, state, state_of,
};
use crate::recording::writers::{LEFT, WRITING};
use crate::{Error, as_path, directory};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

/// One of these is in each line that the dynamic loader writes.
const LOADERS_WORDS: [&str; 6] = [
    "ld.so",
    "no version information",
    "(required by",
    "while loading shared",
    "symbol lookup",
    "re-linking",
];

/// What the marks of every undo log say, by the keys of files and of names.
#[derive(Default)]
pub struct Shares {
    lengths: BTreeMap<Key, Share>,
    /// How much was to be cut off each state of the file.
    cuts: BTreeMap<Key, BTreeMap<Key, u64>>,
    remade: BTreeMap<Key, u64>,
    /// The file's path, and where the dynamic loader may have begun to write.
    loading: BTreeMap<Key, (PathBuf, BTreeSet<u64>)>,
    pub writers: BTreeMap<Key, Writers>,
    /// The modes and groups that the job has given, if they are known, and those that its writers have met.
    pub granted: BTreeMap<(Key, Access), BTreeSet<Option<u32>>>,
    pub met: BTreeMap<(Key, Access), BTreeSet<Option<u32>>>,
    made: BTreeSet<Key>,
    brought: BTreeSet<Key>,
    /// These are of one undo log, and are taken before the next is read.
    pub runs: BTreeMap<Key, Vec<Run>>,
    /// A roll-back has been cut short, so a file may be partly put back.
    pub is_interrupted: bool,
}

impl Shares {
    pub fn read(&mut self, marks: &Path) -> Result<(), Error> {
        let names = directory::list(marks).map_err(Error::io("read", marks))?;
        names.iter().for_each(|name| _ = self.add(marks, name));
        Ok(())
    }

    fn add(&mut self, marks: &Path, name: &[u8]) -> Option<()> {
        let parts = Vec::from_iter(str::from_utf8(name).ok()?.split('.'));
        let key = Key::from_str_radix(parts[0], 16).ok()?;
        let made = || Some(regrow_nfs::symlink_metadata(marks.join(as_path(name))).ok()?.mtime());
        match parts[1..] {
            [_, ref fields @ .., SHARE] => self.lengths.entry(key).or_default().add(Share::parse(fields)?),
            [state, CUT] => {
                let len = regrow_nfs::read_link(marks.join(as_path(name))).ok()?.to_str()?.parse().ok()?;
                self.cuts.entry(key).or_default().insert(Key::from_str_radix(state, 16).ok()?, len);
            }
            [len, REMADE] => _ = self.remade.insert(key, len.parse().ok()?),
            [_, len, LOADING] => {
                let path = regrow_nfs::read_link(marks.join(as_path(name))).ok()?;
                self.loading.entry(key).or_insert((path, BTreeSet::new())).1.insert(len.parse().ok()?);
                self.writers.entry(key).or_default().unfinished.insert(made()?);
            }
            [_, mode, group, ref left @ .., WRITING | LEFT] => {
                for (access, value) in [(Access::Mode, mode), (Access::Owner, group)] {
                    self.met.entry((key, access)).or_default().insert(value.parse().ok());
                }
                let writers = self.writers.entry(key).or_default();
                match left {
                    [seconds, nanoseconds] => {
                        writers.left.insert((seconds.parse().ok()?, nanoseconds.parse().ok()?))
                    }
                    _ => writers.unfinished.insert(made()?),
                };
            }
            [part, value, GRANTED] => {
                let access = Access::ALL.into_iter().find(|it| format!("{it:?}") == part)?;
                self.granted.entry((key, access)).or_default().insert(value.parse().ok());
            }
            [start, len, stride, count, RUN] => {
                self.runs.entry(key).or_default().push(Run::parse([start, len, stride, count])?);
            }
            [MADE] => _ = self.made.insert(key),
            [BROUGHT] => _ = self.brought.insert(key),
            _ => {}
        }
        Some(())
    }

    /// A truncation that an earlier undo log has marked was never made, if the file still had that state at a later cut.
    pub fn forget_unmade_cut(&mut self, later: &Original) {
        let cuts = self.cuts.get_mut(&key_of_share(later.id.file));
        cuts.map(|it| it.remove(&state_of(later.len, later.attributes.modified)));
    }

    fn share(&self, id: FileId) -> Share {
        self.lengths.get(&key_of_share(id)).copied().unwrap_or_default()
    }

    pub fn has_truncated(&self, id: FileId) -> bool {
        self.share(id).has_truncated()
    }

    /// Whether the file at `path`, which began with `old` bytes, is longer than the job can have made it.
    fn has_more(&self, id: FileId, path: &[u8], old: u64) -> bool {
        let Ok(status) = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::BASIC_STATS) else {
            return false;
        };
        let (len, cuts) = (status.stx_size, self.cuts.get(&key_of_share(id)).into_iter().flatten());
        let made = cuts.filter(|&(&before, _)| before != state(&status) && !self.is_interrupted);
        let most = self.share(id).most(
            old,
            Some(len).filter(|_| !self.is_interrupted),
            made.map(|(_, len)| len).sum(),
        );
        len > most && len - most > self.written_by_loader(id, path)
    }

    /// Only whole lines of the loader's count, from where a mark says. It also stays if `exec` fails, or if another appends.
    fn written_by_loader(&self, id: FileId, path: &[u8]) -> u64 {
        let mut lines = BTreeMap::new();
        for mut at in self.loading.get(&key_of_share(id)).into_iter().flat_map(|it| it.1.clone()) {
            let mut bytes = vec![0; 1 << 16];
            let len = regrow_nfs::open(as_path(path)).and_then(|file| file.read_at(&mut bytes, at));
            let is_loaders = |line: &&[u8]| {
                let text = String::from_utf8_lossy(line).to_lowercase();
                LOADERS_WORDS.iter().any(|word| text.contains(word))
            };
            for line in
                bytes[..len.unwrap_or(0)].split_inclusive(|&byte| byte == b'\n').take_while(is_loaders)
            {
                at += line.len() as u64;
                lines.insert(at, line.len() as u64);
            }
        }
        lines.values().sum()
    }
}

/// The kernel or a file system's client makes these for the job, with no call.
fn is_made_by_system(path: &[u8]) -> bool {
    let name = path.rsplit(|&byte| byte == b'/').next().unwrap_or_default();
    let is_core = (name == b"core" || name.starts_with(b"core.")) && {
        let mut magic = [0; 4];
        regrow_nfs::open(as_path(path)).and_then(|it| it.read_exact_at(&mut magic, 0)).is_ok()
            && magic == *b"\x7fELF"
    };
    is_core || crate::identity::is_hidden(path)
}

impl Past {
    /// A file that has come back with another inode is a new one to the records, and all that it holds is the job's.
    pub fn mark_remade(&self) -> Result<(), Error> {
        let marks = self.undo_logs[0].marks();
        for (old, file) in &self.files {
            for path in &file.names {
                if let Some((_, id)) = identify(path)?.filter(|it| it.1 != old.file) {
                    let mark = format!("{:032x}.{}.{REMADE}", key_of_share(id), file.original.len);
                    // Without it a later resume may be refused, which is no reason to refuse this one.
                    let _ = directory::make(&marks).and_then(|_| rustix::fs::symlink("-", marks.join(mark)));
                    self.mark_as_writer(id, path, true);
                }
            }
        }
        let _ = regrow_nfs::exists(&marks).then(|| directory::sync(&marks));
        Ok(())
    }

    /// A [launcher's log](crate::common_logs) that others have changed is left as it is. That is right if it has none of the
    /// job's later lines, as when it has been begun anew.
    pub fn set_logs_apart(&mut self, logs: &BTreeSet<FileId>) {
        let is_log = |file: &&File| {
            let (id, len) = (file.original.id.file, file.original.len);
            logs.contains(&id)
                && (file.whole, file.blocks.len()) == (None, 0)
                && file.names.iter().all(|name| self.is_untouched(name) && file.places.contains(name))
                && (file.len_now < len || self.shares.has_more(id, &file.original.path, len))
        };
        for id in Vec::from_iter(self.files.values().filter(is_log).map(|it| it.original.id)) {
            let File { original, len_now, .. } = self.files.remove(&id).expect("it was listed");
            if !self.shares.share(id.file).is_gone(original.len, len_now) {
                self.unseen.insert(format!(
                    "the job added to {}, which a launcher prints to as well, and which would stay whole and get those lines again",
                    as_path(&original.path).display()
                ));
            }
        }
    }

    /// Each continues "after the archive".
    pub fn changed_by_others(&self) -> Result<BTreeSet<String>, Error> {
        let (shares, mut doubts) = (&self.shares, BTreeSet::new());
        let old_files = BTreeSet::from_iter(self.files.keys().map(|it| it.file));
        // How much of each file stays.
        let mut staying = BTreeMap::new();
        for (id, file) in &self.files {
            let Original { len, attributes, .. } = &file.original;
            staying.insert(id.file, *len);
            for path in file.names.iter().filter(|it| !file.places.contains(*it)).chain(file.places.first()) {
                // Another file of the cut keeps its own.
                if identify(path)?.is_some_and(|(_, now)| now == id.file || !old_files.contains(&now)) {
                    doubts.extend(self.others_access(path, id.file, attributes)?);
                }
            }
            let Some(place) = file.places.first() else { continue };
            let path = as_path(&file.original.path);
            if shares.has_more(id.file, place, *len) {
                doubts.insert(format!(
                    "something other than the job seems to have appended to {}, which goes back to its first {len} bytes",
                    path.display()
                ));
            } else if self.is_modified_by_others(id.file, place, Some(attributes.modified))?
                || self.has_others_bytes(file, as_path(place)).map_err(Error::io("read", path))?
            {
                doubts.insert(edited(&file.original.path));
            }
        }
        let mut directories = BTreeMap::new();
        for (path, name) in &self.names {
            if let Was::Directory(id, attributes) = &name.was {
                directories.insert(*id, (path, attributes));
            }
        }
        for (&id, &(path, attributes)) in &directories {
            if identify(path)?.is_some_and(|(_, now)| now == id || !directories.contains_key(&now)) {
                doubts.extend(self.others_access(path, id, attributes)?);
            }
        }
        // What is set aside, whether each name there must have been marked, and whether the path is new.
        let mut paths = Vec::new();
        for (path, name) in self.names.iter().filter(|(path, _)| !self.is_doomed(path)) {
            if name.is_cleared || identify(path)?.is_some_and(|(kind, _)| !kind.is_dir()) {
                paths.push((path.clone(), name.was == Was::Nothing, name.was == Was::Nothing));
            }
        }
        while let Some((path, needs_mark, is_new)) = paths.pop() {
            let (Some((kind, id)), key) = (identify(&path)?, key_of_name(&path)) else { continue };
            let shown = as_path(&path).display();
            if kind.is_dir() {
                if let Some((_, attributes)) = directories.get(&id) {
                    doubts.extend(self.others_access(&path, id, attributes)?);
                }
                let needs_mark = needs_mark && !shares.brought.contains(&key);
                let names = directory::list(as_path(&path)).unwrap_or_default();
                paths
                    .extend(names.iter().map(|name| ([&path, &b"/"[..], name].concat(), needs_mark, is_new)));
                continue;
            } else if !kind.is_file() || staying.contains_key(&id) || is_made_by_system(&path) {
                continue;
            }
            staying.insert(id, 0);
            let remade = shares.remade.get(&key_of_share(id)).copied().unwrap_or(0);
            if needs_mark
                && !shares.made.contains(&key)
                && self.undo_logs.iter().all(|it| it.has(key) == Ok(false))
            {
                doubts.insert(format!(
                    "something other than the job seems to have made {shown}, which is set aside with the job's new directory"
                ));
            } else if !is_new && shares.is_interrupted {
                // It may be the roll-back's own.
            } else if shares.has_more(id, &path, remade) {
                doubts.insert(format!(
                    "something other than the job seems to have appended to {shown}, which is set aside"
                ));
            } else if self.is_modified_by_others(id, &path, None)? {
                doubts.insert(edited(&path));
            }
        }
        // The loader's write is not seen, so it may have come before the file's record, or there may be none.
        for (key, (path, starts)) in &shares.loading {
            let Some((_, id)) = identify(path.as_os_str().as_bytes())? else { continue };
            let stays = staying.get(&id).copied().or_else(|| Some(regrow_nfs::metadata(path).ok()?.len()));
            if key_of_share(id) == *key && stays > starts.first().copied() && !own_output().contains(&id) {
                doubts.insert(format!(
                    "the dynamic loader may have written to {}, beyond its first {} bytes",
                    path.display(),
                    starts.first().unwrap_or(&0)
                ));
            }
        }
        Ok(doubts)
    }
}
