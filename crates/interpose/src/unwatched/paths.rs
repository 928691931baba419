//! Tells the paths that mean the same to a tracer as to its program from those that lead through `/proc` or `/dev`.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use libc::*;
use regrow_sys::paths::{MOST_LINKS, parent};
use regrow_sys::procfs::path_of;
use regrow_sys::{Place, Syscall};

/// The kernel's own files are no part of the job's, and many differ with who asks.
pub fn is_kernels(path: &[u8]) -> bool {
    let path = [path, b"/"].concat();
    [&b"/proc/"[..], b"/sys/", b"/dev/"].iter().any(|it| path.starts_with(it))
        && !path.starts_with(b"/dev/shm/")
}

/// Whether the call follows a link that is the last part of that path.
fn follows(call: Syscall, place: Place) -> bool {
    let lacks = |argument, flag| call.int(argument) & flag == 0;
    match call.number {
        _ if let Some(flags) = call.open_flags() => flags & (O_NOFOLLOW | O_EXCL) == 0,
        SYS_stat | SYS_statfs | SYS_access | SYS_faccessat | SYS_chdir | SYS_truncate | SYS_chmod
        | SYS_fchmodat | SYS_chown | SYS_getxattr | SYS_setxattr | SYS_listxattr => true,
        SYS_statx => lacks(2, AT_SYMLINK_NOFOLLOW),
        SYS_newfstatat | SYS_faccessat2 | SYS_fchmodat2 | SYS_utimensat => lacks(3, AT_SYMLINK_NOFOLLOW),
        SYS_fchownat => lacks(4, AT_SYMLINK_NOFOLLOW),
        SYS_linkat => place.argument == 1 && !lacks(4, AT_SYMLINK_FOLLOW),
        _ => false,
    }
}

/// The path among the kernel's files to which that of the call leads, if it does.
pub fn in_kernel(call: Syscall, place: Place) -> Option<Vec<u8>> {
    let (mut rest, mut links) = (call.path(place.argument).to_vec(), 0);
    let mut here = if rest.starts_with(b"/") { Vec::new() } else { path_of(place.directory) };
    loop {
        here.pop_if(|it| *it == b'/');
        rest.drain(..rest.iter().take_while(|&&byte| byte == b'/').count());
        let whole = [&here[..], b"/", &rest].concat();
        if is_kernels(&whole) || rest.is_empty() {
            return Some(whole).filter(|it| is_kernels(it));
        }
        let part = Vec::from_iter(rest.drain(..rest.iter().take_while(|&&byte| byte != b'/').count()));
        let (next, may_follow) =
            ([&here[..], b"/", &part].concat(), !rest.is_empty() || follows(call, place));
        match &part[..] {
            b"." => {}
            b".." => here = parent(&here).into(),
            _ if may_follow
                && links < MOST_LINKS
                && let Ok(target) = rustix::fs::readlink(&next[..], Vec::new()) =>
            {
                (rest, links) = ([target.as_bytes(), &rest].concat(), links + 1);
                if rest.starts_with(b"/") {
                    here.clear();
                }
            }
            _ => here = next,
        }
    }
}
