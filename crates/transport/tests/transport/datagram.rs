use proptest::prelude::*;
use proptest::sample::Index;
use regrow_transport::{Credentials, DATAGRAM_OVERHEAD, Key, open, protect};

proptest! {
    #[test]
    fn a_packet_opens_only_in_its_own_job(encrypt: bool, payload: Vec<u8>) {
        let key = Key::generate();
        let packet = protect(&Credentials::fresh(key.clone(), encrypt), &payload);
        prop_assert_eq!(packet.len(), payload.len() + DATAGRAM_OVERHEAD);
        prop_assert_eq!(open(&Credentials::fresh(key.clone(), encrypt), &packet), Some(payload));
        prop_assert_eq!(open(&Credentials::fresh(key, !encrypt), &packet), None);
        prop_assert_eq!(open(&Credentials::fresh(Key::generate(), encrypt), &packet), None);
    }

    #[test]
    fn an_altered_or_shortened_packet_does_not_open(encrypt: bool, payload: Vec<u8>, at: Index, bit in 0..8) {
        let credentials = Credentials::fresh(Key::generate(), encrypt);
        let mut packet = protect(&credentials, &payload);
        prop_assert_eq!(open(&credentials, &packet[..at.index(packet.len())]), None);
        *at.get_mut(&mut packet) ^= 1u8 << bit;
        prop_assert_eq!(open(&credentials, &packet), None);
    }

    #[test]
    fn garbage_is_neither_a_packet_nor_a_key(encrypt: bool, garbage: Vec<u8>, text: String) {
        prop_assert_eq!(open(&Credentials::fresh(Key::generate(), encrypt), &garbage), None);
        prop_assert!(Key::from_hex(&text).is_err());
    }
}

#[test]
fn only_encryption_hides_gossip() {
    let rumour = b"n04 is suspect";
    for encrypt in [false, true] {
        let packet = protect(&Credentials::fresh(Key::generate(), encrypt), rumour);
        assert_eq!(packet.windows(rumour.len()).any(|window| window == rumour), !encrypt);
    }
}

#[test]
fn a_packet_for_another_address_is_dropped_like_a_strangers() {
    use regrow_transport::{keep_strangers_out, protect_for};
    let credentials = Credentials::fresh(Key::generate(), false);
    let [socket, other] = [(); 2].map(|()| std::net::UdpSocket::bind(crate::ANY_PORT).unwrap());
    let [address, elsewhere] = [&socket, &other].map(|it| it.local_addr().unwrap());
    keep_strangers_out(&socket, &credentials).unwrap();
    let sound = protect_for(address, &credentials, b"hello");
    for packet in [&[][..], &sound[..7], &protect_for(elsewhere, &credentials, b"hello"), &sound] {
        other.send_to(packet, address).unwrap();
    }
    let mut packet = [0; 100];
    let length = socket.recv(&mut packet).unwrap();
    assert_eq!(packet[..length], sound);
    assert_eq!(open(&credentials, &sound).unwrap(), b"hello");
}
