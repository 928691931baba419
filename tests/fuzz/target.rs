//! Gives libFuzzer the target of `regrow-fuzz-targets` that `REGROW_TARGET` names. Without one, lists them.
#![no_main]

use regrow_fuzz_targets::{TARGETS, Target};
use std::sync::LazyLock;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("REGROW_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(if name.is_empty() { 0 } else { 2 })
    })
});

/// Starts the corpus, which is the current directory, with the target's samples.
fn sow() {
    for (number, sample) in (TARGET.samples)().iter().enumerate() {
        std::fs::write(format!("sample-{number}"), sample).expect("the corpus is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: sow(), |bytes: &[u8]| (TARGET.feed)(bytes));
