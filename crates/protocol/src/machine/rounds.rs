//! Rounds: how the machines start their ranks' checkpoints together, and find that all are stored.
//!
//! ```text
//!  any machine calls --tree--> ranks capture --> notices --> short tails on k vaults
//!                                                                   |
//!  durable <--roster-- commit <--consensus-- root <--tree-- ready <-+
//! ```
//!
//! A checkpoint that leaves out what its receivers have only just captured is *provisional*: it is
//! right only if theirs are used too. So the checkpoints of a round become durable all at once, by a
//! commit. The roster gives up a round whenever it replaces a rank or a replica set, so a commit
//! shows that every machine was ready with the same ranks and vaults.
//!
//! The machines that host ranks form a tree. Each talks to its parent and children alone, and the
//! consensus group hears only from the root, so a round costs a machine the same in a job of any size.

use super::tree::Seat;
use super::{Context, Peer, World};
use crate::message::Message;
use crate::roster::Proposal;
use crate::{MachineId, Round, Time};
use std::time::Duration;

/// How often a machine repeats what it has said of a round, until that is over.
const REMINDER: Duration = Duration::from_millis(500);
/// A capture that is asked for later than this would not overlap the others.
const LATE: Duration = Duration::from_millis(250);

/// What a rank that needs a checkpoint finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening {
    /// It may call the round.
    Uncalled,
    /// The round has just begun, and it may join.
    Gathering,
    /// The round began at this time. The next cannot until it is over.
    Closed(Time),
    /// The last round began so recently that the whole job is not to be troubled again.
    TooSoon,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Uncalled,
    Begun,
    /// This machine's ranks are ready, and none may join any more.
    Ready,
    /// So are all below it, and it has said so.
    Reported,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Rounds {
    round: Round,
    stage: Stage,
    /// The latest round that is known to have been called. It may be ahead of this machine's roster.
    called: Round,
    pub is_for_logs: bool,
    /// The latest round for want of whose commit a sender has been stopped.
    hurried: Round,
    /// When the latest round began here.
    began: Time,
    reminded: Time,
    is_in_tree: bool,
    parent: Option<MachineId>,
    /// The children that have not reported.
    awaited: Vec<MachineId>,
}

impl Rounds {
    pub fn handle_roster(&mut self, cx: &Context<impl World>) {
        if self.round == cx.roster.round {
            return;
        }
        let seat = Seat::among_hosts(cx.config.me, cx.roster);
        (self.round, self.stage, self.is_in_tree) = (cx.roster.round, Stage::Uncalled, seat.is_some());
        Seat { parent: self.parent, children: self.awaited, .. } = seat.unwrap_or_default();
    }

    /// Notes that some machine, perhaps this one, has called `round`.
    pub fn hear_call(&mut self, round: Round, is_for_logs: bool) {
        if round > self.called {
            (self.called, self.is_for_logs) = (round, is_for_logs);
        }
    }

    pub fn hurry(&mut self, round: Round, cx: &mut Context<impl World>) {
        if round == self.round && self.stage != Stage::Uncalled && !self.is_urgent() {
            self.hurried = round;
            self.tell_neighbours(cx);
        }
    }

    pub fn is_urgent(&self) -> bool {
        self.hurried == self.round
    }

    pub fn hear_ready(&mut self, child: MachineId, round: Round) {
        if round == self.round {
            self.awaited.retain(|&awaited| awaited != child);
        }
    }

    /// Begins the round and passes the call on, if it has been called. Says whether it did.
    pub fn begin(&mut self, cx: &mut Context<impl World>) -> bool {
        let begins = self.stage == Stage::Uncalled && self.called == self.round && self.is_in_tree;
        if begins {
            (self.stage, self.began) = (Stage::Begun, cx.now);
            self.tell_neighbours(cx);
        }
        begins
    }

    pub fn opening(&self, cx: &Context<impl World>) -> Opening {
        let rest = cx.config.limits.between_rounds.min(cx.config.checkpoint_every / 2);
        match self.stage {
            Stage::Uncalled if cx.now < self.began + rest => Opening::TooSoon,
            Stage::Uncalled => Opening::Uncalled,
            Stage::Begun if cx.now < self.began + LATE => Opening::Gathering,
            _ => Opening::Closed(self.began),
        }
    }

    /// Tells the parent, or at the root the consensus group, once all here and below are ready.
    pub fn report(&mut self, ranks_are_ready: impl FnOnce() -> bool, cx: &mut Context<impl World>) {
        if self.stage == Stage::Begun && ranks_are_ready() {
            self.stage = Stage::Ready;
        }
        if self.stage == Stage::Ready && self.awaited.is_empty() {
            self.stage = Stage::Reported;
            match self.parent {
                Some(_) => self.tell_neighbours(cx),
                None => cx.world.propose(Proposal::Commit { round: self.round }),
            }
        }
    }

    pub fn remind(&mut self, cx: &mut Context<impl World>) {
        if self.stage != Stage::Uncalled && cx.roster.end.is_none() && cx.now >= self.reminded + REMINDER {
            self.tell_neighbours(cx);
        }
    }

    fn tell_neighbours(&mut self, cx: &mut Context<impl World>) {
        self.reminded = cx.now;
        // Once it has reported, only the parent is left to tell.
        let message = Message::Round {
            round: self.round,
            ready: self.stage == Stage::Reported,
            is_for_logs: self.is_for_logs,
            is_urgent: self.is_urgent(),
        };
        for &neighbour in self.parent.iter().chain(&self.awaited) {
            cx.world.send(Peer::Machine(neighbour), &message, &[]);
        }
    }
}
