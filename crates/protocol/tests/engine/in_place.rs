//! A long payload goes straight into its receive.

use crate::solo::{UNEXPECTED_LIMIT, from, message};
use regrow_protocol::rank::{Arrival, Buffer, Engine, Port, Report};
use regrow_protocol::receipt::Call;
use regrow_protocol::{Mark, Rank};

const PIECE: usize = 16 << 10;

struct Room(Vec<u8>);

impl Buffer for Room {
    fn write(&mut self, _: u64, _: &[u8]) {}

    fn room(&mut self) -> Option<&mut [u8]> {
        Some(&mut self.0)
    }
}

/// Has one piece at a time from each source, and counts those that go by way of a copy.
struct Trickle {
    streams: [(Option<Vec<u8>>, Mark); 2],
    copied: usize,
}

impl Port for Trickle {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        let (source, (piece, end)) = (0..).zip(&mut self.streams).find(|(_, it)| it.0.is_some())?;
        let bytes = &piece.take()?;
        (*end, self.copied) = (end.after(bytes), self.copied + 1);
        Some(consume(Arrival { source, bytes, end: *end, is_digested: true }))
    }

    fn take_into(&mut self, source: Rank, room: &mut [u8]) -> Option<Mark> {
        let (piece, end) = &mut self.streams[source as usize];
        *end = end.after(&piece.take_if(|it| it.len() <= room.len())?);
        Some(*end)
    }

    fn append(&mut self, _: Rank, _: usize, _: impl FnMut(&mut [u8]) -> u32) -> usize {
        unreachable!("it sends nothing")
    }

    fn report(&mut self, _: Report) {}

    fn missed(&mut self, _: Call) {}
}

#[test]
fn a_receiver_that_keeps_up_with_two_senders_copies_only_the_ends_of_their_messages() {
    let mut port = Trickle { streams: [(None, Mark::START), (None, Mark::START)], copied: 0 };
    let mut engine = Engine::new(3, UNEXPECTED_LIMIT);
    for source in 0..2 {
        engine.receive(&mut port, from(source), Room(vec![0; 10 * PIECE]));
    }
    for piece in message(10 * PIECE).chunks(PIECE) {
        port.streams.iter_mut().for_each(|stream| stream.0 = Some(piece.to_vec()));
        engine.take_arrivals(&mut port).expect("every trailer fits its stream's digest");
    }
    assert_eq!(port.copied, 2 * 2);
}
