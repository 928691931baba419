//! What a tracer does about each call of its program's.
//!
//! It makes any that concerns the job's files or processes itself, with the program's descriptors and working directory.
//! Since it is watched like any command, all that holds for a command's calls then holds for the program's.

use super::paths::{in_kernel, is_kernels};
use super::tracee::{Descriptor, PAGE, Tracee};
use Argument::*;
use libc::*;
use regrow_code::unwatched::{gains_privilege, ignores_preload};
use regrow_files::trail;
use regrow_files::undoing::redirects::require_same_file;
use regrow_shm::{Board, fd};
use regrow_sys::table::NUMBERS;
use regrow_sys::upcalls::make;
use regrow_sys::{Returned, Syscall, at, borrow, failure, procfs};
use std::os::fd::BorrowedFd;

/// A longer transfer is made in pieces.
const LONGEST: usize = 16 << 20;

#[derive(Clone, Copy)]
pub enum Verdict {
    /// The program makes the call.
    Pass,
    /// It does so with another value for one argument.
    Replace {
        argument: usize,
        old: usize,
        new: usize,
    },
    Answer(Returned),
    /// It is about to run a program that loads the library.
    Release,
}

#[derive(Clone, Copy, PartialEq)]
enum Argument {
    Number,
    /// A descriptor, or `AT_FDCWD`.
    File,
    Path,
    Text,
    /// The kernel reads so many bytes there. Zero stands for the next argument.
    In(usize),
    /// It fills so many. Zero stands for the call's result, with room for the next argument.
    Out(usize),
    /// It reads an offset there, and moves that.
    Offset,
}

/// The arguments of each call that a tracer can make. Any further ones are numbers.
fn arguments(number: i64) -> Option<&'static [Argument]> {
    const STATUS: Argument = Out(size_of::<stat>());
    const EXTENDED: Argument = Out(size_of::<statx>());
    const SYSTEM: Argument = Out(size_of::<statfs>());
    const NAME: Argument = Out(size_of::<utsname>());
    Some(match number {
        SYS_open | SYS_creat | SYS_access | SYS_chdir | SYS_mkdir | SYS_rmdir | SYS_unlink | SYS_truncate
        | SYS_chmod | SYS_chown | SYS_lchown | SYS_mknod | SYS_execve => &[Path],
        SYS_openat | SYS_faccessat | SYS_faccessat2 | SYS_mkdirat | SYS_unlinkat | SYS_fchmodat
        | SYS_fchmodat2 | SYS_fchownat | SYS_mknodat => &[File, Path],
        SYS_rename | SYS_link => &[Path, Path],
        SYS_renameat | SYS_renameat2 | SYS_linkat => &[File, Path, File, Path],
        SYS_symlink => &[Text, Path],
        SYS_symlinkat => &[Text, File, Path],
        SYS_stat | SYS_lstat => &[Path, STATUS],
        SYS_statfs => &[Path, SYSTEM],
        SYS_newfstatat => &[File, Path, STATUS],
        SYS_statx => &[File, Path, Number, Number, EXTENDED],
        SYS_readlink | SYS_listxattr | SYS_llistxattr => &[Path, Out(0)],
        SYS_readlinkat => &[File, Path, Out(0)],
        SYS_getxattr | SYS_lgetxattr => &[Path, Text, Out(0)],
        SYS_setxattr | SYS_lsetxattr => &[Path, Text, In(0)],
        SYS_utimensat => &[File, Path, In(32)],
        SYS_fstat => &[File, STATUS],
        SYS_fstatfs => &[File, SYSTEM],
        SYS_getcwd => &[Out(0)],
        SYS_getdents64 | SYS_flistxattr => &[File, Out(0)],
        SYS_fgetxattr => &[File, Text, Out(0)],
        SYS_fsetxattr => &[File, Text, In(0)],
        SYS_lseek | SYS_ftruncate | SYS_fallocate | SYS_fchmod | SYS_fchown | SYS_fsync | SYS_fdatasync => {
            &[File]
        }
        SYS_sendfile => &[File, File, Offset],
        SYS_copy_file_range => &[File, Offset, File, Offset],
        SYS_ioctl => &[File, Number, File],
        SYS_connect | SYS_bind => &[Number, In(0)],
        SYS_sendto => &[Number, Number, Number, Number, In(0)],
        SYS_uname => &[NAME],
        SYS_kill => &[],
        _ => return None,
    })
}

/// The program's call, with the tracer's descriptors and memory.
struct Mirror {
    call: Syscall,
    buffers: Vec<(usize, Vec<u8>)>,
    _descriptors: Vec<Descriptor>,
}

