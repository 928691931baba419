//! TCP sockets with the options that each channel needs. All are non-blocking and close-on-exec.

use crate::{Channel, Error};
use mio::net::{TcpListener, TcpStream};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::SendFlags;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use std::io::{self, IoSlice, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 4096;

/// For how many seconds the kernel keeps a connection that has said nothing out of our sight.
const DEFER_ACCEPT: libc::c_int = 10;

/// Differentiated-services class CS1, which switches treat as background traffic.
const BACKGROUND: u32 = 0x20;

/// `TC_PRIO_BULK`. Linux's own queues go by this, and make nothing of CS1.
const BULK_BAND: u32 = 2;

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    // A real peer's greeting is then there when it is accepted, so no flood can come between the
    // two. The listener's own bounds hold without it.
    let _ = set_option(&socket, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, DEFER_ACCEPT);
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Starts to connect. The first write reports how that went.
pub(crate) fn connect(
    address: SocketAddr,
    source: Option<IpAddr>,
    channel: Channel,
) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // Otherwise the port that this connection happens to get could not be listened on meanwhile.
    socket.set_reuse_address(true)?;
    if let Some(source) = source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
        // Lets connections to different peers share a port, as they do when unbound.
        let _ = set_option(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, 1);
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    tune(&socket, channel)?;
    // BBR spaces packets out with timers, to spare a link's queue. Within one computer that only costs CPU time, and a socket that has once
    // had BBR goes on doing it. Every kernel has Reno, and lets any user choose it unless told otherwise. A refusal harms nothing.
    if channel == Channel::Bulk && address.ip().is_loopback() {
        let _ = socket.set_tcp_congestion(b"reno");
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        // Calling a dead local port can draw that same port, and TCP would join the socket to itself.
        _ if socket.local_addr()?.as_socket() == Some(address) => {
            Err(io::ErrorKind::ConnectionRefused.into())
        }
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// Left alone, TCP retries a cut link at ever longer intervals, and would sit out minutes after
/// it had healed. Giving up early and dialling again is quicker.
pub(crate) fn tune(socket: &impl AsFd, channel: Channel) -> io::Result<()> {
    // This also limits how long a peer may leave its window shut, as a slow disk or reader does.
    let patience = Duration::from_secs(match channel {
        Channel::Data | Channel::Control | Channel::Lane => 6,
        Channel::Client => 15,
        Channel::Bulk | Channel::Bundle => 60,
    });
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(patience))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(patience / 3).with_interval(patience / 6))?;
    if channel == Channel::Bulk {
        // Only a hint, and one of the two does not apply to this address family.
        let _ = socket.set_tos_v4(BACKGROUND);
        let _ = socket.set_tclass_v6(BACKGROUND);
        let _ = socket.set_priority(BULK_BAND);
    }
    Ok(())
}

/// Blocks until `socket` may be ready.
pub(crate) fn wait(socket: &impl AsFd, flags: PollFlags, deadline: Option<Instant>) -> Result<(), Error> {
    let left = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    let timeout = left.and_then(|left| Timespec::try_from(left).ok());
    match poll(&mut [PollFd::new(socket, flags)], timeout.as_ref()) {
        Ok(0) => Err(Error::TimedOut),
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(()),
        Err(errno) => Err(Error::Io(errno.into())),
    }
}

/// The bytes that a read or write moved, or `None` if it would have blocked.
pub(crate) fn moved(result: io::Result<usize>) -> Result<Option<usize>, Error> {
    match result {
        Ok(0) => Err(Error::Closed),
        Ok(count) => Ok(Some(count)),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(error.into()),
    }
}

pub(crate) fn set_option(
    socket: &Socket,
    level: libc::c_int,
    name: libc::c_int,
    value: libc::c_int,
) -> io::Result<()> {
    let size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the pointer is to `size` bytes that outlive the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// How much of what was written the peer's kernel has not acknowledged. That is still known after a reset.
pub(crate) fn unacknowledged(socket: &TcpStream) -> u64 {
    let mut count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut count) };
    count as u64
}

/// Drops each datagram that does not begin with `prefix`, before it is queued. This is classic BPF, which needs no privilege.
pub(crate) fn require_prefix(socket: &std::net::UdpSocket, prefix: [u8; 8]) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
    const UDP_HEADER: u32 = 8;
    let step =
        |code: u32, k, skipped_if_not| libc::sock_filter { code: code as u16, jt: 0, jf: skipped_if_not, k };
    let (load, compare, keep) = (BPF_LD | BPF_W | BPF_ABS, BPF_JMP | BPF_JEQ | BPF_K, BPF_RET | BPF_K);
    let prefix = u64::from_be_bytes(prefix);
    let mut filter = [
        step(load, UDP_HEADER, 0),
        step(compare, (prefix >> 32) as u32, 3),
        step(load, UDP_HEADER + 4, 0),
        step(compare, prefix as u32, 1),
        step(keep, u32::MAX, 0),
        step(keep, 0, 0),
    ];
    let program = libc::sock_fprog { len: filter.len() as _, filter: filter.as_mut_ptr() };
    let (option, size) = ((&raw const program).cast(), size_of_val(&program) as _);
    // SAFETY: the descriptor is open, and the program and its instructions outlive the call.
    match unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, option, size)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Writes with these flags, and raises no signal if the peer has gone.
pub(crate) struct Sink<'a>(pub &'a TcpStream, pub SendFlags);

impl Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self.0, bytes, self.1 | SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(self.0, parts, &mut Default::default(), self.1 | SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
