//! Saves the table of descriptors: for each, where to get it again, or why that is impossible.

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{self, CWD, FileType, Mode, OFlags, SeekFrom, Stat};
use rustix::io::{self, Errno, FdFlags, Result};
use rustix::net::{AddressFamily, SocketType, sockopt};
use rustix::pipe::{self, PipeFlags, SpliceFlags};

use super::writer::Writer;
use super::{Options, Origin, Surroundings};
use crate::image::{
    DISCONNECTED, Descriptor, FileIdentity, IN_MEMORY, Lock, LockKind, OF_THREADS, Record, Source,
    is_generated,
};
use crate::procfs::{self, Lossy, ProcPath};
use crate::scratch::{LEFT_OUT, Table};
use crate::{launcher, sys};

/// An image holds no open file of the machine's that is larger.
const MOST_HELD: u64 = 32 << 20;

#[derive(Clone, Copy)]
pub struct OpenFile {
    pub fd: RawFd,
    pub status: Stat,
    pub flags: OFlags,
}

pub fn save(
    writer: &mut Writer,
    options: &Options,
    files: &mut Table<OpenFile>,
    text: &mut Table<u8>,
) -> Result<()> {
    let Options { ignore_fds: ignored, placeholder_fds: placeholders, .. } = *options;
    for &fd in placeholders {
        let (close_on_exec, source) = (closes_on_exec(fd), Source::Placeholder);
        writer.record(&Record::Descriptor(Descriptor { fd, close_on_exec, flags: 0, offset: 0, source }))?;
    }
    for (index, &fd) in ignored.iter().enumerate() {
        if fd >= 0 && !ignored[..index].contains(&fd) {
            let close_on_exec = closes_on_exec(fd);
            let inherited = Descriptor { fd, close_on_exec, flags: 0, offset: 0, source: Source::Inherited };
            writer.record(&Record::Descriptor(inherited))?;
        }
    }
    list(|fd| ignored.contains(&fd) || placeholders.contains(&fd), files)?;
    (0..files.len()).try_for_each(|index| save_one(writer, options.surroundings, files, index, text))
}

fn list(is_left_out: impl Fn(RawFd) -> bool, files: &mut Table<OpenFile>) -> Result<()> {
    files.clear();
    let directory = procfs::open(c"/proc/thread-self/fd")?;
    procfs::for_each_number(&directory, |fd| {
        if fd == directory.as_raw_fd() || is_left_out(fd) {
            return Ok(());
        }
        files.push(OpenFile {
            fd,
            status: fs::fstat(sys::borrow(fd))?,
            flags: fs::fcntl_getfl(sys::borrow(fd))?,
        })
    })
}

fn closes_on_exec(fd: RawFd) -> bool {
    io::fcntl_getfd(sys::borrow(fd)).is_ok_and(|flags| flags.contains(FdFlags::CLOEXEC))
}

fn save_one(
    writer: &mut Writer,
    surroundings: Surroundings,
    files: &[OpenFile],
    index: usize,
    text: &mut Table<u8>,
) -> Result<()> {
    let (file, fd) = (&files[index], files[index].fd);
    let mut buffer = [0; libc::PATH_MAX as usize];
    let name = file.name(&mut buffer)?;
    if procfs::contains(name, LEFT_OUT) {
        return Ok(());
    }
    let source = match source(surroundings, files, index, name, text)? {
        Ok(source) => source,
        Err(what) => return writer.refuse(format_args!("{what} ({}, descriptor {fd})", Lossy(name))),
    };
    let offset = fs::tell(file.borrow()).unwrap_or(0);
    let descriptor =
        Descriptor { fd, close_on_exec: closes_on_exec(fd), flags: file.flags.bits(), offset, source };
    writer.record(&Record::Descriptor(descriptor))?;
    match source {
        _ if writer.has_refused() => Ok(()),
        Source::Path(_) => save_locks(writer, file, text),
        Source::OfMachine { path, .. } if is_generated(path) => save_generated_contents(writer, file, path),
        Source::OfMachine { .. } => {
            save_contents(writer, fd, 0, |chunk, at| io::pread(file.borrow(), chunk, at))?;
            save_locks(writer, file, text)
        }
        Source::Unlinked { .. } => save_unlinked_contents(writer, file, files),
        Source::Pipe { capacity } => save_pipe_contents(writer, file, files, capacity),
        _ => Ok(()),
    }
}