/// Calls are told apart by the names of their processes.
fn take_name(tracee: Tracee) {
    let _ = std::ffi::CString::new(procfs::name(tracee.0 as u32)).map(|it| rustix::thread::set_name(&it));
}

impl Mirror {
    fn of(tracee: Tracee, mut call: Syscall) -> Option<Mirror> {
        let (arguments, mut buffers, mut descriptors) = (arguments(call.number)?, Vec::new(), Vec::new());
        for (index, &argument) in arguments.iter().enumerate() {
            let (value, next) = (call.args[index], call.args[(index + 1) % 6] as u32 as usize);
            let len = |len| Some(if len == 0 { next } else { len }).filter(|&len| len <= LONGEST);
            let bytes = match argument {
                // The kernel ignores the directory of an absolute path.
                File if call.int(index) >= 0
                    && (arguments.get(index + 1) != Some(&Path)
                        || tracee.read(call.args[index + 1], 1).is_none_or(|it| it != b"/")) =>
                {
                    call.args[index] = descriptors.push_mut(tracee.descriptor(call.int(index))?).0 as usize;
                    continue;
                }
                Number | File => continue,
                _ if value == 0 => continue,
                Path | Text => tracee.string(value)?,
                In(fixed) => tracee.read(value, len(fixed)?)?,
                Offset => tracee.read(value, size_of::<off_t>())?,
                Out(fixed) => vec![0; len(fixed)?],
            };
            call.args[index] = buffers.push_mut((index, bytes)).1.as_mut_ptr() as usize;
        }
        if arguments.contains(&Path)
            || matches!(call.number, SYS_bind | SYS_connect | SYS_sendto | SYS_getcwd)
        {
            regrow_files::outage::patiently(|_| rustix::process::chdir(format!("/proc/{}/cwd", tracee.0)))
                .ok()?;
            rustix::process::umask(rustix::fs::Mode::from_raw_mode(tracee.status("Umask:", 8)?));
        }
        take_name(tracee);
        Some(Mirror { call, buffers, _descriptors: descriptors })
    }

    fn answer(&self, tracee: Tracee, original: Syscall) -> Option<Verdict> {
        let (result, arguments) = (make(self.call), arguments(self.call.number)?);
        for (index, bytes) in self.buffers.iter().filter(|_| result >= 0) {
            let len = match arguments[*index] {
                Out(0) => bytes.len().min(result as usize),
                Out(_) | Offset => bytes.len(),
                _ => continue,
            };
            if tracee.write(original.args[*index], &bytes[..len]).is_none() {
                return Some(Verdict::Answer(failure(EFAULT)));
            }
        }
        Some(Verdict::Answer(result))
    }

    /// For a call that may wait for another process, and so is left to the program.
    fn pass_behind_fence(&self, board: &Board<BorrowedFd>) -> Option<Verdict> {
        if is_lent(board) {
            trail::before(self.call);
        } else if let Some(what) = trail::judge(self.call).ok()? {
            crate::script::before_change(&what);
        }
        if matches!(self.call.number, SYS_bind | SYS_connect | SYS_sendto) {
            regrow_files::undoing::others::keep_for(board, self.call);
        }
        Some(Verdict::Pass)
    }
}

fn is_lent(board: &Board<BorrowedFd>) -> bool {
    std::os::fd::AsRawFd::as_raw_fd(&board.0) == fd::LENT_BOARD
}

/// Whether the program has a regular file or a directory of the job's there.
fn has_file(tracee: Tracee, fd: i32) -> bool {
    let path = procfs::link(tracee.0 as u32, &format!("fd/{fd}"));
    let (flags, link) = (rustix::fs::AtFlags::STATX_DONT_SYNC, format!("/proc/{}/fd/{fd}", tracee.0));
    let status = || rustix::fs::statx(rustix::fs::CWD, link, flags, rustix::fs::StatxFlags::TYPE);
    path.starts_with(b"/")
        && !is_kernels(&path)
        && status().map_or(true, |it| matches!(u32::from(it.stx_mode) & S_IFMT, S_IFREG | S_IFDIR))
}

/// The program has finished its changes so far.
pub fn end_changes() {
    make(Syscall { number: SYS_close, args: [usize::MAX, 0, 0, 0, 0, 0] });
}

