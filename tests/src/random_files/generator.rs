//! Proposes calls at random. The model turns down those that the program may not make.

use super::effects::{
    Base, Call, Effect, Handle, LockAction, LockKind, Name, Path, SLOTS, Slot, Target, Use, WHOLE,
};
use super::model::Model;
use super::schedule::Event;
use super::tree::{Inode, Node, Tree};
use super::{Class, Feature, Settings};
use fastrand::Rng;

const ODD_NAMES: [Name; 8] = [
    "x.py",
    "site-packages",
    "__pycache__",
    ".nfs0001",
    "a (deleted)",
    "b (deleted)",
    "dist-packages",
    "x.pyc",
];
const DESCRIPTOR_DIRECTORIES: [&str; 4] =
    ["/dev/fd", "/proc/self/fd", "/proc/$PID/fd", "/proc/thread-self/fd"];
/// Proposals for one call, before the turn does without it.
const ATTEMPTS: usize = 30;

type Proposal = fn(&mut Proposer) -> Option<Call>;

/// Each with its usual weight, and the feature that it needs.
const PROPOSALS: [(usize, Option<Feature>, Proposal); 27] = [
    (16, None, |it| it.open()),
    (6, None, |it| it.close()),
    (16, None, |it| it.write()),
    (9, None, |it| it.read()),
    (3, None, |it| it.seek()),
    (6, None, |it| it.stat()),
    (4, None, |it| it.make_directory()),
    (1, None, |it| it.sync()),
    (6, None, |it| it.make_again()),
    (4, None, |it| it.open_shared()),
    (4, Some(Feature::Remove), |it| it.remove_shared()),
    (7, Some(Feature::Rename), |it| it.rename()),
    (5, Some(Feature::Remove), |it| it.remove()),
    (3, Some(Feature::Link), |it| it.link()),
    (3, Some(Feature::Symlink), |it| it.symlink()),
    (4, Some(Feature::Chdir), |it| it.change_directory()),
    (4, Some(Feature::Dup), |it| it.duplicate()),
    (3, Some(Feature::Truncate), |it| it.truncate()),
    (2, Some(Feature::Fallocate), |it| it.allocate()),
    (4, Some(Feature::Copy), |it| it.copy(false)),
    (2, Some(Feature::Splice), |it| it.copy(true)),
    (10, Some(Feature::Stdio), |it| it.stream()),
    (5, Some(Feature::Readdir), |it| it.list()),
    (3, Some(Feature::Mmap), |it| it.map()),
    (8, Some(Feature::Lock), |it| it.lock()),
    (4, Some(Feature::Metadata), |it| it.set_metadata()),
    (3, Some(Feature::Xattr), |it| it.attribute()),
];

/// A program: its calls, each with the index of its turn in `events`.
pub fn draw(
    seed: u64,
    events: &[Event],
    class: Class,
    features: &[Feature],
    settings: &Settings,
) -> Vec<(usize, Call)> {
    let mut rng = Rng::with_seed(seed);
    // A program that dwells on a few kinds of call gets further with them than one that has a little of each.
    let features: Vec<_> = features.iter().copied().filter(|_| rng.usize(..4) > 0).collect();
    let mut proposals = Vec::new();
    for (weight, _, proposal) in
        PROPOSALS.iter().filter(|(_, needs, _)| needs.is_none_or(|it| features.contains(&it)))
    {
        proposals.extend(std::iter::repeat_n(*proposal, weight * rng.choice([1, 1, 1, 3]).unwrap()));
    }
    let mut names = vec!["a", "b", "c", "d"];
    if features.contains(&Feature::OddNames) {
        names.splice(2.., rng.choose_multiple(ODD_NAMES, 3));
    }

    let (mut model, mut calls, mut vacated) = (Model::new(class, settings.nfs), Vec::new(), Vec::new());
    for (index, event) in events.iter().enumerate() {
        let &Event::Turn(turn) = event else { continue };
        if turn.is_last {
            calls.extend(last_calls().into_iter().map(|call| (index, call)));
            continue;
        }
        let is_first = calls.is_empty();
        for _ in 0..if is_first { 8 } else { rng.usize(..8) } {
            let before = model.tree.paths();
            let call = (0..ATTEMPTS).find_map(|_| {
                let choices = if is_first && rng.bool() { &FIRST[..] } else { &proposals };
                let proposal = choices[rng.usize(..choices.len())];
                let (tree, rank) = (&model.tree, turn.rank);
                let call = proposal(&mut Proposer {
                    rng: &mut rng,
                    tree,
                    rank,
                    features: &features,
                    names: &names,
                    vacated: &vacated,
                })?;
                // A file system that cannot exchange names takes no other flag either.
                if settings.without.contains(&Feature::Exchange) && call.text.starts_with("renameat2") {
                    return None;
                }
                model.apply(turn, &call.effect, rng.usize(..10) == 0).map(|_| call)
            });
            let after = model.tree.paths();
            vacated.extend(
                before.into_iter().map(|(path, inode)| (path, model.tree.nodes[inode].is_directory())),
            );
            vacated.retain(|(path, _)| after.iter().all(|(taken, _)| taken != path));
            calls.extend(call.map(|call| (index, call)));
        }
    }
    calls
}

