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
