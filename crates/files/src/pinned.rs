//! A claim on a name holds for one directory, and a path may lead to another at any moment. So a call that makes, moves
//! or removes a name is made through a descriptor of that directory. Likewise one that empties a file or cuts it short is made
//! through a descriptor of that file, so that it can be fenced if it lands late (`late`).

use super::names::Name;
use libc::*;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::start_of_last;
use regrow_sys::{Edited, Op, Place, Returned, Syscall, Target, failure};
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
        let call = call.with_directories();
        let places = match call.op() {
            Op::Open { place, flags, .. }
                if flags & O_CREAT != 0 && call.path(place.argument) != b"/dev/null" =>
            {
                [Some(place), None]
            }
            Op::Make(place, _) | Op::Link { to: place, .. } | Op::Remove { place, .. } => [Some(place), None],
            Op::Move { from, to, .. } => [Some(from), Some(to)],
            _ => return None,
        };
        let _lifted = lift_limits();
        let mut pinned = Pinned { call, directories: Vec::new(), _file: None, failure: None };
        for Place { argument, .. } in places.into_iter().flatten() {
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

    /// `None` unless the call is an `openat` or a `truncate`.
    pub fn of_truncation(call: Syscall) -> Option<Result<Pinned, Returned>> {
        let (Place { directory, argument, follows }, call) = match call.op() {
            Op::Open { place, flags, .. } => {
                (place, call.with(place.argument + 1, (flags & !O_NOFOLLOW) as usize))
            }
            Op::Edit(Target::Name(place), Edited::Length(_)) => (place, call),
            _ => return None,
        };
        let _lifted = lift_limits();
        Some(pin(directory as usize, call.path(argument), if follows { 0 } else { O_NOFOLLOW }).map(|file| {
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
