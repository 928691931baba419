//! What a glance found, and how a receipt says that in a few bytes.
//!
//! The bytes are varints, and give each figure as its growth since the last receipt that had it. Up to eight of them make a
//! number, which has a [short receipt](regrow_protocol::short_receipt). Replay has to decode every outcome, in order.

use super::Used;
use super::clock::Advance;
use super::places::{Note, Place};
use super::readings::{Counters, SOURCES, Source};
use regrow_protocol::receipt::Outcome;
use serde::Serialize;
use serde::de::DeserializeOwned;

// The low bits of the first varint are the number of a source, or one of these.
const TAG_BITS: u32 = 3;
/// A context, which another first varint follows.
const CONTEXT: u64 = SOURCES.len() as u64;
const CHILDREN: u64 = CONTEXT + 1;
const NOTHING: u64 = CHILDREN + 1;

const NANOS_PER_MICRO: u64 = 1000;
/// No clock gets this far, so a damaged receipt cannot make a sum overflow.
const END_OF_TIME: u64 = 1 << 60;

/// It says what was read, since a replay that reads something else may be handed it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Change {
    /// See [`Count`](super::count::Count) for when this has a receipt with no context.
    Nothing,
    Clock(Source, Advance),
    /// [`Source::Usage`], when the other figures of `getrusage` have changed.
    Usage(Advance, Counters),
    Children(Used),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Context {
    /// Every glance in a parallel region has this, even if it found nothing new. See [`teams`](super::teams).
    InRegion,
    /// So has one from another place than the last, or after a timed wait. See [`places`](super::places).
    Placed(Note),
}

/// What the receipts so far have said.
#[derive(Clone)]
pub(super) struct Coder {
    clocks: [Advance; SOURCES.len()],
    counters: Counters,
    /// A place is spelt out only if it is not in its slot.
    places: [Place; 1 << u8::BITS],
}

struct Writer {
    bytes: [u8; 192],
    len: usize,
}

impl Writer {
    #[inline]
    fn put(&mut self, value: impl Serialize) {
        self.len += postcard::to_slice(&value, &mut self.bytes[self.len..]).expect("there is room").len();
    }
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

fn take_tagged(bytes: &mut &[u8]) -> Option<(u64, u64)> {
    take(bytes).map(|word: u64| (word & ((1 << TAG_BITS) - 1), word >> TAG_BITS))
}

impl Coder {
    pub fn new() -> Coder {
        Coder { clocks: Default::default(), counters: [0; _], places: [Place::default(); _] }
    }

    #[inline]
    pub fn encode(&mut self, context: Option<Context>, change: &Change) -> Outcome {
        let mut out = Writer { bytes: [0; _], len: 0 };
        match context {
            None => {}
            Some(Context::InRegion) => out.put(CONTEXT),
            Some(Context::Placed(Note { place, is_after_wait })) => {
                let is_new = std::mem::replace(&mut self.places[usize::from(place.slot())], place) != place;
                let word =
                    u64::from(place.slot()) << 3 | u64::from(is_new) << 2 | u64::from(is_after_wait) << 1;
                out.put((word | 1) << TAG_BITS | CONTEXT);
                if is_new {
                    out.put(place);
                }
            }
        }
        match change {
            Change::Nothing => out.put(NOTHING),
            Change::Children(used) => out.put((CHILDREN, used)),
            &Change::Usage(advance, counters) => self.put_usage(&mut out, advance, counters),
            &Change::Clock(Source::Usage, advance) => self.put_usage(&mut out, advance, self.counters),
            &Change::Clock(source, advance) => {
                let before = std::mem::replace(&mut self.clocks[source as usize], advance);
                out.put((advance.time - before.time) << TAG_BITS | source as u64);
            }
        }
        match out.bytes.first_chunk().filter(|_| out.len <= size_of::<u64>()) {
            Some(&number) => Outcome::Number(u64::from_le_bytes(number)),
            None => Outcome::Bytes(out.bytes[..out.len].to_vec()),
        }
    }

    /// Microseconds in the program and in the kernel, a bit for each counter that has changed, and those changes.
    fn put_usage(&mut self, out: &mut Writer, advance: Advance, counters: Counters) {
        let before = std::mem::replace(&mut self.clocks[Source::Usage as usize], advance);
        let system = advance.system - before.system;
        let user = advance.time - before.time - system;
        out.put(((user / NANOS_PER_MICRO) << TAG_BITS | Source::Usage as u64, system / NANOS_PER_MICRO));
        let before = std::mem::replace(&mut self.counters, counters);
        let changed = (0..counters.len()).filter(|&at| counters[at] != before[at]);
        out.put(changed.clone().fold(0u16, |mask, at| mask | 1 << at));
        changed.for_each(|at| out.put(counters[at].wrapping_sub(before[at])));
    }

