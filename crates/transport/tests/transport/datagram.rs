use proptest::prelude::*;
use proptest::sample::Index;
use regrow_protocol::MachineId;
use regrow_transport::{Credentials, DATAGRAM_OVERHEAD, Datagrams, Key, Opened, keep_strangers_out};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const RECEIVER: MachineId = MachineId(7);

fn fresh(key: &Key, encrypt: bool) -> Datagrams {
    Datagrams::new(Credentials::fresh(key.clone(), encrypt))
}

fn receiver(key: &Key, encrypt: bool) -> Datagrams {
    Datagrams::new(Credentials { me: RECEIVER, ..Credentials::fresh(key.clone(), encrypt) })
}

fn protect(key: &Key, encrypt: bool, payload: &[u8]) -> Vec<u8> {
    fresh(key, encrypt).protect(Some(RECEIVER), ADDRESS, payload)
}

fn open(key: &Key, encrypt: bool, packet: &[u8]) -> Option<Opened> {
    receiver(key, encrypt).open(ADDRESS, packet)
}

proptest! {
    #[test]
    fn a_packet_opens_only_in_its_own_job(encrypt: bool, payload: Vec<u8>) {
        let key = Key::generate();
        let packet = protect(&key, encrypt, &payload);
        prop_assert_eq!(packet.len(), payload.len() + DATAGRAM_OVERHEAD);
        prop_assert_eq!(open(&key, encrypt, &packet), Some(Opened::Payload(payload)));
        prop_assert_eq!(open(&key, !encrypt, &packet), None);
        prop_assert_eq!(open(&Key::generate(), encrypt, &packet), None);
    }

    #[test]
    fn an_altered_or_shortened_packet_does_not_open(encrypt: bool, payload: Vec<u8>, at: Index, bit in 0..8) {
        let key = Key::generate();
        let mut packet = protect(&key, encrypt, &payload);
        prop_assert_eq!(open(&key, encrypt, &packet[..at.index(packet.len())]), None);
        *at.get_mut(&mut packet) ^= 1u8 << bit;
        prop_assert_eq!(open(&key, encrypt, &packet), None);
    }

    #[test]
    fn garbage_is_neither_a_packet_nor_a_key(encrypt: bool, garbage: Vec<u8>, text: String) {
        prop_assert_eq!(open(&Key::generate(), encrypt, &garbage), None);
        prop_assert!(Key::from_hex(&text).is_err());
    }
}

#[test]
fn only_encryption_hides_gossip() {
    let rumour = b"n04 is suspect";
    for encrypt in [false, true] {
        let packet = protect(&Key::generate(), encrypt, rumour);
        assert_eq!(packet.windows(rumour.len()).any(|window| window == rumour), !encrypt);
    }
}

#[test]
fn a_packet_opens_once_in_any_order_and_never_for_its_receivers_successor() {
    for encrypt in [false, true] {
        let key = Key::generate();
        let (mut sender, mut receiver) = (fresh(&key, encrypt), receiver(&key, encrypt));
        let packets = [0, 1, 2].map(|number| sender.protect(Some(RECEIVER), ADDRESS, &[number]));
        for number in [1, 2, 0] {
            assert_eq!(receiver.open(ADDRESS, &packets[number]), Some(Opened::Payload(vec![number as u8])));
        }
        for packet in packets {
            assert_eq!(receiver.open(ADDRESS, &packet), None);
            assert_eq!(fresh(&key, encrypt).open(ADDRESS, &packet), None);
        }
    }
}

#[test]
fn a_packet_for_any_daemon_is_taken_only_with_its_senders_help() {
    let key = Key::generate();
    let (mut sender, hello) = (fresh(&key, true), Some(Opened::Payload(b"hello".into())));
    for mut daemon in [(); 2].map(|()| fresh(&key, true)) {
        let packet = sender.protect(None, ADDRESS, b"hello");
        let Some(Opened::Reply(back)) = daemon.open(ADDRESS, &packet) else { panic!("it was not sent back") };
        let Some(Opened::Reply(again)) = sender.open(ADDRESS, &back) else { panic!("it was not sent again") };
        assert_eq!(daemon.open(ADDRESS, &again), hello);
        assert_eq!(daemon.open(ADDRESS, &sender.protect(None, ADDRESS, b"hello")), hello);
        assert_eq!((daemon.open(ADDRESS, &packet), sender.open(ADDRESS, &back)), (None, None));
    }
}

#[test]
fn a_packet_for_another_address_is_dropped_like_a_strangers() {
    let key = Key::generate();
    let [socket, other] = [(); 2].map(|()| std::net::UdpSocket::bind(crate::ANY_PORT).unwrap());
    let [address, elsewhere] = [&socket, &other].map(|it| it.local_addr().unwrap());
    keep_strangers_out(&socket, &Credentials::fresh(key.clone(), false)).unwrap();
    let [sound, astray] =
        [address, elsewhere].map(|to| fresh(&key, false).protect(Some(RECEIVER), to, b"hello"));
    for packet in [&[][..], &sound[..7], &astray, &sound] {
        other.send_to(packet, address).unwrap();
    }
    let mut packet = [0; 100];
    let length = socket.recv(&mut packet).unwrap();
    assert_eq!(packet[..length], sound);
    assert_eq!(open(&key, false, &sound), Some(Opened::Payload(b"hello".into())));
}
