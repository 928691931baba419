//! No decoder panics on a mangled sample, or on noise.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, TestRunner};
use regrow_fuzz_targets::TARGETS;

/// Small bytes are tags and lengths that lead somewhere, and 0xff makes numbers huge.
fn byte() -> impl Strategy<Value = u8> {
    prop_oneof![3 => 0..12u8, 1 => Just(0xff), 2 => any::<u8>()]
}

fn mangled(samples: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let edit = (any::<Index>(), 0..3usize, vec(byte(), 0..3));
    (select(samples), vec(edit, 0..4)).prop_map(|(mut bytes, edits)| {
        for (at, removed, added) in edits {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + removed), added);
        }
        bytes
    })
}

#[test]
fn every_decoder_survives_garbage() {
    for target in TARGETS {
        let input = prop_oneof![3 => mangled((target.samples)()), 1 => vec(byte(), 0..200)];
        let config = Config { cases: 5000, failure_persistence: None, ..Config::default() };
        let outcome = TestRunner::new(config).run(&input, |bytes| {
            (target.feed)(&bytes);
            Ok(())
        });
        assert!(outcome.is_ok(), "{}: {outcome:?}", target.name);
    }
}

/// RUSTSEC-2024-0437: some versions of `protobuf` recurse for each unknown group that opens inside another.
#[test]
fn groups_nested_a_million_deep_do_not_overflow_the_stack() {
    const OPEN_GROUP_OF_FIELD_100: [u8; 2] = [0xa3, 0x06];
    regrow_control::fuzz::raft(&OPEN_GROUP_OF_FIELD_100.repeat(1_000_000));
}
