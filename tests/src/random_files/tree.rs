//! A model of one program's names, and of what its ranks hold open. It knows nothing of contents.

use super::effects::{Base, Handle, LockKind, Name, Path, SLOTS, Slot};
use super::schedule::MOST_RANKS;
use std::collections::BTreeMap;
use std::ops::Range;

pub type Inode = usize;
pub const ROOT: Inode = 0;

#[derive(Clone)]
pub enum Kind {
    File,
    Directory,
    Symlink(Path),
}

#[derive(Clone)]
pub struct Node {
    pub kind: Kind,
    pub entries: BTreeMap<Name, Inode>,
    /// Counts the changes to `entries`.
    pub version: u32,
    pub parent: Inode,
    pub links: u32,
    /// It has been given a name by `link`, so which name a descriptor has is left open.
    pub was_linked: bool,
    /// Made by `O_TMPFILE`, and yet to be given a name.
    pub awaits_name: bool,
    pub is_write_protected: bool,
    /// It has been mapped, or read while protected. Regrow may then rely on finding it again.
    pub is_input: bool,
    /// NFS may have an open file in this directory under a name of its own.
    pub has_hidden_name: bool,
    /// It was protected at such a time, so Regrow may rely on finding it unchanged too.
    pub is_fixed: bool,
}

impl Node {
    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory)
    }

    pub fn is_file(&self) -> bool {
        matches!(self.kind, Kind::File)
    }
}

/// An open file description, which duplicates share.
#[derive(Clone, Copy)]
pub struct Description {
    pub inode: Inode,
    pub reads: bool,
    pub writes: bool,
    pub appends: bool,
}

#[derive(Clone, Copy)]
pub struct Held {
    pub handle: Handle,
    pub description: usize,
    /// Of a listing: the directory's version when it began.
    pub version: u32,
}

/// A lock that may be held. The model does not know whether an attempt succeeded.
#[derive(Clone, Copy)]
pub struct Lock {
    pub inode: Inode,
    pub rank: usize,
    pub description: usize,
    pub kind: LockKind,
    pub is_exclusive: bool,
}

/// What two calls may race for.
#[derive(Clone, PartialEq)]
pub enum Aspect {
    Entry(Name),
    /// All that `stat`, a listing or an extended attribute shows.
    Metadata,
    /// Its name and parent.
    Place,
    /// Whether it has a name, and who has it open.
    Life,
    Protection,
    Locks,
    Bytes(Range<u64>),
}

/// Reads commute with reads, and updates with updates.
#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Read,
    Update,
    Write,
}

#[derive(Clone)]
pub struct Access(pub Inode, pub Aspect, pub Mode);

impl Access {
    pub fn conflicts_with(&self, other: &Access) -> bool {
        self.0 == other.0
            && (self.2 != other.2 || self.2 == Mode::Write)
            && match (&self.1, &other.1) {
                (Aspect::Bytes(ours), Aspect::Bytes(theirs)) => {
                    ours.start < theirs.end && theirs.start < ours.end
                }
                (ours, theirs) => ours == theirs,
            }
    }
}

/// Why a call has no effect.
#[derive(Clone, Copy, PartialEq)]
pub enum Stop {
    Fails,
    /// The program must not make it: the model cannot tell what it does, or it is outside the program's class.
    Barred,
}

pub fn fail_if(condition: bool) -> Result<(), Stop> {
    if condition { Err(Stop::Fails) } else { Ok(()) }
}

pub fn bar_if(condition: bool) -> Result<(), Stop> {
    if condition { Err(Stop::Barred) } else { Ok(()) }
}

/// Where a path leads. It has no `entry` if it ends in `..` or in a descriptor.
#[derive(Clone, Copy)]
pub struct Found {
    pub entry: Option<(Inode, Name)>,
    pub inode: Option<Inode>,
}

#[derive(Clone)]
pub struct Tree {
    pub nodes: Vec<Node>,
    pub descriptions: Vec<Description>,
    pub slots: [[Option<Held>; SLOTS]; MOST_RANKS],
    pub working_directories: [Inode; MOST_RANKS],
    pub locks: Vec<Lock>,
}

