//! Keeps a restarted rank from saying again on stderr what its predecessors have said.
//!
//! A replay need not repeat its stderr: it lacks a crash's backtrace, and may hold any line that timing decides. So what
//! the stream holds is in the receipts, and a successor's stream begins with all of it. The successor's own lines come
//! after that, less one for each equal line that is there already.

use crate::Mark;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{BufRead, Read};

/// A checkpoint keeps no more than this. Lines beyond it would only be shown again.
const MOST_KEPT: usize = 1 << 20;
/// A longer line counts as several.
const LONGEST: usize = 1 << 16;

/// What predecessors have put in the stream, and this incarnation has not repeated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unrepeated {
    /// Where the stream ends.
    end: Mark,
    /// Each with how often it is there.
    lines: BTreeMap<Vec<u8>, u64>,
    /// The line in the middle of which the stream ends.
    unfinished: Vec<u8>,
    /// The start of the rank's current line, while that may prove to be a repeat.
    withheld: Vec<u8>,
    /// The start of its current line is in the stream, so the rest must follow.
    is_passing: bool,
    /// Where predecessors' streams ended, if the receipts lack those bytes and the stream has not come to the same.
    owed: Vec<Mark>,
}

impl Unrepeated {
    pub fn end(&self) -> Mark {
        self.end
    }

    /// Notes where each predecessor's stream came to, from the `ends` in all their receipts. One that was itself a replay may
    /// have written other lines. Its receipts [begin with a step back](crate::receipt::Receipt::STDERR_BEGINS).
    pub fn owe(&mut self, ends: &[Mark]) {
        for of_one in ends.chunk_by(|end, next| end.position < next.position) {
            let last = of_one[of_one.len() - 1];
            if last.position > self.end.position && !self.owed.contains(&last) {
                self.owed.push(last);
            }
        }
    }

    /// Whether a predecessor has written something that the stream lacks.
    pub fn is_owing(&self) -> bool {
        !self.owed.is_empty()
    }

    /// Notes what a predecessor put next in the stream.
    pub fn inherit(&mut self, mut bytes: &[u8]) {
        self.advance(bytes);
        self.is_passing &= bytes.is_empty();
        while !bytes.is_empty() {
            if extend_line(&mut self.unfinished, &mut bytes) {
                *self.lines.entry(std::mem::take(&mut self.unfinished)).or_default() += 1;
            }
        }
    }

    /// What to put in the stream for these bytes of the rank's.
    pub fn sift(&mut self, mut bytes: &[u8]) -> Vec<u8> {
        let mut new = Vec::new();
        while !bytes.is_empty() {
            let is_whole = extend_line(&mut self.withheld, &mut bytes);
            if self.is_passing || !self.may_be_repeat() {
                self.pass(&mut new);
                self.is_passing = !is_whole;
            } else if is_whole {
                let line = std::mem::take(&mut self.withheld);
                if let Some(count @ 2..) = self.lines.remove(&line) {
                    self.lines.insert(line, count - 1);
                }
            }
        }
        new
    }

    /// What is left to put in the stream when the rank has ended.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut new = Vec::new();
        if !self.withheld.is_empty() {
            self.pass(&mut new);
        }
        *self = Unrepeated { end: self.end, owed: std::mem::take(&mut self.owed), ..Unrepeated::default() };
        new
    }

    /// The rank is past all that its predecessors did, so it will repeat none of their lines.
    pub fn forget_lines(&mut self) {
        self.lines.clear();
    }

    pub fn for_checkpoint(&self) -> Unrepeated {
        let mut size = 0;
        let fitting = self.lines.iter().take_while(|(line, _)| {
            size += line.len();
            size <= MOST_KEPT
        });
        Unrepeated {
            end: self.end,
            lines: fitting.map(|(line, &count)| (line.clone(), count)).collect(),
            unfinished: self.unfinished.clone(),
            withheld: self.withheld.clone(),
            is_passing: self.is_passing,
            owed: self.owed.clone(),
        }
    }

    fn advance(&mut self, bytes: &[u8]) {
        let start = self.end;
        self.owed.retain(|&mark| {
            let before = mark.position.checked_sub(start.position).and_then(|len| bytes.get(..len as usize));
            before.is_none_or(|before| start.after(before) != mark)
        });
        self.end = start.after(bytes);
    }

    fn may_be_repeat(&self) -> bool {
        let next = self.lines.range::<Vec<u8>, _>(&self.withheld..).next();
        next.is_some_and(|(line, _)| line.starts_with(&self.withheld))
            || self.unfinished.len() > self.withheld.len() && self.unfinished.starts_with(&self.withheld)
    }

    /// Completes the stream's unfinished line with what is withheld, or else ends that line first.
    fn pass(&mut self, new: &mut Vec<u8>) {
        let start = new.len();
        let rest = self.withheld.strip_prefix(&self.unfinished[..]);
        new.extend(rest.is_none().then_some(b'\n'));
        new.extend_from_slice(rest.unwrap_or(&self.withheld));
        self.advance(&new[start..]);
        self.withheld.clear();
        self.unfinished.clear();
    }
}

