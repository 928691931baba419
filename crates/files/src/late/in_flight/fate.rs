//! **A change that was claimed and never ended may yet be made, until there is proof that its process has stopped.**
//!
//! | Proof | Where it comes from |
//! |---|---|
//! | The process is dead, or is between calls now that its lease has ended | `/proc`, if it is on this computer |
//! | A daemon on its computer has since found it dead | `regrow_nfs::Heard` |
//! | That computer has been started again | the same, or Slurm, or `regrow kill` (`regrow_nfs::switched_off`) |
//! | The file is on the own disk of another computer | no successor has that file |

use super::job;
use crate::claims::Unended;
use crate::this_host;
use regrow_nfs::{Activity, Heard};
use rustix::io::Result;
use std::time::Duration;

/// The daemons of one leg start within this time of each other.
const LAUNCH: Duration = Duration::from_secs(60);

/// What is known of a call's process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Unheard,
    /// Its computer has been started again or switched off, or what the call had done has been taken back.
    Gone,
    /// It has left the call, and its computer has reached the server since. So the call has landed if it ever will.
    Returned,
    /// It has said that the call succeeded, long after it was made.
    Landed,
}

impl Unended {
    /// Whether it is seen to be in no call. `None` if this process cannot tell.
    fn is_seen_outside_calls(&self, is_on_own_disk: bool) -> Option<bool> {
        let origin = &self.origin;
        // Under another name, the same kernel may have another link to the server.
        let is_here =
            origin.host == this_host() && (is_on_own_disk || origin.computer == regrow_nfs::this_computer());
        let most = if is_on_own_disk { Activity::Asleep } else { Activity::Stopped };
        is_here.then(|| origin.process.activity()).flatten().map(|it| it <= most)
    }

    /// Its lease must have ended. What it had done by the time `undone` has been taken back.
    pub(super) fn fate(&self, is_on_own_disk: bool, undone: Option<Duration>) -> Result<Fate> {
        let origin = &self.origin;
        if let Some(is_outside) = self.is_seen_outside_calls(is_on_own_disk) {
            return Ok(if is_outside { Fate::Returned } else { Fate::Unheard });
        }
        let is_later_boot = origin.host != this_host() && origin.computer == regrow_nfs::this_computer();
        if is_later_boot
            || is_on_own_disk && origin.host != this_host()
            || regrow_nfs::switched_off(&job(), &origin.computer)? > self.time
        {
            return Ok(Fate::Gone);
        }
        Ok(match Heard::read(&job(), &origin.computer)?.filter(|heard| heard.time > self.time) {
            Some(heard) if heard.host != origin.host => Fate::Gone,
            Some(heard) if !heard.has_found_dead(origin.process) => Fate::Unheard,
            Some(heard) if undone.is_some_and(|undone| heard.time < undone + LAUNCH) => Fate::Gone,
            Some(_) => Fate::Returned,
            None => Fate::Unheard,
        })
    }

    /// For one that is [`Fate::Gone`]: whether it was so already when what it had done was taken back.
    pub(super) fn was_gone_by(&self, undone: Duration) -> Result<bool> {
        let computer = &self.origin.computer;
        let off = regrow_nfs::switched_off(&job(), computer)?;
        let heard = Heard::read(&job(), computer)?.filter(|heard| heard.time > self.time);
        Ok(self.time < off && off < undone || heard.is_some_and(|heard| heard.time < undone + LAUNCH))
    }

    /// Whether the call can land after a look at its file that is made now.
    pub(super) fn may_yet_land(&self, is_on_own_disk: bool, undone: Option<Duration>) -> Result<bool> {
        match self.is_seen_outside_calls(is_on_own_disk) {
            Some(is_outside) => Ok(!is_outside),
            None => self.fate(is_on_own_disk, undone).map(|fate| fate != Fate::Gone),
        }
    }
}
