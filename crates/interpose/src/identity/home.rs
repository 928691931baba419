//! The rank, its script and its commands see the name and the size of the rank's first computer.

use crate::session::Question;
use crate::syscall::{Returned, Syscall, failure};
use crate::{Session, files, route};
use libc::{O_ACCMODE, O_CLOEXEC, O_DIRECTORY, O_PATH, O_RDONLY};
use regrow_shm::{Board, HOME_FILES, Home};
use regrow_snapshot::affinity::{Cpus, present};
use rustix::fs::MemfdFlags;
use std::borrow::Cow;
use std::os::fd::IntoRawFd;
use std::sync::OnceLock;

static OF_RANK: OnceLock<Home> = OnceLock::new();

impl Session<'_> {
    pub(super) fn learn_home(&mut self) {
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
    let posted =
        || Board::lent().or_else(Board::inherited)?.home().map(|(home, cpus)| (Cow::Owned(home), cpus));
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
    let place = route::place_of(call)?;
    let index = HOME_FILES.iter().position(|path| path.as_bytes() == call.path(place.argument))?;
    open_as(call, &|_| get()?.0.files[index].clone())
}

/// Makes a call that opens a small file of the system's for reading. `show` may put other contents in place of its own.
#[inline(never)]
pub fn open_as(call: Syscall, show: &impl Fn(&[u8]) -> Option<Vec<u8>>) -> Option<Returned> {
    let place = route::place_of(call)?;
    let flags =
        files::flags_of(call, place).filter(|it| it & (O_ACCMODE | O_PATH | O_DIRECTORY) == O_RDONLY)?;
    let real = crate::script::read_at(place.directory, call.path(place.argument));
    let Some(shown) = show(&real).filter(|shown| *shown != real) else { return Some(call.execute()) };
    let _lifted = crate::lift_limits();
    let flags = if flags & O_CLOEXEC == 0 { MemfdFlags::empty() } else { MemfdFlags::CLOEXEC };
    let copy = rustix::fs::memfd_create("as-at-first", flags)
        .and_then(|copy| rustix::io::pwrite(&copy, &shown, 0).map(|_| copy));
    Some(copy.map_or_else(|errno| failure(errno.raw_os_error()), |copy| copy.into_raw_fd().into()))
}
