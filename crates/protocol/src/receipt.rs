//! Receipts: the record of everything that timing decided for a rank, in the order it was decided.

use crate::forecast::Forecast;
use crate::short_receipt::Short;
use crate::{Mark, Rank};
use serde::{Deserialize, Serialize};

/// Counts the calls in which a rank waited, polled or looked outside.
///
/// The low bits count *glances* at a clock since the last other call. How often a thread glances may
/// depend on timing, as when it waits for another thread's lock, so replay may make more or fewer. If
/// that changes what the rank sends or writes, the digests show it.
pub type Call = u64;

pub const GLANCE_BITS: Call = 0xffff;

pub fn is_glance(call: Call) -> bool {
    call & GLANCE_BITS != 0
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Receipt {
    /// The receive that was posted as number `receive` matched this message.
    Delivery {
        source: Rank,
        sequence: u64,
        receive: u64,
    },
    /// Every poll up to this call that has no receipt or forecast of its own found nothing.
    Missed {
        through: Call,
    },
    /// In this call the rank acknowledged the synchronous sends that it had matched.
    Acknowledged {
        call: Call,
    },
    Decided {
        call: Call,
        outcome: Outcome,
    },
    /// The sends that the rank had begun before the receipts that follow. A replay that makes
    /// others has diverged, even if it then waits for a message that can no longer come.
    Sent(Tally),
    /// Where the rank's stdout had got to. The daemon makes this receipt before it releases any
    /// output, so that replay can be checked even while no console is there to ask.
    Printed(Mark),
    Forecast(Forecast),
    /// The rank or its script is about to do something that cannot be repeated. The daemon makes this receipt too, and a
    /// successor that inherits it halts the job.
    Fence,
    /// What the daemon put in the rank's stderr up to `end`, which replay need not write again. Beyond
    /// [a limit](crate::machine::Limits::stderr_per_checkpoint) the bytes are left out, and then it must.
    Stderr {
        end: Mark,
        #[serde(with = "serde_bytes")]
        bytes: Vec<u8>,
    },
    /// A reading of a clock, or the misses around one, in a few bytes.
    Short(Short),
    /// The rank has begun to send to this one. The daemon makes this receipt, so that a successor knows whom to ask.
    Receiver(Rank),
    /// A digest of all that the rank had put in its streams at some earlier moment. The daemon makes this receipt now and then.
    /// A successor that comes to the same digest has sent nothing new so far.
    Wrote(u64),
    /// The daemon's too. The [`Printed`](Receipt::Printed) that follows has a place among the rank's calls, so replay cannot end
    /// before it, unless it ends by `pass`. That is the latest call that was passed and had no receipt yet, or zero.
    Placed {
        pass: Call,
    },
    /// What the rank's threads have decided and learnt since the last of these. It belongs to no call.
    Threads(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The daemon's. Until the next of these, the sender log holds no more bytes than this.
    Backlog(u64),
}

/// The receipts of some deliveries in a row, left as their rank encoded them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Deliveries {
    encoded: Vec<u8>,
    count: u64,
}

impl Deliveries {
    /// Adds one, and says whether `encoded` was one. It is the copy that is checked, which the rank cannot change.
    #[inline]
    pub fn push(&mut self, encoded: &[u8]) -> bool {
        let start = self.encoded.len();
        self.encoded.extend_from_slice(encoded);
        let is_delivery =
            matches!(Receipt::decode(&self.encoded[start..]), Some((Receipt::Delivery { .. }, [])));
        if is_delivery {
            self.count += 1;
        } else {
            self.encoded.truncate(start);
        }
        is_delivery
    }

    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    pub fn count(&self) -> u64 {
        self.count
    }
}

/// How many sends a rank has begun, and a digest of their destinations and envelopes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub digest: u16,
}

