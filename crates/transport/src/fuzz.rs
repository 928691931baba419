//! Feeds arbitrary bytes to the decoders that a stranger can reach. See `regrow-fuzz-targets`.

use crate::frame::{Inbox, Outbox, Protection};
use crate::handshake::{Answerer, Arriving, Dialler, blank};
use crate::{Channel, Credentials, Key};

const LIMIT: usize = 1000;

/// Without the key, nothing is a greeting or a reply.
pub fn handshake(bytes: &[u8]) {
    let credentials = Credentials::fresh(Key::generate(), false);
    for stream in [bytes, &[&blank::<8>(), bytes].concat()] {
        let (mut greeting, mut reply) = (Arriving::new(), Arriving::new());
        if let Ok(Some(greeting)) = greeting.read_from(stream) {
            assert!(Answerer::reply(&credentials, greeting).1.is_none());
        }
        if let Ok(Some(reply)) = reply.read_from(stream) {
            assert!(Dialler::greet(&credentials, Channel::Data, None).0.finish(reply).is_err());
        }
        let _ = reply.check_preamble();
    }
}

/// The bytes follow one good frame, and arrive in pieces. The good frame is still the first.
pub fn frames(bytes: &[u8]) {
    let Some((&step, garbage)) = bytes.split_first() else { return };
    for encrypt in [false, true] {
        let protection = || Protection::new(encrypt, &[7; 32]);
        let (mut outbox, mut inbox) =
            (Outbox::new(protection(), LIMIT, &[]), Inbox::new(protection(), LIMIT));
        let (good, mut stream) = (&garbage[..garbage.len().min(LIMIT)], Vec::new());
        outbox.queue(|frame| frame.extend(good));
        outbox.write_to(&mut stream).expect("a Vec accepts every write");
        stream.extend(garbage);

        let mut frames = Vec::new();
        for mut piece in stream.chunks(usize::from(step) + 1) {
            while !piece.is_empty() && inbox.read_from(&mut piece).is_ok() {
                while let Ok(Some(frame)) = inbox.next_frame() {
                    frames.push(frame.to_vec());
                }
            }
        }
        assert!(frames[0] == good && (frames.len() == 1 || !encrypt));
    }
}
