//! What a daemon needs of the network that carries payloads and receipts.
//!
//! The shape is that of a fabric interface: a send is posted as a gather list, its memory is lent until the send is
//! complete, and whatever else happens is read from a queue of completions. A [`Mesh`] does this over TCP.

use crate::{Connection, Failure, Mesh};
use mio::event::Event;
use regrow_protocol::MachineId;
use std::net::SocketAddr;
use std::time::Instant;

/// A shorter part is copied, since a loan costs an allocation and an entry in the gather list.
const SHORTEST_LOAN: usize = 8 << 10;

/// Bytes that are sent from where they lie. The network drops this when it has finished with them, which is the
/// completion of the send: it says that the memory may be used again, and not that the bytes have arrived.
pub type Loan = Box<dyn AsRef<[u8]> + Send + Sync>;

/// A frame that is being put together.
pub struct Frame<'a> {
    /// The parts that are copied. It may hold earlier frames, so it is only appended to.
    pub bytes: &'a mut Vec<u8>,
    /// The parts that are lent, each with the offset in `bytes` that it precedes. `None` if all must be copied.
    pub loans: Option<&'a mut Vec<(usize, Loan)>>,
}

impl Frame<'_> {
    /// Appends `part`, by reference if that is possible and worth while.
    pub fn gather(&mut self, part: impl AsRef<[u8]> + Send + Sync + 'static) {
        match &mut self.loans {
            Some(loans) if part.as_ref().len() >= SHORTEST_LOAN => {
                loans.push((self.bytes.len(), Box::new(part)))
            }
            _ => self.bytes.extend_from_slice(part.as_ref()),
        }
    }
}

/// How soon a frame has to leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    Prompt,
    /// It may linger until a prompt frame goes to the same peer.
    Lingering,
}

pub enum Completion<'a> {
    Received { from: MachineId, frame: &'a [u8] },
    Failed(Failure),
}

/// No method blocks. Frames between two machines arrive once and in order, unless a send was refused or there was
/// a [`Failure`].
pub trait DataNetwork {
    /// Posts the frame that `fill` makes, and connects to `address` if need be. Gives false, without calling `fill`,
    /// if too much is queued already, or if there is neither a connection nor an address.
    fn post(
        &mut self,
        to: MachineId,
        address: Option<SocketAddr>,
        haste: Haste,
        fill: &mut dyn FnMut(&mut Frame),
    ) -> bool;

    /// Starts sending the frames that were posted with this much haste, or more.
    fn submit(&mut self, haste: Haste);

    fn has_lingering(&self) -> bool;

    /// The bytes that were posted for `peer`, and have not left.
    fn queued(&self, peer: MachineId) -> usize;

    /// Tries the connection to `peer` with large packets. Ask again until they have got through.
    fn proves_sound(&mut self, peer: MachineId) -> bool;

    /// Whether frames for `peer` take the link to it, so that a lane may too.
    fn is_direct(&self, _peer: MachineId) -> bool {
        true
    }

    /// Takes note of an event of the caller's poll, or gives false if it is not the network's.
    fn ready(&mut self, event: &Event) -> bool;

    /// Whether [`complete`](Self::complete) has more to do. No event will say so: do not sleep.
    fn has_completions(&self) -> bool;

    /// Hands over a bounded batch of what has happened.
    fn complete(&mut self, handle: &mut dyn FnMut(&mut dyn DataNetwork, Completion));

    /// Takes over a peer that has called, and has proved that it holds the job's key.
    fn adopt(&mut self, connection: Connection);

    /// Lets go of `peer`, and of what is queued for it. This is not a failure.
    fn forget(&mut self, peer: MachineId);

    /// Call it at least every 100 ms or so.
    fn tick(&mut self, now: Instant);
}

/// A loan ends with the next [`submit`](DataNetwork::submit) at the latest: what the socket does not take then is
/// copied. So a slow peer keeps no memory from its owner.
impl DataNetwork for Mesh {
    fn post(
        &mut self,
        to: MachineId,
        address: Option<SocketAddr>,
        haste: Haste,
        fill: &mut dyn FnMut(&mut Frame),
    ) -> bool {
        let is_connected = self.is_connected(to);
        let copy = |bytes: &mut Vec<u8>| fill(&mut Frame { bytes, loans: None });
        match (address, haste) {
            (Some(address), Haste::Lingering) => self.send_later(to, address, copy),
            (Some(address), Haste::Prompt) if !is_connected => self.send(to, address, copy),
            _ => self.gather(to, fill),
        }
    }

    fn submit(&mut self, haste: Haste) {
        match haste {
            Haste::Prompt => self.flush(),
            Haste::Lingering => self.flush_lingering(),
        }
    }

    fn has_lingering(&self) -> bool {
        Mesh::has_lingering(self)
    }

    fn queued(&self, peer: MachineId) -> usize {
        Mesh::queued(self, peer)
    }

    fn proves_sound(&mut self, peer: MachineId) -> bool {
        Mesh::proves_sound(self, peer)
    }

    fn ready(&mut self, event: &Event) -> bool {
        Mesh::ready(self, event)
    }

    fn has_completions(&self) -> bool {
        self.has_backlog() || self.has_failures()
    }

    fn complete(&mut self, handle: &mut dyn FnMut(&mut dyn DataNetwork, Completion)) {
        self.receive(|mesh, from, frame| handle(mesh, Completion::Received { from, frame }));
        self.drain_failures().for_each(|failure| handle(self, Completion::Failed(failure)));
    }

    fn adopt(&mut self, connection: Connection) {
        Mesh::adopt(self, connection);
    }

    fn forget(&mut self, peer: MachineId) {
        Mesh::forget(self, peer);
    }

    fn tick(&mut self, now: Instant) {
        Mesh::tick(self, now);
    }
}
