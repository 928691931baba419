//! Opens everything that the image had open, at numbers that are out of the way, and scripts the
//! moves into place. Until the script runs, the restoring process keeps its own descriptors.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{self, FlockOperation, MemfdFlags, Mode, OFlags, SeekFrom};
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::pipe::{self, PipeFlags};

use super::Locate;
use super::script::Script;
use super::{as_path, file_error};
use crate::RestoreError;
use crate::error::{Doing, Failure};
use crate::image::{
    DISCONNECTED, Descriptor, FileIdentity, IN_MEMORY, Image, Lock, LockKind, OF_THREADS, Source,
    is_generated,
};
use crate::procfs::{self, ProcPath};
use crate::sys::{self, syscall};

/// The descriptor numbers that the restored process needs for itself.
pub struct Numbers(HashSet<RawFd>);

impl Numbers {
    pub fn needed_by(image: &Image) -> Numbers {
        Numbers(image.descriptors.iter().map(|descriptor| descriptor.fd).chain(0..3).collect())
    }

    pub fn move_aside(&self, fd: OwnedFd) -> Result<OwnedFd, Failure> {
        if self.0.contains(&fd.as_raw_fd()) { self.copy_aside(fd) } else { Ok(fd) }
    }

    fn copy_aside(&self, fd: impl AsFd) -> Result<OwnedFd, Failure> {
        let mut lowest = 0;
        loop {
            while self.0.contains(&lowest) {
                lowest += 1;
            }
            let copy = fcntl_dupfd_cloexec(&fd, lowest).doing("duplicate a descriptor")?;
            lowest = copy.as_raw_fd();
            if !self.0.contains(&lowest) {
                return Ok(copy);
            }
        }
    }
}

pub struct Descriptors<'a> {
    image: &'a Image<'a>,
    /// By the number that each is to have.
    opened: BTreeMap<RawFd, OwnedFd>,
    /// The image's, but for those on files that the caller has given, which are its affair.
    locks: Vec<&'a Lock>,
    /// All of ours that the restored process must not see, `opened` included.
    leftovers: Vec<RawFd>,
}

impl<'a> Descriptors<'a> {
    /// Must be the last to open anything. The image starts at `offset` in `file`.
    pub fn prepare(
        image: &'a Image,
        numbers: &Numbers,
        file: &File,
        offset: u64,
        locate: Locate,
        given: &[(RawFd, RawFd)],
    ) -> Result<Self, RestoreError> {
        let locks = image.locks.iter().filter(|lock| given.iter().all(|(fd, _)| *fd != lock.fd)).collect();
        let mut this = Self { image, locks, opened: BTreeMap::new(), leftovers: Vec::new() };
        let trusts_paths = given.iter().all(|(fd, _)| *fd != libc::AT_FDCWD);
        let locate = &|path: &[u8]| {
            let is_device =
                fs::stat(path).is_ok_and(|it| fs::FileType::from_raw_mode(it.st_mode).is_char_device());
            match trusts_paths || is_device || path.starts_with(b"/proc/") {
                true => locate(path),
                false => Err(format!("{} has been deleted or replaced", as_path(path).display())),
            }
        };
        for descriptor in &image.descriptors {
            if let Some(&(fd, ours)) = given.iter().find(|(fd, _)| *fd == descriptor.fd) {
                this.opened.insert(fd, numbers.copy_aside(sys::borrow(ours))?);
            } else if let Some(fd) = this.open(descriptor, numbers, file, offset, locate)? {
                this.opened.insert(descriptor.fd, numbers.move_aside(fd)?);
            }
        }
        for lock in &this.locks {
            take_lock(&this.opened[&lock.fd], lock).map_err(file_error("lock", this.path_of(lock.fd)))?;
        }
        this.leftovers = leftovers(image).doing("list the open files")?;
        Ok(this)
    }

    /// What will be moved to `fd`.
    pub fn opened_for(&self, fd: RawFd) -> Option<RawFd> {
        self.opened.get(&fd).map(AsRawFd::as_raw_fd)
    }

