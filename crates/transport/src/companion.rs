//! A UDP socket between the same two addresses as a connection. Its user protects what it carries.

use crate::Connection;
use crate::socket::set_option;
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

/// The kernel doubles this, and lowers it to a limit that is 208 KiB by default.
const BUFFER: usize = 256 << 10;

pub struct Companion(Socket);

impl Companion {
    /// On a port of the kernel's choice. It fails before Linux 5.0.
    pub fn bind(connection: &Connection) -> io::Result<Companion> {
        let mut address = connection.stream.local_addr()?;
        address.set_port(0);
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(BUFFER)?;
        // A long write passes through both kernels in one piece, and through the network in packets no larger than the connection's.
        let packet = SockRef::from(connection).tcp_mss()?.min(u16::MAX.into());
        set_option(&socket, libc::SOL_UDP, libc::UDP_SEGMENT, packet as libc::c_int)?;
        set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1)?;
        socket.bind(&address.into())?;
        Ok(Companion(socket))
    }

    pub fn port(&self) -> Option<u16> {
        self.0.local_addr().ok()?.as_socket().as_ref().map(SocketAddr::port)
    }

    /// From now on it writes to the peer's companion, and reads only from that.
    pub fn join(self, connection: &Connection, port: u16) -> io::Result<Companion> {
        let mut address = connection.stream.peer_addr()?;
        address.set_port(port);
        self.0.connect(&address.into()).map(|()| self)
    }
}

impl AsFd for Companion {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
