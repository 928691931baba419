use super::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use std::sync::Arc;

const LIMIT: usize = 20_000;

fn ends(encrypt: bool) -> (Outbox, Inbox) {
    let protection = || Protection::new(encrypt, &[7; 32]);
    (Outbox::new(protection(), LIMIT, &[]), Inbox::new(protection(), LIMIT))
}

fn encode(outbox: &mut Outbox, frames: &[Vec<u8>]) -> Vec<u8> {
    let mut stream = Vec::new();
    frames.iter().for_each(|frame| outbox.queue(|buffer| buffer.extend(frame)));
    assert!(outbox.write_to(&mut stream).unwrap());
    stream
}

/// The frames before the first error, with `stream` arriving `step` bytes at a time.
fn decode(inbox: &mut Inbox, stream: &[u8], step: usize) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    for mut piece in stream.chunks(step) {
        while !piece.is_empty() && inbox.read_from(&mut piece).is_ok() {
            while let Ok(Some(frame)) = inbox.next_frame() {
                frames.push(frame.to_vec());
            }
            inbox.shrink();
        }
    }
    frames
}

fn frames() -> impl Strategy<Value = Vec<Vec<u8>>> {
    vec(prop_oneof![8 => vec(any::<u8>(), 0..40), 1 => (0..=LIMIT).prop_map(|size| vec![0xa5; size])], 1..12)
}

/// Takes at most this many bytes in a write.
struct Narrow(Vec<u8>, usize);

impl Write for Narrow {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> std::io::Result<usize> {
        let before = self.0.len();
        self.0.extend(parts.iter().flat_map(|part| part.iter()).take(self.1));
        if self.1 == 0 { Err(std::io::ErrorKind::WouldBlock.into()) } else { Ok(self.0.len() - before) }
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

proptest! {
    #[test]
    fn gathered_frames_are_the_same_bytes_and_no_loan_outlasts_a_write(
        encrypt: bool,
        steps in vec((vec(prop_oneof![0..40usize, 8000..10_000usize], 0..3), 0..4, 0..30_000usize), 1..12),
    ) {
        let (mut outbox, mut sink) = (ends(encrypt).0, Narrow(Vec::new(), 0));
        let (mut frames, mut pages) = (Vec::new(), Vec::<Arc<[u8]>>::new());
        for (lengths, action, room) in steps {
            let first = pages.len();
            pages.extend(lengths.iter().map(|&len| (0..len).map(|at| (at * 7 + len) as u8).collect()));
            frames.push(pages[first..].concat());
            outbox.gather(true, |frame| pages[first..].iter().for_each(|page| frame.gather(page.clone())));
            sink.1 = if action == 0 { 0 } else { room };
            match action {
                0 | 1 => _ = outbox.write_to(&mut sink).unwrap(),
                2 => outbox.end_loans(0),
                _ => continue,
            }
            prop_assert!(pages.iter().all(|page| Arc::strong_count(page) == 1));
        }
        let (total, copied) = (sink.0.len() + outbox.queued(), encode(&mut ends(encrypt).0, &frames));
        sink.1 = usize::MAX;
        prop_assert!(outbox.write_to(&mut sink).unwrap());
        prop_assert!(sink.0 == copied && total == copied.len());
    }

    #[test]
    fn frames_survive_any_fragmentation(encrypt: bool, frames in frames(), step in 1..30_000usize) {
        let (mut outbox, mut inbox) = ends(encrypt);
        prop_assert_eq!(decode(&mut inbox, &encode(&mut outbox, &frames), step), frames);
    }

    #[test]
    fn nothing_is_returned_from_a_flipped_bit_on(encrypt: bool, frames in frames(), at: Index, bit in 0..8) {
        let (mut outbox, mut inbox) = ends(encrypt);
        let mut stream = encode(&mut outbox, &frames);
        *at.get_mut(&mut stream) ^= 1u8 << bit;
        let decoded = decode(&mut inbox, &stream, 1000);
        prop_assert!(decoded.len() < frames.len() && frames.starts_with(&decoded));
    }

    #[test]
    fn garbage_is_no_frame(encrypt: bool, length in 0..300u32, garbage in vec(any::<u8>(), 0..600)) {
        let stream = [&length.to_le_bytes()[..], &garbage].concat();
        prop_assert!(decode(&mut ends(encrypt).1, &stream, 100).is_empty());
        prop_assert!(decode(&mut ends(encrypt).1, &garbage, 100).is_empty());
    }

    #[test]
    fn waiting_frames_come_back_as_they_were(frames in frames()) {
        let mut waiting = Waiting::default();
        frames.iter().for_each(|frame| waiting.queue(LIMIT, |buffer| buffer.extend(frame)));
        prop_assert!(waiting.frames().eq(&frames));
    }
}

#[test]
fn an_oversized_frame_is_refused_before_room_is_made_for_it() {
    let mut inbox = ends(false).1;
    inbox.read_from(&u32::MAX.to_le_bytes()[..]).unwrap();
    assert!(matches!(inbox.next_frame(), Err(Error::Oversized { .. })));
    assert!(matches!(inbox.read_from(&[0][..]), Err(Error::Oversized { .. })));
    assert_eq!(inbox.buffer.len(), SMALL);
}

#[test]
fn encrypted_frames_cannot_be_repeated_or_dropped() {
    let mut outbox = ends(true).0;
    let [first, second] = [1, 2].map(|byte| encode(&mut outbox, &[vec![byte]]));
    assert_eq!(decode(&mut ends(true).1, &[&first[..], &first].concat(), 100), [[1]]);
    assert!(decode(&mut ends(true).1, &second, 100).is_empty());
}

#[test]
fn both_ends_change_keys_at_the_same_frame() {
    let (mut outbox, mut inbox) = ends(true);
    for protection in [&mut outbox.protection, &mut inbox.protection] {
        let Protection::Cipher(cipher) = protection else { unreachable!() };
        cipher.bytes = BYTES_PER_KEY - 250;
    }
    let frames = vec![vec![1; 100]; 5];
    assert_eq!(decode(&mut inbox, &encode(&mut outbox, &frames), 64), frames);
    assert!(matches!(inbox.protection, Protection::Cipher(cipher) if cipher.frames == 2));
}

#[test]
fn idle_buffers_shrink() {
    let (mut outbox, mut inbox) = ends(false);
    let mut stream = &encode(&mut outbox, &vec![vec![0; LIMIT]; 100])[..];
    while inbox.read_from(&mut stream).is_ok() {
        while inbox.next_frame().unwrap().is_some() {}
    }
    assert_eq!(inbox.buffer.len(), TURN);
    for _ in 0..2 {
        outbox.shrink();
        inbox.shrink();
    }
    assert!(outbox.buffer.capacity() <= SMALL && inbox.buffer.capacity() <= SMALL);
}

/// A blocked job sends a few short frames a second, so a reader that believed a damaged length would wait for hours.
#[test]
fn a_flipped_bit_in_a_length_is_noticed_at_once() {
    for (encrypt, bit) in [false, true].into_iter().flat_map(|it| (0..32).map(move |bit| (it, bit))) {
        let protection = || Protection::new(encrypt, &[7; 32]);
        let mut stream = encode(&mut Outbox::new(protection(), crate::MAX_FRAME, &[]), &[vec![1; 40]]);
        stream[bit / 8] ^= 1 << (bit % 8);
        let mut inbox = Inbox::new(protection(), crate::MAX_FRAME);
        assert!(inbox.read_from(&stream[..]).is_err() || inbox.next_frame().is_err(), "bit {bit}");
    }
}