impl Tree {
    pub fn new() -> Tree {
        let mut tree = Tree {
            nodes: Vec::new(),
            descriptions: Vec::new(),
            slots: Default::default(),
            working_directories: [ROOT; MOST_RANKS],
            locks: Vec::new(),
        };
        tree.add(Kind::Directory);
        tree.nodes[ROOT].links = 1;
        tree
    }

    pub fn add(&mut self, kind: Kind) -> Inode {
        self.nodes.push(Node {
            kind,
            entries: BTreeMap::new(),
            version: 0,
            parent: ROOT,
            links: 0,
            was_linked: false,
            awaits_name: false,
            is_write_protected: false,
            is_input: false,
            has_hidden_name: false,
            is_fixed: false,
        });
        self.nodes.len() - 1
    }

    pub fn inode_in(&self, rank: usize, slot: Slot) -> Option<Inode> {
        self.slots[rank][slot].map(|held| self.descriptions[held.description].inode)
    }

    /// Each rank that has `inode` open, and how.
    pub fn holders(&self, inode: Inode) -> impl Iterator<Item = (usize, Handle, Description)> {
        let all = (0..MOST_RANKS).flat_map(move |rank| {
            let held = self.slots[rank].iter().flatten();
            held.map(move |held| (rank, held.handle, self.descriptions[held.description]))
        });
        all.filter(move |(_, _, description)| description.inode == inode)
    }

    /// `inode`, its parent, and so on up to the root.
    pub fn ancestors(&self, inode: Inode) -> Vec<Inode> {
        let parent =
            |&inode: &Inode| (inode != ROOT && self.nodes[inode].links > 0).then(|| self.nodes[inode].parent);
        std::iter::successors(Some(inode), parent).collect()
    }

    /// Every name, as a path from the root. Parents come before their children.
    pub fn paths(&self) -> Vec<(Vec<Name>, Inode)> {
        let (mut paths, mut done) = (vec![(Vec::new(), ROOT)], 0);
        while let Some((path, inode)) = paths.get(done).cloned() {
            let entries = self.nodes[inode].entries.iter();
            paths.extend(entries.map(|(&name, &child)| ([&path[..], &[name]].concat(), child)));
            done += 1;
        }
        paths
    }

    /// Adds what the lookup reads to `accesses`.
    pub fn resolve(
        &self,
        rank: usize,
        path: &Path,
        follows: bool,
        accesses: &mut Vec<Access>,
    ) -> Result<Found, Stop> {
        let start = match path.base {
            Base::Root => ROOT,
            Base::Relative | Base::ProcCwd => self.working_directories[rank],
            Base::At(slot) | Base::Magic(_, slot) => {
                bar_if(self.slots[rank][slot].is_some_and(|held| held.handle == Handle::Mapping))?;
                self.inode_in(rank, slot).ok_or(Stop::Barred)?
            }
        };
        bar_if(matches!(self.nodes[start].kind, Kind::Symlink(_)))?;
        bar_if(path.names.is_empty() && !follows && matches!(path.base, Base::Magic(..) | Base::ProcCwd))?;
        fail_if(path.needs_at() && !self.nodes[start].is_directory())?;

        let mut found = Found { entry: None, inode: Some(start) };
        let (mut left, mut links): (Vec<_>, _) = (path.names.iter().rev().copied().collect(), 0);
        while let Some(name) = left.pop() {
            let directory =
                found.inode.filter(|&inode| self.nodes[inode].is_directory()).ok_or(Stop::Fails)?;
            let node = &self.nodes[directory];
            if name == ".." {
                bar_if(directory == ROOT || node.links == 0)?;
                accesses.push(Access(directory, Aspect::Place, Mode::Read));
                found = Found { entry: None, inode: Some(node.parent) };
                continue;
            }
            accesses.push(Access(directory, Aspect::Entry(name), Mode::Read));
            found = Found { entry: Some((directory, name)), inode: node.entries.get(name).copied() };
            if let Some(Kind::Symlink(target)) = found.inode.map(|inode| &self.nodes[inode].kind)
                && (follows || !left.is_empty())
            {
                links += 1;
                bar_if(links > 20)?;
                left.extend(target.names.iter().rev());
                found = Found {
                    entry: None,
                    inode: Some(if target.base == Base::Root { ROOT } else { directory }),
                };
            }
        }
        Ok(found)
    }
}
