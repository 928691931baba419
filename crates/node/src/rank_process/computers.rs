//! Leaves a doubt when a rank is restarted from or on a computer where a program has run unwatched ([`regrow_code::unwatched`]).

use super::RankProcess;
use crate::blocking::{Blocking, Pending, Workers};
use regrow_code::unwatched::{doubt_about, mark_start};
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Doubt, Proposal, Roster};
use regrow_shm::Board;
use regrow_undo::outage::outlast;
use std::fs::File;
use std::io;

#[derive(Default)]
pub struct Computers {
    /// The program that makes this start a doubt. A recovery does not wait for the job directory, but the rank's exit does.
    look: Option<Pending<Option<String>>>,
    has_warned: bool,
    has_proposed_mark: bool,
    is_marked: bool,
}

#[expect(clippy::disallowed_methods, reason = "the file is in memory")]
pub fn this_host() -> u32 {
    regrow_shm::host_of(std::fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim_ascii())
}

impl Computers {
    pub fn mark(board: &Board<File>, workers: &Workers) -> io::Result<Computers> {
        let board = Board(board.0.try_clone()?);
        let mark = move |_: &Blocking| outlast(|| Ok(mark_start(&board, this_host())?));
        Ok(Computers { look: Some(workers.run("computers", mark)), ..Computers::default() })
    }

    pub fn is_looking(&self) -> bool {
        self.look.is_some()
    }
}

impl RankProcess {
    pub fn set_outage_general(&self, is: bool) {
        self.board.set_outage_general(is);
    }

    /// An unwatched program waits until this has found its machine `me` marked.
    pub fn check_mark(&mut self, me: MachineId, roster: &Roster) -> Option<Proposal> {
        if !self.computers.has_warned || self.computers.is_marked {
            return None;
        } else if roster.marks.contains_key(&me) {
            self.computers.is_marked = true;
            self.board.note_machine_marked();
            return None;
        } else if std::mem::replace(&mut self.computers.has_proposed_mark, true) {
            return None;
        }
        Some(Proposal::Mark { machine: me, doubt: doubt_about(&self.board.unwatched()?) })
    }

    pub fn check_computers(&mut self) -> Option<Proposal> {
        let incarnation_id = self.incarnation_id;
        if let Some(found) = self.computers.look.as_ref().and_then(Pending::poll) {
            self.computers.look = None;
            let text = match found {
                Ok(program) => doubt_about(&program?),
                Err(error) => format!(
                    "was restarted, and the job directory cannot say whether a program has run unwatched on its computers: {error}"
                ),
            };
            return Some(Proposal::Doubt(Doubt { rank: incarnation_id.rank, text }));
        }
        let program = (!self.computers.has_warned).then(|| self.board.unwatched())??;
        self.computers.has_warned = true;
        let text = format!(
            "is on a computer that runs {program}, which cannot be watched. A restart or a resume of any rank from or on \
             that computer will leave a doubt, unless `--trust` names that program"
        );
        Some(Proposal::Warn { incarnation_id, text })
    }
}
