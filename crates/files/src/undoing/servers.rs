//! What a server has done for the job cannot be taken back, and a resumed job would ask for it again. So a resume refuses.
//!
//! That leaves out what does no harm twice: looking up a name, asking about the queue or the job itself, and calling a
//! socket at which the job listens or nobody does.

use libc::*;
use regrow_sys::sockets::{address, destination, is_server};
use regrow_sys::{Syscall, role};
use regrow_undo::UndoRecorder;
use rustix::io::{Errno, Result};
use std::net::{IpAddr, SocketAddr};

const ENQUIRERS: [&str; 8] = ["squeue", "sinfo", "sacct", "sstat", "scontrol", "qstat", "bjobs", "regrow"];
/// NIS has no port of its own, and takes one of these.
const PORTS_OF_NIS: std::ops::Range<u16> = 512..1024;

enum Server<'call> {
    /// A path, or an abstract name after a zero.
    Local(&'call [u8]),
    Remote(SocketAddr),
}

impl Server<'_> {
    fn at(address: &[u8]) -> Option<Server<'_>> {
        let (family, rest) = address.split_first_chunk().filter(|_| is_server(address))?;
        let ip = match i32::from(sa_family_t::from_ne_bytes(*family)) {
            AF_UNIX if rest.starts_with(&[0]) => return Some(Server::Local(rest)),
            AF_UNIX => return rest.split(|&byte| byte == 0).next().map(Server::Local),
            AF_INET => IpAddr::from(*rest.get(2..)?.first_chunk::<4>()?),
            _ => IpAddr::from(*rest.get(6..)?.first_chunk::<16>()?),
        };
        Some(Server::Remote(SocketAddr::new(ip, u16::from_be_bytes(*rest.first_chunk()?))))
    }
}

/// For a call that binds or connects a socket, or that sends a datagram.
pub fn keep_for(recorder: &mut UndoRecorder, call: Syscall) -> Result<()> {
    let called = match call.number {
        SYS_bind | SYS_connect => address(call.args[1], call.args[2]).to_vec(),
        SYS_sendto if call.args[4] != 0 => address(call.args[4], call.args[5]).to_vec(),
        _ => destination(call).unwrap_or_default(),
    };
    let is_rank = role::is_rank();
    // A rank tells of a connection once that is made, and before anything has passed through it.
    let is_absent = |path: &[u8]| {
        !(is_rank && call.number == SYS_connect) && rustix::fs::stat(path).err() == Some(Errno::NOENT)
    };
    let (name, shown) = match Server::at(&called) {
        Some(Server::Local(name)) if call.number == SYS_bind => return recorder.before_serving(name),
        _ if call.number == SYS_bind => return Ok(()),
        Some(Server::Local(path)) if is_absent(path) => return Ok(()),
        Some(Server::Local(name)) => (name, String::from_utf8_lossy(name).replace('\0', "@")),
        Some(Server::Remote(it))
            if PORTS_OF_NIS.contains(&it.port()) && rustix::fs::stat(c"/var/yp/binding").is_ok() =>
        {
            return Ok(());
        }
        Some(Server::Remote(it)) => (&called[..], it.to_string()),
        None => return Ok(()),
    };
    if !is_rank && regrow_sys::process::is_command(&ENQUIRERS) {
        return Ok(());
    }
    recorder.before_asking(name, &format!("the job called the server at {shown}, and would do so again"))
}
