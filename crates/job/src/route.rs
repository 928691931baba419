//! How a frame gets between a client and a daemon that have no connection to each other.
//!
//! ```text
//! | 0xff | hops: u8 | id: u64, for each hop | the frame, as it would go directly |
//! ```
//!
//! The client chooses the route, and an answer retraces it. A relay passes a frame on unchanged and
//! remembers nothing of it. One that fails loses frames, which both ends have to allow for anyway.

use regrow_protocol::MachineId;

/// No request or reply begins with this.
const ROUTED: u8 = 0xff;

/// A frame's sender, its relays and its recipient.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route(Vec<MachineId>);

/// What to do with a frame that has come in.
#[derive(Debug, PartialEq, Eq)]
pub enum Arrival<'a> {
    /// It came by this route, and says this.
    Delivered(Route, &'a [u8]),
    Passing {
        sender: MachineId,
        next: MachineId,
    },
}

impl Route {
    pub fn new(hops: Vec<MachineId>) -> Route {
        assert!((2..=u8::MAX.into()).contains(&hops.len()), "a route has two ends, and a tree is shallow");
        Route(hops)
    }

    pub fn direct(from: MachineId, to: MachineId) -> Route {
        Route(vec![from, to])
    }

    pub fn sender(&self) -> MachineId {
        self.0[0]
    }

    pub fn first_hop(&self) -> MachineId {
        self.0[1]
    }

    pub fn relays(&self) -> &[MachineId] {
        &self.0[1..self.0.len() - 1]
    }

    pub fn is_direct(&self) -> bool {
        self.relays().is_empty()
    }

    #[must_use]
    pub fn reversed(&self) -> Route {
        Route(self.0.iter().rev().copied().collect())
    }

    /// Begins a frame for the first hop.
    pub fn encode(&self, frame: &mut Vec<u8>) {
        if !self.is_direct() {
            frame.extend([ROUTED, self.0.len() as u8]);
            frame.extend(self.0.iter().flat_map(|hop| hop.0.to_le_bytes()));
        }
    }

    /// `None` if `frame` has no business going from `peer` to `me`. So none can go round in a circle.
    pub fn follow(frame: &[u8], peer: MachineId, me: MachineId) -> Option<Arrival<'_>> {
        let [ROUTED, count, rest @ ..] = frame else {
            return Some(Arrival::Delivered(Route::direct(peer, me), frame));
        };
        let (hops, rest) = rest.split_at_checked(usize::from(*count) * size_of::<u64>())?;
        let hops: Vec<_> = hops.as_chunks().0.iter().map(|&id| MachineId(u64::from_le_bytes(id))).collect();
        let here =
            hops.iter().position(|&hop| hop == me).filter(|&here| hops[..here].last() == Some(&peer))?;
        Some(match hops.get(here + 1) {
            Some(&next) => Arrival::Passing { sender: hops[0], next },
            None => Arrival::Delivered(Route(hops), rest),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The machines that a frame comes to, and whether the last takes it.
    fn travels(hops: &[u64]) -> (Vec<u64>, bool) {
        let (route, mut frame) = (Route::new(hops.iter().map(|&id| MachineId(id)).collect()), Vec::new());
        route.encode(&mut frame);
        frame.extend(b"tide");
        let (mut peer, mut me, mut visited) = (route.sender(), route.first_hop(), Vec::new());
        loop {
            visited.push(me.0);
            match Route::follow(&frame, peer, me) {
                Some(Arrival::Passing { next, .. }) => (peer, me) = (me, next),
                arrival => return (visited, arrival == Some(Arrival::Delivered(route, b"tide"))),
            }
        }
    }

    #[test]
    fn a_frame_follows_its_route_but_not_round_a_circle() {
        assert_eq!(travels(&[1, 2]), (vec![2], true));
        assert_eq!(travels(&[1, 2, 3, 4]), (vec![2, 3, 4], true));
        assert_eq!(travels(&[1, 2, 3, 2, 3, 2, 4]), (vec![2, 3, 2], false));
    }
}
