//! The socket on which a rank sleeps. Any process of its job on that machine can wake it, with no descriptor of its own.
//!
//! Its name is abstract, so every user of the machine can see it and send to it. A stranger could keep the rank awake, or
//! pass it a descriptor whose closing never ends. So the kernel drops each datagram that does not begin with a secret.

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, SOL_SOCKET, sock_filter, sock_fprog};
use rustix::net::{AddressFamily, SendFlags, SocketAddrUnix, SocketFlags, SocketType};
use rustix::rand::{GetRandomFlags, getrandom};
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};

/// All that it takes to wake a rank.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Address {
    name: Vec<u8>,
    secret: u64,
}

pub fn create() -> io::Result<OwnedFd> {
    let socket =
        rustix::net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    let mut secret = [0; 8];
    getrandom(&mut secret, GetRandomFlags::empty())?;
    let mut filter = filter(u64::from_be_bytes(secret));
    let program = sock_fprog { len: filter.len() as _, filter: filter.as_mut_ptr() };
    let (option, size) = ((&raw const program).cast(), size_of_val(&program) as _);
    // SAFETY: the program and its instructions outlive the call.
    if unsafe { libc::setsockopt(socket.as_raw_fd(), SOL_SOCKET, libc::SO_ATTACH_FILTER, option, size) } != 0
    {
        return Err(io::Error::last_os_error());
    }
    rustix::net::bind(&socket, &SocketAddrUnix::new_unnamed())?;
    Ok(socket)
}

/// Classic BPF, which needs no privilege. A load beyond the end of a datagram drops it.
fn filter(secret: u64) -> [sock_filter; 6] {
    let step = |code: u32, k, skipped_if_not| sock_filter { code: code as u16, jt: 0, jf: skipped_if_not, k };
    let (load, compare, keep) = (BPF_LD | BPF_W | BPF_ABS, BPF_JMP | BPF_JEQ | BPF_K, BPF_RET | BPF_K);
    [
        step(load, 0, 0),
        step(compare, (secret >> 32) as u32, 3),
        step(load, 4, 0),
        step(compare, secret as u32, 1),
        step(keep, u32::MAX, 0),
        step(keep, 0, 0),
    ]
}

impl Address {
    pub fn of(socket: BorrowedFd) -> io::Result<Address> {
        let mut filter = filter(0);
        let (option, mut len) = (filter.as_mut_ptr().cast(), filter.len() as _);
        // SAFETY: this option counts its length in instructions, and there is room for that many.
        if unsafe { libc::getsockopt(socket.as_raw_fd(), SOL_SOCKET, libc::SO_GET_FILTER, option, &mut len) }
            != 0
        {
            return Err(io::Error::last_os_error());
        }
        let address = SocketAddrUnix::try_from(rustix::net::getsockname(socket)?)?;
        let name = address.abstract_name().unwrap_or_default().to_vec();
        Ok(Address { name, secret: u64::from(filter[1].k) << 32 | u64::from(filter[3].k) })
    }

    /// For shared memory. The kernel's names are five hexadecimal digits.
    pub(crate) fn to_words(&self) -> [u64; 2] {
        [self.name.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)), self.secret]
    }

    pub(crate) fn from_words([name, secret]: [u64; 2]) -> Address {
        Address { name: name.to_be_bytes().into_iter().skip_while(|&byte| byte == 0).collect(), secret }
    }

    /// `through` is any socket for datagrams. A full queue wakes its rank as well as another datagram would.
    pub(crate) fn wake(&self, through: BorrowedFd) {
        if let Ok(address) = SocketAddrUnix::new_abstract_name(&self.name) {
            let _ = rustix::net::sendto(through, &self.secret.to_be_bytes(), SendFlags::DONTWAIT, &address);
        }
    }
}

/// Wakes the rank whose socket this is. Unread datagrams count against their sender, so a pile of its own would keep
/// it from waking its neighbours.
pub fn wake_owner(socket: BorrowedFd) {
    if rustix::io::ioctl_fionread(socket) == Ok(0)
        && let Ok(address) = Address::of(socket)
    {
        address.wake(socket);
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;
    use rustix::net::RecvFlags;
    use std::os::fd::AsFd;

    fn is_woken(socket: &OwnedFd) -> bool {
        rustix::net::recv(socket, &mut [0; 1], RecvFlags::DONTWAIT).is_ok()
    }

    #[test]
    fn only_one_who_knows_the_secret_can_wake_a_rank() {
        let (rank, other) = (create().unwrap(), create().unwrap());
        let address = Address::of(rank.as_fd()).unwrap();
        let name = SocketAddrUnix::new_abstract_name(&address.name).unwrap();
        for len in 0..8 {
            rustix::net::sendto(&other, &address.secret.to_be_bytes()[..len], SendFlags::DONTWAIT, &name)
                .unwrap();
        }
        (0..64).for_each(|bit| {
            Address { secret: address.secret ^ 1 << bit, ..address.clone() }.wake(other.as_fd())
        });
        assert!(!is_woken(&rank));
        address.wake(other.as_fd());
        assert!(is_woken(&rank));
    }

    #[test]
    fn a_rank_that_its_own_threads_keep_waking_can_still_wake_a_neighbour() {
        let (rank, neighbour) = (create().unwrap(), create().unwrap());
        (0..10_000).for_each(|_| wake_owner(rank.as_fd()));
        Address::of(neighbour.as_fd()).unwrap().wake(rank.as_fd());
        assert!(is_woken(&neighbour) && is_woken(&rank));
    }
}
