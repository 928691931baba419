//! Taking lanes from the daemon, and shipping on them.

use super::RankEnd;
use crate::carrying::marks::SharedMarks;
use crate::lane::{self, AnsweringLane, AskingLanes, Cargo, Grant, LaneMemory, OutgoingLanes, Role, Socket};
use crate::record::Record;
use crate::sync;
use regrow_protocol::lane::Clearance;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

impl RankEnd {
    /// Ships all that may leave on lanes. Call before each wait or poll.
    #[inline]
    pub fn ship(&mut self) {
        if self.header().from_daemon.lane_changes.load(Acquire) != self.lane_changes {
            self.change_lanes();
        }
        self.mind_in_wait(false);
        self.ship_cleared();
    }

    #[inline]
    pub(super) fn ship_cleared(&mut self) {
        if self.sending.is_stirred() {
            self.ship_from_log(OutgoingLanes::ship_all);
            if self.carrying.has_given_up {
                self.wake_daemon();
            }
        }
    }

    /// The rank reads its log only in here, and no page loses its memory meanwhile. See [`DaemonEnd::release`](crate::DaemonEnd::release).
    #[inline]
    pub(super) fn ship_from_log(&mut self, ship: impl FnOnce(&mut OutgoingLanes, &mut Cargo)) {
        self.header().from_rank.is_shipping.store(1, Relaxed);
        sync::fence(SeqCst);
        self.follow_releases();
        let cleared = self.cleared();
        ship(&mut self.sending, &mut Cargo { log: &self.mapping, cleared, carrying: &mut self.carrying });
        self.header().from_rank.is_shipping.store(0, Release);
    }

    #[inline]
    pub(super) fn follow_releases(&mut self) {
        let releases = self.header().from_daemon.releases.load(Relaxed);
        if std::mem::replace(&mut self.releases, releases) != releases {
            self.is_urgent |= self.sending.forget_all();
        }
    }

    /// Call before each poll. A wait does this by itself.
    #[inline]
    pub fn read_sockets(&mut self) {
        self.receiving.read_sockets();
        self.read_logger_lanes();
    }

    #[inline]
    pub(super) fn cleared(&self) -> Clearance {
        self.gate.cleared(self.cleared_by_daemon())
    }

    #[inline]
    pub(super) fn cleared_by_daemon(&self) -> Clearance {
        let [holds, forecasts] = &self.header().from_daemon.cleared;
        match self.setup.protected {
            true => Clearance { holds: holds.load(Acquire), forecasts: forecasts.load(Acquire) },
            false => Clearance { holds: u64::MAX, forecasts: u64::MAX },
        }
    }

    #[cold]
    pub(super) fn change_lanes(&mut self) {
        self.lane_changes = self.header().from_daemon.lane_changes.load(Acquire);
        loop {
            // The daemon retires a lane before it grants the one that replaces it.
            let granted = lane::receive_grant();
            self.sending.drop_retired();
            self.receiving.drop_retired();
            self.review_logger_lanes();
            let Some(granted) = granted else { return };
            if granted.and_then(|granted| self.add_lane(granted)).is_none() {
                self.tell(&Record::RefusedLane);
            }
        }
    }

    /// Call in a child of `fork`, which would otherwise keep the memory of neighbours' logs after they have died.
    pub fn close_logs_in_child(&mut self) {
        self.receiving.close_logs().for_each(drop);
        self.adapter.close_in_child();
    }

    fn descriptors(&self) -> impl Iterator<Item = &Socket> + Clone {
        let lanes = self.sending.sockets().chain(self.receiving.sockets());
        lanes.chain(self.loggers.descriptors()).chain(self.adapter.descriptors())
    }

    fn add_lane(
        &mut self,
        (Grant { role, doorbells, secrets }, memory, mut sockets): lane::Granted,
    ) -> Option<()> {
        if let Role::Marks = role {
            self.carrying.marks = SharedMarks::open(memory.as_fd(), self.setup.ranks).ok();
            return Some(());
        }
        if let Role::DatagramsTo(rank) | Role::DatagramsFrom(rank) = role {
            // The lane does without if no descriptor is free.
            let socket = Socket::install(vec![memory], &[], self.descriptors().map(Socket::number));
            match (socket.and_then(|mut it| it.pop()), role) {
                (Some(socket), Role::DatagramsTo(_)) => self.sending.add_datagrams(rank, socket),
                (Some(socket), _) => self.receiving.add_datagrams(rank, socket),
                (None, _) => {}
            }
            return Some(());
        }
        let others = self.sending.memories().chain(self.receiving.memories()).chain(self.loggers.memories());
        let memory = LaneMemory::open(memory.as_fd(), others).ok()?;
        // The daemon counts only connections. Logs have the descriptors that those leave, and datagrams the rest.
        let needed = sockets.len() + self.adapter.needs(&memory);
        while self.descriptors().count() + needed > lane::MOST_SOCKETS
            && (self.receiving.close_datagrams() || self.sending.close_datagrams())
        {}
        // A lane that loses its log is made anew.
        match (self.descriptors().count() + needed).saturating_sub(lane::MOST_SOCKETS) {
            1.. if matches!(role, Role::Receiver { is_local: true, .. }) => sockets.clear(),
            lacking => self.receiving.close_logs().take(lacking).for_each(LaneMemory::note_broken),
        }
        let taken = Vec::from_iter(self.descriptors().map(Socket::number));
        let adapter = self.adapter.open_for(&memory, taken.iter().copied());
        let mut sockets =
            Socket::install(sockets, &secrets, self.descriptors().map(Socket::number))?.into_iter();
        match role {
            Role::Sender(to) => self.sending.add(memory, &to, sockets.next(), adapter, doorbells),
            Role::Receiver { source, stream, is_local } => {
                memory.protect_outlets().ok()?;
                let (socket, log) = if is_local { (None, sockets.next()) } else { (sockets.next(), None) };
                self.receiving.add(memory, source, stream, socket, log, doorbells)
            }
            Role::Asker => self.loggers.asking = Some(Box::new(AskingLanes::new(memory, sockets, adapter)?)),
            Role::Logger => self.loggers.answering.push(AnsweringLane::new(memory, sockets.next()?)),
            Role::Marks | Role::DatagramsTo(_) | Role::DatagramsFrom(_) => unreachable!("that is no lane"),
        }
        Some(())
    }
}
