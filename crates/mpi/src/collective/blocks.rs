//! A buffer that has one block for each peer.

use crate::abi::{Buffer, Handles, Ints};
use crate::constants::{BYTE, ERR_COUNT};
use crate::datatype::{Data, Datatype};
use crate::error::{Result, natural};
use crate::handle::Handle;

/// The arguments that describe such a buffer. They are checked only on a rank where they matter.
#[derive(PartialEq)]
pub enum Described {
    Even(Buffer, i64, Handle<Datatype>),
    /// Counts, and displacements in extents.
    Varied(Buffer, Ints, Ints, Handle<Datatype>),
    /// Counts, and displacements in bytes.
    Typed(Buffer, Ints, Ints, Handles<Datatype>),
}

#[derive(Clone)]
pub enum Blocks {
    /// The first of equal blocks that follow one another.
    Even(Data),
    Listed(Vec<Data>),
}

impl Described {
    pub fn is_in_place(&self) -> bool {
        let (Self::Even(buffer, ..) | Self::Varied(buffer, ..) | Self::Typed(buffer, ..)) = self;
        buffer.is_in_place()
    }

    pub fn check(&self, peers: usize) -> Result<Blocks> {
        let listed = |block: &dyn Fn(usize) -> Result<Data>| (0..peers).map(block).collect::<Result<_>>();
        match self {
            Self::Even(buffer, count, datatype) => Data::new(*buffer, *count, *datatype).map(Blocks::Even),
            Self::Varied(buffer, counts, places, datatype) => {
                let datatype = Datatype::committed(*datatype)?;
                let block = |peer| {
                    let start = buffer.offset(places.get(peer)?.wrapping_mul(datatype.shape.extent()));
                    Data::of(start, natural(counts.get(peer)?, ERR_COUNT, "A count")?, datatype.clone())
                };
                listed(&block).map(Blocks::Listed)
            }
            Self::Typed(buffer, counts, places, datatypes) => {
                let block = |peer| match counts.get(peer)? {
                    // Programs leave the datatype of an empty block null.
                    0 => Data::new(*buffer, 0, Handle::new(BYTE)),
                    count => Data::new(buffer.offset(places.get(peer)?), count, datatypes.get(peer)?),
                };
                listed(&block).map(Blocks::Listed)
            }
        }
    }
}

impl Blocks {
    /// Refuses a rank's `own` block if it is its place among these.
    pub fn check_apart(&self, rank: usize, own: &Data) -> Result<()> {
        // MPICH looks for the place as if blocks had no gaps, so it misses most that have.
        if rank == 0 || own.contiguous().is_some() { own.check_apart(&self.of(rank)) } else { Ok(()) }
    }

    pub fn of(&self, peer: usize) -> Data {
        match self {
            Self::Even(first) => first.items(peer * first.count(), first.count()),
            Self::Listed(blocks) => blocks[peer].clone(),
        }
    }
}
