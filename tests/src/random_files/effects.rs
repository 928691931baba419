//! What a call does, in as much detail as the model needs.

use std::fmt;
use std::ops::Range;

pub type Name = &'static str;
/// A place for one of a rank's descriptors, streams, listings or mappings.
pub type Slot = usize;

pub const SLOTS: usize = 5;
pub const WHOLE: Range<u64> = 0..u64::MAX;

#[derive(Clone, Copy, PartialEq)]
pub enum Base {
    /// The program's own directory, by its absolute path.
    Root,
    /// The working directory, or in a symbolic link the directory that holds it.
    Relative,
    ProcCwd,
    At(Slot),
    /// A directory such as `/dev/fd`, and a descriptor in it.
    Magic(&'static str, Slot),
}

#[derive(Clone)]
pub struct Path {
    pub base: Base,
    pub names: Vec<Name>,
}

impl Path {
    pub fn of(base: Base) -> Path {
        Path { base, names: Vec::new() }
    }

    pub fn needs_at(&self) -> bool {
        matches!(self.base, Base::At(_))
    }
}

impl fmt::Display for Path {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let names = if self.names.is_empty() { ".".into() } else { self.names.join("/") };
        match self.base {
            Base::Relative => return write!(out, "{names}"),
            Base::At(slot) => return write!(out, "f{slot}:{names}"),
            Base::Root => write!(out, "$ROOT"),
            Base::ProcCwd => write!(out, "/proc/self/cwd"),
            Base::Magic(directory, slot) => write!(out, "{directory}/${slot}"),
        }?;
        self.names.iter().try_for_each(|name| write!(out, "/{name}"))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Handle {
    Descriptor,
    Stream,
    Listing,
    Mapping,
}

#[derive(Clone)]
pub enum Target {
    Open(Slot, Handle),
    Followed(Path),
    NotFollowed(Path),
}

#[derive(Clone, PartialEq)]
pub enum Use {
    /// Nothing that another rank can change or see.
    Reach,
    Seek,
    Stat,
    /// Asks for its absolute path.
    Locate,
    /// From this offset on, since a write further on may lengthen the file.
    Read(u64),
    Write(Range<u64>),
    Resize,
    Stamp,
    Chmod(u32),
    SetAttribute,
    List,
    Rewind,
    SetAppend(bool),
    Enter,
}

#[derive(Clone, Copy, PartialEq)]
pub enum LockKind {
    Flock,
    Posix,
    Ofd,
}

#[derive(Clone, Copy, PartialEq)]
pub enum LockAction {
    Try,
    Wait,
    Query,
    ReleasePart,
    Release,
}

#[derive(Clone)]
pub enum Effect {
    Open { slot: Slot, handle: Handle, path: Path, flags: Vec<&'static str>, mode: u32 },
    Duplicate { slot: Slot, handle: Handle, from: Slot, replaces: bool },
    Close(Slot),
    Use(Vec<(Target, Use)>),
    Lock { slot: Slot, kind: LockKind, action: LockAction, is_exclusive: bool },
    MakeDirectory(Path),
    Symlink { target: Path, path: Path },
    Link { from: Target, to: Path },
    Remove { path: Path, is_directory: bool },
    Rename { from: Path, to: Path, flag: &'static str },
}

#[derive(Clone)]
pub struct Call {
    /// As the interpreter reads it.
    pub text: String,
    pub effect: Effect,
}
