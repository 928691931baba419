//! The receipts for what a rank prints: a digest of its stdout, which replay must match, and its stderr itself.

use super::HostedRank;
use crate::machine::{Context, World};
use crate::receipt::Receipt;
use crate::roster::Doubt;
use crate::{Destination, Mark, ORIGIN};

impl HostedRank {
    /// Call for new bytes in the log.
    pub(super) fn note_stdout(&mut self, len: u64, cx: &mut Context<impl World>) {
        let (rank, end) = (self.incarnation_id.rank, self.printed.position + len);
        let printed = cx.world.digest(rank, Destination::Stdout, self.printed, end);
        self.printed = printed.expect("new bytes are in memory");
        self.receipt_replicator.insert(&Receipt::Printed(self.printed));
    }

    /// Puts back in the log what predecessors had put there since the checkpoint, as far as these receipts have it.
    pub(super) fn inherit_stderr(&mut self, receipts: &[(Mark, Vec<u8>)], cx: &mut Context<impl World>) {
        self.unrepeated.owe(&Vec::from_iter(receipts.iter().map(|&(end, _)| end)));
        for (end, bytes) in receipts {
            if end.position == self.unrepeated.end().position + bytes.len() as u64 {
                self.unrepeated.inherit(bytes);
                self.log_stderr(bytes, cx);
            }
        }
        let furthest = receipts.iter().map(|&(end, _)| end).max_by_key(|end| end.position);
        furthest.inspect(|&mark| self.log.expect_printed(Destination::Stderr, self.unrepeated.end(), mark));
    }

    /// Call once the rank has exited.
    pub(super) fn doubt_about_stderr(&self) -> Option<Doubt> {
        let text = "has written lines to stderr that may be lost: it had written too much there since its checkpoint \
                    for them to be kept, and no replay has repeated them";
        self.unrepeated.is_owing().then(|| Doubt { rank: self.incarnation_id.rank, text: text.into() })
    }

    /// For bytes that are no repeats.
    pub(super) fn add_stderr(&mut self, bytes: Vec<u8>, cx: &mut Context<impl World>) {
        if cx.config.protected && !bytes.is_empty() {
            let (end, latest) = (self.unrepeated.end(), self.checkpoint_replicator.latest());
            let captured = latest.map_or(ORIGIN, |(_, manifest)| manifest.unrepeated.end().position);
            let fits = end.position - captured <= cx.config.limits.stderr_per_checkpoint;
            let bytes = if fits { bytes.clone() } else { Vec::new() };
            if !std::mem::replace(&mut self.has_added_stderr, true) {
                self.receipt_replicator.insert(&Receipt::STDERR_BEGINS);
            }
            self.receipt_replicator.insert(&Receipt::Stderr { end, bytes });
        }
        self.log_stderr(&bytes, cx);
    }

    fn log_stderr(&mut self, bytes: &[u8], cx: &mut Context<impl World>) {
        if !bytes.is_empty() {
            cx.world.append_stderr(self.incarnation_id.rank, bytes);
            self.handle_append(Destination::Stderr, bytes.len() as u64, cx);
        }
    }
}
