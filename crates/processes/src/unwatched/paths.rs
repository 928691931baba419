//! Tells the paths that mean the same to a tracer as to its program from those that lead through `/proc` or `/dev`.

use regrow_sys::paths::{MOST_LINKS, parent};
use regrow_sys::procfs::path_of;
use regrow_sys::{Place, Syscall};

/// The kernel's own files are no part of the job's, and many differ with who asks.
pub fn is_kernels(path: &[u8]) -> bool {
    let path = [path, b"/"].concat();
    [&b"/proc/"[..], b"/sys/", b"/dev/"].iter().any(|it| path.starts_with(it))
        && !path.starts_with(b"/dev/shm/")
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
        let (next, may_follow) = ([&here[..], b"/", &part].concat(), !rest.is_empty() || place.follows);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exclusive_opening_that_makes_nothing_follows_a_link_to_the_kernels_files() {
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/proc/uptime", home.path().join("link")).unwrap();
        let path = format!("{}/link\0", home.path().display());
        let leads_to = |flags: i32| {
            let call = Syscall {
                number: libc::SYS_open,
                args: [path.as_ptr() as usize, flags as usize, 0, 0, 0, 0],
            };
            in_kernel(call, call.place().unwrap())
        };
        assert_eq!(leads_to(libc::O_EXCL), Some(b"/proc/uptime".to_vec()));
        assert_eq!(leads_to(libc::O_EXCL | libc::O_CREAT), None);
    }
}