/// The inner error says what the descriptor is, if it cannot come back.
fn source<'n>(
    surroundings: Surroundings,
    files: &[OpenFile],
    index: usize,
    name: &'n [u8],
    text: &mut Table<u8>,
) -> Result<std::result::Result<Source<'n>, &'static str>> {
    let file = &files[index];
    if let Some(stream) = launcher::stream_of(file.fd, &file.status) {
        return Ok(Ok(Source::Launcher(stream)));
    }
    let earlier = || files[..index].iter().filter(|other| other.is(&file.status));
    if let Some(original) = earlier().find(|other| other.shares_description_with(file)) {
        return Ok(Ok(Source::Duplicate(original.fd)));
    }
    let first_or_sibling = |first| earlier().next().map_or(first, |other| Source::Sibling(other.fd));
    let last_slash = name.iter().rposition(|&byte| byte == b'/').unwrap_or(0);
    let size = file.status.st_size as u64;
    let is_of_machine = (surroundings.origin)(name) == Origin::Machine || name.starts_with(OF_THREADS);

    Ok(match FileType::from_raw_mode(file.status.st_mode) {
        _ if name == b"anon_inode:[eventfd]" => {
            let info = file.info(text)?;
            let count = procfs::hex(procfs::value(info, "eventfd-count:")?)?;
            Ok(Source::EventCounter {
                count,
                semaphore: procfs::value(info, "eventfd-semaphore:") == Ok(b"1"),
            })
        }
        FileType::Socket if let Some(source) = service_behind(file, surroundings) => Ok(source),
        FileType::Socket => Err("a socket"),
        FileType::Fifo if name.starts_with(b"pipe:") && is_private_pipe(file, files)? => {
            Ok(first_or_sibling(Source::Pipe { capacity: pipe::fcntl_getpipe_size(file.borrow())? as u32 }))
        }
        FileType::Fifo => Err("a pipe to another process"),
        _ if !name.starts_with(b"/") => Err("a kernel object"),
        FileType::RegularFile | FileType::Directory if is_of_machine && is_generated(name) => {
            Ok(Source::OfMachine {
                path: name.strip_suffix(b" (deleted)").unwrap_or(name),
                identity: FileIdentity { size: 0, hash: 0 },
            })
        }
        FileType::RegularFile if file.is_unlinked(name) => {
            let directory = if name.starts_with(IN_MEMORY) { IN_MEMORY } else { &name[..last_slash] };
            Ok(first_or_sibling(Source::Unlinked { directory, size }))
        }
        FileType::RegularFile
            if is_of_machine
                && size <= MOST_HELD
                && file.access() == OFlags::RDONLY
                && let Ok(identity) = FileIdentity::of(file.borrow()) =>
        {
            Ok(Source::OfMachine { path: name, identity })
        }
        FileType::Directory if file.is_unlinked(name) => Err("a deleted directory"),
        _ if launcher::can_be_reopened(&file.status) => Ok(Source::Path(name)),
        _ => Err("a device or GPU"),
    })
}

impl OpenFile {
    /// NFS keeps an unlinked file under a hidden name, until this machine closes it or dies.
    pub fn is_unlinked(&self, name: &[u8]) -> bool {
        self.status.st_nlink == 0 || regrow_undo::identity::is_hidden(name)
    }

    pub fn is(&self, status: &Stat) -> bool {
        (self.status.st_dev, self.status.st_ino) == (status.st_dev, status.st_ino)
    }