    fn path_of(&self, fd: RawFd) -> &'a [u8] {
        match self.image.descriptors.iter().find(|descriptor| descriptor.fd == fd) {
            Some(Descriptor { source: Source::Path(path), .. }) => path,
            _ => b"",
        }
    }

    fn open(
        &self,
        descriptor: &Descriptor,
        numbers: &Numbers,
        file: &File,
        offset: u64,
        locate: Locate,
    ) -> Result<Option<OwnedFd>, RestoreError> {
        let fill = |target: &File, seekable| {
            self.fill(descriptor.fd, target, seekable, file, offset)
                .map_err(|source| RestoreError::System { doing: "refill an unlinked file or a pipe", source })
        };
        Ok(Some(match descriptor.source {
            Source::Inherited => return Ok(None),
            Source::Placeholder => {
                fs::memfd_create("placeholder", MemfdFlags::empty()).doing("create a placeholder")?
            }
            // The program may have told its stdin not to block.
            Source::Launcher(0) if let Ok(input) = reopen(&sys::borrow(0), descriptor) => input,
            Source::Launcher(stream) => numbers.copy_aside(sys::borrow(stream.into()))?,
            Source::Duplicate(of) => numbers.copy_aside(&self.opened[&of])?,
            Source::Sibling(of) => {
                reopen(&self.opened[&of], descriptor).doing("open an unlinked file or a pipe")?
            }
            Source::Path(path) => {
                let path = locate(path).map_err(RestoreError::Missing)?;
                open_as(&path, descriptor).map_err(file_error("reopen", &path))?
            }
            Source::OfMachine { path, identity } => match open_if_same(path, identity, descriptor) {
                Some(same) => same,
                None => {
                    let name = if path.starts_with(OF_THREADS) { path } else { b"of-another-machine" };
                    let stand_in =
                        File::from(fs::memfd_create(name, MemfdFlags::empty()).doing("create a stand-in")?);
                    fill(&stand_in, true)?;
                    let flags = descriptor.flags & !(OFlags::DIRECTORY | OFlags::DIRECT).bits();
                    reopen(&stand_in, &Descriptor { flags, ..*descriptor }).doing("open a stand-in")?
                }
            },
            Source::Disconnected { is_datagram } => {
                create_disconnected(is_datagram, descriptor).doing("create a socket")?
            }
            Source::Unlinked { directory, size } => {
                let unlinked = File::from(create_unlinked(directory, size).doing("create an unlinked file")?);
                fill(&unlinked, true)?;
                reopen(&unlinked, descriptor).doing("open an unlinked file")?
            }
            Source::Pipe { capacity } => {
                let (_reader, writer) = pipe::pipe_with(PipeFlags::NONBLOCK).doing("create a pipe")?;
                pipe::fcntl_setpipe_size(&writer, capacity as usize).doing("size a pipe")?;
                let writer = File::from(writer);
                fill(&writer, false)?;
                reopen(&writer, descriptor).doing("open a pipe")?
            }
            Source::EventCounter { count, semaphore } => {
                create_event_counter(count, semaphore, descriptor).doing("create an eventfd")?
            }
        }))
    }

    fn fill(
        &self,
        fd: RawFd,
        mut target: &File,
        seekable: bool,
        mut image: &File,
        offset: u64,
    ) -> io::Result<()> {
        for (_, at, extent) in self.image.contents.iter().filter(|(owner, ..)| *owner == fd) {
            if seekable {
                target.seek(io::SeekFrom::Start(*at))?;
            }
            image.seek(io::SeekFrom::Start(offset + extent.at))?;
            // As a plain reader, or `copy` would splice: a pipe would then share the image's pages.
            io::copy(&mut (&mut image.take(extent.len) as &mut dyn Read), &mut target)?;
        }
        Ok(())
    }

    pub fn install(&self, script: &mut Script) {
        script.on_failure("a descriptor could not be put in its place");
        for &Descriptor { fd, close_on_exec, .. } in &self.image.descriptors {
            if let Some(opened) = self.opened.get(&fd) {
                script.call(libc::SYS_dup2, &[opened.as_raw_fd() as u64, fd as u64]);
            }
            // An inherited descriptor may be absent.
            script.attempt(libc::SYS_fcntl, &[fd as u64, libc::F_SETFD as u64, close_on_exec.into()]);
        }
        for &fd in &self.leftovers {
            script.attempt(libc::SYS_close, &[fd as u64]);
        }
        // Closing any descriptor of a file has dropped the process's POSIX locks on it.
        for lock in self.locks.iter().filter(|lock| lock.kind == LockKind::Posix) {
            script.on_failure(&format!(
                "another process took the lock on {}",
                as_path(self.path_of(lock.fd)).display()
            ));
            let range = script.data(lock_range(lock).map(u64::to_ne_bytes).as_flattened());
            script.call(libc::SYS_fcntl, &[lock.fd as u64, libc::F_SETLK as u64, range]);
        }
    }
}

fn leftovers(image: &Image) -> Result<Vec<RawFd>, Errno> {
    let kept: HashSet<_> = image.descriptors.iter().map(|descriptor| descriptor.fd).collect();
    let mut leftovers = Vec::new();
    procfs::for_each_number(&procfs::open(c"/proc/self/fd")?, |fd| {
        leftovers.extend((!kept.contains(&fd)).then_some(fd));
        Ok(())
    })?;
    Ok(leftovers)
}

