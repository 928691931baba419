//! What the daemon's other threads tell the event loop.

use crate::archivist::Done;
use crate::blocking::Blocking;
use crate::checkpoint::Fetched;
use crate::log::LargeFile;
use regrow_protocol::machine::VaultEvent;
use regrow_protocol::{CheckpointId, MachineId};
use regrow_transport::Connection;
use regrow_vault::Event;
use std::path::Path;
use std::time::Duration;

pub enum Notice {
    Accepted(Box<Connection>),
    Vault(VaultEvent),
    /// A fetch has ended. `from` is `None` for this machine.
    Fetch {
        id: CheckpointId,
        from: Option<MachineId>,
        outcome: Result<Fetched, String>,
    },
    /// Why the store is full, or `None` if it has room again.
    Store(Option<String>),
    ViewChanged,
    Archive(Done),
    /// Something that only the event loop can do, and that takes no time.
    Errand(Errand),
}

type Errand = Box<dyn FnOnce(&mut crate::event_loop::EventLoop, regrow_protocol::Time) + Send>;

impl Notice {
    /// Runs on the vault's thread that had the event.
    pub fn of_vault(event: Event, me: MachineId, store: &Path, patience: Duration) -> Notice {
        tracing::debug!("vault: {event:?}");
        match event {
            Event::Arrived(id) => Notice::Vault(VaultEvent::Arrived(id)),
            Event::Damaged { id, reason } => {
                let (number, rank, store) = (id.checkpoint.number, id.checkpoint.rank, store.display());
                let form = if id.share.is_some() { "share" } else { "copy" };
                tracing::warn!(
                    "the {form} of checkpoint {number} of rank {rank} in {store} is lost: {reason}"
                );
                Notice::Vault(VaultEvent::Damaged(id))
            }
            Event::DepositFailed { id, to, reason } => {
                Notice::Vault(VaultEvent::DepositFailed { copy: id, to: to.unwrap_or(me), reason })
            }
            Event::FetchFailed { id, from, reason } => Notice::Fetch { id, from, outcome: Err(reason) },
            Event::Fetched { id, from, file, checksums } => {
                #[expect(clippy::disallowed_methods, reason = "this is the thread that fetched it")]
                let opened =
                    Fetched::open(LargeFile::new(file), &checksums, patience, &Blocking::outside_the_loop());
                Notice::Fetch { id, from, outcome: opened.map_err(|error| error.to_string()) }
            }
        }
    }
}
