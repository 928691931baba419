//! What a call that is still on its way would do to its file, and whether the job has since made that a harm.

use crate::claims::{Action, Claim};
use crate::reopening::with_own;
use regrow_undo::fence::Sign;
use rustix::fs::{AtFlags, OFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// A long write is sent in several requests, and none is shorter than this.
const BLOCK: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Bytes(u64, Vec<u8>),
    Length(u64),
    /// Where the file ended, and how the bytes begin. Only `in_flight::appends` can look for those.
    Append(u64, Vec<u8>),
    /// Whether the directory has this name. A rename does nothing once its source has gone.
    Name(Vec<u8>, bool),
    /// No look can tell whether it has landed.
    Opaque,
}

/// What the call leaves, and what the rank's own changes have left since.
pub struct Effect {
    late: State,
    own: State,
    /// Those include one that `own` cannot express.
    is_changed: bool,
    /// Where the rank has written something other than zero, beyond the length that the call sets. Later writes would
    /// make the file long again, but leave a hole there.
    witness: Option<u64>,
}

fn read(file: BorrowedFd, range: Range<u64>) -> Result<Vec<u8>> {
    let mut found = vec![0; range.end.saturating_sub(range.start) as usize];
    let len = with_own(file.as_raw_fd(), OFlags::RDONLY, |file| {
        if !regrow_nfs::bypass_cache(file.as_fd())? {
            regrow_undo::identity::refresh(file)?;
        }
        rustix::io::pread(file, &mut found[..], range.start)
    })?;
    found.truncate(len);
    Ok(found)
}

impl Effect {
    pub fn new(late: State, is_changed: bool) -> Effect {
        Effect { own: late.clone(), late, is_changed, witness: None }
    }

    pub fn is_overtaken(&self) -> bool {
        self.is_changed || self.own != self.late
    }

    /// Whether writing can undo it. It cannot give a file its length again.
    pub fn is_mendable(&self) -> bool {
        !self.is_changed
    }

    /// Replay may begin before the call, so these two must also lead back to how that left the file.
    pub fn follow_write(&mut self, start: u64, bytes: &[u8]) {
        match &mut self.own {
            State::Bytes(first, own) => {
                super::overlay(*first, own, start, bytes);
                self.is_changed = self.is_changed && self.own != self.late;
            }
            &mut State::Length(len) => {
                let is_kept = |at: &u64| !(start..start + bytes.len() as u64).contains(at);
                let new = || (start..).zip(bytes).find(|&(at, &byte)| at >= len && byte != 0).map(|it| it.0);
                (self.witness, self.is_changed) = (self.witness.filter(is_kept).or_else(new), true);
            }
            _ => self.is_changed = true,
        }
    }

    /// `claims` are those of one change that overlap the call's `own`.
    pub fn follow_change(&mut self, claims: &[&Claim], own: &Claim) {
        self.witness.take_if(|at| claims.iter().any(|it| it.range.contains(at)));
        match &mut self.own {
            State::Name(_, exists) => *exists = claims.iter().any(|it| it.action == Action::MakeName),
            State::Bytes(first, bytes) => {
                // What lies beyond a new end reads as zeroes, if the file grows again.
                for claim in claims.iter().filter(|it| it.range.end == u64::MAX) {
                    bytes[claim.range.start.saturating_sub(*first) as usize..].fill(0);
                    self.is_changed = true;
                }
            }
            // The same claim may set another value.
            State::Opaque => self.is_changed = true,
            _ => self.is_changed = claims != [own],
        }
    }

    /// How `file` is now, in the same terms.
    pub fn look(&self, file: BorrowedFd) -> Result<State> {
        Ok(match &self.late {
            State::Bytes(start, bytes) => {
                State::Bytes(*start, read(file, *start..start + bytes.len() as u64)?)
            }
            _ if let Some(at) = self.witness
                && read(file, at..at + 1)? == [0] =>
            {
                self.late.clone()
            }
            State::Length(_) => State::Length(regrow_undo::identity::true_size_where(file, false)?),
            State::Name(name, _) => match rustix::fs::statat(file, &name[..], AtFlags::SYMLINK_NOFOLLOW) {
                Err(Errno::NOENT) => State::Name(name.clone(), false),
                found => found.map(|_| State::Name(name.clone(), true))?,
            },
            State::Append(..) | State::Opaque => State::Opaque,
        })
    }

    /// Whether the call may have landed, where a write of `range` would hide that.
    pub fn may_be_hidden_by(&self, range: Range<u64>, file: BorrowedFd) -> Result<bool> {
        Ok(match &self.late {
            _ if !self.is_overtaken() => false,
            State::Bytes(first, late) => {
                let (start, end) = (range.start.max(*first), range.end.min(first + late.len() as u64));
                !self.lost_in(start, &read(file, start..end)?).is_empty()
            }
            _ => self.witness.is_some_and(|at| range.contains(&at)) && self.shows_in(&self.look(file)?),
        })
    }

