//! Files that lose their name while they are open, as Fortran's scratch units do at once, or that never had one.
//!
//! If no other process has it open, such a file dies with the rank, so it is treated as memory: checkpoints contain
//! it, and replay makes it anew, from what it held when its name went. One that is shared stays an ordinary file,
//! which a successor cannot find.

use super::ask::Asked;
use super::change::Intent;
use super::claims::{Action, Claim, Tick, key};
use super::descriptors::replace_descriptor;
use super::location::{Location, THOROUGH, reopen};
use super::names::{Effect, Name};
use super::table::{File, Found, Inode, Kind, State, examine, inode_of, version};
use super::{Files, MOST_RECORDED};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::paths::parent;
use regrow_sys::procfs::{self, proc_path};
use regrow_sys::{Returned, Syscall, at, borrow, failure};
use regrow_undo::identity::FileId;
use rustix::fs::{
    AtFlags, CWD, MemfdFlags, Mode, OFlags, SealFlags, SeekFrom, StatxFlags, Timespec, Timestamps, XattrFlags,
};
use serde::{Deserialize, Serialize};
use std::ffi::CString;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// A larger file is most likely an old version that is being replaced, and will not be read again.
const MOST_KEPT: u64 = 64 << 20;
/// The kernel's limit on the value of an extended attribute, and on the list of their names.
const MOST_IN_ATTRIBUTE: usize = 64 << 10;
/// What claims call the writes to a scratch file, once that has been given a name.
pub const LINKED: &[u8] = b"linked";
const MOST_UNANNOUNCED: usize = 64;
const F_SETSIG: i32 = 10;

/// What a program can see of a file, besides its contents.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Attributes {
    mode: u32,
    times: [(i64, i64); 2],
    extended: Vec<(Vec<u8>, Vec<u8>)>,
    /// Of a file in memory.
    seals: u32,
    /// Of a symbolic link.
    target: Option<Vec<u8>>,
}

impl Attributes {
    pub(super) fn of_new_file(mode: u32) -> Attributes {
        Attributes { mode, times: [(0, UTIME_NOW); 2], ..Attributes::default() }
    }

    pub(super) fn set_modified(&mut self, seconds: i64, nanoseconds: i64) {
        self.times[1] = (seconds, nanoseconds);
    }

    pub(super) fn of(fd: RawFd) -> Attributes {
        let Ok(status) = rustix::fs::stat(proc_path(fd)) else { return Attributes::default() };
        let filled = |fill: &dyn Fn(&mut [u8]) -> rustix::io::Result<usize>| {
            let mut bytes = vec![0; MOST_IN_ATTRIBUTE];
            let len = fill(&mut bytes).unwrap_or(0);
            bytes[..len].to_vec()
        };
        let names = filled(&|list| rustix::fs::listxattr(proc_path(fd), list));
        let extended = names.split(|&byte| byte == 0).filter(|name| !name.is_empty());
        Attributes {
            mode: status.st_mode,
            seals: rustix::fs::fcntl_get_seals(at(fd)).map_or(0, |seals| seals.bits()),
            target: rustix::fs::readlinkat(at(fd), c"", Vec::new()).ok().map(CString::into_bytes),
            times: [
                (status.st_atime, status.st_atime_nsec as i64),
                (status.st_mtime, status.st_mtime_nsec as i64),
            ],
            extended: extended
                .map(|name| {
                    (name.to_vec(), filled(&|value| rustix::fs::getxattr(proc_path(fd), name, value)))
                })
                .collect(),
        }
    }

    pub(super) fn apply(&self, fd: RawFd) {
        for (name, value) in &self.extended {
            let _ = rustix::fs::setxattr(proc_path(fd), &name[..], value, XattrFlags::empty());
        }
        let [last_access, last_modification] =
            self.times.map(|(tv_sec, tv_nsec)| Timespec { tv_sec, tv_nsec });
        let _ = rustix::fs::utimensat(
            CWD,
            proc_path(fd),
            &Timestamps { last_access, last_modification },
            AtFlags::empty(),
        );
        let _ = rustix::fs::chmod(proc_path(fd), Mode::from_raw_mode(self.mode));
        let _ = rustix::fs::fcntl_add_seals(at(fd), SealFlags::from_bits_retain(self.seals));
    }
}

