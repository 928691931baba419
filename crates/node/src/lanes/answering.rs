//! The logger lanes on which ranks here answer for others, and the asks that they have answered.

use super::handshake::{hang_up, reply};
use super::watch::{self, ReadWatch};
use super::windows::Windows;
use super::{Processes, announce};
use regrow_protocol::IncarnationId;
use regrow_protocol::carry::Entry;
use regrow_shm::lane::{CopiedAsks, Grant, KeptAsks, Role};
use regrow_transport::Connection;
use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

/// Sweeps free asks within a second, unless a machine is silent. Beyond this many bytes, none is answered.
const MOST_HELD: usize = 64 << 20;

struct Lane {
    from: IncarnationId,
    by: Vec<IncarnationId>,
    socket: Connection,
    kept: KeptAsks,
    reading: ReadWatch,
}

#[derive(Default)]
pub struct Answering {
    lanes: Vec<Lane>,
    /// What has been read from their rings, with who asked, and how many came before those.
    held: VecDeque<(IncarnationId, CopiedAsks)>,
    freed: u64,
    size: usize,
}

impl Answering {
    pub(super) fn descriptors(&self) -> usize {
        self.lanes.len()
    }

    /// On how many lanes this rank answers.
    pub(super) fn duty(&self, id: IncarnationId) -> usize {
        self.lanes.iter().filter(|lane| lane.by.contains(&id)).count()
    }

    pub(super) fn open(
        &mut self,
        from: IncarnationId,
        by: Vec<IncarnationId>,
        mut socket: Connection,
        processes: &mut Processes,
        windows: &mut Windows,
    ) -> io::Result<()> {
        let (memory, file) = windows.create_memory(1)?;
        let kept = KeptAsks::new(memory);
        reply(&mut socket, &from)?;
        windows.expect(&file, &socket)?;
        for process in processes.values_mut().filter(|it| by.contains(&it.incarnation_id)) {
            let grant = Grant {
                role: Role::Logger,
                doorbells: Vec::new(),
                secrets: Vec::from_iter(socket.lane_secrets()),
            };
            if process.link.grant(&grant, &[file.as_fd(), socket.as_fd()]).is_err() {
                kept.memory().note_broken();
            }
        }
        self.lanes.push(Lane { from, by, socket, kept, reading: ReadWatch::default() });
        Ok(())
    }

    /// Has the next review close one of this rank's lanes. Says whether it has any.
    pub(super) fn relieve(&self, id: IncarnationId) -> bool {
        self.lanes
            .iter()
            .rfind(|lane| lane.by.contains(&id))
            .inspect(|lane| lane.kept.memory().note_broken())
            .is_some()
    }

    /// Call at each tick. Marks the lanes that are stuck, have lost a rank, or have been closed at the other end.
    pub(super) fn look_over(&mut self, processes: &Processes) {
        for lane in &mut self.lanes {
            if lane.reading.is_stuck(lane.kept.memory())
                || !lane.by.iter().all(|&id| super::is_here(id, processes))
            {
                lane.kept.memory().note_broken();
            }
        }
        watch::break_ended(self.lanes.iter().map(|lane| (lane.kept.memory(), &lane.socket)));
    }

    /// Closes the lanes that are broken or whose askers it may not answer, and then reads every ring.
    pub fn review(&mut self, may_answer: impl Fn(IncarnationId) -> bool, processes: &mut Processes) {
        self.lanes.retain_mut(|lane| {
            let stays = !lane.kept.memory().is_broken() && may_answer(lane.from) && self.size < MOST_HELD;
            if !stays {
                lane.kept.close();
                hang_up(&lane.socket);
                announce(&lane.by, processes);
            }
            if let Some(asks) = lane.kept.read() {
                self.size += asks.size();
                self.held.push_back((lane.from, asks));
            }
            stays
        });
    }

    pub fn held(&self) -> Range<u64> {
        self.freed..self.freed + self.held.len() as u64
    }

    pub fn free(&mut self, end: u64) {
        for (_, asks) in self.held.drain(..end.saturating_sub(self.freed) as usize) {
            (self.freed, self.size) = (self.freed + 1, self.size - asks.size());
        }
    }

    /// All that is held, with who asked.
    pub fn entries(&self) -> impl Iterator<Item = (IncarnationId, Entry<'_>)> {
        self.held.iter().flat_map(|(from, asks)| asks.entries().map(|entry| (*from, entry)))
    }
}
