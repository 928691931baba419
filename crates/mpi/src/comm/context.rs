//! The numbers that keep communicators' messages apart.
//!
//! ```text
//!  63               40  39                      2  1        0
//!  | its maker's rank + 1 | how many that rank made | traffic |
//! ```
//!
//! One member makes a context and tells the others. None is ever used again, so there is nothing to
//! free or to agree on, and a message that is replayed late cannot match in a newer communicator.

use crate::collective::{self, Link};
use crate::environment;
use crate::global::Global;

const TRAFFIC_BITS: u32 = 2;
const MAKER_SHIFT: u32 = 40;

static MADE: Global<u64> = Global::new(0);

/// Communicators may share one if they have no member in common, as the parts of a split do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Context(u64);

impl Context {
    pub const WORLD: Self = Self(0);
    pub const SELF: Self = Self(1 << TRAFFIC_BITS);
    /// For agreeing on the context of a communicator that has no parent.
    pub const ORPHANS: Self = Self(2 << TRAFFIC_BITS);
    /// For the messages by which a rank finds that it has heard all that it sent itself.
    pub const ECHO: Self = Self(3 << TRAFFIC_BITS);
    /// For the barrier of `MPI_Finalize`, which no collective of the program may match.
    pub const FINALIZE: Self = Self(4 << TRAFFIC_BITS);

    pub fn fresh() -> Self {
        let serial = MADE.with(|made| std::mem::replace(made, *made + 1)) << TRAFFIC_BITS;
        assert!(serial >> MAKER_SHIFT == 0, "this rank has made 2^38 communicators");
        Self((u64::from(environment::world_rank()) + 1) << MAKER_SHIFT | serial)
    }

    /// A fresh context that every member of the link gets, in both groups of an intercommunicator.
    ///
    /// It is a barrier too, as making a communicator is under MPICH. Programs order their use of files by that.
    pub async fn agree(link: Link<'_>) -> Self {
        collective::barrier(link.rooted_at(0)).await;
        let mut bytes = [0; 8];
        if link.rank() == 0 {
            let own = Self::fresh();
            bytes = if link.is_inter() { own.settle_with(link.across()).await } else { own }.to_bytes();
        }
        collective::broadcast(link, &mut bytes).await;
        Self::from_bytes(bytes)
    }

    /// Two groups' leaders each offer a fresh context, and take the lower.
    async fn settle_with(self, leader: Link<'_>) -> Self {
        let mut theirs = [0; 8];
        leader.send(0, &self.to_bytes());
        leader.receive(0, &mut theirs).await;
        self.min(Self::from_bytes(theirs))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_le_bytes(bytes))
    }

    #[inline]
    pub fn point_to_point(self) -> u64 {
        self.0
    }

    pub fn collective(self) -> u64 {
        self.0 + 1
    }

    /// For making communicators among some of the members, under a tag that the program chose.
    pub fn construction(self) -> u64 {
        self.0 + 2
    }

    /// For the operations that `MPI_Win_complete` sends.
    pub fn epochs(self) -> u64 {
        self.0 + 3
    }
}
