//! Keeps the daemon's code in memory. It is often installed on a file server, and a page fault would wait for that.

use crate::blocking::Blocking;

/// Locks every mapping of a file. Where `ulimit -l` is too low for one, its pages are only read in, and may be evicted.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn lock_code(_: &Blocking) {
    for line in std::fs::read_to_string("/proc/self/maps").unwrap_or_default().lines() {
        let Some((start, len)) = readable_file(line) else { continue };
        let start = std::ptr::without_provenance_mut(start);
        // SAFETY: neither call changes what any address holds, and both fail for one that is not mapped.
        unsafe {
            if libc::mlock(start, len) != 0 {
                libc::madvise(start, len, libc::MADV_POPULATE_READ);
            }
        }
    }
}

/// The start and length in `START-END PERMISSIONS OFFSET DEVICE INODE PATH`.
fn readable_file(line: &str) -> Option<(usize, usize)> {
    let (range, _) = line.split_once(' ').filter(|(_, rest)| rest.starts_with('r') && rest.contains(" /"))?;
    let [start, end] =
        <[&str; 2]>::from(range.split_once('-')?).map(|hex| usize::from_str_radix(hex, 16).ok());
    Some((start?, end? - start?))
}
