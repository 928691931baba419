//! Programs that we did not write, run without privilege. `docs/third-party-tests.md` describes them.

mod hdf5;
mod mpi4py;
mod netpipe;
mod scalapack;
mod veros;

use regrow_tests::{cores, repository};
use std::panic::{RefUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The fewest machines that can lose one. Most messages then cross the network, and so does every receipt.
const THREE_MACHINES: &str = "--machines 3 -k 2";

fn source(name: &str) -> PathBuf {
    repository().join("tests/programs/models").join(name)
}

/// The names in the first column of the table under a heading of the document.
fn left_out_of(heading: &str) -> Vec<&'static str> {
    let mut sections = include_str!("../../../docs/third-party-tests.md").split("\n## Left out of ");
    let section =
        sections.find(|section| section.starts_with(heading)).expect("the document has the heading");
    let cells = section.lines().filter_map(|line| line.strip_prefix('|')?.split('|').next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect()
}

fn names_in(directory: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(directory);
    let entries =
        entries.unwrap_or_else(|error| panic!("{}: {error}. Run `make packages`.", directory.display()));
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Checks them all, several at once, and then names every one that failed.
fn check_each(names: &[String], check: impl Fn(&str) + Sync + RefUnwindSafe) {
    assert!(!names.is_empty());
    let (waiting, failed) = (Mutex::new(names.iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..cores().div_ceil(6) {
            scope.spawn(|| {
                while let Some(name) = next() {
                    if catch_unwind(|| check(name)).is_err() {
                        failed.lock().unwrap().push(name);
                    }
                }
            });
        }
    });
    let failed = failed.into_inner().unwrap();
    assert!(failed.is_empty(), "these failed: {failed:?}");
}
