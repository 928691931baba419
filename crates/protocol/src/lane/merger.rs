//! Makes one gapless stream of what a source's lane and the inbox bring. Either may repeat the other, or be ahead of it.

use crate::rank::{LASTING_VERDICT, Report};
use crate::{Mark, Rank};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    /// Unknown until something has come through the inbox.
    taken: Option<Mark>,
    /// Where the last piece from a lane ended.
    by_lane: u64,
    is_throttled: bool,
}

/// There is one for each incarnation. A rank that has never sent to it costs only a null pointer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Merger(Vec<Option<Box<Source>>>);

/// What to do with the oldest piece in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit<'a> {
    /// Leave it there for now.
    Early,
    /// Drop it.
    Stale,
    /// Commit this mark at the inlet. Only if that succeeds, [`Merger::advance`] and take these bytes.
    Next(&'a [u8], Mark),
}

impl Merger {
    pub fn new(ranks: u32) -> Merger {
        Merger(vec![None; ranks as usize])
    }

    /// Call with each report. Says whether a piece that was early may no longer be.
    #[inline]
    pub fn note_report(&mut self, report: &Report) -> bool {
        let (Report::Throttle(source) | Report::Unthrottle(source)) = *report else { return false };
        self.source_mut(source).is_throttled = matches!(report, Report::Throttle(_));
        true
    }

    #[inline]
    pub fn is_throttled(&self, source: Rank) -> bool {
        self.source(source).is_throttled
    }

    /// The part of a piece from the inbox that no lane has brought. It must be taken.
    /// An empty piece is the daemon's verdict on a wait, and counts unless the lane has brought more since.
    #[inline]
    pub fn trim<'a>(&mut self, source: Rank, bytes: &'a [u8], end: Mark) -> Option<&'a [u8]> {
        if end.position == LASTING_VERDICT.position {
            return Some(&[]);
        }
        let source = self.source_mut(source);
        let fresh =
            end.position.checked_sub(source.by_lane).filter(|&fresh| fresh > 0 || bytes.is_empty())?;
        source.taken = Some(end);
        Some(&bytes[bytes.len().saturating_sub(fresh as usize)..])
    }

    /// Whether a piece of this length would be [`Fit::Next`]. If not, [`fit`](Self::fit) does not look at its bytes.
    pub fn wants(&self, source: Rank, at: u64, len: usize) -> bool {
        let Source { taken, is_throttled, .. } = *self.source(source);
        !is_throttled && taken.and_then(|it| it.position.checked_sub(at)).is_some_and(|had| had < len as u64)
    }

    /// The digest from which a piece goes on, if all of it would be [`Fit::Next`].
    pub fn digest_at(&self, source: Rank, at: u64) -> Option<u64> {
        let Source { taken, is_throttled, .. } = *self.source(source);
        taken.filter(|it| it.position == at && !is_throttled).map(|it| it.digest)
    }

    #[inline]
    pub fn fit<'a>(&self, source: Rank, at: u64, bytes: &'a [u8]) -> Fit<'a> {
        let source = self.source(source);
        let Some(taken) = source.taken.filter(|taken| at <= taken.position) else { return Fit::Early };
        match bytes.get((taken.position - at) as usize..) {
            None | Some([]) => Fit::Stale,
            Some(_) if source.is_throttled => Fit::Early,
            Some(fresh) => Fit::Next(fresh, taken.after(fresh)),
        }
    }

    #[inline]
    pub fn advance(&mut self, source: Rank, end: Mark) {
        let source = self.source_mut(source);
        (source.taken, source.by_lane) = (Some(end), end.position);
    }

    #[inline]
    fn source(&self, rank: Rank) -> &Source {
        self.0[rank as usize].as_deref().unwrap_or(&Source { taken: None, by_lane: 0, is_throttled: false })
    }

    #[inline]
    fn source_mut(&mut self, rank: Rank) -> &mut Source {
        self.0[rank as usize].get_or_insert_default()
    }
}