/// The first turn makes something for the others to work on.
const FIRST: [Proposal; 2] = [|it| it.make_directory(), |it| it.open()];

/// Shows what each descriptor has come to name, and where it is, before closing it. The batch leaves out
/// those that do not apply.
fn last_calls() -> Vec<Call> {
    let mut calls = vec![using("getcwd".into(), Target::Followed(Path::of(Base::Relative)), Use::Locate)];
    for slot in 0..SLOTS {
        let open = || Target::Open(slot, Handle::Descriptor);
        calls.extend([
            using(format!("fstat\tf{slot}"), open(), Use::Stat),
            using(format!("lseek\tf{slot}\t0\tSEEK_CUR"), open(), Use::Seek),
            using(format!("pread\tf{slot}\t65536\t0"), open(), Use::Read(0)),
            Call { text: format!("close\tf{slot}"), effect: Effect::Close(slot) },
        ]);
    }
    calls
}

fn using(text: String, target: Target, how: Use) -> Call {
    Call { text, effect: Effect::Use(vec![(target, how)]) }
}

struct Proposer<'a> {
    rng: &'a mut Rng,
    tree: &'a Tree,
    rank: usize,
    features: &'a [Feature],
    names: &'a [Name],
    /// Paths that have named something and no longer do, and whether that was a directory.
    vacated: &'a [(Vec<Name>, bool)],
}

