//! Hands one-sided messages to the library as the program waits or polls. The engine decides and records where.

use super::{Interrupted, Runtime};
use regrow_protocol::rank::{HowMany, OneSided, Query};

/// A program that has looked for one-sided messages this often, with no send or receive between, is waiting for one.
/// Fewer may be one flush for each of its windows.
const LOOKS_OF_A_WAIT: u32 = 64;
/// One that does send may be waiting all the same.
const MOST_UNRECORDED: u32 = 256;

/// Runs outside the runtime, and may send. It must not wait or poll.
pub type Server = fn(Vec<OneSided>);

pub struct Service {
    pub(super) server: Server,
    /// The program's sends and receives at its latest look, and its looks since those.
    in_a_row: (u64, u32),
    unrecorded: u32,
}

impl Default for Service {
    fn default() -> Service {
        Service { server: drop, in_a_row: (0, 0), unrecorded: 0 }
    }
}

impl Runtime {
    pub fn open_service(&mut self, origins: &mut dyn Iterator<Item = u32>, server: Server) {
        self.service.server = server;
        self.engine.open_service(origins);
    }

    pub fn close_service(&mut self, origins: &mut dyn Iterator<Item = u32>) {
        self.engine.close_service(origins);
    }

    /// A recorded miss holds the next send, so most looks leave none. But only a recorded one can end replay.
    pub fn look_for_one_sided(&mut self) -> Result<(), Interrupted> {
        let Service { in_a_row: (progress, looks), unrecorded, .. } = &mut self.service;
        let is_in_a_row = std::mem::replace(progress, self.progress) == self.progress;
        *looks = if is_in_a_row { looks.saturating_add(1) } else { 0 };
        *unrecorded += 1;
        let query = Query { requests: &[], how_many: HowMany::One, probe: None, blocking: false };
        if *looks >= LOOKS_OF_A_WAIT || *unrecorded > MOST_UNRECORDED {
            *unrecorded = 0;
            return self.ask(query).map(drop);
        }
        self.link.daemon().into_iter().for_each(|daemon| daemon.read_sockets());
        self.wait(&query, |engine, link| engine.poll_nothing(link))
    }
}