fn open_as(path: &[u8], descriptor: &Descriptor) -> Result<OwnedFd, Errno> {
    let only_when_first_opened =
        OFlags::CREATE | OFlags::EXCL | OFlags::TRUNC | OFlags::TMPFILE | OFlags::NOFOLLOW;
    let fd =
        fs::open(path, OFlags::from_bits_retain(descriptor.flags) - only_when_first_opened, Mode::empty())?;
    if descriptor.offset != 0 {
        fs::seek(&fd, SeekFrom::Start(descriptor.offset))?;
    }
    Ok(fd)
}

/// The files of threads are opened [once those are back](super::thread_files).
fn open_if_same(path: &[u8], identity: FileIdentity, descriptor: &Descriptor) -> Option<OwnedFd> {
    let file = (!path.starts_with(OF_THREADS)).then(|| open_as(path, descriptor).ok())??;
    (is_generated(path) || FileIdentity::of(&file) == Ok(identity)).then_some(file)
}

/// Its peer had a name, by which a later capture knows it.
fn create_disconnected(is_datagram: bool, descriptor: &Descriptor) -> Result<OwnedFd, Errno> {
    let kind = if is_datagram { SocketType::DGRAM } else { SocketType::STREAM };
    let (socket, peer) = socketpair(AddressFamily::UNIX, kind, SocketFlags::empty(), None)?;
    let name = [DISCONNECTED, &fs::fstat(&peer)?.st_ino.to_ne_bytes()].concat();
    rustix::net::bind(&peer, &rustix::net::SocketAddrUnix::new_abstract_name(&name)?)?;
    fs::fcntl_setfl(&socket, OFlags::from_bits_retain(descriptor.flags))?;
    Ok(socket)
}

/// Opens a file that has no name again, with its own flags and offset. Either end of a pipe can be had so.
fn reopen(nameless: &impl AsRawFd, descriptor: &Descriptor) -> Result<OwnedFd, Errno> {
    let fd = open_as(ProcPath::of_fd(nameless.as_raw_fd()).as_c_str().to_bytes(), descriptor)?;
    // It may have been on NFS, where alone that flag needs no alignment.
    if matches!(descriptor.source, Source::Unlinked { .. }) {
        fs::fcntl_setfl(&fd, fs::fcntl_getfl(&fd)? - OFlags::DIRECT).ok();
    }
    Ok(fd)
}

/// On the same file system if possible: a scratch file may grow too large for memory.
fn create_unlinked(directory: &[u8], size: u64) -> Result<OwnedFd, Errno> {
    let create_in =
        |directory: &std::path::Path| regrow_nfs::create_nameless(directory.as_os_str().as_encoded_bytes());
    // Its directory may have been moved or removed since.
    let nearest = as_path(directory).ancestors().find(|path| path.is_dir());
    let in_memory = || fs::memfd_create("unlinked", MemfdFlags::ALLOW_SEALING);
    let fd = match directory {
        IN_MEMORY => in_memory(),
        _ => create_in(nearest.unwrap_or(as_path(directory)))
            .or_else(|_| create_in(as_path(b"/var/tmp")))
            .or_else(|_| in_memory()),
    }?;
    fs::ftruncate(&fd, size)?;
    Ok(fd)
}

fn create_event_counter(count: u64, semaphore: bool, descriptor: &Descriptor) -> Result<OwnedFd, Errno> {
    let fd = eventfd(0, if semaphore { EventfdFlags::SEMAPHORE } else { EventfdFlags::empty() })?;
    rustix::io::write(&fd, &count.to_ne_bytes())?;
    fs::fcntl_setfl(&fd, OFlags::from_bits_retain(descriptor.flags))?;
    Ok(fd)
}

/// A `struct flock`, whose first word holds the type and a whence of `SEEK_SET`.
fn lock_range(lock: &Lock) -> [u64; 4] {
    [if lock.exclusive { libc::F_WRLCK } else { libc::F_RDLCK } as u64, lock.start, lock.len, 0]
}

fn take_lock(fd: &OwnedFd, lock: &Lock) -> Result<(), Errno> {
    let command = match lock.kind {
        LockKind::Flock if lock.exclusive => return fs::flock(fd, FlockOperation::NonBlockingLockExclusive),
        LockKind::Flock => return fs::flock(fd, FlockOperation::NonBlockingLockShared),
        LockKind::Posix => libc::F_SETLK,
        LockKind::OpenFile => libc::F_OFD_SETLK,
    };
    let range = lock_range(lock);
    // SAFETY: the kernel only reads `range`.
    unsafe { syscall!(SYS_fcntl, fd.as_raw_fd(), command, range.as_ptr()) }.map(drop)
}