#[inline]
pub(crate) fn mix(hash: u64, word: u64) -> u64 {
    (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

impl Tally {
    pub fn add(&mut self, words: [u64; 4]) {
        let hash = mix(words.into_iter().fold(self.digest.into(), mix), 0);
        (self.count, self.digest) = (self.count + 1, hash as u16);
    }
}

/// What a call answered, where it could have answered otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// The request at this index was complete.
    One(u32),
    Several(Vec<u32>),
    All,
    Probed {
        source: Rank,
        sequence: u64,
    },
    Cancelled {
        receive: u64,
    },
    /// A reading of the world outside the process, such as a clock.
    Number(u64),
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The call ended early, to serve the [one-sided](crate::rank::ONE_SIDED) messages of these sources, in this order.
    /// Each has the sequence number of its last.
    Served(Vec<(Rank, u64)>),
}

impl Receipt {
    /// Precedes an incarnation's first receipt of stderr, which could otherwise pass for its predecessor's next.
    pub const STDERR_BEGINS: Receipt = Receipt::Stderr { end: Mark::START, bytes: Vec::new() };

    /// Whether it records an outcome that the program may already have acted on.
    pub fn holds_sends(&self) -> bool {
        !matches!(self, Receipt::Sent(_) | Receipt::Forecast(_) | Receipt::Wrote(_) | Receipt::Backlog(_))
    }

    /// The same receipt, in full if it was short. `base` is as for [`Short::expand`].
    pub fn expand(self, base: &mut Call) -> Receipt {
        if let Receipt::Short(short) = self { short.expand(base) } else { self }
    }

    pub fn encode(&self, log: &mut Vec<u8>) {
        if let Receipt::Short(short) = self {
            return log.extend_from_slice(short.encode(&mut [0; _]));
        }
        // Most are short, and writing each field to `log` by itself costs more than the copy.
        match postcard::to_slice(self, &mut [0; 32]) {
            Ok(encoded) => log.extend_from_slice(encoded),
            Err(_) => _ = postcard::to_io(self, log).expect("a Vec accepts every write"),
        }
    }

    /// The first receipt in `log`, and the bytes after it.
    pub fn decode(log: &[u8]) -> Option<(Receipt, &[u8])> {
        if Short::begins(log) {
            return Short::decode(log).map(|(short, rest)| (Receipt::Short(short), rest));
        }
        postcard::take_from_bytes(log).ok()
    }

    /// Each whole receipt in `log`, with the offset at which it ends.
    pub fn all(log: &[u8]) -> impl Iterator<Item = (Receipt, usize)> {
        let first = Receipt::decode(log);
        let all = std::iter::successors(first, |(_, rest)| Receipt::decode(rest));
        all.map(|(receipt, rest)| (receipt, log.len() - rest.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded(receipt: Receipt) -> Vec<u8> {
        let mut log = Vec::new();
        receipt.encode(&mut log);
        log
    }

    #[test]
    fn a_row_of_deliveries_takes_whole_deliveries_and_nothing_else() {
        let delivery = encoded(Receipt::Delivery { source: 1, sequence: 2, receive: 3 });
        let mut row = Deliveries::default();
        assert!(row.push(&delivery));
        for other in [&encoded(Receipt::Missed { through: 1 }), &delivery[..3], &delivery.repeat(2)] {
            assert!(!row.push(other));
        }
        assert!(row.push(&delivery));
        assert_eq!((row.count(), row.encoded()), (2, &delivery.repeat(2)[..]));
    }

    #[test]
    fn a_tally_shows_any_one_bit_by_which_an_earlier_send_differed() {
        let tally = |send| {
            let mut tally = Tally::default();
            [[4, 3, 2, 1], send, [5, 6, 7, 8]].into_iter().for_each(|words| tally.add(words));
            tally
        };
        let first_time = [1, 0, 99, 4096];
        for (word, bit) in (0..4).flat_map(|word| (0..64).map(move |bit| (word, bit))) {
            let mut replayed = first_time;
            replayed[word] ^= 1 << bit;
            assert_ne!(tally(replayed), tally(first_time), "bit {bit} of word {word}");
        }
    }
}
