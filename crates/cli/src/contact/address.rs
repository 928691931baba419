//! Choosing and checking the addresses at which daemons listen.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::ops::RangeInclusive;

/// A port that the kernel will not give to an outgoing connection, which could otherwise take it
/// while its daemon is starting or restarting.
pub fn port(random: u64) -> u16 {
    let setting = regrow_nfs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let bounds: Vec<u16> = setting.split_whitespace().filter_map(|word| word.parse().ok()).collect();
    port_outside(if let [low, high] = bounds[..] { low..=high } else { 32768..=60999 }, random)
}

fn port_outside(ephemeral: RangeInclusive<u16>, random: u64) -> u16 {
    // Other machines probably have Linux's default range, so ports below that come first.
    let choices = [20000..=32767, 1024..=65535].into_iter().find_map(|candidates| {
        let free: Vec<u16> = candidates.filter(|port| !ephemeral.contains(port)).collect();
        (!free.is_empty()).then_some(free)
    });
    let choices = choices.unwrap_or_else(|| (20000..=32767).collect());
    choices[(random % choices.len() as u64) as usize]
}

/// The loopback address of a job's `index`th local machine. Jobs differ in `random`, and so in
/// address as well as port.
pub fn loopback(random: u64, index: u32) -> IpAddr {
    let [.., third, second] = random.to_le_bytes();
    Ipv4Addr::new(127, 1 + second % 254, third % 240 + (index / 250) as u8, 1 + (index % 250) as u8).into()
}

/// Splits `host`, `host:number`, `[v6]`, `[v6]:number` or a bare IPv6 address.
pub fn split(text: &str) -> (&str, Option<&str>) {
    let (host, number) = match text.rsplit_once(':') {
        Some((host, number)) if !host.contains(':') || host.ends_with(']') => (host, Some(number)),
        _ => (text, None),
    };
    (host.strip_prefix('[').and_then(|host| host.strip_suffix(']')).unwrap_or(host), number)
}

pub fn resolve(host: &str) -> io::Result<IpAddr> {
    let addresses = (host, 0).to_socket_addrs()?.map(|address| address.ip());
    let usable = addresses.filter(|ip| !ip.is_unspecified() && !ip.is_multicast());
    usable.min_by_key(IpAddr::is_ipv6).ok_or_else(|| io::Error::other("it names no single machine"))
}

pub fn is_local(ip: IpAddr) -> bool {
    UdpSocket::bind((ip, 0)).is_ok()
}

/// This machine's address as `peer` sees it. No packet is sent.
pub fn facing(peer: SocketAddr) -> io::Result<IpAddr> {
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0))?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}

/// Fails as a daemon would on binding `address`.
pub fn check_free(address: SocketAddr) -> io::Result<()> {
    TcpListener::bind(address)?;
    UdpSocket::bind(address).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_avoid_the_ephemeral_range() {
        for ephemeral in [32768..=60999, 1024..=65000, 25000..=65535] {
            assert!((0..20).all(|draw| !ephemeral.contains(&port_outside(ephemeral.clone(), draw * 997))));
        }
    }

    #[test]
    fn every_local_machine_has_an_address_of_its_own() {
        for random in [0, 239 << 48, u64::MAX] {
            let all: std::collections::BTreeSet<_> = (0..3000).map(|index| loopback(random, index)).collect();
            assert!(all.len() == 3000 && all.iter().all(IpAddr::is_loopback));
        }
    }

    #[test]
    fn hosts_split_from_numbers() {
        assert_eq!(split("a"), ("a", None));
        assert_eq!(split("a:4"), ("a", Some("4")));
        assert_eq!(split("::1"), ("::1", None));
        assert_eq!(split("[::1]"), ("::1", None));
        assert_eq!(split("[::1]:4"), ("::1", Some("4")));
    }
}
