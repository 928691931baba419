//! A rank that has moved still has its first computer's name, and may bind a socket to what that name stands for.
//! It gets the address of this computer's name instead, and reaches that socket by either.

use super::home;
use regrow_sys::masks::without_signals;
use regrow_sys::{Returned, Syscall, borrow, failure, upcalls};
use rustix::net::SocketAddrAny;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Each address that the program has bound, and the one that it has got.
static BOUND: Mutex<Vec<[SocketAddr; 2]>> = Mutex::new(Vec::new());
static HAS_BOUND: AtomicBool = AtomicBool::new(false);

/// Comes after `bind`.
pub fn bind(call: Syscall, result: Returned) -> Returned {
    (result == failure(libc::EADDRNOTAVAIL)).then(|| bind_here(call)).flatten().unwrap_or(result)
}

#[inline(never)]
fn bind_here(call: Syscall) -> Option<Returned> {
    let (asked, (home, _), system) = (address(call, 1)?, home::get()?, rustix::system::uname());
    let here = system.nodename().to_bytes();
    (here != home.host_name && resolve(&home.host_name).contains(&asked.ip())).then_some(())?;
    let own = resolve(here).into_iter().find(|it| it.is_ipv4() == asked.is_ipv4())?;
    let socket = borrow(call.int(0));
    if let Err(errno) = rustix::net::bind(socket, &SocketAddr::new(own, asked.port())) {
        return Some(failure(errno.raw_os_error()));
    }
    let got = SocketAddr::try_from(rustix::net::getsockname(socket).ok()?).ok()?;
    let pair = [SocketAddr::new(asked.ip(), got.port()), got];
    without_signals(|| BOUND.lock().map(|mut bound| (!bound.contains(&pair)).then(|| bound.push(pair))).ok());
    HAS_BOUND.store(true, Relaxed);
    Some(0)
}

/// `connect` or `sendto`, whose address is this `argument`.
#[inline(never)]
pub fn reach(call: Syscall, argument: usize) -> Option<Returned> {
    let asked = HAS_BOUND.load(Relaxed).then(|| address(call, argument))??;
    let pair = without_signals(|| BOUND.lock().ok()?.iter().find(|pair| pair[0] == asked).copied())?;
    let got = SocketAddrAny::from(pair[1]);
    Some(upcalls::make(call.with(argument, got.as_ptr() as usize)))
}

fn address(call: Syscall, argument: usize) -> Option<SocketAddr> {
    let len = Some(call.args[argument + 1] as u32)
        .filter(|len| (16..=128).contains(len) && call.args[argument] != 0)?;
    let is_whole = match call.input::<libc::sa_family_t>(argument)?.into() {
        libc::AF_INET => true,
        libc::AF_INET6 => len as usize >= size_of::<libc::sockaddr_in6>(),
        _ => false,
    };
    // SAFETY: the kernel would read this address.
    is_whole.then(|| unsafe { SocketAddrAny::read(call.args[argument] as *const _, len) })?.try_into().ok()
}

fn resolve(name: &[u8]) -> Vec<IpAddr> {
    (&*String::from_utf8_lossy(name), 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()).collect()
}
