//! Watching the files that a job writes, and comparing them with another's.

use crate::{Job, Outcome, succeed};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

impl Job {
    pub fn wait_for_warning(&mut self, part: &str) -> &mut Job {
        self.wait(&format!("`{part}` on stderr"), |job| job.has_warned_of(part).then_some(()));
        self
    }

    pub fn has_warned_of(&self, part: &str) -> bool {
        self.workspace.read("console.err").contains(part)
    }

    /// A file in the directory in which the ranks run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.workspace.directory.join(name)
    }

    /// All that is under `out` now.
    pub fn files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        contents_under(&self.path("out"))
    }

    pub fn wait_for_file(&mut self, name: &str) -> &mut Job {
        self.wait(&format!("the file {name}"), |job| job.path(name).exists().then_some(()));
        self
    }

    pub fn wait_for_growth(&mut self, name: &str) -> &mut Job {
        let size = fs::metadata(self.wait_for_file(name).path(name)).unwrap().len();
        self.wait_for_growth_from(name, size)
    }

    pub fn wait_for_growth_from(&mut self, name: &str, size: u64) -> &mut Job {
        self.wait(&format!("{name} to grow"), |job| {
            (fs::metadata(job.path(name)).ok()?.len() > size).then_some(())
        });
        self
    }

    /// Waits for the job to halt, with a report that contains each of `naming`.
    #[track_caller]
    pub fn assert_halts(self, naming: &[&str]) -> Outcome {
        let outcome = self.finish_with(70);
        let report = outcome.stderr.split_once("halted").unwrap().1;
        assert!(naming.iter().all(|part| report.contains(part)), "{}", outcome.stderr);
        outcome
    }

    /// Ends a program that goes on until it finds a file called `stop`, and checks as `finish` does.
    pub fn stop(mut self) -> Outcome {
        self.tell("stop");
        self.finish()
    }

    pub fn stop_or_report(mut self) -> Outcome {
        self.tell("stop");
        self.finish_or_report()
    }

    pub fn stop_with_doubt(mut self, words: &str) -> Outcome {
        self.tell("stop");
        self.finish_with_doubt(words)
    }
}

impl Outcome {
    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.file(name)).unwrap()
    }

    /// Both jobs printed the same, and have the same files under `out`.
    #[track_caller]
    pub fn assert_same_files_as(&self, reference: &Outcome) {
        self.assert_same_as(&reference.stdout);
        self.assert_same_files_under_out_as(reference);
    }

    #[track_caller]
    pub fn assert_same_files_under_out_as(&self, reference: &Outcome) {
        let [ours, theirs] = [self, reference].map(|outcome| contents_under(&outcome.file("out")));
        assert!(!theirs.is_empty(), "the program wrote no files");
        assert_eq!(ours.keys().collect::<Vec<_>>(), theirs.keys().collect::<Vec<_>>());
        for (name, ours) in &ours {
            let (path, theirs) = (self.file("out").join(name), &theirs[name]);
            let same = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
            let next = |bytes: &[u8]| {
                bytes[same..].iter().take(80).copied().collect::<Vec<_>>().escape_ascii().to_string()
            };
            assert!(
                ours == theirs,
                "after byte {same}, {path:?} has `{}` and not `{}`",
                next(ours),
                next(theirs)
            );
        }
    }

    /// The number that ends the line `RESULT ... after N`.
    pub fn rounds(&self) -> usize {
        let line = self.stdout.lines().find(|line| line.starts_with("RESULT"));
        line.and_then(|line| line.rsplit(' ').next()?.parse().ok()).expect("the program says how far it got")
    }
}

fn contents_under(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (name, path) = (PathBuf::from(entry.file_name()), entry.path());
        if path.is_dir() {
            found.extend(contents_under(&path).into_iter().map(|(inner, bytes)| (name.join(inner), bytes)));
        } else {
            found.insert(name, contents_of(&path));
        }
    }
    found
}

fn contents_of(path: &Path) -> Vec<u8> {
    match path.extension().and_then(|extension| extension.to_str()) {
        // Several ranks append to it, in an order that differs from run to run.
        Some("unordered") => {
            let text = fs::read(path).unwrap();
            let mut lines: Vec<_> = text.split_inclusive(|&byte| byte == b'\n').collect();
            lines.sort();
            lines.concat()
        }
        // HDF5 may note the time in its headers. Seventeen digits show every bit of the data.
        Some("nc") => succeed(Command::new("ncdump").args(["-p", "9,17"]).arg(path)).into_bytes(),
        _ => fs::read(path).unwrap(),
    }
}