/// `None` if the call cannot be followed. It has not been made then.
pub fn judge(
    board: &Board<BorrowedFd>,
    tracee: Tracee,
    call: Syscall,
    is_traced: &dyn Fn(i32) -> bool,
) -> Option<Verdict> {
    const OF_NAMESPACES: usize = 0x7e02_0000;
    let has_file = |argument| has_file(tracee, call.int(argument));
    let pass_if = |is_harmless: bool| is_harmless.then_some(Verdict::Pass);
    let answer = || Mirror::of(tracee, call)?.answer(tracee, call);
    if trail::asks_the_time_or_after_others(call, is_traced) && trail::is_repeating() {
        trail::halt_for_look();
    }
    match call.number {
        SYS_write | SYS_writev if let Some(log) = crate::script::log_for(tracee.0 as u32, call.int(0)) => {
            let printed = transfer(tracee, call, usize::MAX)?;
            if printed > 0 {
                transfer(tracee, call.with(0, log as usize), printed as usize);
            }
            Some(Verdict::Answer(printed))
        }
        _ if let Some(error) = crate::script::refusal_for_log(tracee.0 as u32, call) => {
            Some(Verdict::Answer(error))
        }
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_write | SYS_pwrite64 | SYS_writev
        | SYS_pwritev => {
            if has_file(0) {
                transfer(tracee, call, usize::MAX).map(Verdict::Answer)
            } else {
                Some(Verdict::Pass)
            }
        }
        SYS_close => {
            end_changes();
            Some(Verdict::Pass)
        }
        SYS_mmap if call.int(3) & MAP_ANONYMOUS != 0 || !has_file(4) => Some(Verdict::Pass),
        SYS_mmap => pass_unless_stored(tracee, call, 4),
        SYS_sendfile if !has_file(0) && has_file(1) => {
            pass_unless_stored(tracee, call.with(0, usize::MAX).with(2, 0), 1)
        }
        SYS_splice if !has_file(2) && has_file(0) => {
            pass_unless_stored(tracee, call.with(2, usize::MAX).with(3, 0), 0)
        }
        SYS_flock => None,
        SYS_fcntl => {
            pass_if(matches!(call.int(1), F_DUPFD..=F_SETFL | F_DUPFD_CLOEXEC | F_GETPIPE_SZ | F_SETPIPE_SZ))
        }
        SYS_ioctl if call.args[1] as u64 == FICLONE => answer(),
        SYS_ioctl if call.int(1) == FIONREAD as i32 && has_file(0) && trail::is_repeating() => {
            trail::halt_for_look()
        }
        SYS_ioctl => pass_if(trail::judge(call) == Ok(None)),
        SYS_sendfile if has_file(0) => has_file(1).then(answer)?,
        SYS_copy_file_range if has_file(2) => answer(),
        SYS_splice => pass_if(!has_file(2)),
        SYS_sendfile | SYS_copy_file_range | SYS_dup | SYS_dup2 | SYS_dup3 | SYS_close_range | SYS_fchdir
        | SYS_fadvise64 | SYS_readahead => Some(Verdict::Pass),
        // The tracer may be unable to enter its directory.
        SYS_getcwd => answer().or(Some(Verdict::Pass)),
        SYS_getdents64 if procfs::link(tracee.0 as u32, &format!("fd/{}", call.int(0))) == b"/proc" => None,
        _ if call.op().takes_descriptor() => {
            if has_file(0) {
                answer()
            } else {
                Some(Verdict::Pass)
            }
        }
        _ if call.place().is_some() => judge_path(board, tracee, call, is_traced),
        SYS_execve => judge_exec(board, tracee, call),
        SYS_clone => pass_if(call.args[0] & (OF_NAMESPACES | CLONE_UNTRACED as usize) == 0),
        SYS_clone3 => {
            pass_if(tracee.words(call.args[0], 1)?[0] & (OF_NAMESPACES | CLONE_UNTRACED as usize) == 0)
        }
        SYS_uname => answer(),
        SYS_kill if call.int(0) > 0 && !is_traced(call.int(0)) => answer(),
        SYS_kill
        | SYS_tkill
        | SYS_tgkill
        | SYS_rt_sigqueueinfo
        | SYS_rt_tgsigqueueinfo
        | SYS_pidfd_open
        | SYS_process_vm_readv
        | SYS_process_vm_writev => pass_if(is_traced(call.int(0).wrapping_abs())),
        SYS_connect | SYS_bind | SYS_sendto => Mirror::of(tracee, call)?.pass_behind_fence(board),
        // Its first word is the address.
        SYS_sendmsg | SYS_sendmmsg => pass_if(tracee.words(call.args[1], 1)? == [0]),
        // The tracer would no longer have the program's rights, limits or view of the files.
        SYS_prlimit64 => pass_if(call.int(1) != RLIMIT_FSIZE as i32 || call.args[2] == 0),
        SYS_setrlimit => pass_if(call.int(0) != RLIMIT_FSIZE as i32),
        SYS_prctl => pass_if(call.int(0) != PR_SET_SECCOMP),
        SYS_setuid | SYS_setreuid | SYS_setresuid | SYS_setfsuid | SYS_setgid | SYS_setregid
        | SYS_setresgid | SYS_setfsgid => {
            let is_user = matches!(call.number, SYS_setuid | SYS_setreuid | SYS_setresuid | SYS_setfsuid);
            let own =
                if is_user { rustix::process::getuid().as_raw() } else { rustix::process::getgid().as_raw() };
            let count = match call.number {
                SYS_setresuid | SYS_setresgid => 3,
                SYS_setreuid | SYS_setregid => 2,
                _ => 1,
            };
            pass_if(call.args[..count].iter().all(|&id| [own, u32::MAX].contains(&(id as u32))))
        }
        SYS_setgroups
        | SYS_capset
        | SYS_chroot
        | SYS_pivot_root
        | SYS_unshare
        | SYS_setns
        | SYS_seccomp
        | SYS_landlock_restrict_self => None,
        SYS_ptrace | SYS_execveat | SYS_getdents => None,
        number => pass_if((0..NUMBERS as i64).contains(&number) && !regrow_files::segments::is_unseen(call)),
    }
}

