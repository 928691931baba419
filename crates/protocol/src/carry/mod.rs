//! Carrying: how a send can follow an *observation* whose receipt is not saved yet.
//!
//! An observation is a reading of a clock. What a wait, a test or a probe finds is never carried. An observation's
//! receipt rides on [lanes](crate::lane) ahead of the payloads that may depend on it, from rank to rank, until it is *safe*:
//! saved, or held by k machines, which are not all in a rack or a chassis whose loss the job is to survive.
//!
//! **Whoever has a payload or a receipt also has every receipt that it depends on, unless that is safe.**
//!
//! So a survivor that depends on a receipt has it, or one of its holders is left. This module is the rank's part:
//!
//! 1. Before a payload goes every unsafe [`Entry`] that its stream has not had, whoever made it, also within a machine.
//! 2. A receiver *keeps* what is new to it, in a ring that its daemon can read, before it takes the payload. It takes
//!    nothing after a frame that is missing.
//! 3. Past the [`Bounds`], a send waits for the loggers.
//!
//! All else that leaves a rank waits until its receipts are saved and what it has kept is safe. That, gathering entries
//! for a recovery, and freeing them, is the daemon's part, in `machine`.

mod carrier;
mod entry;
mod frame;
mod table;

pub use carrier::{Carrier, Due};
pub use entry::{Entry, Malformed};
pub use frame::entries_of;

use crate::MachineId;
use crate::roster::{CHASSIS, Roster};
use serde::{Deserialize, Serialize};

/// What a send that follows an observation waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// For its daemon to save the receipt.
    Daemon,
    /// For loggers that the rank has asked by itself.
    Loggers,
    /// For nothing, within the bounds.
    #[default]
    Carry,
}

/// A short name for a machine. Two machines or two racks may share one, and then count as one, which is on the safe side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub machine: u16,
    pub rack: u32,
}

/// In the name of a machine that has joined the job, and is in no chassis with any other.
const NO_PLACE: u16 = 1 << 15;

/// In bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    /// The most of its own receipts that a rank adds to what is carried, from one send to the next.
    pub own: u64,
    /// The longest frame.
    pub frame: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    pub mode: Mode,
    /// The rank's machine.
    pub holder: Holder,
    /// k.
    pub replicas: u32,
    /// Whether the holders of a safe receipt have to span two racks.
    pub spans_racks: bool,
    /// Whether they have to lie beyond any one [presumed chassis](crate::roster::Places). Their names are then their places.
    pub spans_chassis: bool,
    pub bounds: Bounds,
}

/// What a daemon tells a rank. Both only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Safe {
    /// How far the receipts that the rank has made are saved, by the positions of an [`Entry`].
    pub saved: u64,
    /// How far the entries in its ring are safe, by the ring's positions.
    pub kept: u64,
}

impl Default for Bounds {
    fn default() -> Bounds {
        Bounds { own: 4 << 10, frame: 32 << 10 }
    }
}

impl Settings {
    /// For the ranks on the machine `me`.
    pub fn new(mode: Mode, replicas: u32, me: MachineId, roster: &Roster) -> Settings {
        let rack = roster.machines.get(&me).map_or("", |machine| &machine.rack);
        let spans_chassis = roster.places.presumes_chassis() && replicas > 1;
        let machine = match roster.places.of(me) {
            _ if !spans_chassis => me.0 as u16,
            Some(place) => place.min(u32::from(NO_PLACE) - CHASSIS) as u16,
            None => me.0 as u16 | NO_PLACE,
        };
        Settings {
            mode,
            spans_chassis,
            holder: Holder { machine, rack: crc32fast::hash(rack.as_bytes()) },
            replicas,
            spans_racks: roster.has_enough_racks(|_| true),
            bounds: Bounds::default(),
        }
    }
}
