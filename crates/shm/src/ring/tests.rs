use super::*;
use proptest::collection::vec;
use proptest::prelude::*;
use regrow_protocol::ORIGIN;
use std::cell::UnsafeCell;
use std::collections::VecDeque;

const CAPACITY: usize = 128;
const LONGEST: usize = CAPACITY / 2 - PREFIX;

struct Memory {
    positions: Positions,
    words: UnsafeCell<[u64; CAPACITY / 8]>,
}

impl Memory {
    /// Its positions pass 2^32 soon.
    fn new(words: [u64; CAPACITY / 8]) -> Box<Memory> {
        let start = || AtomicU64::new(ORIGIN.next_multiple_of(8));
        let from_writer = FromWriter { written: start(), ..FromWriter::default() };
        Box::new(Memory {
            positions: Positions { from_writer, read: Position(start()) },
            words: words.into(),
        })
    }

    fn ends(&self) -> (Writer, Reader) {
        // SAFETY: each test keeps its memory for longer than the ends, and takes only one pair.
        let ring = unsafe { Ring::new(&self.positions, self.words.get().cast(), CAPACITY) };
        (ring.writer(), ring.reader())
    }
}

proptest! {
    #[test]
    fn a_ring_is_a_queue_that_takes_any_record_when_empty(
        steps in vec(proptest::option::of(vec(any::<u8>(), 0..=LONGEST)), 0..200),
    ) {
        let memory = Memory::new([WRAP; _]);
        let (mut writer, mut reader) = memory.ends();
        let mut queue = VecDeque::new();
        for step in steps {
            match step {
                Some(record) => {
                    let (front, back) = record.split_at(record.len() / 3);
                    if writer.push([front, back]) {
                        queue.push_back(record);
                    } else {
                        prop_assert!(!queue.is_empty());
                    }
                }
                None => prop_assert_eq!(reader.pop(<[u8]>::to_vec), Ok(queue.pop_front())),
            }
            prop_assert_eq!(writer.unread() == 0, queue.is_empty());
        }
    }

    /// A lane's credit counts on that room.
    #[test]
    fn writers_that_take_turns_and_rewind_lose_no_record_and_no_room(
        steps in vec(proptest::option::weighted(0.4, (0..2usize, vec(any::<u8>(), 0..=24))), 0..300),
    ) {
        let memory = Memory::new([WRAP; _]);
        let (writer, mut reader) = memory.ends();
        let mut writers = [writer.ring.writer(), writer];
        let mut queue = VecDeque::<Vec<u8>>::new();
        for step in steps {
            let Some((turn, record)) = step else {
                prop_assert_eq!(reader.pop(<[u8]>::to_vec), Ok(queue.pop_front()));
                continue;
            };
            let writer = &mut writers[turn];
            writer.resume();
            writer.rewind(PREFIX);
            prop_assert!(!queue.is_empty() || writer.ring.locate(writer.written).1 == CAPACITY);
            if writer.push([&record]) {
                queue.push_back(record);
            } else {
                let needed: usize = queue.iter().chain([&record]).map(|it| footprint(it.len())).sum();
                prop_assert!(needed > CAPACITY - footprint(24));
            }
        }
    }

    #[test]
    fn garbage_yields_only_bytes_of_the_ring_and_comes_to_an_end(
        words in proptest::array::uniform(prop_oneof![0..48u64, Just(WRAP), any::<u64>()]),
        ahead in prop_oneof![0..2 * CAPACITY as u64, any::<u64>()],
        is_rewound: bool,
    ) {
        let memory = Memory::new(words);
        let mut reader = memory.ends().1;
        memory.positions.from_writer.written.fetch_add(ahead, Release);
        memory.positions.from_writer.rewound.store(if is_rewound { reader.read } else { 0 }, Release);
        let start = memory.words.get().addr();
        let mut records = 0;
        while let Ok(Some(record)) = reader.pop(<[u8]>::as_ptr_range) {
            records += 1;
            prop_assert!(start < record.start.addr() && record.end.addr() <= start + CAPACITY);
            prop_assert!(records <= CAPACITY / PREFIX);
        }
    }

    #[test]
    fn a_writer_survives_any_position_of_its_reader(steps in vec((any::<u64>(), 0..=LONGEST), 0..50)) {
        let memory = Memory::new([0; _]);
        let mut writer = memory.ends().0;
        for (read, len) in steps {
            memory.positions.read.0.store(read, Release);
            writer.push([&[0xa5; LONGEST][..len]]);
            writer.unread();
        }
    }
}

#[test]
fn records_pass_between_threads_whole_and_in_order() {
    let record = |number: usize| vec![number as u8; number % (LONGEST + 1)];
    let memory = Memory::new([0; _]);
    let (mut writer, mut reader) = memory.ends();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for number in 0..2000 {
                writer.rewind(CAPACITY / 2);
                while !writer.push([&record(number)]) {
                    std::thread::yield_now();
                }
            }
        });
        for number in 0..2000 {
            while reader.pop(|bytes| assert_eq!(bytes, record(number))).unwrap().is_none() {
                std::thread::yield_now();
            }
        }
    });
}