pub struct Kept {
    contents: Vec<u8>,
    attributes: Attributes,
    /// Writes to a scratch file are not claimed. A rank that is recovering may still have it mapped, so this is, once.
    pub claim: Option<Claim>,
}

impl Kept {
    /// Of a file that another process has deleted (`deleted`).
    pub(super) fn of_deleted(fd: RawFd) -> Option<Kept> {
        let before = version(borrow(fd)).filter(|it| it.0 <= MOST_KEPT)?;
        let (mut contents, mut done) = (vec![0; before.0 as usize], 0);
        while done < contents.len() {
            done += super::lending::read_at(fd, &mut contents[done..], done as u64)
                .ok()
                .filter(|&len| len > 0)?;
        }
        (version(borrow(fd))? == before).then(|| Kept {
            contents,
            attributes: Attributes::of(fd),
            claim: None,
        })
    }

    /// A file without a name that holds the same.
    pub fn copy(&self, found: &Found) -> rustix::io::Result<OwnedFd> {
        let anew = create(&found.at.path, &self.contents)?;
        let opened =
            reopen(anew.as_raw_fd(), OFlags::from_bits_retain(found.flags as u32) & OFlags::ACCMODE)?;
        self.attributes.apply(anew.as_raw_fd());
        rustix::fs::seek(&opened, SeekFrom::Start(found.offset))?;
        Ok(opened)
    }
}

impl Files {
    pub(super) fn note_created(&mut self, file: Inode) {
        self.unannounced.drain(..self.unannounced.len().saturating_sub(MOST_UNANNOUNCED));
        self.unannounced.push(file);
    }
}

