//! Asks a machine's kernel whether anything listens at a port.

use crate::socket::set_option;
use mio::net::TcpStream;
use rustix::net::{RecvFlags, recv};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;

/// The stream becomes writable once there is an answer.
pub fn knock(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    match address {
        SocketAddr::V4(_) => set_option(&socket, libc::IPPROTO_IP, libc::IP_RECVERR, 1)?,
        SocketAddr::V6(_) => set_option(&socket, libc::IPPROTO_IPV6, libc::IPV6_RECVERR, 1)?,
    }
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

/// A kernel refuses with a reset. A firewall's ICMP message gives the same error, and is then in the socket's queue of errors.
pub fn is_port_closed(knock: &TcpStream) -> bool {
    matches!(knock.take_error(), Ok(Some(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
        && recv(knock, &mut [0; 1], RecvFlags::ERRQUEUE).is_err()
}
