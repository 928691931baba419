//! Feeds arbitrary bytes to the decoder of what vaults say. See `regrow-garbage`.

use crate::message::decode;

pub fn message(bytes: &[u8]) {
    if let Ok(message) = decode(bytes) {
        let again = postcard::to_stdvec(&message).expect("a Vec accepts every write");
        assert_eq!(decode(&again).ok(), Some(message));
    }
}
