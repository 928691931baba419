//! The hints that spread a new file over Lustre's servers.
//!
//! Lustre fixes a file's layout when it is first opened for writing. So the file is made without being opened, and given the
//! attribute `lustre.lov`. Both calls are recorded like the program's own. Any other file system refuses the attribute.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::info::Info;

/// Lustre's `lov_user_md_v1`.
#[repr(C)]
#[derive(Debug, PartialEq)]
pub struct Layout {
    magic: u32,
    pattern: u32,
    object: [u64; 2],
    /// Of one stripe. Zero stands for the directory's, as it does for the count.
    size: u32,
    count: u16,
    first_server: u16,
}

const VERSION_1: u32 = 0x0bd1_0bd0;
const RAID_0: u32 = 1;
/// As a count, every server. As the first, whichever Lustre likes.
const ANY: u16 = u16::MAX;
/// Lustre refuses a whole layout whose stripe is no multiple of this.
const SMALLEST_STRIPE: u32 = 64 << 10;

impl Layout {
    /// `None` if the hints ask for none.
    pub fn of(hints: &Info) -> Option<Layout> {
        Layout::from(|key| hints.value(key)?.trim().parse().ok())
    }

    fn from(hint: impl Fn(&str) -> Option<i64>) -> Option<Layout> {
        let short = |number: i64| if number == -1 { Some(ANY) } else { number.try_into().ok() };
        let size = hint("striping_unit")
            .and_then(|it| u32::try_from(it).ok()?.checked_next_multiple_of(SMALLEST_STRIPE));
        let count = hint("striping_factor").and_then(short);
        let first = hint("romio_lustre_start_iodevice").or_else(|| hint("start_iodevice")).and_then(short);
        let (size, count, first_server) = (size.unwrap_or(0), count.unwrap_or(0), first.unwrap_or(ANY));
        let layout = Layout { magic: VERSION_1, pattern: RAID_0, object: [0; 2], size, count, first_server };
        ((size, count, first_server) != (0, 0, ANY)).then_some(layout)
    }

    /// Says whether it has made the file. A hint is only advice, so any error is left for the opening to meet.
    pub fn create(&self, path: &Path) -> bool {
        let Ok(path) = CString::new(path.as_os_str().as_bytes()) else { return false };
        let (path, layout) = (path.as_ptr(), std::ptr::from_ref(self).cast());
        // SAFETY: these read two strings and the layout, which has no padding.
        unsafe {
            let is_made = libc::mknod(path, libc::S_IFREG | 0o666, 0) == 0;
            if is_made {
                libc::setxattr(path, c"lustre.lov".as_ptr(), layout, size_of::<Layout>(), 0);
            }
            is_made
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_give_a_layout_that_lustre_takes_and_senseless_ones_give_none() {
        let of = |hints: &[(&str, i64)]| {
            let layout = Layout::from(|key| hints.iter().find(|it| it.0 == key).map(|it| it.1));
            layout.map(|it| (it.size, it.count, it.first_server))
        };
        assert_eq!(of(&[("striping_factor", 8), ("striping_unit", 4 << 20)]), Some((4 << 20, 8, ANY)));
        assert_eq!(of(&[("striping_factor", -1), ("start_iodevice", 3)]), Some((0, ANY, 3)));
        assert_eq!(of(&[("striping_unit", 1_000_000)]), Some((1 << 20, 0, ANY)));
        assert_eq!(of(&[("striping_factor", -2), ("striping_unit", 1 << 32), ("cb_nodes", 4)]), None);
        assert_eq!((size_of::<Layout>(), std::mem::offset_of!(Layout, size)), (32, 24));
    }
}
