//! Foresees how well a rank's image will compress, from a few pages of its memory.

use crate::blocking::Blocking;
use regrow_compress::Codec;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

const PROBES: u64 = 128;
const PAGE: u64 = 4096;
/// A mapping may have few of its pages.
const TRIES: u64 = 8;
const PRESENT: u64 = 1 << 63;

/// What is left of each byte. A page that cannot be found counts in full.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
pub fn compressed_part(pid: u32, _: &Blocking) -> io::Result<f64> {
    let open = |name| File::open(format!("/proc/{pid}/{name}"));
    let (memory, pagemap) = (open("mem")?, open("pagemap")?);
    let mappings = private_mappings(&String::from_utf8_lossy(&std::fs::read(format!("/proc/{pid}/smaps"))?));
    let (mut codec, mut page, mut total) = (Codec::default(), [0; PAGE as usize], 0);
    let all = mappings.last().map_or(0, |&(_, end)| end);
    for probe in 0..PROBES {
        let (pages, _) =
            mappings.iter().find(|&&(_, end)| end > all * probe / PROBES).ok_or(io::ErrorKind::NotFound)?;
        let is_present = |number: &u64| {
            let mut entry = [0; 8];
            pagemap.read_exact_at(&mut entry, number * 8).is_ok() && u64::from_ne_bytes(entry) & PRESENT != 0
        };
        let mut places = (0..TRIES).map(|it| {
            pages.start + regrow_compress::spread(1 + probe + it * PROBES, pages.end - pages.start)
        });
        let is_read =
            places.find(is_present).is_some_and(|it| memory.read_exact_at(&mut page, it * PAGE).is_ok());
        total += if is_read { codec.shortest(&page) } else { page.len() };
    }
    Ok(total as f64 / (PROBES * PAGE) as f64)
}

/// The numbers of the pages of each, and the KiB that it and those before it hold.
fn private_mappings(smaps: &str) -> Vec<(Range<u64>, u64)> {
    let (mut mappings, mut pages, mut total) = (Vec::new(), 0..0, 0);
    for (first, rest) in smaps.lines().filter_map(|line| line.split_once(' ')) {
        let page = |address| u64::from_str_radix(address, 16).ok().map(|it| it / PAGE);
        if let Some((Some(start), Some(end))) =
            first.split_once('-').map(|(start, end)| (page(start), page(end)))
        {
            pages = start..end;
        } else if let ("Anonymous:", Ok(kib @ 1..)) =
            (first, rest.trim_end_matches("kB").trim().parse::<u64>())
        {
            total += kib;
            mappings.push((pages.clone(), total));
        }
    }
    mappings
}