/// For a call that maps the file at `argument`, or copies it to a pipe. A trail has to know which bytes those were.
fn pass_unless_stored(tracee: Tracee, call: Syscall, argument: usize) -> Option<Verdict> {
    let file = tracee.descriptor(call.int(argument))?;
    let call = call.with(argument, file.0 as usize);
    call.changed_descriptor().is_none().then_some(())?;
    regrow_files::outage::patiently(|_| regrow_files::nfs::prepare_for_others(call)).ok()?;
    trail::follow(call);
    Some(Verdict::Pass)
}

fn judge_path(
    board: &Board<BorrowedFd>,
    tracee: Tracee,
    call: Syscall,
    is_traced: &dyn Fn(i32) -> bool,
) -> Option<Verdict> {
    let mirror = Mirror::of(tracee, call)?;
    let place = mirror.call.place()?;
    let (path, flags) = (mirror.call.path(place.argument), mirror.call.open_flags());
    let mut places = [place].into_iter().chain(mirror.call.second_place());
    if let Some(whole) = places.find_map(|place| in_kernel(mirror.call, place)) {
        let string = [&whole[..], b"\0"].concat();
        let named =
            regrow_files::descriptor_named(mirror.call.with(place.argument, string.as_ptr() as usize), place);
        let process = whole
            .strip_prefix(b"/proc/")
            .and_then(|it| str::from_utf8(it.split(|&byte| byte == b'/').next()?).ok());
        // The id may be one that a restarted rank has had.
        process.and_then(|it| it.parse().ok()).is_none_or(is_traced).then_some(())?;
        let is_through_file = named.map_or_else(
            || whole.starts_with(b"/proc/") || whole.starts_with(b"/dev/fd/"),
            |fd| has_file(tracee, fd),
        );
        let has_file = |fd| has_file(tracee, fd);
        if trail::is_repeating()
            && (named.is_some_and(has_file) || !trail::is_steady(&whole, tracee.0, has_file))
        {
            trail::halt_for_look();
        }
        return match flags {
            Some(flags) if is_through_file => (flags & (O_CREAT | O_TRUNC) == 0).then_some(Verdict::Pass),
            Some(_) if named.is_none() => mirror.pass_behind_fence(board),
            Some(_) => Some(Verdict::Pass),
            None => (!regrow_files::may_change(mirror.call)).then_some(Verdict::Pass),
        };
    }
    let Some(flags) = flags else {
        return match mirror.answer(tracee, call)? {
            Verdict::Answer(0) if call.number == SYS_chdir => {
                require_same_file(mirror.call);
                Some(Verdict::Pass)
            }
            verdict => Some(verdict),
        };
    };
    let directory = at(place.directory);
    let status = || rustix::fs::statat(directory, path, rustix::fs::AtFlags::empty());
    let kind = status().map(|it| it.st_mode & S_IFMT);
    if kind.is_ok_and(|it| it != S_IFREG && it != S_IFDIR) || flags & O_TMPFILE == O_TMPFILE {
        return mirror.pass_behind_fence(board);
    }
    // The program opens the file too, once that has been made or emptied. So its mode must allow that.
    let mode = call.args[if call.number == SYS_creat { 1 } else { place.argument + 2 }] as u32
        & !tracee.status("Umask:", 8)?;
    (flags & O_CREAT == 0 || mode & 0o600 == 0o600).then_some(())?;
    let is_repeat = trail::is_repeating();
    let opened = match make(mirror.call) {
        failure @ ..0 => return Some(Verdict::Answer(failure)),
        fd => Descriptor(fd as i32),
    };
    require_same_file(mirror.call);
    let inode = |status: rustix::io::Result<rustix::fs::Stat>| status.map(|it| it.st_ino);
    if is_repeat && inode(status()) != inode(rustix::fs::fstat(borrow(opened.0))) {
        trail::halt_for_difference(board);
    }
    let added = rustix::fs::fcntl_getfl(borrow(opened.0)).map_or(0, |it| it.bits() as i32 & O_SYNC);
    let (argument, new) = (place.argument + 1, flags & !(O_CREAT | O_EXCL | O_TRUNC) | added);
    Some(Verdict::Replace { argument, old: call.args[argument], new: new as usize })
}

