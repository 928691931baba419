//! The console shows what each rank printed exactly once, whichever of the two has died meanwhile.
//!
//! Of lines on stderr that differ between incarnations, it shows each of the last one's, and may show the others'.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::roster::End;
use regrow_protocol::{Destination, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Output {
    shown: BTreeMap<(Rank, Destination), Vec<u8>>,
    /// By each program's own account, at its exit.
    printed: BTreeMap<(Rank, Destination), Vec<u8>>,
}

impl Output {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Printed { rank, to, bytes } => self.shown.entry((rank, to)).or_default().extend(bytes),
            Fact::Exited { incarnation_id, record } => {
                if common.is_current(incarnation_id)
                    || !self.printed.contains_key(&(incarnation_id.rank, Destination::Stdout))
                {
                    self.printed.insert((incarnation_id.rank, Destination::Stdout), record.stdout.clone());
                    self.printed.insert((incarnation_id.rank, Destination::Stderr), record.stderr.clone());
                }
            }
            Fact::Ended(end) => {
                let has_finished = matches!(end, Some(End { code: 0, .. }));
                for (&(rank, to), printed) in &self.printed {
                    let shown = self.shown.get(&(rank, to)).map_or(&[][..], |shown| shown);
                    let is_right = match to {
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
