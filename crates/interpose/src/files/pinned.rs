//! A claim on a name holds for one directory, and a path may lead to another at any moment. So a call that makes, moves
//! or removes a name is made through a descriptor of that directory. Likewise one that empties a file or cuts it short is made
//! through a descriptor of that file, so that it can be fenced if it lands late (`late`).

use super::names::Name;
use libc::*;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::start_of_last;
use regrow_sys::{Returned, Syscall, failure};
use regrow_undo::identity::FileId;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

/// The result of a call that was not made, because its path leads elsewhere than it did. No program gets it from the kernel.
pub const LOOK_AGAIN: Returned = -512;

pub struct Pinned {
    pub call: Syscall,
    directories: Vec<OwnedFd>,
    /// The file, and the path that leads to it through its descriptor.
    _file: Option<(OwnedFd, Vec<u8>)>,
    /// Why a directory could not be opened. The call has no descriptor for it, and so is sure to fail.
    pub failure: Option<Returned>,
}

/// The form of the call in which a directory comes before each path, and the arguments whose names it changes.
fn with_directories(call: Syscall) -> Option<(Syscall, &'static [usize])> {
    let (place, here, [a, b, c, ..]) = (call.place()?, AT_FDCWD as usize, call.args);
    let form = |number, [a, b, c, d]: [usize; 4]| Syscall { number, args: [a, b, c, d, 0, 0] };
    let flags = call.open_flags();
    if flags.is_some_and(|flags| flags & O_CREAT == 0 || call.path(place.argument) == b"/dev/null") {
        return None;
    }
    Some(match call.number {
        SYS_open => (form(SYS_openat, [here, a, b, c]), &[1]),
        SYS_creat => (form(SYS_openat, [here, a, flags? as usize, b]), &[1]),
        SYS_mkdir => (form(SYS_mkdirat, [here, a, b, 0]), &[1]),
        SYS_mknod => (form(SYS_mknodat, [here, a, b, c]), &[1]),
        SYS_unlink => (form(SYS_unlinkat, [here, a, 0, 0]), &[1]),
        SYS_rmdir => (form(SYS_unlinkat, [here, a, AT_REMOVEDIR as usize, 0]), &[1]),
        SYS_symlink => (form(SYS_symlinkat, [a, here, b, 0]), &[2]),
        SYS_link => (form(SYS_linkat, [here, a, here, b]), &[3]),
        SYS_rename => (form(SYS_renameat, [here, a, here, b]), &[1, 3]),
        SYS_openat | SYS_mkdirat | SYS_mknodat | SYS_unlinkat => (call, &[1]),
        SYS_symlinkat => (call, &[2]),
        SYS_linkat => (call, &[3]),
        SYS_renameat | SYS_renameat2 => (call, &[1, 3]),
        _ => return None,
    })
}

fn pin(from: usize, path: &[u8], flags: i32) -> Result<OwnedFd, Returned> {
    let path = [path, b"\0"].concat();
    let args = [from, path.as_ptr() as usize, (O_PATH | O_CLOEXEC | flags) as usize, 0, 0, 0];
    let lowest = match (Syscall { number: SYS_openat, args }).execute_for_regrow() {
        // SAFETY: the kernel has just given this descriptor out.
        fd @ 0.. => unsafe { OwnedFd::from_raw_fd(fd as i32) },
        failure => return Err(failure),
    };
    // The lowest number is the program's, if the call opens a file.
    rustix::io::fcntl_dupfd_cloexec(lowest, 3).map_err(|errno| failure(errno.raw_os_error()))
}

impl Pinned {
    /// `None` if the call cannot change a name.
    pub fn of(call: Syscall) -> Option<Pinned> {
        let (call, arguments) = with_directories(call)?;
        let _lifted = lift_limits();
        let mut pinned = Pinned { call, directories: Vec::new(), _file: None, failure: None };
        for &argument in arguments {
            let path = Some(call.path(argument)).filter(|path| path.len() < PATH_MAX as usize)?;
            let above = &path[..start_of_last(path)];
            let fd = match pin(call.args[argument - 1], &[above, b"."].concat(), 0) {
                Ok(directory) => pinned.directories.push_mut(directory).as_raw_fd(),
                Err(failure) => {
                    pinned.failure.get_or_insert(failure);
                    -1
                }
            };
            pinned.call =
                pinned.call.with(argument - 1, fd as usize).with(argument, call.args[argument] + above.len());
        }
        Some(pinned)
    }

    /// `None` unless the call truncates a file that it names by a path.
    pub fn of_truncation(call: Syscall) -> Option<Result<Pinned, Returned>> {
        let (from, argument, flags, call) = match call.number {
            SYS_openat => (call.args[0], 1, call.int(2), call.with(2, call.args[2] & !O_NOFOLLOW as usize)),
            SYS_truncate => (AT_FDCWD as usize, 0, 0, call),
            _ => return None,
        };
        let _lifted = lift_limits();
        Some(pin(from, call.path(argument), flags & O_NOFOLLOW).map(|file| {
            let path = format!("/proc/thread-self/fd/{}\0", file.as_raw_fd()).into_bytes();
            let call = call.with(argument, path.as_ptr() as usize);
            Pinned { call, directories: Vec::new(), _file: Some((file, path)), failure: None }
        }))
    }

    /// Whether the call can change nothing but `names`.
    pub fn keeps_to(&self, names: &[Name]) -> bool {
        let is_same =
            |(directory, name): (&OwnedFd, &Name)| FileId::of(directory.as_fd()) == Ok(name.directory.id);
        self.failure.is_some() || self.directories.iter().zip(names).all(is_same)
    }

    /// The program's result, given that of [`call`](Self::call). The kernel still decides which of two errors comes first.
    pub fn answer(&self, result: Returned) -> Returned {
        self.failure.filter(|_| result == failure(EBADF)).unwrap_or(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_name_is_made_only_in_the_directory_that_was_looked_up() {
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        let path = format!("{}\0", at("box/token").display());
        let call = Syscall { number: SYS_mkdir, args: [path.as_ptr() as usize, 0o777, 0, 0, 0, 0] };
        let look = || ([Name::of(AT_FDCWD, call.path(0)).unwrap()], Pinned::of(call).unwrap());
        let make = |pinned: &Pinned| pinned.answer(pinned.call.execute());

        let (absent, early) = look();
        fs::create_dir(at("box")).unwrap();
        assert_eq!(make(&early), failure(ENOENT));

        let (first, pinned) = look();
        assert!(pinned.keeps_to(&first) && !pinned.keeps_to(&absent));
        fs::rename(at("box"), at("old")).and_then(|()| fs::create_dir(at("box"))).unwrap();
        assert!(!look().1.keeps_to(&first));
        assert_eq!((make(&pinned), at("old/token").exists(), at("box/token").exists()), (0, true, false));
    }
}