impl Proposer<'_> {
    fn one_in(&mut self, count: usize) -> bool {
        self.rng.usize(..count) == 0
    }

    fn uses(&mut self, feature: Feature, one_in: usize) -> bool {
        self.features.contains(&feature) && self.one_in(one_in)
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn slot_where(&mut self, suits: impl Fn(Option<(Handle, &Node)>) -> bool) -> Option<Slot> {
        let content = |slot: Slot| {
            Some((
                self.tree.slots[self.rank][slot]?.handle,
                &self.tree.nodes[self.tree.inode_in(self.rank, slot)?],
            ))
        };
        let slots: Vec<_> = (0..SLOTS).filter(|&slot| suits(content(slot))).collect();
        self.rng.choice(slots)
    }

    fn free_slot(&mut self) -> Option<Slot> {
        self.slot_where(|content| content.is_none())
    }

    fn slot_of(&mut self, handle: Handle) -> Option<Slot> {
        self.slot_where(|content| content.is_some_and(|content| content.0 == handle))
    }

    fn file_slot(&mut self) -> Option<Slot> {
        self.slot_where(|content| {
            content.is_some_and(|(handle, node)| handle == Handle::Descriptor && node.is_file())
        })
    }

    fn magic(&mut self, slot: Slot) -> Path {
        Path::of(Base::Magic(self.pick(&DESCRIPTOR_DIRECTORIES), slot))
    }

    fn directory_at(&self, path: &Path) -> Option<Inode> {
        let inode = self.tree.resolve(self.rank, path, true, &mut Vec::new()).ok()?.inode?;
        self.tree.nodes[inode].is_directory().then_some(inode)
    }

    /// A random walk to a directory.
    fn directory(&mut self) -> Path {
        let open = self.slot_where(|content| content.is_some_and(|(_, node)| node.is_directory()));
        let mut path = match open {
            Some(slot) if self.uses(Feature::Proc, 5) => self.magic(slot),
            Some(slot) if self.one_in(2) => Path::of(Base::At(slot)),
            _ if self.uses(Feature::Proc, 12) => Path::of(Base::ProcCwd),
            _ => Path::of(self.pick(&[Base::Root, Base::Relative])),
        };
        for _ in 0..self.rng.usize(..6) {
            path.names.push(if self.one_in(6) { ".." } else { self.pick(self.names) });
            if self.directory_at(&path).is_none() {
                path.names.pop();
            }
        }
        path
    }

    /// A name in some directory, which may or may not be taken.
    fn any_path(&mut self) -> Path {
        let mut path = self.directory();
        path.names.push(self.pick(self.names));
        path
    }

    /// Usually the path of something that is there.
    fn old_path(&mut self) -> Path {
        if let Some(slot) = self.slot_of(Handle::Descriptor).filter(|_| self.uses(Feature::Proc, 6)) {
            return self.magic(slot);
        }
        let mut path = self.directory();
        let entries = self.directory_at(&path).map(|inode| self.tree.nodes[inode].entries.keys());
        let name = entries.and_then(|names| self.rng.choice(names.copied()));
        path.names.push(name.unwrap_or_else(|| self.pick(self.names)));
        path
    }

    /// Either a descriptor or a path, and whether it is the descriptor. The text is the argument.
    fn target(&mut self) -> (Target, bool, String) {
        if let Some(slot) = self.slot_of(Handle::Descriptor).filter(|_| self.one_in(2)) {
            return (Target::Open(slot, Handle::Descriptor), true, format!("f{slot}"));
        }
        let path = self.old_path();
        (Target::Followed(path.clone()), false, path.to_string())
    }

    /// Whether to use a call's form with `at`.
    fn at(&mut self, paths: &[&Path]) -> bool {
        paths.iter().any(|path| path.needs_at()) || self.one_in(3)
    }

    /// Few lengths are common, so that different files often have the same size.
    fn length(&mut self) -> u64 {
        match self.rng.usize(..200) {
            0 => 140_000,
            1..20 => self.pick(&[4096, 5000, 9000]),
            20..60 => self.rng.u64(1..100),
            _ => 16,
        }
    }

    fn offset(&mut self) -> u64 {
        if self.one_in(10) { self.pick(&[4090, 4096, 8192]) } else { 16 * self.rng.u64(..6) }
    }

    fn open(&mut self) -> Option<Call> {
        let (mut path, mut flags) = match self.rng.usize(..12) {
            0 => (self.directory(), vec!["O_RDONLY", "O_DIRECTORY"]),
            1 => (self.old_path(), vec![self.pick(&["O_PATH", "O_RDONLY"])]),
            2..7 => (self.old_path(), vec![self.pick(&["O_RDONLY", "O_WRONLY", "O_RDWR", "O_RDWR"])]),
            _ => (self.any_path(), vec![self.pick(&["O_WRONLY", "O_RDWR", "O_RDWR"]), "O_CREAT"]),
        };
        let writes = matches!(flags[0], "O_WRONLY" | "O_RDWR");
        if writes && self.uses(Feature::Tmpfile, 8) {
            (path, flags) = (self.directory(), vec![flags[0], "O_TMPFILE"]);
        }
        let (makes, is_open) =
            (matches!(flags.get(1), Some(&"O_CREAT" | &"O_TMPFILE")), flags[0] != "O_PATH");
        let extras = [
            ("O_EXCL", makes, 4),
            ("O_TRUNC", writes, 4),
            ("O_APPEND", writes, 4),
            ("O_DSYNC", writes, 30),
            ("O_NONBLOCK", is_open, 20),
            ("O_NOFOLLOW", true, 8),
            ("O_CLOEXEC", true, 4),
        ];
        flags.extend(
            extras.into_iter().filter(|&(_, suits, odds)| suits && self.one_in(odds)).map(|extra| extra.0),
        );
        self.open_with(path, flags)
    }

    fn open_with(&mut self, path: Path, flags: Vec<&'static str>) -> Option<Call> {
        let slot = self.free_slot()?;
        let mode = if self.uses(Feature::Metadata, 20) { 0o444 } else { self.pick(&[0o600, 0o666]) };
        let name = match self.at(&[&path]) {
            true if self.uses(Feature::Openat2, 2) => "openat2",
            true => "openat",
            false => "open",
        };
        let text = match (name, &flags[..]) {
            ("open", ["O_WRONLY", "O_CREAT", "O_TRUNC"]) => format!("creat\tf{slot}\t{path}\t0{mode:o}"),
            _ => format!("{name}\tf{slot}\t{path}\t{}\t0{mode:o}", flags.join("|")),
        };
        Some(Call { text, effect: Effect::Open { slot, handle: Handle::Descriptor, path, flags, mode } })
    }

    /// Puts something new where the like has been, which is what misleads a recovery that goes by paths.
    fn make_again(&mut self) -> Option<Call> {
        let (names, was_directory) = self.rng.choice(self.vacated)?;
        let path = Path { base: Base::Root, names: names.clone() };
        if !was_directory {
            return self.open_with(path, vec!["O_RDWR", "O_CREAT"]);
        }
        Some(Call { text: format!("mkdir\t{path}\t0777"), effect: Effect::MakeDirectory(path) })
    }

    /// A name of a file that another rank has open.
    fn shared_path(&mut self) -> Option<Path> {
        let mut paths = self.tree.paths();
        paths.retain(|&(_, inode)| {
            self.tree.nodes[inode].is_file() && self.tree.holders(inode).any(|holder| holder.0 != self.rank)
        });
        Some(Path { base: Base::Root, names: self.rng.choice(paths)?.0 })
    }

    fn open_shared(&mut self) -> Option<Call> {
        let path = self.shared_path()?;
        self.open_with(path, vec!["O_RDWR"])
    }

    fn remove_shared(&mut self) -> Option<Call> {
        let path = self.shared_path()?;
        Some(Call { text: format!("unlink\t{path}"), effect: Effect::Remove { path, is_directory: false } })
    }

    fn close(&mut self) -> Option<Call> {
        let slot = self.rng.usize(..SLOTS);
        Some(Call { text: format!("close\tf{slot}"), effect: Effect::Close(slot) })
    }

    fn on_descriptor(&mut self, name: &str, slot: Slot, rest: String, how: Use) -> Option<Call> {
        let text = format!("{name}\tf{slot}\t{rest}").trim_end().into();
        Some(using(text, Target::Open(slot, Handle::Descriptor), how))
    }

    fn write(&mut self) -> Option<Call> {
        let (slot, length, offset) = (self.file_slot()?, self.length(), self.offset());
        if self.uses(Feature::WriteFlags, 6) {
            let (offset, flag) =
                (self.pick(&[-1, offset as i64]), self.pick(&["0", "RWF_APPEND", "RWF_DSYNC"]));
            return self.on_descriptor(
                "pwritev2",
                slot,
                format!("{length}\t{offset}\t{flag}"),
                Use::Write(WHOLE),
            );
        }
        match self.pick(&["write", "write", "writev", "pwrite", "pwrite", "pwritev"]) {
            name @ ("write" | "writev") => {
                self.on_descriptor(name, slot, length.to_string(), Use::Write(WHOLE))
            }
            name => self.on_descriptor(
                name,
                slot,
                format!("{length}\t{offset}"),
                Use::Write(offset..offset + length),
            ),
        }
    }

    fn read(&mut self) -> Option<Call> {
        let (slot, length, offset) = (self.file_slot()?, self.length(), self.offset() / 2);
        match self.pick(&["read", "read", "readv", "pread", "pread", "preadv", "preadv2"]) {
            name @ ("read" | "readv") => self.on_descriptor(name, slot, length.to_string(), Use::Read(0)),
            "preadv2" if self.one_in(2) => {
                self.on_descriptor("preadv2", slot, format!("{length}\t-1"), Use::Read(0))
            }
            name => self.on_descriptor(name, slot, format!("{length}\t{offset}"), Use::Read(offset)),
        }
    }

    fn position(&mut self) -> (i64, &'static str) {
        (self.pick(&[0, 0, 0, 8, 40, -8]), self.pick(&["SEEK_SET", "SEEK_CUR", "SEEK_END"]))
    }

    fn seek(&mut self) -> Option<Call> {
        let (slot, (offset, whence)) = (self.file_slot()?, self.position());
        let mut uses = vec![(Target::Open(slot, Handle::Descriptor), Use::Seek)];
        uses.extend((whence == "SEEK_END").then_some((Target::Open(slot, Handle::Descriptor), Use::Stat)));
        Some(Call { text: format!("lseek\tf{slot}\t{offset}\t{whence}"), effect: Effect::Use(uses) })
    }

    fn sync(&mut self) -> Option<Call> {
        let (slot, name) = (self.slot_of(Handle::Descriptor)?, self.pick(&["fsync", "fdatasync"]));
        self.on_descriptor(name, slot, String::new(), Use::Reach)
    }

    fn stat(&mut self) -> Option<Call> {
        let (path, follows) = (self.old_path(), self.rng.bool());
        let (is_at, flag) = (self.at(&[&path]), if follows { "0" } else { "AT_SYMLINK_NOFOLLOW" });
        let (followed, itself) = (Target::Followed(path.clone()), Target::NotFollowed(path.clone()));
        let target = if follows { followed.clone() } else { itself };
        Some(match (self.rng.usize(..8), self.slot_of(Handle::Descriptor)) {
            (0 | 1, Some(slot)) => return self.on_descriptor("fstat", slot, String::new(), Use::Stat),
            (2, Some(slot)) => {
                let uses = vec![(Target::Open(slot, Handle::Descriptor), Use::Reach), (followed, Use::Reach)];
                Call { text: format!("is_same_file\tf{slot}\t{path}"), effect: Effect::Use(uses) }
            }
            (3, Some(slot)) if self.uses(Feature::Proc, 1) => using(
                format!("readlink\t{}", self.magic(slot)),
                Target::Open(slot, Handle::Descriptor),
                Use::Locate,
            ),
            (4, _) => {
                using(format!("{}\t{path}", if is_at { "faccessat" } else { "access" }), followed, Use::Reach)
            }
            _ if is_at => {
                using(format!("{}\t{path}\t{flag}", self.pick(&["fstatat", "statx"])), target, Use::Stat)
            }
            _ => using(format!("{}\t{path}", if follows { "stat" } else { "lstat" }), target, Use::Stat),
        })
    }

    fn make_directory(&mut self) -> Option<Call> {
        let path = self.any_path();
        let name = if self.at(&[&path]) { "mkdirat" } else { "mkdir" };
        Some(Call { text: format!("{name}\t{path}\t0777"), effect: Effect::MakeDirectory(path) })
    }

    fn rename(&mut self) -> Option<Call> {
        let exchanges = self.uses(Feature::Exchange, 4);
        let flag =
            if exchanges { "RENAME_EXCHANGE" } else { self.pick(&["0", "0", "0", "RENAME_NOREPLACE"]) };
        let (from, to) = (self.old_path(), if exchanges { self.old_path() } else { self.any_path() });
        let text = match flag {
            "0" => format!("{}\t{from}\t{to}", if self.at(&[&from, &to]) { "renameat" } else { "rename" }),
            _ => format!("renameat2\t{from}\t{to}\t{flag}"),
        };
        Some(Call { text, effect: Effect::Rename { from, to, flag } })
    }

    fn remove(&mut self) -> Option<Call> {
        let (path, is_directory) = (self.old_path(), self.one_in(3));
        let text = match self.at(&[&path]) {
            true => format!("unlinkat\t{path}\t{}", if is_directory { "AT_REMOVEDIR" } else { "0" }),
            false => format!("{}\t{path}", if is_directory { "rmdir" } else { "unlink" }),
        };
        Some(Call { text, effect: Effect::Remove { path, is_directory } })
    }

    fn link(&mut self) -> Option<Call> {
        let nameless = self.slot_where(|content| content.is_some_and(|(_, node)| node.awaits_name));
        let (from, to) =
            (nameless.map(|slot| self.magic(slot)).unwrap_or_else(|| self.old_path()), self.any_path());
        let (text, from) = match (from.names.is_empty() || self.one_in(4), self.at(&[&from, &to])) {
            (true, _) => (format!("linkat\t{from}\t{to}\tAT_SYMLINK_FOLLOW"), Target::Followed(from)),
            (_, true) => (format!("linkat\t{from}\t{to}\t0"), Target::NotFollowed(from)),
            _ => (format!("link\t{from}\t{to}"), Target::NotFollowed(from)),
        };
        Some(Call { text, effect: Effect::Link { from, to } })
    }

    fn symlink(&mut self) -> Option<Call> {
        let reads = self.one_in(4);
        let path = if reads { self.old_path() } else { self.any_path() };
        let at = if self.at(&[&path]) { "at" } else { "" };
        if reads {
            return Some(using(format!("readlink{at}\t{path}"), Target::NotFollowed(path), Use::Reach));
        }
        let mut target = Path { base: self.pick(&[Base::Root, Base::Relative]), ..self.old_path() };
        target.names.splice(..0, (target.base == Base::Relative && self.one_in(4)).then_some(".."));
        Some(Call {
            text: format!("symlink{at}\t{target}\t{path}"),
            effect: Effect::Symlink { target, path },
        })
    }

    fn change_directory(&mut self) -> Option<Call> {
        let path = self.directory();
        match path.base {
            _ if self.one_in(3) => {
                Some(using("getcwd".into(), Target::Followed(Path::of(Base::Relative)), Use::Locate))
            }
            Base::At(slot) => self.on_descriptor("fchdir", slot, String::new(), Use::Enter),
            _ => Some(using(format!("chdir\t{path}"), Target::Followed(path), Use::Enter)),
        }
    }

    fn duplicate(&mut self) -> Option<Call> {
        let from = self.slot_of(Handle::Descriptor)?;
        let (name, rest) = match self.rng.usize(..9) {
            0 | 1 => return self.on_descriptor("getfl", from, String::new(), Use::Reach),
            2 => {
                let flag = self.pick(&["0", "FD_CLOEXEC"]);
                return self.on_descriptor("setfd", from, flag.into(), Use::Reach);
            }
            3 | 4 => {
                let flag = self.pick(&["0", "O_APPEND", "O_NONBLOCK"]);
                return self.on_descriptor("setfl", from, flag.into(), Use::SetAppend(flag == "O_APPEND"));
            }
            5 => ("dupfd", self.pick(&["\tF_DUPFD\t100", "\tF_DUPFD_CLOEXEC\t3"])),
            _ => (self.pick(&["dup", "dup2", "dup3"]), ""),
        };
        let replaces = matches!(name, "dup2" | "dup3");
        let slot = if replaces { self.slot_of(Handle::Descriptor) } else { self.free_slot() }?;
        let effect = Effect::Duplicate { slot, handle: Handle::Descriptor, from, replaces };
        Some(Call { text: format!("{name}\tf{slot}\tf{from}{rest}"), effect })
    }

    fn truncate(&mut self) -> Option<Call> {
        let (target, is_open, argument) = self.target();
        let text = format!("{}truncate\t{argument}\t{}", if is_open { "f" } else { "" }, self.offset());
        (!argument.contains(':')).then(|| using(text, target, Use::Resize))
    }

    fn allocate(&mut self) -> Option<Call> {
        let slot = self.file_slot()?;
        let rest = if self.one_in(3) {
            format!("{}\t0\t4096", self.pick(&["FALLOC_FL_COLLAPSE_RANGE", "FALLOC_FL_INSERT_RANGE"]))
        } else {
            let modes = [
                "0",
                "FALLOC_FL_KEEP_SIZE",
                "FALLOC_FL_PUNCH_HOLE|FALLOC_FL_KEEP_SIZE",
                "FALLOC_FL_ZERO_RANGE",
            ];
            format!("{}\t{}\t{}", self.pick(&modes), self.offset(), self.length())
        };
        self.on_descriptor("fallocate", slot, rest, Use::Resize)
    }

    fn copy(&mut self, by_pipe: bool) -> Option<Call> {
        let (to, from) = (self.file_slot()?, self.file_slot()?);
        let name = if by_pipe { "splice" } else { self.pick(&["sendfile", "copy_file_range"]) };
        let (to_offset, from_offset) = (self.pick(&[-1, -1, 0, 24]), self.pick(&[-1, 0, 0, 8]));
        // A pipe may take less of a long run at once, depending on how the file's pages are cached.
        let length = self.length().min(if by_pipe { 4000 } else { u64::MAX });
        let uses = [(from, Use::Read(0)), (to, Use::Write(WHOLE))];
        let effect =
            Effect::Use(uses.map(|(slot, how)| (Target::Open(slot, Handle::Descriptor), how)).into());
        let text = format!("{name}\tf{to}\t{to_offset}\tf{from}\t{from_offset}\t{length}");
        // The model lets a call fail only as a whole, and `splice` is two.
        let open = |slot: Slot| Some(self.tree.descriptions[self.tree.slots[self.rank][slot]?.description]);
        let (to, from) = (open(to)?, open(from)?);
        (to.inode != from.inode && to.writes && from.reads).then_some(Call { text, effect })
    }

    fn stream(&mut self) -> Option<Call> {
        let Some(slot) = self.slot_of(Handle::Stream).filter(|_| !self.one_in(6)) else {
            let (slot, path) =
                (self.free_slot()?, if self.rng.bool() { self.old_path() } else { self.any_path() });
            let (how, flags): (_, &[_]) = self.pick(&[
                ("r+", &["O_RDWR"][..]),
                ("w", &["O_WRONLY", "O_CREAT", "O_TRUNC"]),
                ("w+", &["O_RDWR", "O_CREAT", "O_TRUNC"]),
                ("wx", &["O_WRONLY", "O_CREAT", "O_TRUNC", "O_EXCL"]),
                ("a", &["O_WRONLY", "O_CREAT", "O_APPEND"]),
                ("a+", &["O_RDWR", "O_CREAT", "O_APPEND"]),
                ("r", &["O_RDONLY"]),
            ]);
            let text = format!("fopen\tf{slot}\t{path}\t{how}");
            let effect = Effect::Open {
                slot,
                handle: Handle::Stream,
                path: path.clone(),
                flags: flags.into(),
                mode: 0o666,
            };
            return (!path.needs_at() && self.directory_at(&path).is_none()).then_some(Call { text, effect });
        };
        let (length, (offset, whence)) = (self.length(), self.position());
        let (text, how) = match self.rng.usize(..8) {
            0..4 => (format!("fwrite\tf{slot}\t{length}"), Use::Write(WHOLE)),
            4 | 5 => (format!("fread\tf{slot}\t{length}"), Use::Read(0)),
            // Seeking may fill the buffer.
            6 => (format!("fseek\tf{slot}\t{offset}\t{whence}"), Use::Read(0)),
            _ => (format!("fflush\tf{slot}"), Use::Seek),
        };
        Some(using(text, Target::Open(slot, Handle::Stream), how))
    }

    fn list(&mut self) -> Option<Call> {
        let Some(slot) = self.slot_of(Handle::Listing) else {
            let (slot, path) = (self.free_slot()?, Some(self.directory()).filter(|path| !path.needs_at())?);
            let (text, flags) = (format!("opendir\tf{slot}\t{path}"), vec!["O_RDONLY", "O_DIRECTORY"]);
            return Some(Call {
                text,
                effect: Effect::Open { slot, handle: Handle::Listing, path, flags, mode: 0 },
            });
        };
        let (text, how) = match self.rng.usize(..5) {
            0 => (format!("rewinddir\tf{slot}"), Use::Rewind),
            1 | 2 => (format!("getdents\tf{slot}\t{}", self.pick(&[48, 96])), Use::List),
            _ => (format!("readdir\tf{slot}"), Use::List),
        };
        Some(using(text, Target::Open(slot, Handle::Listing), how))
    }

    fn map(&mut self) -> Option<Call> {
        if let Some(slot) = self.slot_of(Handle::Mapping) {
            return Some(using(format!("peek\tf{slot}"), Target::Open(slot, Handle::Mapping), Use::Read(0)));
        }
        let (slot, from) = (self.free_slot()?, self.file_slot()?);
        let text = format!(
            "mmap\tf{slot}\tf{from}\t{}",
            if self.uses(Feature::MapShared, 2) { "MAP_SHARED" } else { "MAP_PRIVATE" }
        );
        Some(Call {
            text,
            effect: Effect::Duplicate { slot, handle: Handle::Mapping, from, replaces: false },
        })
    }

    fn lock(&mut self) -> Option<Call> {
        use LockAction::*;
        let (slot, is_exclusive) = (self.file_slot()?, !self.one_in(3));
        let kind = self.pick(&[LockKind::Flock, LockKind::Posix, LockKind::Ofd]);
        let action = self.pick(&[Try, Try, Wait, Query, Release, Release, ReleasePart]);
        let text = if kind == LockKind::Flock {
            let how = if is_exclusive { "LOCK_EX" } else { "LOCK_SH" };
            match action {
                Try => format!("flock\tf{slot}\t{how}|LOCK_NB"),
                Wait => format!("flock\tf{slot}\t{how}"),
                Release => format!("flock\tf{slot}\tLOCK_UN"),
                Query | ReleasePart => return None,
            }
        } else {
            let how = if is_exclusive { "F_WRLCK" } else { "F_RDLCK" };
            let range = self.pick(&["0\t0", "0\t16", "8\t16", "32\t0"]);
            let (command, how, range) = match action {
                Try => ("SETLK", how, range),
                Wait => ("SETLKW", how, range),
                Query => ("GETLK", how, range),
                ReleasePart => ("SETLK", "F_UNLCK", range),
                Release => ("SETLK", "F_UNLCK", "0\t0"),
            };
            format!(
                "fcntl\tf{slot}\tF_{}{command}\t{how}\t{range}",
                if kind == LockKind::Ofd { "OFD_" } else { "" }
            )
        };
        Some(Call { text, effect: Effect::Lock { slot, kind, action, is_exclusive } })
    }

    fn set_metadata(&mut self) -> Option<Call> {
        let (target, is_open, argument) = self.target();
        let (time, mode) = (self.rng.u32(1..1000), self.pick(&[0o444, 0o600, 0o644, 0o700, 0o755, 0o750]));
        Some(match (self.rng.usize(..5), is_open) {
            (0, _) => {
                let mask = self.pick(&["0", "022", "027", "077"]);
                Call { text: format!("umask\t{mask}"), effect: Effect::Use(Vec::new()) }
            }
            (1 | 2, true) => using(format!("futimens\t{argument}\t{time}"), target, Use::Stamp),
            (1 | 2, false) => using(format!("utimensat\t{argument}\t{time}\t0"), target, Use::Stamp),
            _ => {
                let by_path = if argument.contains(':') { "fchmodat" } else { "chmod" };
                let name = if is_open { "fchmod" } else { by_path };
                using(format!("{name}\t{argument}\t0{mode:o}"), target, Use::Chmod(mode))
            }
        })
    }

    fn attribute(&mut self) -> Option<Call> {
        let (target, is_open, argument) = self.target();
        let (name, flag) =
            (self.pick(&["user.a", "user.b"]), self.pick(&["0", "0", "XATTR_CREATE", "XATTR_REPLACE"]));
        let (text, how) = match self.rng.usize(..6) {
            0..3 => (format!("setxattr\t{argument}\t{name}\t{flag}"), Use::SetAttribute),
            3 => (format!("removexattr\t{argument}\t{name}"), Use::SetAttribute),
            4 => (format!("getxattr\t{argument}\t{name}"), Use::Stat),
            _ => (format!("listxattr\t{argument}"), Use::Stat),
        };
        (!argument.contains(':'))
            .then(|| using(format!("{}{text}", if is_open { "f" } else { "" }), target, how))
    }
}
