//! Merges many ranks' bytes into one output, a whole line at a time. Pure.

use regrow_protocol::Rank;
use std::collections::BTreeMap;

/// The most bytes of unfinished lines to hold. Beyond it the longest is let out early, since
/// a program that writes no newlines would otherwise fill the console's memory.
const MOST_HELD: usize = 64 << 20;

pub struct Lines {
    tagged: bool,
    unfinished: BTreeMap<Rank, Vec<u8>>,
    held: usize,
    /// The rank in the middle of whose line the output stands.
    open: Option<Rank>,
}

impl Lines {
    /// If `tagged`, each line starts with its rank.
    pub fn new(tagged: bool) -> Lines {
        Lines { tagged, unfinished: BTreeMap::new(), held: 0, open: None }
    }

    /// Appends to `out` the lines that `bytes` complete.
    pub fn push(&mut self, rank: Rank, bytes: &[u8], out: &mut Vec<u8>) {
        let (whole, rest) =
            bytes.split_at(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
        if !whole.is_empty() {
            self.release(rank, out);
            self.emit(rank, whole, out);
        }
        if !rest.is_empty() {
            self.unfinished.entry(rank).or_default().extend_from_slice(rest);
            self.held += rest.len();
        }
        while self.held > MOST_HELD {
            let (&longest, _) =
                self.unfinished.iter().max_by_key(|(_, line)| line.len()).expect("bytes are held");
            self.release(longest, out);
        }
    }

    /// Ends the line that `rank` has begun, if any, because its continuation is lost.
    pub fn cut(&mut self, rank: Rank, out: &mut Vec<u8>) {
        self.release(rank, out);
        if self.open == Some(rank) {
            self.close(out);
        }
    }

    /// Lets out every unfinished line. The last gets no newline that the program did not write.
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        for rank in self.open.into_iter().chain(self.unfinished.keys().copied()).collect::<Vec<_>>() {
            self.release(rank, out);
        }
    }

    /// Makes sure that what is written next starts a line.
    pub fn close(&mut self, out: &mut Vec<u8>) {
        if self.open.take().is_some() {
            out.push(b'\n');
        }
    }

    fn release(&mut self, rank: Rank, out: &mut Vec<u8>) {
        if let Some(line) = self.unfinished.remove(&rank) {
            self.held -= line.len();
            self.emit(rank, &line, out);
        }
    }

    fn emit(&mut self, rank: Rank, bytes: &[u8], out: &mut Vec<u8>) {
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            if self.open != Some(rank) {
                self.close(out);
                if self.tagged {
                    out.extend_from_slice(format!("[{rank}] ").as_bytes());
                }
            }
            out.extend_from_slice(line);
            self.open = (!line.ends_with(b"\n")).then_some(rank);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(tagged: bool, pieces: &[(Rank, &str)]) -> String {
        let (mut lines, mut out) = (Lines::new(tagged), Vec::new());
        pieces.iter().for_each(|(rank, text)| lines.push(*rank, text.as_bytes(), &mut out));
        lines.finish(&mut out);
        String::from_utf8(out).unwrap()
    }

    #[test]
    fn lines_are_never_torn_or_mixed() {
        let pieces = [(0, "hi"), (1, "low\nwa"), (0, "gh\ntide\nen"), (1, "ter\n"), (2, "last"), (0, "d")];
        assert_eq!(merged(false, &pieces), "low\nhigh\ntide\nwater\nend\nlast");
        assert_eq!(merged(true, &pieces), "[1] low\n[0] high\n[0] tide\n[1] water\n[0] end\n[2] last");
    }

    #[test]
    fn output_without_newlines_passes_unchanged_in_bounded_memory() {
        let (mut lines, mut out) = (Lines::new(false), Vec::new());
        for _ in 0..70 {
            lines.push(0, &vec![7; 1 << 20], &mut out);
            assert!(lines.held <= MOST_HELD);
        }
        lines.finish(&mut out);
        assert!(out == vec![7; 70 << 20]);
    }
}
