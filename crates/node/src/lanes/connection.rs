//! What joins the two machines of a lane: an authenticated connection, and a tunnel beside it if the job uses a fabric.
//!
//! The ranks get the tunnel if there is one. The connection then carries only the handshake, and the news of the lane's end.

use super::handshake::exchange;
use regrow_fabric::{Offer, Proxy, Settings, Supervisor};
use regrow_job::{Description, Fabric};
use regrow_shm::lane::Tunnel;
use regrow_transport::Connection;
use std::io;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A lane that should have had a tunnel uses TCP for this long. Its successor tries again.
const DETOUR: Duration = Duration::from_secs(60);

/// How this daemon makes the connections of lanes.
#[derive(Clone)]
pub enum Medium {
    Tcp,
    /// `None` on a machine that could not open it.
    Fabric(Option<Supervisor>),
}

pub struct LaneConnection {
    pub tcp: Connection,
    tunnel: Option<OpenTunnel>,
    expiry: Option<Instant>,
}

struct OpenTunnel {
    memory: Tunnel,
    file: OwnedFd,
    proxy: Arc<Proxy>,
}

impl Drop for OpenTunnel {
    fn drop(&mut self) {
        self.memory.close();
    }
}

impl Medium {
    pub fn open(job: &Description, address: IpAddr, _: &crate::blocking::Blocking) -> io::Result<Medium> {
        let start = || Supervisor::start(Settings::new(address, &job.environment));
        let warn = |cause: &_| {
            tracing::warn!("libfabric cannot be opened, so this machine's lanes use TCP: {cause}")
        };
        Ok(match job.fabric {
            Fabric::Tcp => Medium::Tcp,
            Fabric::Ofi => Medium::Fabric(Some(start()?)),
            Fabric::Auto => Medium::Fabric(start().inspect_err(warn).ok()),
        })
    }

    /// How many of the daemon's descriptors one connection may take.
    pub fn descriptors(&self) -> usize {
        1 + usize::from(matches!(self, Medium::Fabric(Some(_))))
    }

    /// Both daemons do this first, on workers. They get a tunnel only if each proxy has heard the other.
    pub fn agree(&self, mut tcp: Connection) -> io::Result<LaneConnection> {
        let Medium::Fabric(supervisor) = self else {
            return Ok(LaneConnection { tcp, tunnel: None, expiry: None });
        };
        let proxy = supervisor.as_ref().and_then(Supervisor::proxy);
        let own = proxy.as_ref().map(|proxy| proxy.offer()).transpose()?;
        let (mut tunnel, mut is_detour) = (None, supervisor.is_some() && proxy.is_none());
        if let (Some(peer), Some(proxy), Some(own)) = (exchange::<Option<Offer>>(&mut tcp, &own)?, proxy, own)
        {
            let there = tcp.peer();
            let warn =
                |cause: &_| tracing::warn!("a lane with {there:?} uses TCP, and not the fabric: {cause}");
            let joined = proxy.join(&own, peer).inspect_err(warn).ok();
            let joined = joined.map(|(memory, file)| OpenTunnel { memory, file, proxy });
            let has_peer_joined: bool = exchange(&mut tcp, &joined.is_some())?;
            tunnel = joined.filter(|_| has_peer_joined);
            is_detour = tunnel.is_none();
        }
        Ok(LaneConnection { tcp, tunnel, expiry: is_detour.then(|| Instant::now() + DETOUR) })
    }
}

impl LaneConnection {
    pub fn is_tunnel(&self) -> bool {
        self.tunnel.is_some()
    }

    /// What the ranks are granted.
    pub fn file(&self) -> BorrowedFd<'_> {
        self.tunnel.as_ref().map_or(self.tcp.as_fd(), |tunnel| tunnel.file.as_fd())
    }

    /// For a reason that does not show on the TCP connection.
    pub fn is_over(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|it| it.memory.is_closed() || it.proxy.has_ended())
            || self.expiry.is_some_and(|expiry| Instant::now() >= expiry)
    }
}
