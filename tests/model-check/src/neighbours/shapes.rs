//! The jobs that are checked.

use super::Shape;

const PLAIN: Shape = Shape {
    k: 3,
    racks: &[0, 1, 2],
    homes: &[0, 1, 2],
    streams: &[(0, 1), (1, 2), (2, 0)],
    steps: 1,
    spreads: false,
    losses: 2,
    crashes: 1,
    drains: 0,
    archives: 0,
    may_halt: false,
    bug: None,
};

/// Three machines in a ring, one way.
pub const RING: Shape = PLAIN;
pub const RING_BEYOND_THE_PROMISE: Shape = Shape { k: 2, losses: 3, crashes: 0, may_halt: true, ..PLAIN };
pub const CHAIN: Shape = Shape {
    racks: &[0, 1, 2, 3],
    homes: &[0, 1, 2, 3],
    streams: &[(0, 1), (1, 2), (2, 3)],
    k: 2,
    losses: 1,
    ..PLAIN
};
/// Three of the chain share a rack.
pub const RACK: Shape = Shape { racks: &[0, 0, 0, 1], losses: 3, crashes: 0, ..CHAIN };
/// The chain goes back and forth between two machines, and their ranks are spread over the others.
pub const ZIGZAG: Shape =
    Shape { racks: &[0, 1, 2], homes: &[0, 1, 0, 1], spreads: true, crashes: 0, ..CHAIN };
pub const PAIR: Shape =
    Shape { k: 2, homes: &[0, 1], streams: &[(0, 1), (1, 0)], steps: 2, losses: 1, spreads: true, ..PLAIN };
pub const DRAINED_AND_ARCHIVED: Shape = Shape { drains: 1, archives: 1, crashes: 0, ..PAIR };

const ROUGH: Shape =
    Shape { steps: 4, spreads: true, losses: 12, crashes: 6, drains: 2, archives: 1, ..PLAIN };
const RING_OF_EIGHT: &[(u32, u32)] = &[(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 7), (7, 0)];

/// These are too large for a search, and are walked.
pub const WALKED: [(&str, Shape); 4] = [
    (
        "eight ranks on eight machines",
        Shape {
            k: 4,
            racks: &[0, 1, 2, 3, 4, 5, 6, 7],
            homes: &[0, 1, 2, 3, 4, 5, 6, 7],
            streams: RING_OF_EIGHT,
            ..ROUGH
        },
    ),
    (
        "eight ranks dealt over three machines",
        Shape { racks: &[0, 1, 2, 3], homes: &[0, 1, 0, 1, 2, 1, 2, 0], streams: RING_OF_EIGHT, ..ROUGH },
    ),
    (
        "eight ranks in three racks",
        Shape {
            k: 2,
            racks: &[0, 0, 0, 0, 1, 1, 2],
            homes: &[0, 1, 2, 3, 0, 4, 5, 6],
            streams: RING_OF_EIGHT,
            ..ROUGH
        },
    ),
    (
        "a ring of four, both ways",
        Shape {
            racks: &[0, 1, 2, 3],
            homes: &[0, 1, 2, 3],
            streams: &[(0, 1), (1, 0), (1, 2), (2, 1), (2, 3), (3, 2), (3, 0), (0, 3)],
            ..ROUGH
        },
    ),
];

/// These take from seconds to minutes.
pub const LARGE: [(&str, Shape); 4] = [
    ("a ring of three, over two steps", Shape { steps: 2, crashes: 0, ..RING }),
    ("a chain of four, with k = 3", Shape { k: 3, losses: 3, ..CHAIN }),
    ("a rack, with a crash", Shape { crashes: 1, ..RACK }),
    ("a zigzag, with k = 3", Shape { k: 3, losses: 2, crashes: 1, spreads: false, ..ZIGZAG }),
];