/// Moves the rest of `line` out of `bytes`, as far as it is there. Says whether the line is now whole.
fn extend_line(line: &mut Vec<u8>, bytes: &mut &[u8]) -> bool {
    let room = LONGEST.saturating_sub(line.len()) as u64;
    bytes.take(room).read_until(b'\n', line).expect("memory can be read");
    line.ends_with(b"\n") || line.len() >= LONGEST
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stream, after a successor has written `own` in pieces of `step` bytes.
    fn stream(inherited: &str, own: &str, step: usize) -> String {
        let (mut unrepeated, mut stream) = (Unrepeated::default(), inherited.as_bytes().to_vec());
        unrepeated.inherit(&stream);
        for bytes in own.as_bytes().chunks(step) {
            stream.extend(unrepeated.sift(bytes));
            unrepeated = unrepeated.for_checkpoint();
        }
        stream.extend(unrepeated.finish());
        String::from_utf8(stream).unwrap()
    }

    #[test]
    fn a_faithful_replay_adds_exactly_the_rest_wherever_its_predecessor_died() {
        let text = "ebb\nebb\n\nebb tide\neb\nebb\nebb";
        for (died, step) in (0..=text.len()).flat_map(|died| (1..9).map(move |step| (died, step))) {
            assert_eq!(stream(&text[..died], text, step), text, "at {died}, in pieces of {step}");
        }
    }

    #[test]
    fn a_faithful_replay_of_a_very_long_line_adds_exactly_the_rest() {
        let text = "tide".repeat(LONGEST) + "\n";
        for died in [LONGEST - 1, LONGEST, 3 * LONGEST + 5, text.len()] {
            assert!(stream(&text[..died], &text, 9999) == text, "at {died}");
        }
    }

    #[test]
    fn every_line_of_a_successor_is_there_whole_whatever_its_predecessor_said() {
        for (inherited, own, all) in [
            ("a\nbacktrace\n", "a\nb\nback", "a\nbacktrace\nb\nback"),
            ("pid 1\na\n", "pid 22\na\na\n", "pid 1\na\npid 22\na\n"),
            ("a\nb\n", "b\nc\na\n", "a\nb\nc\n"),
            ("a\nSegm", "a\nSea\n", "a\nSegm\nSea\n"),
            ("a\nb\n", "", "a\nb\n"),
        ] {
            (1..9).for_each(|step| assert_eq!(stream(inherited, own, step), all));
        }
    }

    #[test]
    fn a_predecessors_lines_are_owed_though_the_next_wrote_more_at_once_and_is_repeated() {
        let crate::receipt::Receipt::Stderr { end: begins, .. } = crate::receipt::Receipt::STDERR_BEGINS
        else {
            unreachable!()
        };
        let (first, second) = (b"ebb\n", b"flood\n");
        let mut third = Unrepeated::default();
        third.owe(&[begins, Mark::START.after(first), begins, Mark::START.after(second)]);
        third.sift(second);
        assert_eq!(third.owed, [Mark::START.after(first)]);
    }

    #[test]
    fn an_unfinished_line_that_cannot_be_a_repeat_is_not_withheld() {
        let mut unrepeated = Unrepeated::default();
        unrepeated.inherit(b"backtrace\n");
        assert_eq!(unrepeated.sift(b"10%\r"), b"10%\r");
        assert_eq!(unrepeated.sift(b"backtrace\n"), b"backtrace\n");
    }
}
