//! The time between the exit of a rank's process and the end of what it has left running (`leftovers`).

use super::{News, Phase, RankProcess};
use crate::leftovers::{Report, Traces};
use crate::process::Death;
use regrow_protocol::machine::RankEvent;
use regrow_protocol::roster::Proposal;
use std::sync::mpsc::Receiver;
use std::time::Duration;

pub struct Lingering {
    patience: Duration,
    watch: Option<(Death, Receiver<Report>)>,
    has_warned: bool,
    has_left_work: bool,
}

impl Lingering {
    pub fn new(patience: Duration) -> Lingering {
        Lingering { patience, watch: None, has_warned: false, has_left_work: false }
    }
}

impl RankProcess {
    /// Is told of a death as it happens, and gives it back once nothing is left to wait for.
    pub(super) fn outwait_leftovers(&mut self, death: Option<Death>, news: &mut News) -> Option<Death> {
        let traces = Traces { pipes: self.process.as_ref()?.pipes(), board: &self.board.0 };
        match death {
            Some(exit @ Death::Exited(_))
                if traces.are_held() || !crate::orphans::list().is_empty() || self.computers.is_looking() =>
            {
                match traces.watch(self.lingering.patience) {
                    Ok(reports) => self.lingering.watch = Some((exit, reports)),
                    Err(error) => news
                        .events
                        .push(RankEvent::Halt(format!("what it left running cannot be waited for: {error}"))),
                }
                return None;
            }
            Some(death) => return Some(death),
            None => {}
        }
        let (death, reports) = self.lingering.watch.as_ref().filter(|_| !self.computers.is_looking())?;
        let (death, incarnation_id) = (*death, self.incarnation_id);
        let mut warn = |text| news.proposals.push(Proposal::Warn { incarnation_id, text });
        match reports.try_iter().last()? {
            Report::Gone => {}
            _ if !self.has_ended_in_order(death) => {}
            Report::Left(name) => warn(format!(
                "has exited, and left `{name}` running. That is no longer waited for, and what it prints is lost"
            )),
            Report::Unfinished(name) => {
                self.lingering.has_left_work = true;
                warn(format!(
                    "has exited, and left `{name}` running. That is no longer waited for, and its files may not be whole"
                ));
            }
            Report::Awaited(name) => {
                if !std::mem::replace(&mut self.lingering.has_warned, true) {
                    warn(format!("has exited, and the job waits for `{name}`, which it left running"));
                }
                return None;
            }
        }
        self.lingering.watch = None;
        Some(death)
    }

    pub fn has_left_work(&self) -> bool {
        self.lingering.has_left_work
    }

    /// Call before the process is dropped, which kills whatever has not been released.
    pub(super) fn release_leftovers(&mut self, death: Death) {
        if self.has_ended_in_order(death)
            && let Some(process) = &mut self.process
        {
            process.release();
            self.board.dismiss();
        }
    }

    fn has_ended_in_order(&self, death: Death) -> bool {
        matches!(
            (self.phase, death),
            (Phase::Finalized, Death::Exited(_)) | (Phase::Starting, Death::Exited(0))
        ) && self.board.complaint().is_none()
    }
}