    fn borrow(&self) -> BorrowedFd<'static> {
        sys::borrow(self.fd)
    }

    fn access(&self) -> OFlags {
        self.flags & OFlags::ACCMODE
    }

    fn reader_among<'f>(&self, files: &'f [OpenFile]) -> Option<&'f OpenFile> {
        files.iter().find(|other| other.is(&self.status) && other.access() != OFlags::WRONLY)
    }

    fn info<'t>(&self, text: &'t mut Table<u8>) -> Result<&'t [u8]> {
        procfs::read(ProcPath::new(format_args!("/proc/thread-self/fdinfo/{}", self.fd)).as_c_str(), text)
    }

    /// Its path, with this process's own directory in `/proc` named so that it survives a new pid.
    pub fn name<'b>(&self, buffer: &'b mut [u8]) -> Result<&'b [u8]> {
        const SELF: &[u8] = b"/proc/self/";
        let link = ProcPath::new(format_args!("/proc/thread-self/fd/{}", self.fd));
        let end = SELF.len() + fs::readlinkat_raw(CWD, link.as_c_str(), &mut buffer[SELF.len()..])?;
        let own = ProcPath::new(format_args!("/proc/{}/", sys::pid()));
        let own = own.as_c_str().to_bytes();
        if !buffer[SELF.len()..end].starts_with(own) {
            return Ok(&buffer[SELF.len()..end]);
        }
        buffer[own.len()..][..SELF.len()].copy_from_slice(SELF);
        Ok(&buffer[own.len()..end])
    }

    /// Duplicates share their status flags, so flip one and look. Unlike `kcmp`, this is never forbidden.
    fn shares_description_with(&self, other: &OpenFile) -> bool {
        if self.flags != other.flags || fs::fcntl_setfl(self.borrow(), self.flags ^ OFlags::NONBLOCK).is_err()
        {
            return false;
        }
        let seen = fs::fcntl_getfl(other.borrow());
        let _ = fs::fcntl_setfl(self.borrow(), self.flags);
        seen.is_ok_and(|flags| flags != other.flags)
    }
}

/// What a socket comes back as, if it is connected to a service of the machine's. A question by UDP is waited out, since
/// the resolver would count it as failed.
fn service_behind(socket: &OpenFile, surroundings: Surroundings) -> Option<Source<'static>> {
    let mut peer = [0u8; size_of::<libc::sockaddr_storage>()];
    let mut len = peer.len() as libc::socklen_t;
    // SAFETY: the kernel fills at most `len` bytes.
    unsafe { sys::syscall!(SYS_getpeername, socket.fd, peer.as_mut_ptr(), &raw mut len) }.ok()?;
    let is_datagram = sockopt::socket_type(socket.borrow()).ok()? == SocketType::DGRAM;
    let is_local = sockopt::socket_domain(socket.borrow()).ok()? == AddressFamily::UNIX;
    let peer = peer.get(..len as usize)?;
    let is_service = (is_local || !is_datagram) && (surroundings.is_service)(peer);
    (is_service || procfs::contains(peer, DISCONNECTED)).then_some(Source::Disconnected { is_datagram })
}

/// The last word of what may be gone by the restore: a thread, or the control group of an allocation. Only those are read,
/// since to read some of the kernel's other files has effects.
fn save_generated_contents(writer: &mut Writer, file: &OpenFile, path: &[u8]) -> Result<()> {
    const MOST: u64 = 64 << 10;
    let may_go = path.starts_with(OF_THREADS) || path.starts_with(b"/sys/fs/cgroup/");
    // A read through the program's own description would lose its place.
    let Some(Ok(own)) = may_go.then(|| procfs::open(ProcPath::of_fd(file.fd).as_c_str())) else {
        return Ok(());
    };
    save_contents(writer, file.fd, 0, |chunk, at| {
        Ok(if at < MOST { io::read(&own, chunk).unwrap_or(0) } else { 0 })
    })
}

/// Whether the other end is in this process too, or closed everywhere.
fn is_private_pipe(end: &OpenFile, files: &[OpenFile]) -> Result<bool> {
    if files.iter().any(|other| other.is(&end.status) && other.access() != end.access()) {
        return Ok(true);
    }
    let mut polled = [PollFd::from_borrowed_fd(end.borrow(), PollFlags::empty())];
    poll(&mut polled, Some(&Timespec::default()))?;
    Ok(polled[0].revents().intersects(PollFlags::HUP | PollFlags::ERR))
}

