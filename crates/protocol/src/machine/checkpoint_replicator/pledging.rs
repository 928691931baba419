//! Stores a checkpoint that [leans](crate::durability), and saves its pledge on k replicas: before it counts as stored, and
//! again with its certificate.

use super::stored::Stage;
use super::{CheckpointReplicator, DurableCheckpoint};
use crate::durability::{self, Certificate, Pledge};
use crate::machine::{Context, Manifest, Peer, World};
use crate::message::{Message, Writer};
use crate::{Basis, CheckpointId, MachineId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const REMINDER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pledging {
    pledge: Pledge,
    /// The members of the current set that have it.
    saved_on: BTreeSet<MachineId>,
    sent: Option<Time>,
}

impl Pledging {
    pub fn start_again(&mut self) {
        (self.saved_on, self.sent) = (BTreeSet::new(), None);
    }
}

impl CheckpointReplicator {
    /// Gives the checkpoint that is held the tails of `short`.
    pub fn lean(&mut self, short: Manifest, cx: &mut Context<impl World>) {
        let latest = self.latest.as_mut().filter(|latest| latest.stage == Stage::Held).expect("one is held");
        latest.id.basis = Basis::Provisional(1);
        latest.whole = Some(std::mem::replace(&mut latest.manifest, short.into()));
        cx.world.repin(latest.id, &latest.manifest);
        self.pledging = None;
    }

    /// Begins to save the pledge of a checkpoint that is stored, unless it has.
    pub fn pledge(&mut self) {
        if let Some((CheckpointId { number, incarnation, .. }, manifest)) = self.latest()
            && self.is_stored()
            && self.pledging.is_none()
        {
            let pledge = Pledge { number, incarnation, is_certified: false, taken: manifest.taken_ends() };
            self.pledging = Some(Box::new(Pledging { pledge, saved_on: BTreeSet::new(), sent: None }));
        }
    }

    /// Stores the leaning checkpoint again with some longer tails, as its next revision.
    pub fn lean_less(&mut self, longer: Manifest, cx: &mut Context<impl World>) {
        if let Some(Basis::Provisional(revision)) = self.latest().map(|(id, _)| id.basis) {
            self.store_again(Basis::Provisional(revision + 1), longer.into(), cx);
        }
    }

    pub fn is_stored_and_pledged(&self, k: usize) -> bool {
        self.is_stored() && self.pledging().is_some_and(|it| it.saved_on.len() >= k)
    }

    pub fn certify(&mut self, _: Certificate) {
        if let Some(pledging) = self.pledging.as_mut().filter(|it| !it.pledge.is_certified) {
            pledging.pledge.is_certified = true;
            pledging.start_again();
        }
    }

    pub fn handle_pledged(&mut self, from: MachineId, writer: Writer, number: u64, is_certified: bool) {
        if let Some(Pledging { pledge, saved_on, .. }) = self.pledging.as_deref_mut()
            && (writer, number, is_certified) == (self.writer, pledge.number, pledge.is_certified)
        {
            saved_on.insert(from);
        }
    }

    /// Sends the pledge if that is due, and says when the checkpoint has become durable.
    pub fn poll_pledge(&mut self, cx: &mut Context<impl World>) -> Option<DurableCheckpoint> {
        let k = cx.config.replicas;
        self.pledging()?;
        let latest = self.latest.as_ref()?;
        let Pledging { pledge, saved_on, sent } = self.pledging.as_deref_mut()?;
        if saved_on.len() < k && sent.is_none_or(|sent| cx.now >= sent + REMINDER) {
            *sent = Some(cx.now);
            let message = durability::Message::Pledge { writer: self.writer, pledge: pledge.clone() };
            let message = Message::Durability(message);
            for &member in self.members.iter().filter(|member| !saved_on.contains(member)) {
                cx.world.send(Peer::Machine(member), &message, &[]);
            }
        }
        (pledge.is_certified && latest.redundancy() >= k && self.is_stored_and_pledged(k))
            .then(|| self.conclude(cx))
    }

    /// Whether recovery could not yet start from the latest checkpoint with only the current set.
    pub(super) fn lacks_certificate(&self, k: usize) -> bool {
        self.leans() && self.pledging().is_none_or(|it| !it.pledge.is_certified || it.saved_on.len() < k)
    }

    fn leans(&self) -> bool {
        self.latest().is_some_and(|(id, _)| id.basis != Basis::SelfContained)
    }

    fn pledging(&self) -> Option<&Pledging> {
        self.pledging.as_deref().filter(|_| self.leans())
    }
}
