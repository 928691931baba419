//! Every decoder, as a function that takes any bytes and must not panic, hang or run out of memory.
//!
//! The tests feed each one random and mutated input. `scripts/fuzz` feeds it from libFuzzer. Decoders
//! that are private have their function in their own crate, behind its `fuzz` feature.
//!
//! A stranger reaches only `handshake` and `datagram`, and one who can alter traffic also `frames`, `lane_frames` and `logger_lane`.
//! A rank's own program reaches `link`, `lane_memory`, `sender_log` and `daemon`. All else comes from holders of the key.
#![forbid(unsafe_code)]

mod daemon;
mod messages;
mod rank;

use regrow_shm::lane;

pub struct Target {
    pub name: &'static str,
    pub feed: fn(&[u8]),
    /// Well-formed input, to be mutated.
    pub samples: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "handshake", feed: regrow_transport::fuzz::handshake, samples: || vec![vec![1; 100]] },
    Target { name: "datagram", feed: messages::datagram, samples: || vec![vec![1; 60]] },
    Target {
        name: "frames",
        feed: regrow_transport::fuzz::frames,
        samples: || vec![vec![3, 1, 0, 0, 0, 7, 7, 7, 7, 7]],
    },
    Target { name: "message", feed: messages::message, samples: messages::message_samples },
    Target { name: "client", feed: messages::client, samples: messages::client_samples },
    Target { name: "control", feed: regrow_control::fuzz::message, samples: || vec![vec![0; 80]] },
    Target {
        name: "raft",
        feed: regrow_control::fuzz::raft,
        samples: || vec![vec![8, 3, 16, 1, 58, 2, 8, 1]],
    },
    Target { name: "gossip", feed: regrow_control::fuzz::gossip, samples: || vec![vec![2, 0, 1, 0, 1]] },
    Target { name: "vault", feed: regrow_vault::fuzz::message, samples: || vec![vec![5, 9, 2, 7, 7]] },
    Target { name: "block", feed: regrow_vault::fuzz::block, samples: regrow_vault::fuzz::block_samples },
    Target { name: "checkpoint", feed: regrow_node::fuzz::checkpoint, samples: messages::checkpoint_samples },
    Target { name: "image", feed: regrow_snapshot::fuzz::manifest, samples: regrow_snapshot::fuzz::samples },
    Target { name: "link", feed: regrow_shm::fuzz::link, samples: messages::link_samples },
    Target { name: "lane_frames", feed: lane::fuzz::frames, samples: lane::fuzz::frame_samples },
    Target { name: "logger_lane", feed: lane::fuzz::logger_lane, samples: lane::fuzz::ask_samples },
    Target { name: "lane_memory", feed: lane::fuzz::memory, samples: || vec![vec![0xff; 8], vec![1; 24]] },
    Target {
        name: "sender_log",
        feed: regrow_node::fuzz::sender_log,
        samples: || vec![vec![1, 0, 0, 64, 1, 2, 1, 0, 9, 0]],
    },
    Target { name: "daemon", feed: daemon::feed, samples: daemon::samples },
    Target { name: "gathers", feed: daemon::feed_carried, samples: daemon::carried_samples },
    Target { name: "rank", feed: rank::feed, samples: rank::samples },
];

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a Vec accepts every write")
}

/// The values in `bytes`, up to the first that is malformed.
fn decode_all<T: serde::de::DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(value)
    })
}