fn save_pipe_contents(writer: &mut Writer, end: &OpenFile, files: &[OpenFile], capacity: u32) -> Result<()> {
    let reader = end.reader_among(files);
    let Some(reader) = reader.filter(|reader| io::ioctl_fionread(reader.borrow()) != Ok(0)) else {
        return Ok(());
    };
    // `tee` leaves the bytes where they are.
    let (copy, into_copy) = pipe::pipe_with(PipeFlags::CLOEXEC)?;
    pipe::fcntl_setpipe_size(&into_copy, capacity as usize)?;
    pipe::tee(reader.borrow(), into_copy, capacity as usize, SpliceFlags::NONBLOCK)?;
    save_contents(writer, end.fd, 0, |chunk, _| io::read(&copy, chunk))
}

fn save_unlinked_contents(writer: &mut Writer, file: &OpenFile, files: &[OpenFile]) -> Result<()> {
    // Our own description can read even if the program's cannot, and has its own offset to look for holes with.
    let Ok(own) = open_despite_mode(file) else {
        // GlusterFS, for one, cannot open what has no name. The program's own descriptors are then the only way in.
        let reader = file.reader_among(files).ok_or(Errno::BADF)?;
        return save_contents(writer, file.fd, 0, |chunk, at| io::pread(reader.borrow(), chunk, at));
    };
    let mut end = 0;
    loop {
        let start = match fs::seek(&own, SeekFrom::Data(end)) {
            Err(Errno::NXIO) => return Ok(()),
            start => start?,
        };
        end = fs::seek(&own, SeekFrom::Hole(start))?;
        save_contents(writer, file.fd, start, |chunk, at| {
            let len = chunk.len().min((end - at) as usize);
            io::pread(&own, &mut chunk[..len], at)
        })?;
    }
}

/// The file has no name and every thread is parked, so nothing sees its mode change for a moment.
fn open_despite_mode(file: &OpenFile) -> Result<OwnedFd> {
    let (open, mode) =
        (|| procfs::open(ProcPath::of_fd(file.fd).as_c_str()), Mode::from_raw_mode(file.status.st_mode));
    match open() {
        Err(Errno::ACCESS) if !mode.contains(Mode::RUSR) => {
            fs::fchmod(file.borrow(), mode | Mode::RUSR)?;
            let opened = open();
            fs::fchmod(file.borrow(), mode).and(opened)
        }
        opened => opened,
    }
}

/// Saves what `read` yields, until it yields nothing, as the contents of `fd` from `offset` on.
fn save_contents(
    writer: &mut Writer,
    fd: RawFd,
    offset: u64,
    mut read: impl FnMut(&mut [u8], u64) -> Result<usize>,
) -> Result<()> {
    let mut chunk = [0; 1 << 14];
    let mut contents = writer.bytes(&[])?;
    loop {
        match read(&mut chunk, offset + contents.len)? {
            0 => return writer.record(&Record::Contents { fd, offset, contents }),
            len => contents.len += writer.bytes(&chunk[..len])?.len,
        }
    }
}

/// Reads lines such as `lock: 1: POSIX ADVISORY WRITE 77 fe:00:1234 0 EOF`.
fn save_locks(writer: &mut Writer, file: &OpenFile, text: &mut Table<u8>) -> Result<()> {
    for line in procfs::values(file.info(text)?, "lock:") {
        let word = |index| procfs::words(line).nth(index).unwrap_or_default();
        let kind = match word(1) {
            b"FLOCK" => LockKind::Flock,
            b"POSIX" => LockKind::Posix,
            b"OFDLCK" => LockKind::OpenFile,
            // NFS holds these by itself, and will again.
            b"DELEG" => continue,
            _ => return writer.refuse(format_args!("a lease on a file (descriptor {})", file.fd)),
        };
        let start = procfs::decimal(word(6))?;
        let len = if word(7) == b"EOF" { 0 } else { procfs::decimal(word(7))? + 1 - start };
        writer.record(&Record::Lock(Lock {
            fd: file.fd,
            kind,
            exclusive: word(3) == b"WRITE",
            start,
            len,
        }))?;
    }
    Ok(())
}
