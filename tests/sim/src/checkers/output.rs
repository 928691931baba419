//! The console shows what each rank printed exactly once, whichever of the two has died meanwhile.
//!
//! Of lines on stderr that differ between incarnations, it shows each of the last one's, and may show the others' once.
//! Lines that threads race to print may come in any order. Even a job that halts shows none twice, and none that was not printed.

use super::{Common, Fact, Verdict, ensure};
use crate::workload::Entry;
use regrow_protocol::roster::End;
use regrow_protocol::{Destination, Mark, Rank};
use std::collections::{BTreeMap, BTreeSet};

type Places = BTreeMap<Vec<u8>, BTreeSet<usize>>;

#[derive(Default)]
pub struct Output {
    shown: BTreeMap<(Rank, Destination), Vec<u8>>,
    /// By each program's own account, at its exit.
    printed: BTreeMap<(Rank, Destination), Vec<u8>>,
    /// Every line that any incarnation has printed, with the places that it has in the programs' own accounts.
    places: BTreeMap<(Rank, Destination), Places>,
    joined: BTreeSet<(Rank, Destination)>,
}

impl Output {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Printed { rank, to, bytes } => self.shown.entry((rank, to)).or_default().extend(bytes),
            Fact::Noted(by, Entry::Line { to, place, text }) => {
                self.places
                    .entry((by.rank, *to))
                    .or_default()
                    .entry(text.clone())
                    .or_default()
                    .insert(*place);
            }
            Fact::JoinedLeftOutput(rank, to) => _ = self.joined.insert((rank, to)),
            Fact::Exited { incarnation_id, record }
                if common.is_current(incarnation_id)
                    || !self.printed.contains_key(&(incarnation_id.rank, Destination::Stdout)) =>
            {
                self.printed.insert((incarnation_id.rank, Destination::Stdout), record.stdout.clone());
                self.printed.insert((incarnation_id.rank, Destination::Stderr), record.stderr.clone());
            }
            Fact::Ended(end) => {
                let has_finished = matches!(end, Some(End { code: 0, .. }));
                for (&(rank, to), shown) in &self.shown {
                    // A real console reports a join that does not fit. And a resumed job's first lines are another run's.
                    let may_be_spliced =
                        (common.races || common.diverges) && self.joined.contains(&(rank, to));
                    let is_excused = may_be_spliced || common.scenario.origin.is_some();
                    let surplus = surplus(shown, self.places.entry((rank, to)).or_default());
                    if let Some(line) = surplus.filter(|_| !is_excused).map(String::from_utf8_lossy) {
                        return Err(format!(
                            "the console shows {line:?} more often than rank {rank} printed it"
                        ));
                    }
                }
                for (&(rank, to), printed) in &self.printed {
                    let shown = self.shown.get(&(rank, to)).map_or(&[][..], |shown| shown);
                    let is_right = match to {
                        Destination::Stdout if common.races => {
                            // A real console then ends with code 1.
                            let is_told = self.joined.contains(&(rank, to))
                                && Mark::START.after_in(to, shown).digest
                                    != Mark::START.after_in(to, printed).digest;
                            !has_finished
                                || is_told
                                || shown.len() == printed.len() && has_each_line(shown, printed)
                        }
                        _ if !has_finished => {
                            common.diverges || without_remarks(printed).starts_with(&without_remarks(shown))
                        }
                        Destination::Stderr => {
                            has_each_line(shown, printed)
                                && (common.diverges || without_remarks(printed) == without_remarks(shown))
                        }
                        _ => printed == shown,
                    };
                    ensure!(
                        is_right,
                        "rank {rank} printed {:?} on {to:?}, and the console shows {:?}",
                        String::from_utf8_lossy(printed),
                        String::from_utf8_lossy(shown)
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }
}

pub fn without_remarks(text: &[u8]) -> Vec<u8> {
    lines(text).filter(|line| !line.starts_with(b"r")).flatten().copied().collect()
}

/// The first line that is shown more often than it has places. The last may be cut short.
fn surplus<'a>(shown: &'a [u8], places: &Places) -> Option<&'a [u8]> {
    let mut left: BTreeMap<&[u8], usize> = places.iter().map(|(line, at)| (&line[..], at.len())).collect();
    lines(shown).find(|&line| {
        let mut fitting = left.range_mut(line..).take_while(|(whole, _)| whole.starts_with(line));
        fitting.find(|(_, count)| **count > 0).map(|(_, count)| *count -= 1).is_none()
    })
}

fn has_each_line(shown: &[u8], printed: &[u8]) -> bool {
    let mut shown = Vec::from_iter(lines(shown));
    lines(printed).all(|line| shown.iter().position(|&it| it == line).map(|at| shown.remove(at)).is_some())
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_surplus_if_it_is_doubled_or_was_never_printed() {
        let places = Places::from([(b"ebb\n".to_vec(), [0, 9].into()), (b"flow\n".to_vec(), [4].into())]);
        assert_eq!(surplus(b"flow\nebb\neb", &places), None);
        assert_eq!(surplus(b"flow\nebb\nflow\n", &places), Some(&b"flow\n"[..]));
        assert_eq!(surplus(b"flow\nfl", &places), Some(&b"fl"[..]));
        assert_eq!(surplus(b"ebflow\n", &places), Some(&b"ebflow\n"[..]));
    }
}
