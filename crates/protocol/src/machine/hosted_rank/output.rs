//! The receipts for what a rank prints: a digest of its stdout, which replay must match, and its stderr itself.

use super::HostedRank;
use crate::machine::{Context, World};
use crate::receipt::Receipt;
use crate::{Destination, ORIGIN};

impl HostedRank {
    /// Call for new bytes in the log.
    pub(super) fn note_stdout(&mut self, len: u64, cx: &mut Context<impl World>) {
        let (rank, end) = (self.incarnation_id.rank, self.printed.position + len);
        let printed = cx.world.digest(rank, Destination::Stdout, self.printed, end);
        self.printed = printed.expect("new bytes are in memory");
        self.receipt_replicator.append(&Receipt::Printed(self.printed));
    }

    /// Puts back in the log what a predecessor had put `at` this position, unless the checkpoint has that.
    pub(super) fn inherit_stderr(&mut self, at: u64, bytes: &[u8], cx: &mut Context<impl World>) {
        if at == self.end_of_stderr() {
            self.unrepeated.inherit(bytes);
            self.log_stderr(bytes, cx);
        }
    }

    /// For bytes that are no repeats.
    pub(super) fn add_stderr(&mut self, bytes: Vec<u8>, cx: &mut Context<impl World>) {
        if cx.config.protected && !bytes.is_empty() {
            let receipt = Receipt::Stderr { at: self.end_of_stderr(), bytes: bytes.clone() };
            self.receipt_replicator.append(&receipt);
        }
        self.log_stderr(&bytes, cx);
    }

    fn log_stderr(&mut self, bytes: &[u8], cx: &mut Context<impl World>) {
        if !bytes.is_empty() {
            cx.world.append_stderr(self.incarnation_id.rank, bytes);
            self.handle_append(Destination::Stderr, bytes.len() as u64, cx);
        }
    }

    fn end_of_stderr(&self) -> u64 {
        ORIGIN + self.log.printed()[1]
    }
}
