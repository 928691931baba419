//! The rank, its script and its commands see the name and the size of the rank's first computer.

use crate::Session;
use libc::{O_ACCMODE, O_CLOEXEC, O_DIRECTORY, O_PATH, O_RDONLY};
use regrow_files::session::{Layer, Question};
use regrow_shm::{HOME_FILES, Home};
use regrow_snapshot::affinity::{Cpus, present};
use regrow_sys::limits::lift_limits;
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Returned, Syscall, borrow, failure, role};
use rustix::fs::MemfdFlags;
use std::borrow::Cow;
use std::os::fd::IntoRawFd;
use std::sync::OnceLock;

/// Begins the name of a file in memory that stands for another.
pub const COPY_OF: &[u8] = b"as-at-first:";

static OF_RANK: OnceLock<Home> = OnceLock::new();

impl Session<'_> {
    pub(super) fn learn_home(&mut self) {
        get().inspect(|(_, given)| regrow_snapshot::affinity::note_launched(*given));
        let home = self.remember(Question::about(libc::SYS_uname, 1), |_| {
            // A script may have given the program only some of the CPUs.
            let (home, given) = get()?;
            Some(Home { cpus: super::cpus::shown(present(), given, home.cpus), ..home.into_owned() })
        });
        home.map(|home| OF_RANK.get_or_init(|| home));
    }
}

pub fn of_rank() -> Option<&'static Home> {
    OF_RANK.get()
}

/// The home, and the CPUs of this computer that stand for its own.
pub fn get() -> Option<(Cow<'static, Home>, Cpus)> {
    let posted = || role::find_board()?.home().map(|(home, cpus)| (Cow::Owned(home), cpus));
    of_rank().map(|home| (Cow::Borrowed(home), present())).or_else(posted)
}

/// Comes after `uname`.
pub fn show_name(call: Syscall, result: Returned) -> Returned {
    if let Some((home, _)) = get().filter(|_| result == 0) {
        let mut name = [0u8; 65];
        name.iter_mut().take(64).zip(&home.host_name).for_each(|(shown, byte)| *shown = *byte);
        call.with(0, call.args[0] + std::mem::offset_of!(libc::utsname, nodename)).output(0, name);
    }
    result
}

/// Opens one of [`HOME_FILES`].
pub fn open(call: Syscall) -> Option<Returned> {
    let place = call.place()?;
    let index = HOME_FILES.iter().position(|path| path.as_bytes() == call.path(place.argument))?;
    open_as(call, call.path(place.argument), &|_| get()?.0.files[index].clone())
}

/// Makes a call that opens the small file at `path` for reading. `show` may put other contents in place of its own.
#[inline(never)]
pub fn open_as(call: Syscall, path: &[u8], show: &impl Fn(&[u8]) -> Option<Vec<u8>>) -> Option<Returned> {
    let flags = call.open_flags().filter(|it| it & (O_ACCMODE | O_PATH | O_DIRECTORY) == O_RDONLY)?;
    let real = procfs::read_at(path);
    let Some(shown) = show(&real).filter(|shown| *shown != real) else { return Some(call.execute()) };
    let _lifted = lift_limits();
    let flags = if flags & O_CLOEXEC == 0 { MemfdFlags::empty() } else { MemfdFlags::CLOEXEC };
    let copy = rustix::fs::memfd_create([COPY_OF, path].concat(), flags)
        .and_then(|copy| rustix::io::pwrite(&copy, &shown, 0).map(|_| copy));
    Some(copy.map_or_else(|errno| failure(errno.raw_os_error()), |copy| copy.into_raw_fd().into()))
}

/// Comes before a read. The kernel makes a file about a process anew whenever it is read from its start, and so must a copy be.
/// The result is the call's, if the file has gone.
pub fn renew(call: Syscall, show: &impl Fn(&[u8]) -> Option<Vec<u8>>) -> Option<Returned> {
    let copy = borrow(Some(call.int(0)).filter(|&fd| fd >= 0)?);
    let offset =
        if call.number == libc::SYS_pread64 { call.args[3] as u64 } else { rustix::fs::tell(copy).ok()? };
    let name = (offset == 0).then(|| path_of(call.int(0)))?;
    let path = name.strip_prefix(b"/memfd:")?.strip_prefix(COPY_OF)?.strip_suffix(b" (deleted)")?;
    super::procfs::id_in(path, b"/proc/")?;
    let _lifted = lift_limits();
    let Some(shown) = show(&procfs::read_at(path)) else { return Some(failure(libc::ESRCH)) };
    let renewed = rustix::io::pwrite(copy, &shown, 0).and_then(|len| rustix::fs::ftruncate(copy, len as u64));
    renewed.err().map(|errno| failure(errno.raw_os_error()))
}
