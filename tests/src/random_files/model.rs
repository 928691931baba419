//! Decides whether a program may make a call next: it must not race with another rank's, nor leave the program's class.
//!
//! The model does not say what a call returns. The kernel does, in the reference run, and that also checks the model.

use super::Class;
use super::effects::{Effect, Handle, LockAction, LockKind, Name, Path, Slot, Target, Use, WHOLE};
use super::schedule::Turn;
use super::tree::{
    Access, Aspect, Description, Found, Held, Inode, Kind, Lock, Mode, Stop, Tree, bar_if, fail_if,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Expected {
    Success,
    Failure,
    /// It depends on contents, or on the file system.
    Either,
}

pub struct Model {
    pub tree: Tree,
    class: Class,
    is_on_nfs: bool,
    history: Vec<(Turn, Vec<Access>)>,
    /// The first that has been made in the latest turn.
    first_new_inode: Inode,
}

impl Model {
    pub fn new(class: Class, is_on_nfs: bool) -> Model {
        Model { tree: Tree::new(), class, is_on_nfs, history: Vec::new(), first_new_inode: 0 }
    }

    /// Makes the call, unless it is barred, or it would fail and must not.
    pub fn apply(&mut self, turn: Turn, effect: &Effect, may_fail: bool) -> Option<Expected> {
        if self.history.last().is_none_or(|(latest, _)| *latest != turn) {
            self.first_new_inode = self.tree.nodes.len();
        }
        let Model { class, is_on_nfs, first_new_inode, .. } = *self;
        let mut step = Step {
            tree: self.tree.clone(),
            class,
            is_on_nfs,
            first_new_inode,
            rank: turn.rank,
            accesses: Vec::new(),
        };
        let expected = match step.make(effect) {
            Ok(()) if matches!(effect, Effect::Use(uses) if matches!(uses[..], [(_, Use::Enter)])) => {
                Expected::Success
            }
            Ok(()) if matches!(effect, Effect::Use(_) | Effect::Lock { .. }) => Expected::Either,
            Ok(()) => Expected::Success,
            Err(Stop::Fails) if may_fail => Expected::Failure,
            Err(_) => return None,
        };
        let concurrent = self.history.iter().filter(|(earlier, _)| !turn.follows(earlier));
        let mut theirs = concurrent.flat_map(|(_, accesses)| accesses);
        if theirs.any(|theirs| step.accesses.iter().any(|ours| ours.conflicts_with(theirs))) {
            return None;
        }
        self.history.push((turn, step.accesses));
        if expected != Expected::Failure {
            self.tree = step.tree;
        }
        Some(expected)
    }
}

/// One call, made on a copy of the tree.
struct Step {
    tree: Tree,
    class: Class,
    is_on_nfs: bool,
    first_new_inode: Inode,
    rank: usize,
    accesses: Vec<Access>,
}

impl Step {
    fn make(&mut self, effect: &Effect) -> Result<(), Stop> {
        match effect {
            Effect::Open { slot, handle, path, flags, mode } => self.open(*slot, *handle, path, flags, *mode),
            &Effect::Duplicate { slot, handle, from, replaces } => {
                self.duplicate(slot, handle, from, replaces)
            }
            &Effect::Close(slot) => self.close(slot),
            Effect::Use(uses) => uses.iter().try_for_each(|(target, how)| self.use_target(target, how)),
            &Effect::Lock { slot, kind, action, is_exclusive } => self.lock(slot, kind, action, is_exclusive),
            Effect::MakeDirectory(path) => self.create(path, Kind::Directory),
            Effect::Symlink { target, path } => self.create(path, Kind::Symlink(target.clone())),
            Effect::Link { from, to } => self.link(from, to),
            Effect::Remove { path, is_directory } => self.remove(path, *is_directory),
            Effect::Rename { from, to, flag } => self.rename(from, to, flag),
        }
    }

    fn touch(&mut self, inode: Inode, aspect: Aspect, mode: Mode) {
        self.accesses.push(Access(inode, aspect, mode));
    }

    fn resolve(&mut self, path: &Path, follows: bool) -> Result<Found, Stop> {
        self.tree.resolve(self.rank, path, follows, &mut self.accesses)
    }

    /// The name that a call is to make, remove or move, and what has it now.
    fn entry(&mut self, path: &Path) -> Result<((Inode, Name), Option<Inode>), Stop> {
        let found = self.resolve(path, false)?;
        let entry = found.entry.ok_or(Stop::Barred)?;
        self.touch(entry.0, Aspect::Life, Mode::Update);
        Ok((entry, found.inode))
    }

    fn held(&self, slot: Slot, handle: Handle) -> Result<Held, Stop> {
        self.tree.slots[self.rank][slot].filter(|held| held.handle == handle).ok_or(Stop::Barred)
    }

    fn inode_of(&mut self, target: &Target) -> Result<Inode, Stop> {
        match target {
            &Target::Open(slot, handle) => {
                Ok(self.tree.descriptions[self.held(slot, handle)?.description].inode)
            }
            Target::Followed(path) => self.resolve(path, true)?.inode.ok_or(Stop::Fails),
            Target::NotFollowed(path) => self.resolve(path, false)?.inode.ok_or(Stop::Fails),
        }
    }

    fn set_entry(&mut self, (directory, name): (Inode, Name), inode: Option<Inode>) -> Result<(), Stop> {
        fail_if(self.tree.nodes[directory].links == 0)?;
        self.touch(directory, Aspect::Entry(name), Mode::Write);
        self.touch(directory, Aspect::Metadata, Mode::Update);
        let node = &mut self.tree.nodes[directory];
        node.version += 1;
        node.entries.remove(name);
        node.entries.extend(inode.map(|inode| (name, inode)));
        inode.into_iter().for_each(|inode| self.tree.nodes[inode].parent = directory);
        Ok(())
    }

    fn gain_name(&mut self, entry: (Inode, Name), inode: Inode) -> Result<(), Stop> {
        self.tree.nodes[inode].links += 1;
        self.set_entry(entry, Some(inode))
    }

    fn lose_name(&mut self, directory: Inode, inode: Inode) -> Result<(), Stop> {
        self.tree.nodes[inode].links -= 1;
        let is_gone = self.tree.nodes[inode].links == 0;
        self.touch(inode, Aspect::Metadata, Mode::Update);
        self.touch(inode, Aspect::Place, Mode::Update);
        self.touch(inode, Aspect::Life, if is_gone { Mode::Write } else { Mode::Update });
        let within = self.tree.working_directories.iter().enumerate().filter(|(_, at)| **at == inode);
        let users =
            Vec::from_iter(self.tree.holders(inode).map(|holder| holder.0).chain(within.map(|it| it.0)));
        let node = &self.tree.nodes[inode];
        let is_needed = users.iter().any(|&rank| rank != self.rank) || node.is_input;
        // NFS does not delete an open file, but gives it a hidden name. Only a new scratch file is promised to survive that.
        if self.is_on_nfs {
            let is_scratch = is_gone && !is_needed && node.is_file() && inode >= self.first_new_inode;
            bar_if(!users.is_empty() && !is_scratch)?;
            self.tree.nodes[directory].has_hidden_name |= !users.is_empty();
            self.touch(inode, Aspect::Life, Mode::Write);
        }
        bar_if(is_gone && is_needed && self.class != Class::Gone)
    }

    fn create(&mut self, path: &Path, kind: Kind) -> Result<(), Stop> {
        let (entry, existing) = self.entry(path)?;
        fail_if(existing.is_some())?;
        let inode = self.tree.add(kind);
        self.gain_name(entry, inode)
    }

    fn link(&mut self, from: &Target, to: &Path) -> Result<(), Stop> {
        let inode = self.inode_of(from)?;
        let (entry, existing) = self.entry(to)?;
        // If another rank removed its only name first, it would be gone.
        self.touch(inode, Aspect::Life, Mode::Read);
        self.touch(inode, Aspect::Metadata, Mode::Update);
        self.touch(inode, Aspect::Place, Mode::Update);
        let node = &mut self.tree.nodes[inode];
        bar_if(self.is_on_nfs && node.links == 0)?;
        fail_if(existing.is_some() || node.is_directory() || node.links == 0 && !node.awaits_name)?;
        (node.was_linked, node.awaits_name) = (true, false);
        self.gain_name(entry, inode)
    }

    /// Fails unless `inode` is an empty directory, or is no directory, as `is_directory` asks.
    fn require_removable(&mut self, inode: Inode, is_directory: bool) -> Result<(), Stop> {
        if is_directory {
            self.touch(inode, Aspect::Metadata, Mode::Read);
        }
        let node = &self.tree.nodes[inode];
        bar_if(node.has_hidden_name)?;
        fail_if(node.is_directory() != is_directory || !node.entries.is_empty())
    }

    fn remove(&mut self, path: &Path, is_directory: bool) -> Result<(), Stop> {
        let (entry, inode) = self.entry(path)?;
        let inode = inode.ok_or(Stop::Fails)?;
        self.require_removable(inode, is_directory)?;
        self.set_entry(entry, None)?;
        self.lose_name(entry.0, inode)
    }

    fn rename(&mut self, from: &Path, to: &Path, flag: &str) -> Result<(), Stop> {
        let ((from, moved), (to, replaced)) = (self.entry(from)?, self.entry(to)?);
        let (moved, exchanges) = (moved.ok_or(Stop::Fails)?, flag == "RENAME_EXCHANGE");
        let (above_from, above_to) = (self.tree.ancestors(from.0), self.tree.ancestors(to.0));
        if from.0 != to.0 {
            above_from
                .iter()
                .chain(&above_to)
                .for_each(|&inode| self.touch(inode, Aspect::Place, Mode::Read));
        }
        fail_if(if replaced.is_some() { flag == "RENAME_NOREPLACE" } else { exchanges })?;
        fail_if(above_to.contains(&moved) || replaced.is_some_and(|inode| above_from.contains(&inode)))?;
        if replaced == Some(moved) {
            return Ok(());
        }
        match replaced {
            Some(other) if exchanges => self.touch(other, Aspect::Place, Mode::Write),
            Some(other) => {
                self.require_removable(other, self.tree.nodes[moved].is_directory())?;
                self.lose_name(to.0, other)?;
            }
            None => {}
        }
        self.touch(moved, Aspect::Place, Mode::Write);
        self.set_entry(to, Some(moved))?;
        self.set_entry(from, replaced.filter(|_| exchanges))
    }

    fn open(
        &mut self,
        slot: Slot,
        handle: Handle,
        path: &Path,
        flags: &[&str],
        mode: u32,
    ) -> Result<(), Stop> {
        bar_if(self.tree.slots[self.rank][slot].is_some())?;
        let has = |flag| flags.contains(&flag);
        let (writes, is_exclusive) = (has("O_WRONLY") || has("O_RDWR"), has("O_CREAT") && has("O_EXCL"));
        let found = self.resolve(path, !has("O_NOFOLLOW") && !is_exclusive)?;
        let inode = match (found.inode, found.entry) {
            (Some(directory), _) if has("O_TMPFILE") => {
                fail_if(!self.tree.nodes[directory].is_directory())?;
                bar_if(self.tree.nodes[directory].links == 0)?;
                self.touch(directory, Aspect::Life, Mode::Update);
                let inode = self.new_file(mode);
                self.tree.nodes[inode].awaits_name = !has("O_EXCL");
                inode
            }
            (Some(inode), _) => {
                let node = &self.tree.nodes[inode];
                fail_if(is_exclusive || matches!(node.kind, Kind::Symlink(_)) && !has("O_PATH"))?;
                fail_if(if node.is_directory() { writes || has("O_CREAT") } else { has("O_DIRECTORY") })?;
                if writes {
                    self.require_permission(inode)?;
                }
                if has("O_TRUNC") {
                    self.use_inode(inode, &Use::Resize)?;
                }
                inode
            }
            (None, Some(entry)) if has("O_CREAT") => {
                self.touch(entry.0, Aspect::Life, Mode::Update);
                let inode = self.new_file(mode);
                self.gain_name(entry, inode)?;
                inode
            }
            _ => return Err(Stop::Fails),
        };
        // Ranks may all open one file with `O_CREAT` at once, if it comes out the same whichever makes it.
        if let Some((directory, name)) = found.entry
            && (has("O_CREAT") && !is_exclusive && !has("O_TRUNC") && mode == 0o600)
        {
            self.accesses.retain(|access| access.0 != directory || access.1 != Aspect::Entry(name));
            self.touch(directory, Aspect::Entry(name), Mode::Update);
            self.touch(directory, Aspect::Metadata, Mode::Update);
        }
        let reads = !has("O_WRONLY") && !has("O_PATH");
        self.tree.descriptions.push(Description { inode, reads, writes, appends: has("O_APPEND") });
        self.hold(slot, handle, self.tree.descriptions.len() - 1);
        if handle == Handle::Listing {
            self.touch(inode, Aspect::Metadata, Mode::Read);
        }
        self.flush(slot)
    }

    fn new_file(&mut self, mode: u32) -> Inode {
        let inode = self.tree.add(Kind::File);
        self.tree.nodes[inode].is_write_protected = mode & 0o200 == 0;
        inode
    }

    /// Only root may write to a protected file, and programs are the same for every user.
    fn require_permission(&mut self, inode: Inode) -> Result<(), Stop> {
        self.touch(inode, Aspect::Protection, Mode::Read);
        bar_if(self.tree.nodes[inode].is_write_protected)
    }

    fn hold(&mut self, slot: Slot, handle: Handle, description: usize) {
        let inode = self.tree.descriptions[description].inode;
        self.touch(inode, Aspect::Life, Mode::Update);
        self.tree.slots[self.rank][slot] =
            Some(Held { handle, description, version: self.tree.nodes[inode].version });
    }

    /// Any call on a stream may write what is in its buffer.
    fn flush(&mut self, slot: Slot) -> Result<(), Stop> {
        match self.held(slot, Handle::Stream).map(|held| self.tree.descriptions[held.description]) {
            Ok(stream) if stream.writes => self.use_inode(stream.inode, &Use::Write(WHOLE)),
            _ => Ok(()),
        }
    }

    fn duplicate(&mut self, slot: Slot, handle: Handle, from: Slot, replaces: bool) -> Result<(), Stop> {
        let held = self.held(from, Handle::Descriptor)?;
        if replaces {
            self.held(slot, Handle::Descriptor)?;
            self.close(slot)?;
        }
        bar_if(slot == from || self.tree.slots[self.rank][slot].is_some())?;
        if handle == Handle::Mapping {
            let Description { inode, reads, .. } = self.tree.descriptions[held.description];
            bar_if(!reads || !self.tree.nodes[inode].is_file())?;
            self.take_as_input(inode)?;
        }
        self.hold(slot, handle, held.description);
        Ok(())
    }

    fn close(&mut self, slot: Slot) -> Result<(), Stop> {
        self.flush(slot)?;
        let held = self.tree.slots[self.rank][slot].take().ok_or(Stop::Barred)?;
        let (rank, Description { inode, reads, writes, .. }) =
            (self.rank, self.tree.descriptions[held.description]);
        self.touch(inode, Aspect::Life, Mode::Update);
        if self.tree.locks.iter().any(|lock| (lock.inode, lock.rank) == (inode, rank)) {
            self.touch(inode, Aspect::Locks, Mode::Write);
        }
        let is_last =
            self.tree.slots[rank].iter().flatten().all(|other| other.description != held.description);
        let drops_posix_locks = held.handle != Handle::Mapping && (reads || writes);
        self.tree.locks.retain(|lock| match lock.kind {
            LockKind::Posix => !(drops_posix_locks && (lock.inode, lock.rank) == (inode, rank)),
            _ => !(is_last && lock.description == held.description),
        });
        Ok(())
    }

    fn lock(
        &mut self,
        slot: Slot,
        kind: LockKind,
        action: LockAction,
        is_exclusive: bool,
    ) -> Result<(), Stop> {
        let (rank, description) = (self.rank, self.held(slot, Handle::Descriptor)?.description);
        let Description { inode, reads, writes, .. } = self.tree.descriptions[description];
        bar_if(!self.tree.nodes[inode].is_file() || !reads && !writes)?;
        self.touch(inode, Aspect::Locks, Mode::Write);
        let is_own = |lock: &Lock| {
            (lock.inode, lock.rank, lock.kind) == (inode, rank, kind)
                && (kind == LockKind::Posix || lock.description == description)
        };
        match action {
            LockAction::Release | LockAction::ReleasePart => {
                bar_if(!self.tree.locks.iter().any(is_own))?;
                self.tree.locks.retain(|lock| action == LockAction::ReleasePart || !is_own(lock));
                return Ok(());
            }
            LockAction::Query => {}
            _ => fail_if(kind != LockKind::Flock && !if is_exclusive { writes } else { reads })?,
        }
        for lock in self.tree.locks.iter().filter(|lock| lock.inode == inode && !is_own(lock)) {
            // To find another rank's lock in the way is to learn of that rank through the file system.
            let is_in_the_way = (lock.kind == LockKind::Flock) == (kind == LockKind::Flock)
                && (is_exclusive || lock.is_exclusive);
            bar_if(
                is_in_the_way
                    && (action == LockAction::Wait || lock.rank != rank && self.class != Class::Racing),
            )?;
        }
        if action != LockAction::Query {
            self.tree.locks.push(Lock { inode, rank, description, kind, is_exclusive });
        }
        Ok(())
    }

    fn use_target(&mut self, target: &Target, how: &Use) -> Result<(), Stop> {
        let inode = self.inode_of(target)?;
        let &Target::Open(slot, handle) = target else {
            if *how == Use::Resize {
                self.require_permission(inode)?;
            }
            return self.use_inode(inode, how);
        };
        self.flush(slot)?;
        let (held, version) = (self.held(slot, handle)?, self.tree.nodes[inode].version);
        let Description { reads, writes, appends, .. } = self.tree.descriptions[held.description];
        let is_allowed = match how {
            Use::Read(_) => reads,
            Use::Write(_) | Use::Resize => writes,
            Use::Reach | Use::Stat | Use::Locate | Use::Enter => true,
            _ => reads || writes,
        };
        // A stream reports a failure in its own way.
        bar_if(!is_allowed && handle == Handle::Stream)?;
        bar_if(matches!(how, Use::Read(_) | Use::Write(_)) && !self.tree.nodes[inode].is_file())?;
        fail_if(!is_allowed)?;
        match *how {
            Use::Write(_) if appends => return self.use_inode(inode, &Use::Write(WHOLE)),
            Use::SetAppend(appends) => self.tree.descriptions[held.description].appends = appends,
            Use::Rewind => self.hold(slot, handle, held.description),
            // POSIX leaves open whether a listing shows what has changed since it began.
            Use::List => bar_if(held.version != version)?,
            Use::Locate => bar_if(self.tree.nodes[inode].links == 0)?,
            _ => {}
        }
        self.use_inode(inode, how)
    }

    fn use_inode(&mut self, inode: Inode, how: &Use) -> Result<(), Stop> {
        let node = self.tree.nodes[inode].clone();
        // These would show the hidden name.
        bar_if(
            *how == Use::List && node.has_hidden_name
                || *how == Use::Stat && self.is_on_nfs && node.links == 0,
        )?;
        match *how {
            Use::Reach | Use::SetAppend(_) => {}
            Use::Seek => bar_if(!node.is_file())?,
            Use::Stat | Use::List | Use::Rewind => self.touch(inode, Aspect::Metadata, Mode::Read),
            Use::Stamp => self.touch(inode, Aspect::Metadata, Mode::Write),
            Use::Locate => {
                bar_if(node.was_linked)?;
                self.tree
                    .ancestors(inode)
                    .into_iter()
                    .for_each(|at| self.touch(at, Aspect::Place, Mode::Read));
            }
            Use::Read(from) => {
                self.touch(inode, Aspect::Bytes(from..u64::MAX), Mode::Read);
                self.touch(inode, Aspect::Protection, Mode::Read);
                if node.is_write_protected {
                    self.take_as_input(inode)?;
                }
            }
            Use::Write(ref range) => {
                bar_if(node.is_fixed && self.class != Class::Gone)?;
                self.touch(inode, Aspect::Bytes(range.clone()), Mode::Write);
                self.touch(inode, Aspect::Metadata, Mode::Update);
            }
            Use::Resize => {
                // To read a mapping beyond the end of its file is fatal.
                bar_if(
                    !node.is_file() || self.tree.holders(inode).any(|holder| holder.1 == Handle::Mapping),
                )?;
                self.use_inode(inode, &Use::Write(WHOLE))?;
            }
            Use::Chmod(mode) => {
                bar_if(!node.is_file() && mode & 0o700 != 0o700)?;
                self.tree.nodes[inode].is_write_protected = mode & 0o200 == 0;
                self.touch(inode, Aspect::Metadata, Mode::Write);
                self.touch(inode, Aspect::Protection, Mode::Write);
            }
            Use::SetAttribute => {
                self.require_permission(inode)?;
                self.touch(inode, Aspect::Metadata, Mode::Write);
            }
            Use::Enter => {
                fail_if(!node.is_directory())?;
                let left = std::mem::replace(&mut self.tree.working_directories[self.rank], inode);
                self.touch(left, Aspect::Life, Mode::Update);
                self.touch(inode, Aspect::Life, Mode::Update);
            }
        }
        Ok(())
    }

    fn take_as_input(&mut self, inode: Inode) -> Result<(), Stop> {
        self.touch(inode, Aspect::Bytes(WHOLE), Mode::Read);
        self.touch(inode, Aspect::Protection, Mode::Read);
        let node = &mut self.tree.nodes[inode];
        (node.is_input, node.is_fixed) = (true, node.is_fixed || node.is_write_protected);
        let is_buffered =
            self.tree.holders(inode).any(|(_, handle, open)| handle == Handle::Stream && open.writes);
        bar_if((is_buffered || self.tree.nodes[inode].links == 0) && self.class != Class::Gone)
    }
}
