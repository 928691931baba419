//! How the pages of a sender log are shared out among destinations.
//!
//! ```text
//!  the common page                            pages of their own
//! | to 7 | to 8 | to 9 | to 7 .. |       |   | to 1 .............. |  | to 2 .......       |
//! ```
//!
//! A destination's bytes go into *runs*, each as long as all its earlier ones together, until it gets whole
//! pages. So a busy stream is contiguous, and a few bytes to each of thousands of ranks cost only those bytes.
//! Each capture starts afresh: a page that nobody can add to is freed with the last of its bytes.
//!
//! The rank and its daemon both work this out, and the daemon checks that they agree.

use crate::Span;

/// What is left of one destination's run.
#[derive(Clone, Copy, Default)]
pub struct Run {
    room: Span,
    /// The length of this run and those before it, up to a page.
    given: u32,
}

impl Run {
    /// How many more bytes fit in it.
    #[inline]
    pub fn room(&self) -> Span {
        self.room
    }
}

/// Cuts runs from pages.
pub struct Cutter {
    page_size: u32,
    /// What is left of the common page.
    common: Span,
}

impl Cutter {
    pub fn new(page_size: u32) -> Cutter {
        Cutter { page_size, common: Span::default() }
    }

    /// Where the next of `len` bytes go, and how many of them. `None` if that needs a page, and there is none.
    #[inline]
    pub fn place(
        &mut self,
        run: &mut Run,
        len: usize,
        empty_page: impl FnOnce() -> Option<u32>,
    ) -> Option<Span> {
        let len = len.min(self.page_size as usize) as u32;
        if run.room.len == 0 {
            let whole = || Some(Span { page: empty_page()?, offset: 0, len: self.page_size });
            let wanted = len.max(run.given);
            run.room = if wanted == self.page_size {
                whole()?
            } else {
                if self.common.len == 0 {
                    self.common = whole()?;
                }
                split_off(&mut self.common, wanted)
            };
            run.given = self.page_size.min(run.given + run.room.len);
        }
        Some(split_off(&mut run.room, len))
    }
}

#[inline]
fn split_off(span: &mut Span, most: u32) -> Span {
    let first = Span { len: span.len.min(most), ..*span };
    *span = Span { page: span.page, offset: span.offset + first.len, len: span.len - first.len };
    first
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: u32 = 4096;

    /// The spans of these appends, and the pages that they took. A second cutter sees only the spans, and agrees.
    fn place(appends: impl Iterator<Item = (usize, usize)>) -> (Vec<Span>, u32) {
        let mut ends = [(); 2].map(|()| (Cutter::new(PAGE), vec![Run::default(); 1000], 0..));
        let mut spans = Vec::new();
        for (to, mut len) in appends {
            while len > 0 {
                let [(cutter, runs, pages), (mirror, mirrored_runs, mirrored_pages)] = &mut ends;
                let span = cutter.place(&mut runs[to], len, || pages.next()).unwrap();
                assert_eq!(
                    mirror.place(&mut mirrored_runs[to], span.len as usize, || mirrored_pages.next()),
                    Some(span)
                );
                len -= span.len as usize;
                spans.push(span);
            }
        }
        (spans, ends[0].2.start)
    }

    #[test]
    fn a_little_to_each_of_many_takes_no_more_pages_than_it_fills() {
        assert_eq!(place((0..1000).map(|to| (to, 32))).1, 32_000_u32.div_ceil(PAGE));
    }

    #[test]
    fn a_busy_stream_soon_has_whole_pages() {
        let (spans, _) = place((0..10_000).map(|turn| (turn % 2, 32)));
        assert!(spans[1000..].chunks(2).all(|pair| pair[0].page != pair[1].page));
    }

    #[test]
    fn spans_never_overlap_and_fill_half_of_their_pages() {
        let (mut spans, pages) = place((0..20_000).map(|n| (n * n % 997, 1 + n * 7919 % (1 << (n % 15)))));
        spans.sort_by_key(|span| (span.page, span.offset));
        assert!(spans.is_sorted_by(|a, b| a.page < b.page || a.offset + a.len <= b.offset));
        assert!(spans.iter().all(|span| span.offset + span.len <= PAGE));
        assert!(2 * spans.iter().map(|span| span.len).sum::<u32>() >= (pages - 1) * PAGE);
    }
}
