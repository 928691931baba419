//! A rank's own use of its machine's adapter.

use super::grant::Socket;
use super::memory::LaneMemory;
use super::window::Stage;
use regrow_verbs::{Adapter, Failure};
use std::os::fd::RawFd;

/// How many of [`fd::LANES`](crate::fd::LANES) it takes.
pub const ADAPTER_DESCRIPTORS: usize = 2;

/// It is opened for the first lane that is offered a window, and a failure is tried again for the next.
#[derive(Default)]
pub struct OwnAdapter(Option<(Adapter, Vec<Socket>)>);

impl OwnAdapter {
    pub fn descriptors(&self) -> impl Iterator<Item = &Socket> + Clone {
        self.0.iter().flat_map(|(_, descriptors)| descriptors)
    }

    /// How many more descriptors it needs for this lane.
    pub fn needs(&self, memory: &LaneMemory) -> usize {
        if self.0.is_none() && memory.window(0).stage().is_some() { ADAPTER_DESCRIPTORS } else { 0 }
    }

    /// `None` if the lane is offered no window.
    pub fn open_for(
        &mut self,
        memory: &LaneMemory,
        taken: impl Iterator<Item = RawFd> + Clone,
    ) -> Option<Result<Adapter, Failure>> {
        let Stage::Offered(port) = memory.window(0).stage()? else { return None };
        if let Some((adapter, _)) = &self.0 {
            return Some(Ok(adapter.clone()));
        }
        let mut descriptors = Vec::new();
        let opened = Adapter::open(&port).and_then(|adapter| {
            adapter.renumber(|first| {
                descriptors = Socket::install(first.into(), &[], taken)?;
                Some([0, 1].map(|it| descriptors[it].number()))
            })
        });
        self.0 = opened.clone().ok().map(|adapter| (adapter, descriptors));
        Some(opened)
    }

    /// Call in a child of `fork`, which would otherwise keep the rank's queue pairs alive.
    pub fn close_in_child(&mut self) {
        regrow_verbs::annex::forget();
        self.0 = None;
    }

    /// Call before any lane is discarded.
    pub fn discard_after_restore(self) {
        regrow_verbs::annex::forget();
        std::mem::forget(self.0);
    }
}
