//! A call that has entered the kernel cannot be turned back (`lease`). If the machine freezes there, the change may
//! land after a successor has made it again, and spoil the file.
//!
//! So a rank whose call has outlasted its lease writes that down. Nearly always the call was only slow, or the pause
//! came after it. It matters only to a successor that had found the change missing, which then halts the job.

use super::claims::{Claim, Log, frame, frames};
use super::show;
use crate::Session;
use crate::syscall::{Returned, Syscall};
use regrow_protocol::machine::MAY_BE_WRONG;
use regrow_shm::clock;
use rustix::fs::OFlags;

#[derive(Default)]
pub struct Remade {
    /// Whether the changes that are being made were in doubt.
    pub is_due: bool,
    /// Each with the name of its file.
    changes: Vec<(Maker, Claim, Vec<u8>)>,
    own: Maker,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Maker {
    incarnation: u32,
    /// The length of the list of late calls as it began. Those had ended before it looked at any file.
    known: usize,
}

fn list_name(rank: u32) -> Vec<u8> {
    format!("late-{rank}").into()
}

fn read_list(log: &mut Log) -> rustix::io::Result<Vec<u8>> {
    Ok(log.read(&list_name(log.rank), u64::MAX)?.unwrap_or_default().0)
}

impl Session<'_> {
    /// Live: makes a call that changes what is claimed.
    pub(super) fn execute_change(&mut self, call: Syscall, claims: &[Claim]) -> Returned {
        let remade = &mut self.outside.files.remade;
        if remade.is_due {
            let name = crate::route::place_of(call)
                .map_or_else(|| super::path_of(call.int(0)), |place| call.path(place.argument).into());
            for claim in claims {
                match remade.changes.last_mut() {
                    Some((maker, last, _))
                        if *maker == remade.own
                            && last.key == claim.key
                            && last.range.end == claim.range.start =>
                    {
                        last.range.end = claim.range.end
                    }
                    _ => remade.changes.push((remade.own, claim.clone(), name.clone())),
                }
            }
        }
        let result = self.execute_leased(call);
        if result >= 0 && self.recorder.lease_end().is_some_and(|end| clock() >= end) {
            let entry = frame(&(self.outside.files.remade.own.incarnation, claims));
            self.in_job_directory(|log| log.write(log.open(&list_name(log.rank), OFlags::APPEND)?, &entry));
        }
        result
    }

    /// Call as a later incarnation begins.
    pub(super) fn note_late_calls(&mut self, incarnation: u32) {
        self.outside.files.remade.own = Maker { incarnation, known: self.in_job_directory(read_list).len() };
    }

    /// Call before a capture, and before the program ends.
    pub(crate) fn require_no_late_call(&mut self) {
        if self.outside.files.remade.changes.is_empty() {
            return;
        }
        let list = self.in_job_directory(read_list);
        let is_spoilt = |(maker, own, _): &&(Maker, Claim, Vec<u8>)| {
            let late: Vec<(u32, Vec<Claim>)> =
                frames(&mut list.get(maker.known..).unwrap_or_default().to_vec());
            late.iter()
                .any(|(by, claims)| *by < maker.incarnation && claims.iter().any(|it| it.overlaps(own)))
        };
        if let Some((.., name)) = self.outside.files.remade.changes.iter().find(is_spoilt) {
            let name = show(name).into_owned();
            self.note_unseen(format!("a machine that had been replaced changed {name}"));
            self.recorder.halt(format!(
                "a machine that was paused in the middle of changing {name} has finished that after it was \
                 replaced, {MAY_BE_WRONG}. Have the cluster fence a machine that falls silent"
            ));
        }
    }
}
