//! How much of its work a program has reported, with `report_progress` of `testing.h`.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;

pub struct Progress {
    stdout: Option<BufReader<File>>,
    line: Vec<u8>,
    percent: u8,
}

impl Progress {
    pub fn of(stdout: PathBuf) -> Progress {
        let stdout = stdout.is_file().then(|| BufReader::new(File::open(stdout).unwrap()));
        Progress { stdout, line: Vec::new(), percent: 0 }
    }

    /// It never falls, and never passes 100.
    pub fn percent(&mut self) -> u8 {
        while self.stdout.as_mut().is_some_and(|it| it.read_until(b'\n', &mut self.line).unwrap() > 0) {
            if self.line.ends_with(b"\n") {
                self.percent = self.percent.max(percent_in(&self.line).unwrap_or(0));
                self.line.clear();
            }
        }
        self.percent
    }
}

fn percent_in(line: &[u8]) -> Option<u8> {
    let number = str::from_utf8(line).ok()?.strip_prefix("done ")?.strip_suffix("%\n")?;
    number.parse().ok().filter(|percent| percent % 10 == 0 && *percent <= 100)
}
