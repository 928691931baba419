//! The console shows what each rank printed exactly once, whichever of the two has died meanwhile.
//!
//! Of lines on stderr that differ between incarnations, it shows each of the last one's, and may show the others'.
//! Lines that threads race to print may come in any order.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::roster::End;
use regrow_protocol::{Destination, Mark, Rank};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Output {
    shown: BTreeMap<(Rank, Destination), Vec<u8>>,
    /// By each program's own account, at its exit.
    printed: BTreeMap<(Rank, Destination), Vec<u8>>,
    joined: BTreeSet<(Rank, Destination)>,
}

impl Output {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Printed { rank, to, bytes } => self.shown.entry((rank, to)).or_default().extend(bytes),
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

fn has_each_line(shown: &[u8], printed: &[u8]) -> bool {
    let mut shown = Vec::from_iter(lines(shown));
    lines(printed).all(|line| shown.iter().position(|&it| it == line).map(|at| shown.remove(at)).is_some())
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}