    /// Whether the call may have landed, since a read at `start` has found these bytes.
    pub fn may_show_in_read(&self, start: u64, found: &[u8], file: BorrowedFd) -> bool {
        !self.lost_in(start, found).is_empty()
            || self.witness.is_some() && self.look(file).is_ok_and(|found| self.shows_in(&found))
    }

    /// For each part of the call that may land by itself, how it would show in a file that is as `found`, if at all.
    pub fn signs(&self, found: &State) -> Vec<Sign> {
        match (&self.late, found) {
            (State::Bytes(start, late), State::Bytes(_, found)) => {
                let sign = |first| {
                    let at = (first..late.len().min(first + BLOCK))
                        .find(|&at| found.get(at) != Some(&late[at]))?;
                    Some(Sign::Byte(start + at as u64, late[at]))
                };
                (0..late.len()).step_by(BLOCK).filter_map(sign).collect()
            }
            (&State::Length(len), _) => {
                [Sign::Length(len)].into_iter().chain(self.witness.map(|at| Sign::Byte(at, 0))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether `found` has other bytes than the rank has left.
    pub fn is_foreign(&self, found: &State) -> bool {
        matches!(found, State::Bytes(..)) && !self.is_changed && *found != self.own
    }

    /// Whether the call would change a file that is as `found`.
    pub fn would_harm(&self, found: &State) -> bool {
        *found != self.late || self.late == State::Opaque && self.is_changed
    }

    /// Whether the file is as the call would leave it, somewhere where the rank has left it otherwise.
    pub fn shows_in(&self, found: &State) -> bool {
        match found {
            State::Bytes(start, found) => !self.lost_in(*start, found).is_empty(),
            State::Opaque => false,
            _ => *found == self.late && self.is_overtaken(),
        }
    }

    /// The rank's own blocks, with their offsets, in whose place the bytes `found` at `start` have those of the call.
    pub fn lost_in(&self, start: u64, found: &[u8]) -> Vec<(u64, Vec<u8>)> {
        let (State::Bytes(first, late), State::Bytes(_, own)) = (&self.late, &self.own) else {
            return Vec::new();
        };
        let end = (start + found.len() as u64).min(first + late.len() as u64);
        let lost = (start.max(*first)..end).step_by(BLOCK).filter_map(|at| {
            let len = BLOCK.min((end - at) as usize);
            let [late, own, found] = [(&late[..], *first), (own, *first), (found, start)]
                .map(|(bytes, first)| &bytes[(at - first) as usize..][..len]);
            super::has_come_back(late, own, found).then(|| (at, own.to_vec()))
        });
        lost.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(text: &str) -> State {
        State::Bytes(2, text.into())
    }

    #[test]
    fn a_late_write_shows_only_where_the_rank_has_written_other_bytes() {
        let mut effect = Effect::new(bytes("old"), false);
        assert!(!effect.shows_in(&bytes("old")) && !effect.would_harm(&bytes("old")));
        effect.follow_write(0, b"..ne");
        assert_eq!(
            ["ned", "old", "oed", "xyz"].map(|it| effect.shows_in(&bytes(it))),
            [false, true, true, false]
        );
        assert_eq!(effect.lost_in(3, b"ld.."), [(3, b"ed".to_vec())]);
    }

    #[test]
    fn a_replay_from_before_the_late_write_has_not_overtaken_it() {
        let (mut effect, emptied) = (Effect::new(bytes("old"), false), Claim::whole(1, Action::Write));
        effect.follow_change(&[&emptied], &Claim { range: 2..5, ..emptied.clone() });
        assert!(effect.shows_in(&bytes("old")) && effect.would_harm(&bytes("")));
        effect.follow_write(2, b"old");
        assert!(!effect.is_overtaken());
    }

    #[test]
    fn a_late_truncation_shows_by_the_hole_that_it_would_leave() {
        let mut effect = Effect::new(State::Length(2), false);
        effect.follow_write(0, b"ab\0d");
        effect.follow_write(4, b"ef");
        assert_eq!(effect.signs(&State::Length(6)), [Sign::Length(2), Sign::Byte(3, 0)]);
        effect.follow_write(3, b"\0g");
        assert_eq!(effect.signs(&State::Length(6))[1], Sign::Byte(4, 0));
    }

    #[test]
    fn a_late_removal_shows_once_the_name_has_been_made_again() {
        let name = |exists| State::Name(b"new".into(), exists);
        let mut effect = Effect::new(name(false), false);
        assert!(!effect.shows_in(&name(false)));
        effect.follow_change(&[&Claim::whole(1, Action::MakeName)], &Claim::whole(1, Action::RemoveName));
        assert!(effect.shows_in(&name(false)) && effect.would_harm(&name(true)));
    }
}
