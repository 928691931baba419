//! The connections that transfers are using, so that those with a lost machine can be ended at once.
//!
//! Such a transfer would otherwise keep its thread, its buffers and a partial file until its patience ran out.

use regrow_protocol::MachineId;
use regrow_transport::Connection;
use rustix::net::{Shutdown, shutdown};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, Weak};

#[derive(Default)]
pub struct Calls {
    open: Mutex<Vec<(MachineId, Weak<OwnedFd>)>>,
    /// How many calls that this vault made have been answered.
    pub answered: AtomicU64,
}

impl Calls {
    /// The connection is listed for as long as the result is kept. With no descriptor to spare, it is not.
    pub fn list(&self, connection: &Connection) -> Option<Arc<OwnedFd>> {
        let socket = Arc::new(connection.as_fd().try_clone_to_owned().ok()?);
        let mut calls = self.open.lock().unwrap();
        calls.retain(|(_, socket)| socket.strong_count() > 0);
        calls.push((connection.peer(), Arc::downgrade(&socket)));
        Some(socket)
    }

    pub fn hang_up(&self, on: impl Fn(MachineId) -> bool) {
        let mut calls = self.open.lock().unwrap();
        for socket in calls.extract_if(.., |(peer, _)| on(*peer)).filter_map(|(_, socket)| socket.upgrade()) {
            // It fails only if the connection has ended already.
            let _ = shutdown(&socket, Shutdown::Both);
        }
    }
}
