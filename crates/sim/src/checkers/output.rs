//! The console shows what each rank printed exactly once, whichever of the two has died meanwhile.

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
                }
                // Replay is not held to what was said on stderr.
                if !common.diverges {
                    self.printed.insert((incarnation_id.rank, Destination::Stderr), record.stderr.clone());
                }
            }
            Fact::Ended(end) => {
                let has_finished = matches!(end, Some(End { code: 0, .. }));
                for (&(rank, to), printed) in &self.printed {
                    let shown = self.shown.get(&(rank, to)).map_or(&[][..], |shown| shown);
                    ensure!(
                        if has_finished {
                            printed == shown
                        } else {
                            common.diverges || printed.starts_with(shown)
                        },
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