    pub fn decode(&mut self, outcome: &Outcome) -> Option<(Option<Context>, Change)> {
        match outcome {
            Outcome::Number(number) => self.take_finding(&mut &number.to_le_bytes()[..]),
            Outcome::Bytes(bytes) => self.take_finding(&mut &bytes[..]),
            _ => None,
        }
    }

    fn take_finding(&mut self, bytes: &mut &[u8]) -> Option<(Option<Context>, Change)> {
        let (context, (tag, growth)) = match take_tagged(bytes)? {
            (CONTEXT, 0) => (Some(Context::InRegion), take_tagged(bytes)?),
            (CONTEXT, word) => {
                let place = self.places.get_mut((word >> 3) as usize)?;
                if word >> 2 & 1 == 1 {
                    *place = take(bytes)?;
                }
                let note = Note { place: *place, is_after_wait: word >> 1 & 1 == 1 };
                (Some(Context::Placed(note)), take_tagged(bytes)?)
            }
            first => (None, first),
        };
        let change = match tag {
            NOTHING => Change::Nothing,
            CHILDREN => Change::Children(take(bytes)?),
            _ => match *SOURCES.get(tag as usize)? {
                Source::Usage => self.take_usage(growth, bytes)?,
                source => Change::Clock(source, self.advance(source, growth, 0)?),
            },
        };
        Some((context, change))
    }

    fn take_usage(&mut self, user: u64, bytes: &mut &[u8]) -> Option<Change> {
        let (system, changed): (u64, u16) = take(bytes)?;
        let [user, system] = [user, system].map(|micros| micros.saturating_mul(NANOS_PER_MICRO));
        let advance = self.advance(Source::Usage, user, system)?;
        for (_, counter) in self.counters.iter_mut().enumerate().filter(|(at, _)| changed >> at & 1 == 1) {
            *counter = counter.wrapping_add(take(bytes)?);
        }
        Some(if changed == 0 {
            Change::Clock(Source::Usage, advance)
        } else {
            Change::Usage(advance, self.counters)
        })
    }

    fn advance(&mut self, source: Source, user: u64, system: u64) -> Option<Advance> {
        let clock = &mut self.clocks[source as usize];
        let time =
            Some(clock.time.saturating_add(user).saturating_add(system)).filter(|&it| it < END_OF_TIME)?;
        *clock = Advance { time, system: clock.system + system };
        Some(*clock)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(time: u64, system: u64) -> Advance {
        Advance { time, system }
    }

    fn placed(caller: usize, is_after_wait: bool) -> Option<Context> {
        Some(Context::Placed(Note { place: Place::of(caller, 0), is_after_wait }))
    }

    #[test]
    fn every_change_comes_back_in_every_context() {
        let (mut writer, mut reader) = (Coder::new(), Coder::new());
        for step in 1..2000u64 {
            let time = step.pow(4) * 3000;
            let counters = std::array::from_fn(|at| (step as i64 >> at) * [1, -1, 1 << 40][at % 3]);
            let changes = [
                Change::Nothing,
                Change::Clock(SOURCES[step as usize % 4], at(time + step, 0)),
                Change::Clock(Source::Usage, at(time, time / 3)),
                Change::Usage(at(time + 1000, time / 3), counters),
                Change::Children(Used::from_bytes(&std::array::from_fn(|at| {
                    step as u8 * u8::from(at % 8 < 4)
                }))),
            ];
            let contexts = [None, Some(Context::InRegion), placed(step as usize % 700, step % 7 == 0)];
            for change in changes {
                let context = contexts[step as usize % 3];
                assert_eq!(reader.decode(&writer.encode(context, &change)), Some((context, change)));
            }
        }
    }

    #[test]
    fn a_timer_around_an_exchange_takes_three_bytes_after_weeks_and_two_more_for_its_place() {
        const WEEKS: u64 = 3 * 7 * 86_400_000_000_000;
        for (source, system) in [(Source::Job, 0), (Source::Usage, 30_000)] {
            for (context, bytes) in [(None, 3), (placed(77, false), 5)] {
                let mut coder = Coder::new();
                coder.encode(context, &Change::Clock(source, at(WEEKS, 0)));
                let outcome = coder.encode(context, &Change::Clock(source, at(WEEKS + 200_000, system)));
                assert!(matches!(outcome, Outcome::Number(it) if it >> (8 * bytes) == 0), "{outcome:?}");
            }
        }
    }
}
