//! Reads the program's memory, wherever it is mapped. The kernel reads it, since another thread may have unmapped a part.

use rustix::fs::{Mode, OFlags};
use std::ops::Range;

pub const PAGE: usize = 4096;
/// The pages that are looked at in one go.
const PAGES: usize = 256;

#[derive(Clone)]
pub struct Area {
    pub range: Range<usize>,
    pub is_writable: bool,
    /// It is a file that others can change.
    pub is_shared_file: bool,
    /// A page that has never been touched holds zeroes.
    pub is_anonymous: bool,
    pub is_main_stack: bool,
}

/// All that can be read, but for Regrow's heap, its stack, and what it shares with its daemon.
pub fn areas() -> Option<Vec<Area>> {
    let area = |line: &str| {
        let mut fields = line.split_whitespace();
        let ((start, end), access, inode) = (fields.next()?.split_once('-')?, fields.next()?, fields.nth(2)?);
        let address = |text| usize::from_str_radix(text, 16).ok();
        let area = Area {
            range: address(start)?..address(end)?,
            is_writable: access.contains('w'),
            is_shared_file: access.ends_with('s') && !line.ends_with("/dev/zero (deleted)"),
            is_anonymous: inode == "0",
            is_main_stack: line.ends_with("[stack]"),
        };
        (access.starts_with('r') && !line.contains("memfd:regrow-")).then_some(area)
    };
    let (file, mut maps, mut piece) = (open(c"/proc/thread-self/maps")?, Vec::new(), vec![0; PAGE]);
    while let len @ 1.. = rustix::io::read(&file, &mut piece[..]).ok()? {
        maps.extend_from_slice(&piece[..len]);
    }
    Some(without(
        String::from_utf8_lossy(&maps).lines().filter_map(area).collect(),
        crate::threads::own_memory(),
    ))
}

pub fn without(areas: Vec<Area>, holes: impl IntoIterator<Item = Range<usize>>) -> Vec<Area> {
    holes.into_iter().filter(|hole| !hole.is_empty()).fold(areas, |areas, hole| {
        let sides = |area: Area| {
            let Range { start, end } = area.range;
            [start..end.min(hole.start), start.max(hole.end)..end].map(|range| Area { range, ..area })
        };
        areas.into_iter().flat_map(sides).filter(|area| !area.range.is_empty()).collect()
    })
}

fn open(path: &std::ffi::CStr) -> Option<std::os::fd::OwnedFd> {
    rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok()
}

/// Visits the part of each page that lies in `areas`, with its address, unless it holds only zeroes. It goes on for as long
/// as `visit` says so. `None` if memory cannot be read.
pub fn read(areas: &[Area], mut visit: impl FnMut(usize, &[u8]) -> bool) -> Option<()> {
    const PRESENT_OR_SWAPPED: u8 = 0xc0;
    static ZEROES: [u8; PAGE] = [0; PAGE];
    let (memory, pagemap) = (open(c"/proc/thread-self/mem")?, open(c"/proc/thread-self/pagemap"));
    let (mut piece, mut entries) = (vec![0; PAGES * PAGE], vec![[0u8; 8]; PAGES]);
    for area in areas {
        let Range { start, end } = area.range;
        for first in (start / PAGE * PAGE..end).step_by(PAGES * PAGE) {
            let pages = (end - first).div_ceil(PAGE).min(PAGES);
            let entries = &mut entries[..pages];
            let is_known = pagemap.as_ref().filter(|_| area.is_anonymous).is_some_and(|pagemap| {
                rustix::io::pread(pagemap, entries.as_flattened_mut(), (first / PAGE * 8) as u64)
                    == Ok(pages * 8)
            });
            // To read an untouched page would map it, and a program may have reserved terabytes.
            let is_used = |entry: &[u8; 8]| !is_known || entry[7] & PRESENT_OR_SWAPPED != 0;
            let mut next = first;
            for run in entries.chunk_by(|one, other| is_used(one) == is_used(other)) {
                let at = next;
                next += run.len() * PAGE;
                if !is_used(&run[0]) {
                    continue;
                }
                let len = rustix::io::pread(&memory, &mut piece[..next - at], at as u64).unwrap_or(0);
                for (page, bytes) in (at..).step_by(PAGE).zip(piece[..len].chunks(PAGE)) {
                    let skipped = start.saturating_sub(page);
                    let bytes = bytes.get(skipped..bytes.len().min(end - page)).unwrap_or_default();
                    if bytes != &ZEROES[..bytes.len()] && !visit(page + skipped, bytes) {
                        return Some(());
                    }
                }
            }
        }
    }
    Some(())
}
