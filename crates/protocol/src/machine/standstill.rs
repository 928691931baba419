//! Tells the user what a recovery is waiting for, once it has waited for the same thing for long.

use super::{Context, World};
use crate::roster::Proposal;
use crate::{IncarnationId, Rank, Time};
use std::time::Duration;

/// Longer than it takes to replace a machine that is silent, or one whose disk hangs.
pub const STANDSTILL: Duration = Duration::from_secs(30);
/// How a warning of one begins.
pub const HAS_WAITED: &str = "has waited";

/// What a rank that has not caught up cannot go on without. A position tells one wait from the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Need {
    Checkpoint,
    Receipts(u64),
    Loggers(u64),
    /// What this receiver has already.
    Answer(Rank),
    /// The check of this receiver's answer.
    Store(Rank),
    Message(Rank, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Standstill {
    need: Need,
    /// `None` once the user has been told.
    since: Option<Time>,
}

/// Call at each tick. `from` names the machines that a checkpoint or receipts are awaited from.
pub(super) fn follow<W: World>(
    standstill: &mut Option<Standstill>,
    incarnation_id: IncarnationId,
    need: Option<Need>,
    from: impl FnOnce(&Context<W>) -> String,
    cx: &mut Context<W>,
) {
    if standstill.map(|it| it.need) != need {
        *standstill = need.map(|need| Standstill { need, since: Some(cx.now) });
    }
    let Some(Standstill { need, since }) = standstill else { return };
    if since.take_if(|since| cx.now >= *since + STANDSTILL).is_none() {
        return;
    }
    let what = match need {
        Need::Checkpoint => format!("its checkpoint, from {}", from(cx)),
        Need::Receipts(_) => format!("its receipts, from {}", from(cx)),
        Need::Loggers(_) => format!("{} machines to save its receipts", cx.config.replicas),
        Need::Answer(rank) => format!("rank {rank} to say which of its messages it has"),
        Need::Store(rank) => {
            format!(
                "the store of {} to deliver what it had sent to rank {rank}",
                cx.roster.name(cx.config.me)
            )
        }
        Need::Message(rank, _) => format!("a message from rank {rank}"),
    };
    let (seconds, restart) = (STANDSTILL.as_secs(), incarnation_id.incarnation);
    let text = format!("{HAS_WAITED} {seconds} s, in restart {restart}, for {what}");
    cx.world.propose(Proposal::Warn { incarnation_id, text });
}