impl Session<'_> {
    fn open_as(&self, inode: Option<Inode>) -> Vec<RawFd> {
        self.files.table.select(|file| Some(file.found.shown) == inode && file.state != State::Scratch)
    }

    /// Whether no other process has the file open. The kernel knows that for its own disks. On a file server it is
    /// known only of a file that the rank has created, and has not told anybody of.
    fn is_private(&self, descriptions: &[RawFd]) -> bool {
        let (files, fd) = (&self.files, descriptions[0]);
        if files.table[fd].found.at.host.is_none() {
            return files.unannounced.contains(&files.table[fd].found.shown);
        }
        match lease(fd) {
            0 => true,
            refused if refused == failure(EAGAIN) && descriptions.len() == 1 => false,
            _ => !is_open_elsewhere(files.table[fd].inode),
        }
    }

    /// Records the file that is about to lose a name, if that is its last and only this rank has it open.
    pub(super) fn keep_if_private(&mut self, inode: Option<Inode>) -> Option<Kept> {
        let descriptions = self.open_as(inode);
        let (fd, question) = (*descriptions.first()?, Question::about(SYS_unlink, descriptions[0] as usize));
        let (size, attributes) = self.remember(question, |session| {
            for &fd in &descriptions {
                if session.files.table[fd].state == State::Detached {
                    session.reattach(fd, THOROUGH).ok()?;
                }
            }
            if session.files.table[fd].found.kind == Kind::Directory {
                let attributes = Attributes::of(fd);
                let is_last = attributes.target.is_none() || examine(borrow(fd), b"").ok()?.stx_nlink == 1;
                return is_last.then_some((0, attributes));
            }
            let status = examine(borrow(fd), b"").ok().filter(|status| status.stx_size <= MOST_KEPT)?;
            (status.stx_nlink == 1 && session.is_private(&descriptions))
                .then(|| (status.stx_size, Attributes::of(fd)))
        })?;
        let mut contents = vec![0; size as usize];
        let mut is_whole = true;
        for (index, piece) in contents.chunks_mut(MOST_RECORDED).enumerate() {
            is_whole &= self.remember_filling(question, piece, |_, piece| {
                let at = (index * MOST_RECORDED) as u64;
                let read = super::lending::read_at(fd, piece, at);
                (read == Ok(piece.len()), piece.len())
            });
        }
        self.check_mappings_of(fd);
        let found = &self.files.table[fd].found;
        let claim = (found.kind != Kind::Directory).then(|| Claim::whole(found.at.key(), Action::Write));
        is_whole.then_some(Kept { contents, attributes, claim })
    }

    /// `fd` has just been opened with `O_TMPFILE`.
    pub(super) fn begin_scratch(&mut self, fd: RawFd, can_be_linked: bool) {
        let found = &mut self.files.table[fd].found;
        found.is_linkable = can_be_linked;
        let (shown, mode) = (found.shown, found.mode.into());
        let attributes = Attributes::of_new_file(mode);
        self.become_scratch(Some(shown), Some(Kept { contents: Vec::new(), attributes, claim: None }));
    }

    /// The file's name has gone. Unless it was `kept`, it will be lost if the rank fails.
    pub(super) fn become_scratch(&mut self, inode: Option<Inode>, kept: Option<Kept>) {
        let Some(kept) = kept else { return };
        let (mut anew, descriptions) = (None, self.open_as(inode));
        // A checkpoint must read it, and GlusterFS cannot open what has no name. So it is made anew, as in replay.
        let is_unreadable = descriptions.iter().any(|&fd| {
            let File { state, found, .. } = &self.files.table[fd];
            *state == State::Attached
                && found.at.host.is_none()
                && found.flags & O_ACCMODE == O_WRONLY
                && reopen(fd, OFlags::RDONLY).is_err()
        });
        for &fd in &descriptions {
            let file = &mut self.files.table[fd];
            if file.found.kind == Kind::Directory {
                (file.found.kind, file.attributes) = (Kind::Removed, Some(kept.attributes.clone()));
                self.files.is_detached |= file.state == State::Detached;
                continue;
            }
            if (is_unreadable || self.files.table[fd].state != State::Attached)
                && let Err(errno) = self.substitute(fd, &mut anew, &kept.contents)
            {
                self.halt_for_scratch(fd, errno);
            }
            let file = &mut self.files.table[fd];
            (file.state, file.links) = (State::Scratch, None);
            // No other machine has it, so NFS's cache cannot be stale.
            let flags = OFlags::from_bits_retain(self.files.table[fd].found.flags as u32);
            let _ = rustix::fs::fcntl_setfl(borrow(fd), flags - OFlags::DIRECT);
        }
        descriptions.first().into_iter().for_each(|&fd| self.move_mappings_to_scratch(fd, anew.as_ref()));
        anew.into_iter().for_each(|anew| kept.attributes.apply(anew.as_raw_fd()));
    }

    pub(super) fn halt_for_scratch(&mut self, fd: RawFd, errno: rustix::io::Errno) -> ! {
        let name = self.files.table[fd].name();
        self.recorder.halt(format!("its scratch file {name} cannot be made again: {errno}"))
    }

    /// Whether replay can find the answer in the file itself. While a child has that too, reads and seeks are receipts.
    pub(super) fn is_private_scratch(&self, fd: RawFd) -> bool {
        self.files.table[fd].state == State::Scratch && !self.helpers.has_unreaped()
    }

    pub fn scratch_inodes(&self) -> Vec<Inode> {
        let scratch = self.files.table.select(|file| file.state == State::Scratch);
        scratch.into_iter().filter_map(|fd| Some(inode_of(&examine(borrow(fd), b"").ok()?))).collect()
    }

    fn substitute(
        &mut self,
        fd: RawFd,
        anew: &mut Option<OwnedFd>,
        contents: &[u8],
    ) -> rustix::io::Result<()> {
        let files = &mut self.files;
        let found = &files.table[fd].found;
        let anew = match anew {
            Some(anew) => anew,
            None => anew.insert(create(&found.at.path, contents)?),
        };
        let flags =
            OFlags::from_bits_retain(found.flags as u32) & (OFlags::ACCMODE | OFlags::APPEND | OFlags::PATH);
        let opened = reopen(anew.as_raw_fd(), flags)?;
        let _ = rustix::fs::seek(&opened, SeekFrom::Start(found.offset));
        files.table.duplicates(fd).into_iter().for_each(|fd| replace_descriptor(opened.as_raw_fd(), fd));
        // Its new inode has yet to be noted.
        (files.is_detached, files.table[fd].locks.is_lapsed) = (true, true);
        Ok(())
    }

    pub(super) fn make_stand_in(
        &mut self,
        fd: RawFd,
        attributes: &Attributes,
    ) -> rustix::io::Result<OwnedFd> {
        let files = &self.files;
        let (path, found) =
            (files.claims.path(format!("removed-{}", files.claims.rank).as_bytes()), &files.table[fd].found);
        let flags = OFlags::from_bits_retain(found.flags as u32) | OFlags::CLOEXEC;
        // All that the rank has open of one directory must be of one stand-in.
        let same = files.table.select(|it| it.state == State::Attached && it.found.shown == found.shown);
        if let [other, ..] = same[..] {
            return rustix::fs::open(proc_path(other), flags - OFlags::NOFOLLOW, Mode::empty());
        }
        let remove = || rustix::fs::rmdir(&path[..]).or_else(|_| rustix::fs::unlink(&path[..]));
        let _ = remove();
        match &attributes.target {
            Some(target) => rustix::fs::symlink(&target[..], &path[..])?,
            None => rustix::fs::mkdir(&path[..], Mode::RWXU)
                .and_then(|()| rustix::fs::chmod(&path[..], Mode::RWXU))?,
        }
        let opened = rustix::fs::open(&path[..], flags, Mode::empty())?;
        attributes.apply(opened.as_raw_fd());
        remove().map(|()| opened)
    }

    /// The call may have changed those of a directory or link that has been removed.
    pub(super) fn note_attributes_of_removed(&mut self, question: Question) {
        for fd in
            self.files.table.select(|file| file.found.kind == Kind::Removed && file.attributes.is_some())
        {
            self.files.table[fd].attributes = Some(self.remember(question, |_| Attributes::of(fd)));
        }
    }

    /// A stand-in has another parent.
    pub(super) fn refuse_to_leave_stand_in(&mut self, fd: RawFd) {
        let files = &self.files;
        if files.table.contains(fd) && files.table[fd].found.kind == Kind::Removed {
            let is_stand_in = |session: &mut Self| {
                session.require(fd);
                let files = &session.files;
                files.table[fd].found.at.path.starts_with(&files.claims.directory)
            };
            if self.remember(Question::about(SYS_rmdir, 0), is_stand_in) {
                self.recorder.halt(
                    "it uses `..` in a directory that has been removed, which cannot be found again".into(),
                );
            }
        }
    }

    /// Gives a scratch file a name, after which it is an ordinary one.
    pub(super) fn link_scratch(
        &mut self,
        fd: RawFd,
        call: Syscall,
        asked: Asked,
        intent: &Intent<(Tick, Vec<Name>)>,
    ) -> Returned {
        let table = &self.files.table;
        let (shown, name) = (table[fd].found.shown, &intent.before.1[0]);
        let descriptions = table.select(|file| file.state == State::Scratch && file.found.shown == shown);
        // One that has been made anew could be linked, though the original could not.
        if !table[fd].found.is_linkable && name.file.is_none() {
            return failure(ENOENT);
        }
        let mapped = super::mapping::mappings_of_scratch(fd);
        let (original, claims) = (table[fd].found.at.id, [name.claim(Action::MakeName)]);
        let (result, at) = self.once(asked, intent.in_doubt, &claims, |session| {
            let _ = rustix::fs::fsync(borrow(fd));
            let is_made = intent.in_doubt && session.was_made(name, Effect::Make, intent.before.0, true);
            let result = if is_made { 0 } else { session.execute_claimed(call, &claims, &intent.before.1) };
            if result == failure(EXDEV) && FileId::of(borrow(fd)) != Ok(original) {
                session.recorder.halt("a file that it had opened with O_TMPFILE could not be made again on the same file system".into());
            }
            let id = if is_made { session.look_up(AT_FDCWD, &name.path()).file.map(|it| it.0) } else { FileId::of(borrow(fd)).ok() };
            let at = Location { id: id.unwrap_or_default(), host: super::own_disk::own_host(borrow(fd)), path: name.path() };
            let filled = Claim::whole(key(&(at.id, LINKED)), Action::Write);
            ((result, at), if result < 0 { Vec::new() } else { [&claims[..], &[filled]].concat() })
        });
        let files = &mut self.files;
        let is_same = FileId::of(borrow(fd)) == Ok(at.id);
        for &fd in descriptions.iter().filter(|_| result == 0) {
            let file = &mut files.table[fd];
            (file.found.at, file.found.is_linkable) = (at.clone(), false);
            file.locks.history.seen = None;
            file.found.offset = rustix::fs::tell(borrow(fd)).unwrap_or(0);
            file.state = if is_same { State::Attached } else { State::Detached };
            files.is_detached |= !is_same;
        }
        mapped.into_iter().filter(|_| result == 0).for_each(|call| self.map_linked(call, &descriptions));
        result
    }

    /// A checkpoint has their contents, and nothing else of them.
    pub(super) fn note_scratch_attributes(&mut self) {
        let is_nameless = |file: &File| {
            file.state == State::Scratch || file.state == State::Attached && file.attributes.is_some()
        };
        for fd in self.files.table.select(is_nameless) {
            self.files.table[fd].attributes = Some(Attributes::of(fd));
        }
    }

    pub(super) fn restore_scratch_attributes(&mut self) {
        for fd in self.files.table.select(|file| file.state == State::Scratch) {
            self.files.table[fd].attributes.take().into_iter().for_each(|it| it.apply(fd));
        }
    }
}

