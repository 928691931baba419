//! The addresses that calls on sockets name.

use crate::{Syscall, borrow, buffer};
use libc::*;
use rustix::net::{AddressFamily, SocketType, sockopt};

pub fn address<'call>(start: usize, len: usize) -> &'call [u8] {
    // SAFETY: the kernel would read this address.
    unsafe { buffer(start, (len as socklen_t as usize).min(size_of::<sockaddr_storage>())) }
}

/// The address that a call which sends names, or else that to which its socket is connected.
pub fn destination(call: Syscall) -> Option<Vec<u8>> {
    is_for_datagrams(call).then_some(())?;
    let named = match call.number {
        SYS_write | SYS_writev | SYS_pwritev2 => &[][..],
        SYS_sendto => address(call.args[4], call.args[5]),
        _ => call.input::<msghdr>(1).map(|it| address(it.msg_name as usize, it.msg_namelen as usize))?,
    };
    let (mut peer, mut len) = ([0u8; size_of::<sockaddr_storage>()], size_of::<sockaddr_storage>());
    let args = [call.args[0], peer.as_mut_ptr() as usize, &raw mut len as usize, 0, 0, 0];
    Syscall { number: SYS_getpeername, args }.execute_for_regrow();
    Some(if named.is_empty() { peer.get(..len)? } else { named }.to_vec())
}

pub fn is_for_datagrams(call: Syscall) -> bool {
    let families = [AddressFamily::UNIX, AddressFamily::INET, AddressFamily::INET6];
    call.int(0) >= 0
        && sockopt::socket_type(borrow(call.int(0))) == Ok(SocketType::DGRAM)
        && sockopt::socket_domain(borrow(call.int(0))).is_ok_and(|family| families.contains(&family))
}

/// Whether an address is that of a server, other than those that the C library asks for names. It does that in whichever
/// thread first needs one, and to ask twice does no harm.
pub fn is_server(address: &[u8]) -> bool {
    const SERVICES: [&[u8]; 11] = [
        b"/var/run/nscd/",
        b"/run/nscd/",
        b"/run/systemd/",
        b"/var/lib/sss/",
        b"/var/run/nslcd/",
        b"/run/nslcd/",
        b"/var/run/samba/winbindd/",
        b"/run/samba/winbindd/",
        b"/var/run/avahi-daemon/",
        b"/run/avahi-daemon/",
        b"/dev/log",
    ];
    const SERVICE_PORTS: [u16; 5] = [0, 53, 111, 389, 636];
    let Some((family, rest)) = address.split_first_chunk() else { return false };
    match i32::from(sa_family_t::from_ne_bytes(*family)) {
        AF_UNIX => !rest.is_empty() && !SERVICES.iter().any(|service| rest.starts_with(service)),
        AF_INET | AF_INET6 => {
            rest.first_chunk().is_some_and(|&port| !SERVICE_PORTS.contains(&u16::from_be_bytes(port)))
        }
        _ => false,
    }
}
