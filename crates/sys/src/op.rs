//! What a system call does, whichever of its many forms the program has chosen. `table` decodes it.
//!
//! An [`Op`] has the call's numbers, and says only in which arguments its pointers are. So decoding reads no memory, and an `Op`
//! still holds when another path or buffer has been put in the call.

use crate::Syscall;
use libc::*;
use std::os::fd::RawFd;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Open {
        place: Place,
        flags: i32,
        mode: u32,
    },
    /// It only asks about a file.
    Look {
        file: Target,
        at: Look,
        filled: Filled,
    },
    /// `chdir` and `fchdir`.
    Enter(Target),
    Make(Place, Made),
    Link {
        from: Place,
        to: Place,
    },
    /// The flags are those of `unlinkat`.
    Remove {
        place: Place,
        flags: i32,
    },
    /// The flags are those of `renameat2`.
    Move {
        from: Place,
        to: Place,
        flags: u32,
    },
    /// It changes a file other than by writing.
    Edit(Target, Edited),
    Read(Transfer),
    Write(Transfer),
    /// `sendfile`, `copy_file_range` and `splice`. `len` is the argument that has the length.
    Copy {
        from: End,
        to: End,
        len: usize,
    },
    List(RawFd),
    Seek {
        fd: RawFd,
        whence: i32,
    },
    Sync(RawFd),
    /// It changes only what is cached.
    Advise(RawFd),
    /// It takes, releases or asks about a lock.
    Lock {
        fd: RawFd,
        is_query: bool,
    },
    /// Any `fcntl` that is no [`Op::Lock`] or [`Op::Duplicate`].
    Control {
        fd: RawFd,
        command: i32,
    },
    /// An `ioctl`.
    Request {
        fd: RawFd,
        request: Ioctl,
    },
    /// An anonymous mapping has no descriptor.
    Map {
        fd: Option<RawFd>,
        flags: i32,
    },
    Duplicate {
        fd: RawFd,
        onto: Option<RawFd>,
    },
    Close(RawFd),
    CloseRange,
    WorkingDirectory,
    MemoryFile,

    /// It starts a process or a thread.
    Start,
    Exec(Place),
    Exit,
    Wait,
    /// It has or gives the id of a process or a thread.
    Identity,
    /// It sets the action for a signal.
    Signal,
    /// The program may learn of `SIGTERM` by it.
    Termination,

    Clock,
    Deadline,
    /// It concerns us only because a checkpoint would end it.
    Sleep,
    /// It asks about the machine, or for random bytes.
    Machine,
    /// It changes memory, where a file may be mapped.
    Memory,
    Pipe,
    /// `connect` and `bind`.
    Network,
    /// It sends through a socket, perhaps to an address of its own.
    Send,
    NewSegment,
    /// It reaches what the kernel keeps for any process on this machine, and no receipt can hold.
    Ipc(&'static str),

    /// A call by the dynamic loader.
    Loader,
    /// Another call can do the same.
    Variant,
    /// It could reach files behind our back. Its callers have other ways, for older kernels.
    Refused(&'static str),
    /// It goes straight to the kernel.
    Unwatched,
}

/// Where a call's path is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// What it is relative to.
    pub directory: RawFd,
    pub argument: usize,
    /// Whether the kernel follows a symbolic link that is its last part.
    pub follows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Name(Place),
    Open(RawFd),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Look {
    /// Any form of `stat`.
    Status,
    FileSystem,
    Access,
    Link,
    /// One extended attribute, or their names.
    Attributes,
}

/// What a call writes in the program's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filled {
    /// At this argument, this many bytes, if it succeeds.
    Whole(usize, usize),
    /// At this argument, as many bytes as it returns. The next argument says how many fit.
    Counted(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Made {
    Directory {
        mode: u32,
    },
    Node {
        mode: u32,
    },
    /// Its text is the first argument.
    SymbolicLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Edited {
    Length(u64),
    /// `fallocate`.
    Space {
        mode: i32,
        start: u64,
        len: u64,
    },
    Mode(u32),
    Owner {
        user: u32,
        group: u32,
    },
    /// An extended attribute is set or removed. Its name is the second argument.
    Attribute {
        is_set: bool,
    },
    Times,
}

/// A read or a write. Its memory is in [`Syscall::parts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub fd: RawFd,
    /// `None` if it uses the descriptor's offset.
    pub at: Option<u64>,
    /// Those of `preadv2` and `pwritev2`.
    pub flags: i32,
    pub is_vector: bool,
}

/// One end of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub fd: RawFd,
    /// The argument that may point to an offset.
    pub offset: Option<usize>,
}

impl End {
    /// `None` if the copy uses the descriptor's offset.
    pub fn at(self, call: Syscall) -> Option<u64> {
        call.input(self.offset?)
    }
}

/// Whether an opening may make its file, empty it or go on to write it.
pub fn opens_for_change(flags: i32) -> bool {
    flags & (O_ACCMODE | O_CREAT | O_TRUNC) != 0 && flags & O_PATH == 0
}

impl Op {
    /// The name that it acts on. That of a link is the one that it makes.
    #[inline]
    pub fn place(self) -> Option<Place> {
        match self {
            Op::Open { place, .. } | Op::Make(place, _) | Op::Remove { place, .. } => Some(place),
            Op::Link { to: place, .. } | Op::Move { from: place, .. } => Some(place),
            Op::Look { file: Target::Name(place), .. } => Some(place),
            Op::Enter(Target::Name(place)) | Op::Edit(Target::Name(place), _) => Some(place),
            _ => None,
        }
    }

    /// The descriptors whose files it uses. Of a copy, the target comes first.
    #[inline]
    pub fn descriptors(self) -> impl Iterator<Item = RawFd> {
        let (first, second) = match self {
            Op::Copy { from, to, .. } => (Some(to.fd), Some(from.fd)),
            Op::Map { fd, .. } => (fd, None),
            Op::Read(Transfer { fd, .. })
            | Op::Write(Transfer { fd, .. })
            | Op::Look { file: Target::Open(fd), .. }
            | Op::Enter(Target::Open(fd))
            | Op::Edit(Target::Open(fd), _)
            | Op::List(fd)
            | Op::Seek { fd, .. }
            | Op::Sync(fd)
            | Op::Advise(fd)
            | Op::Lock { fd, .. }
            | Op::Control { fd, .. }
            | Op::Request { fd, .. }
            | Op::Duplicate { fd, .. }
            | Op::Close(fd) => (Some(fd), None),
            _ => (None, None),
        };
        first.into_iter().chain(second)
    }

    /// Whether it works on the process's descriptors, among which its working directory counts.
    #[inline]
    pub fn takes_descriptor(self) -> bool {
        matches!(self, Op::Map { .. } | Op::CloseRange | Op::WorkingDirectory)
            || self.descriptors().next().is_some()
    }
}

/// These keep no `Op` on their caller's stack, which may be a small one.
impl Syscall {
    /// See [`Op::place`].
    pub fn place(&self) -> Option<Place> {
        self.op().place()
    }

    /// The other path of a call that has two.
    pub fn second_place(&self) -> Option<Place> {
        self.places().nth(1)
    }

    /// Every path that the kernel looks up, that of a program too.
    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        let (first, second) = match self.op() {
            Op::Exec(place) => (Some(place), None),
            Op::Move { from, to, .. } => (Some(from), Some(to)),
            Op::Link { from, to } => (Some(to), Some(from)),
            op => (op.place(), None),
        };
        first.into_iter().chain(second)
    }

    pub fn has_path(&self) -> bool {
        self.places().next().is_some()
    }

    /// `None` if it opens nothing.
    pub fn open_flags(&self) -> Option<i32> {
        if let Op::Open { flags, .. } = self.op() { Some(flags) } else { None }
    }

    /// For any form of `stat`: the argument that it fills, and with how many bytes.
    pub fn status(&self) -> Option<(usize, usize)> {
        match self.op() {
            Op::Look { at: Look::Status, filled: Filled::Whole(argument, len), .. } => Some((argument, len)),
            _ => None,
        }
    }

    /// The descriptor to which it writes from memory, unless it has an offset of its own. A pipe or a socket takes no other write.
    pub fn stream_written(&self) -> Option<RawFd> {
        if let Op::Write(Transfer { fd, at: None, .. }) = self.op() { Some(fd) } else { None }
    }

    /// Whether it may take a file's name away.
    pub fn removes_name(&self) -> bool {
        matches!(self.op(), Op::Remove { .. } | Op::Move { .. })
    }

    /// The descriptors that it is sure to close, or after which the program has no use for them.
    pub fn closed(&self) -> Option<std::ops::RangeInclusive<RawFd>> {
        match self.op() {
            Op::Close(fd) | Op::Duplicate { onto: Some(fd), .. } => Some(fd..=fd),
            Op::Exec(_) | Op::Exit => Some(0..=RawFd::MAX),
            _ => None,
        }
    }
}
