//! Puts a bundle's messages in its rank's inbox. The receipts decide what matches, so the order of sources is free.

use crate::bundle::{Bundle, format};
use regrow_protocol::rank::Report;
use regrow_protocol::{Mark, Rank};
use regrow_shm::DaemonEnd;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

const PIECE: u64 = 64 << 10;

pub struct Feed {
    streams: BTreeMap<Rank, Stream>,
    /// Whose turn it is.
    next: Rank,
}

struct Stream {
    /// There may be more sources than descriptors.
    path: PathBuf,
    start: u64,
    delivered: Mark,
    end: u64,
    is_throttled: bool,
    /// The rank cannot go on without this much, throttled or not.
    needed: u64,
}

impl Feed {
    pub fn open(bundle: &Bundle) -> io::Result<Feed> {
        let stream = |(&source, it): (&Rank, &format::Source)| {
            let (path, start) = (bundle.path.join(format::messages(source)), it.start.position);
            let end = start + path.metadata()?.len();
            Ok((source, Stream { path, start, delivered: it.start, end, is_throttled: false, needed: 0 }))
        };
        Ok(Feed { streams: bundle.index.sources.iter().map(stream).collect::<io::Result<_>>()?, next: 0 })
    }

    pub fn ends_at(&self, source: Rank, position: u64) -> bool {
        self.streams.get(&source).is_none_or(|it| position >= it.end)
    }

    pub fn heed(&mut self, report: &Report) {
        let (source, is_throttled, needed) = match *report {
            Report::Throttle(source) => (source, Some(true), 0),
            Report::Unthrottle(source) => (source, Some(false), 0),
            Report::Needs { source, end } => (source, None, end),
            Report::Awaiting { source, taken } => (source, None, taken + 1),
            _ => return,
        };
        if let Some(stream) = self.streams.get_mut(&source) {
            stream.is_throttled = is_throttled.unwrap_or(stream.is_throttled);
            stream.needed = stream.needed.max(needed);
        }
    }

    /// Gives each source a turn, as far as there is room. Says whether any had something.
    pub fn deliver(&mut self, link: &mut DaemonEnd) -> io::Result<bool> {
        let (first, mut has_delivered) = (self.next, false);
        for turns in [first..Rank::MAX, 0..first] {
            for (&source, stream) in self.streams.range_mut(turns) {
                let at = stream.delivered.position;
                if at == stream.end || stream.is_throttled && at >= stream.needed {
                    continue;
                }
                let mut piece = vec![0; PIECE.min(stream.end - at) as usize];
                File::open(&stream.path)?.read_exact_at(&mut piece, at - stream.start)?;
                let end = stream.delivered.after(&piece);
                if !link.deliver(source, &piece, end) {
                    self.next = source;
                    return Ok(has_delivered);
                }
                (stream.delivered, has_delivered) = (end, true);
            }
        }
        Ok(has_delivered)
    }
}
