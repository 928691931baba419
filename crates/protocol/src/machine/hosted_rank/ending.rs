//! How an incarnation ends: by an exit, which is reported once its output is safe, or by a halt.

use super::{Held, HostedRank};
use crate::halt::diverged;
use crate::machine::sender_log::DivergedAt;
use crate::machine::{Context, Exit, World};
use crate::roster::{Circumstance, Finish, Proposal};
use crate::{Destination, Time};
use std::time::Duration;

/// How long an exited rank waits for a console, before leaving its output in the job's directory.
const CONSOLE_PATIENCE: Duration = Duration::from_secs(2);
/// How long the others get to follow a rank that exited without `MPI_Finalize`: failing, and not.
const DESERTION_GRACE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    Running,
    /// The process has ended, but its exit is held.
    Exiting(Exit),
    /// Waiting for its output to be collected.
    Released {
        exit: Exit,
        at: Time,
    },
    Reported {
        exit: Exit,
        /// When the others' grace began.
        at: Time,
    },
    /// It cannot go on, and the consensus group has been told. Nothing more is released.
    Halted,
}

/// How far failures may have put other ranks behind this one. Their receipts need not show how much work they repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Lag {
    /// When this rank took its last two captures, or else started. One that fails goes back about as far as the older.
    captures: [Time; 2],
    most: Duration,
}

impl Lag {
    pub fn new(now: Time) -> Lag {
        Lag { captures: [now; 2], most: Duration::ZERO }
    }

    pub fn note_capture(&mut self, now: Time) {
        self.captures = [self.captures[1], now];
    }
}

impl HostedRank {
    pub(super) fn renew_grace(&mut self, has_restarts: bool, now: Time) {
        if has_restarts {
            self.lag.most = self.lag.most.max(now.saturating_sub(self.lag.captures[0]));
        }
        if let Stage::Reported { exit: Exit::Early(0), at } = &mut self.stage {
            *at = now;
        }
    }

    pub fn has_output(&self) -> bool {
        match self.stage {
            Stage::Halted => false,
            _ if self.is_held_at_cut() => self.log.has_released_output(),
            _ => self.log.uncollected().next().is_some(),
        }
    }

    pub fn leave_output(&self, cx: &mut Context<impl World>) {
        if self.stage != Stage::Halted {
            self.log.leave_output(cx);
        }
    }

    pub(super) fn handle_exit(&mut self, exit: Exit, cx: &mut Context<impl World>) {
        if self.stage == Stage::Running {
            let rest = self.unrepeated.finish();
            self.add_stderr(rest, cx);
            self.stage = Stage::Exiting(exit);
            self.note_outside_use();
            self.schedule.is_capturing = false;
            self.review_lanes(cx);
            self.incoming.close(cx);
            self.hold(Held::Exit);
            self.caught_up(cx);
            self.doubt_about_stderr().into_iter().for_each(|doubt| cx.world.propose(Proposal::Doubt(doubt)));
        }
    }

    pub(super) fn report_exit(&mut self, cx: &mut Context<impl World>) {
        let incarnation_id = self.incarnation_id;
        match self.stage {
            // Proposals may overtake each other.
            Stage::Released { .. } if self.doubt_about_stderr().is_some_and(|it| cx.roster.lacks(&it)) => {}
            Stage::Released { exit, at } => {
                if self.has_output() && (cx.now < at + CONSOLE_PATIENCE || !self.log.leave_output(cx)) {
                    return;
                }
                self.stage = Stage::Reported { exit, at: cx.now };
                let is_early = !matches!(exit, Exit::Orderly(_));
                let digest =
                    (cx.config.protected && incarnation_id.incarnation > 0).then_some(self.printed.digest);
                let finish = Finish { printed: self.log.printed(), digest, is_early, ..Finish::default() };
                cx.world.propose(match exit {
                    Exit::Orderly(code) | Exit::Early(code) => {
                        Proposal::Exited { incarnation_id, code, finish }
                    }
                    Exit::Abort(code) => Proposal::Abort { incarnation_id, code, finish },
                });
            }
            // A rank that has failed has first to get back to where it was.
            Stage::Reported { exit: exit @ Exit::Early(0), .. } if cx.roster.has_recovering_ranks() => {
                self.stage = Stage::Reported { exit, at: cx.now };
            }
            Stage::Reported { exit: exit @ Exit::Early(code), at }
                if cx.now >= at + DESERTION_GRACE[usize::from(code == 0)] + self.lag.most * u32::from(code == 0)
                    // The job takes its code from the roster, and proposals may overtake each other.
                    && cx.roster.placement(incarnation_id.rank).is_some_and(|placement| placement.exit.is_some()) =>
            {
                self.stage = Stage::Reported { exit, at: cx.now };
                cx.world.propose(Proposal::Deserted { incarnation_id });
            }
            _ => {}
        }
    }

    pub(super) fn halt(&mut self, reason: String, cx: &mut Context<impl World>) {
        if std::mem::replace(&mut self.stage, Stage::Halted) != Stage::Halted {
            self.review_lanes(cx);
            cx.world.propose(Proposal::Halt { incarnation_id: self.incarnation_id, reason });
        }
    }

    pub(super) fn halt_if(&mut self, divergence: Option<DivergedAt>, cx: &mut Context<impl World>) {
        let what = match divergence {
            None => return,
            Some(DivergedAt(Destination::Rank(rank))) => format!("sent to rank {rank}"),
            Some(DivergedAt(_)) => "printed".to_string(),
        };
        self.halt(diverged(&format!("what it {what} differs from the first time")), cx);
    }

    /// Treats a rank that talks nonsense as if its wild pointer had crashed it.
    pub(super) fn disown(&mut self, cx: &mut Context<impl World>) {
        const SIGSEGV: i32 = 11;
        if std::mem::replace(&mut self.stage, Stage::Halted) != Stage::Halted {
            cx.world.propose(Proposal::Crashed {
                incarnation_id: self.incarnation_id,
                signal: SIGSEGV,
                progress: self.deliveries,
                circumstance: Circumstance::Running,
            });
        }
    }
}
