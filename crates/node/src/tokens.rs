//! What each token of the event loop's poll stands for.

use mio::Token;
use regrow_protocol::Rank;
use std::ops::Range;

pub const WAKER: Token = Token(0);
pub const DOORBELL: Token = Token(1);
pub const TICK: Token = Token(2);
pub const PEERS: Range<usize> = 1 << 10..1 << 20;
pub const CLIENTS: Range<usize> = 1 << 20..1 << 21;
const FIRST_RANK: usize = CLIENTS.end;

/// For a rank's process and its pipes.
pub fn of_rank(rank: Rank) -> Token {
    Token(FIRST_RANK + rank as usize)
}

pub fn rank_of(token: Token) -> Option<Rank> {
    token.0.checked_sub(FIRST_RANK).map(|rank| rank as Rank)
}