/// Takes a lease and gives it back. It is granted only to a file's one description. Whoever breaks it meanwhile causes a
/// harmless signal.
pub(super) fn lease(fd: RawFd) -> Returned {
    try_lease(fd, F_WRLCK)
}

pub(super) fn try_lease(fd: RawFd, kind: i32) -> Returned {
    let control = |command: i32, argument: i32| {
        Syscall { number: SYS_fcntl, args: [fd as usize, command as usize, argument as usize, 0, 0, 0] }
            .execute()
    };
    control(F_SETSIG, SIGURG);
    match control(F_SETLEASE, kind) {
        0 => control(F_SETLEASE, F_UNLCK),
        refused => refused,
    }
}

/// Some file systems show another device there, so only the number is compared.
fn has_mapped(pid: u32, inode: Inode) -> bool {
    crate::areas::any(pid, |it| it.inode == inode.1)
}

/// By any process that this user may inspect.
pub(super) fn is_mapped_anywhere(inode: Inode) -> bool {
    procfs::list("/proc").any(|pid| has_mapped(pid, inode))
}

/// Looks at the descriptors of every process that this user may inspect.
pub(super) fn is_open_elsewhere(inode: Inode) -> bool {
    let is_file = |descriptor| {
        let status = rustix::fs::statx(CWD, descriptor, AtFlags::STATX_DONT_SYNC, StatxFlags::INO);
        status.is_ok_and(|status| inode_of(&status) == inode)
    };
    // A mapping outlasts its descriptor.
    procfs::other_processes().any(|pid| procfs::descriptors(pid).any(is_file) || has_mapped(pid, inode))
}

/// As near to `path` as possible: a scratch file may grow too large for memory, or be linked there.
fn create(path: &[u8], mut contents: &[u8]) -> rustix::io::Result<OwnedFd> {
    let create_in = regrow_nfs::create_nameless;
    let mut directories =
        std::iter::successors(Some(parent(path)), |it| Some(parent(it)).filter(|it| it.len() > 1));
    let file = (directories.find_map(|it| create_in(it).ok()))
        .map_or_else(|| create_in(b"/var/tmp"), Ok)
        .or_else(|_| rustix::fs::memfd_create("scratch", MemfdFlags::CLOEXEC))?;
    // The program's umask must not keep it from being opened again.
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    while !contents.is_empty() {
        contents = &contents[rustix::io::write(&file, contents)?..];
    }
    Ok(file)
}
