//! Watches the stored checkpoints that a rank may have to [jump](crate::durability) to, and that it does not write any more: one that
//! a predecessor pledged, and a revision whose successor is not stored yet. A copy that they lose is reported, and made again.

use super::CheckpointReplicator;
use super::stored::{Form, Stage, Stored};
use crate::machine::Manifest;
use crate::{CheckpointId, Holder};

impl CheckpointReplicator {
    /// `holders` are those that recovery has heard of. The manifest is not read, so `like` stands in for its size.
    pub fn inherit_promised(&mut self, id: CheckpointId, holders: &[Holder], like: Manifest) {
        let mut stored = Stored::held(id, like, &[]);
        stored.kept_on = holders.iter().rev().map(|holder| (holder.machine, holder.share)).collect();
        stored.form = Form::Whole;
        self.promise(stored);
    }

    /// Call before the latest checkpoint is stored again.
    pub(super) fn promise_latest(&mut self) {
        if let Some(latest) = self.latest.clone().filter(|it| it.stage == Stage::Uncertified) {
            self.promise(Stored { attempts: Default::default(), whole: None, ..latest });
        }
    }

    fn promise(&mut self, stored: Stored) {
        // Nothing of it is pinned, so a copy can only be made from the others.
        self.promised = Some(Box::new(Stored { stage: Stage::Durable, ..stored }));
    }
}
