//! What a machine must share with another to take over its ranks: the CPU, the program and its libraries.
//!
//! A restore checks the files again, those that were loaded later included. But a rank that replays from
//! the program's start has no image to check, and placement should know beforehand where a rank can go.

use crate::process::Launcher;
use regrow_job::Description;
use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;
use std::process::Stdio;
use xxhash_rust::xxh3::Xxh3Default;

const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// What cannot be read is left out, and so differs from a machine on which it can.
pub fn platform(job: &Description, launcher: &Launcher) -> u64 {
    let mut digest = Xxh3Default::new();
    digest.update(&regrow_snapshot::platform().to_le_bytes());
    if !job.protection || job.k == 1 {
        // No rank outlives its machine.
        return digest.digest();
    }
    let mut loader = launcher.command(job, Path::new(LOADER));
    let listing = loader.arg("--list").arg(&job.program).stdin(Stdio::null()).output();
    let listing = String::from_utf8_lossy(listing.as_ref().map_or(&[], |listing| &listing.stdout));
    for path in listing.lines().filter_map(library).chain([&*job.program]) {
        if let Ok(file) = File::open(job.cwd.join(path)) {
            let _ = io::copy(&mut BufReader::with_capacity(1 << 18, file), &mut digest);
        }
    }
    digest.digest()
}

/// The path in `name => path (address)` or `path (address)`.
fn library(line: &str) -> Option<&Path> {
    let (path, _) = line.rsplit(" => ").next()?.trim_start().rsplit_once(" (")?;
    Some(Path::new(path))
}