fn judge_exec(board: &Board<BorrowedFd>, tracee: Tracee, call: Syscall) -> Option<Verdict> {
    let mirror = Mirror::of(tracee, call.with(1, 0).with(2, 0))?;
    let own = format!("/proc/{}/exe", tracee.0);
    let program = Some(mirror.call.path(0)).filter(|&it| it != b"/proc/self/exe").unwrap_or(own.as_bytes());
    // The kernel gives a traced program none.
    (!gains_privilege(program)).then_some(())?;
    require_same_file(mirror.call);
    trail::follow(mirror.call);
    regrow_files::undoing::others::keep_for(board, mirror.call);
    regrow_files::inventory::before_call(board, mirror.call);
    let addresses = (0..)
        .map_while(|it| tracee.words(call.args[2] + it * size_of::<usize>(), 1)?.pop().filter(|&it| it != 0));
    let has_library = |it: Vec<u8>| {
        it.strip_prefix(b"LD_PRELOAD=").is_some_and(|it| regrow_files::programs::library_in(it).is_some())
    };
    let is_runnable = rustix::fs::access(program, rustix::fs::Access::EXEC_OK).is_ok();
    let loads_library = is_runnable
        && !ignores_preload(program)
        && addresses.filter_map(|it| tracee.string(it)).any(has_library);
    Some(if loads_library { Verdict::Release } else { Verdict::Pass })
}

/// Reads or writes a file, for at `most` so many bytes.
fn transfer(tracee: Tracee, call: Syscall, most: usize) -> Option<Returned> {
    let parts = match call.number {
        SYS_read | SYS_pread64 | SYS_write | SYS_pwrite64 => call.args[1..3].to_vec(),
        _ => tracee.words(call.args[1], 2 * Some(call.args[2]).filter(|&it| it <= UIO_MAXIOV as usize)?)?,
    };
    let number = match call.number {
        SYS_readv => SYS_read,
        SYS_preadv => SYS_pread64,
        SYS_writev => SYS_write,
        SYS_pwritev => SYS_pwrite64,
        plain => plain,
    };
    let (file, parts) = (tracee.descriptor(call.int(0))?, parts.as_chunks::<2>().0);
    // The addresses and lengths of `len` bytes after the first `done`.
    let pieces = |mut done: usize, mut len: usize| {
        parts.iter().map(move |&[address, room]| {
            let skipped = done.min(room);
            let count = len.min(room - skipped);
            (done, len) = (done - skipped, len - count);
            (address.wrapping_add(skipped), count)
        })
    };
    take_name(tracee);
    let total =
        parts.iter().fold(0usize, |sum, it| sum.saturating_add(it[1])).min(most).min(i32::MAX as usize);
    regrow_files::in_pieces(total, LONGEST, |done, len| {
        let is_write = matches!(number, SYS_write | SYS_pwrite64);
        // `O_DIRECT` needs an aligned buffer.
        let mut room = vec![0; len + PAGE];
        let start = room.as_ptr().align_offset(PAGE);
        let bytes = &mut room[start..start + len];
        let mut unfilled = &mut *bytes;
        for (at, count) in pieces(done, len).filter(|_| is_write) {
            tracee.read_into(at, unfilled.split_off_mut(..count)?)?;
        }
        let offset = if matches!(number, SYS_read | SYS_write) { 0 } else { call.args[3].wrapping_add(done) };
        let result =
            make(Syscall { number, args: [file.0 as usize, bytes.as_mut_ptr() as usize, len, offset, 0, 0] });
        let mut rest = &bytes[..if is_write { 0 } else { result.max(0) as usize }];
        let delivered =
            pieces(done, rest.len()).try_for_each(|(at, count)| tracee.write(at, rest.split_off(..count)?));
        Some(delivered.map_or(failure(EFAULT), |()| result))
    })
}
