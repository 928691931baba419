//! A rank's use of tunnels. It takes a system call only to wake a proxy that sleeps.

use super::{SIZE, Sleeper, TUNNEL_STEP, Tunnel};
use crate::lane::grant::Socket;
use crate::{Address, fd};
use rustix::event::{PollFd, Timespec};
use rustix::io::Errno;
use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

/// Where a rank maps its tunnels, away from the program's own mappings.
const ASIDE: usize = 0x2380 << 32;

pub struct Entrance {
    tunnel: Tunnel,
    /// Its place among the tunnel's ranks.
    rank: usize,
}

impl Entrance {
    /// The tunnel's file has that `number`.
    pub fn open(number: RawFd) -> io::Result<Entrance> {
        let slot = (number - fd::LANES.start) as usize;
        let tunnel = Tunnel::map(fd::inherited(number), ASIDE + slot * SIZE)?;
        let rank = tunnel.header().entered.0.fetch_add(1, SeqCst) as usize % tunnel.header().ranks.len();
        let entrance = Entrance { tunnel, rank };
        entrance.sleeper().set_address(&Address::of(fd::inherited(fd::WAKE))?);
        Ok(entrance)
    }

    fn sleeper(&self) -> &Sleeper {
        &self.tunnel.header().ranks[self.rank]
    }

    fn wake_proxy(&self) {
        self.tunnel.header().proxy.wake(fd::inherited(fd::WAKE));
    }

    pub fn write(&self, slices: &[IoSlice]) -> Result<usize, Errno> {
        self.tunnel.write(slices).inspect(|_| self.wake_proxy())
    }

    pub fn read(&self, into: &mut [u8]) -> Result<usize, Errno> {
        let len = self.tunnel.read(into)?;
        if self.tunnel.inward().read() % TUNNEL_STEP < len as u64 {
            self.wake_proxy();
        }
        Ok(len)
    }

    fn is_readable(&self) -> bool {
        self.tunnel.inward().written() != self.tunnel.inward().read() || self.tunnel.is_closed()
    }
}

/// Those of the sockets that a rank polls which are tunnels.
#[derive(Default)]
pub struct PolledTunnels {
    /// One entry for each socket, in the order of the poll: those of lanes for payloads, and then the others.
    entrances: [Vec<Option<Arc<Entrance>>>; 2],
    count: usize,
    /// A bit for each entry that had something at the last poll.
    ready: u64,
}

impl PolledTunnels {
    pub fn list<'a>(&mut self, are_others: bool, sockets: impl Iterator<Item = &'a Socket>) {
        self.entrances[usize::from(are_others)] = sockets.map(|it| it.entrance().cloned()).collect();
        (self.count, self.ready) = (self.all().count(), 0);
    }

    fn all(&self) -> impl Iterator<Item = &Arc<Entrance>> {
        self.entrances.iter().flatten().flatten()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Counts those of `sockets` that have something. The kernel is asked only if some are no tunnels.
    #[inline]
    pub fn poll(&mut self, sockets: &mut [PollFd]) -> Result<usize, Errno> {
        let by_kernel = if sockets.len() > self.count {
            rustix::event::poll(sockets, Some(&Timespec::default()))
        } else {
            Ok(0)
        };
        if self.is_empty() {
            return by_kernel;
        }
        let readable =
            self.entrances.iter().flatten().map(|it| it.as_ref().is_some_and(|it| it.is_readable()));
        self.ready = readable.rfold(0, |ready, bit| ready << 1 | u64::from(bit));
        by_kernel.map(|count| count + self.ready.count_ones() as usize)
    }

    /// Whether that one, tunnel or not, had something then.
    #[inline]
    pub fn was_ready(&self, sockets: &[PollFd], index: usize) -> bool {
        !sockets[index].revents().is_empty() || self.ready >> index & 1 == 1
    }

    /// A rank must not sleep then, since it is woken only for what is new.
    pub fn has_unread(&self) -> bool {
        self.all().any(|it| it.is_readable())
    }

    pub fn doze(&self) {
        self.all().for_each(|it| it.sleeper().doorbell.doze());
    }

    pub fn rise(&self) {
        self.all().for_each(|it| it.sleeper().doorbell.rise());
    }
}
