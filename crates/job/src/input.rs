//! Checks the stdin that is stored with the job.

use crate::JobDir;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::Path;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

/// What the stored stdin must match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputCheck {
    /// The user has accepted it as it is.
    #[default]
    Waived,
    Checksum(u64),
    /// Its checksum follows its length in the file that marks its end.
    Late,
}

impl InputCheck {
    pub fn of(bytes: &[u8]) -> InputCheck {
        InputCheck::Checksum(xxh3_64(bytes))
    }

    /// What marks the end of a late stdin that has been stored.
    pub fn end_of_late(bytes: &[u8]) -> String {
        end_mark(bytes.len() as u64, xxh3_64(bytes))
    }
}

impl JobDir {
    /// Fails with `InvalidData` if the stdin is not what was stored. `late` names the data and the end of one that comes late.
    pub fn check_input(&self, late: [&str; 2]) -> io::Result<()> {
        let is_right = match self.description().input {
            InputCheck::Waived => true,
            InputCheck::Checksum(checksum) => measure(&self.input())?.1 == checksum,
            InputCheck::Late => match fs::read(self.path().join(late[1])) {
                Ok(end) if end.first().is_some_and(u8::is_ascii_digit) => {
                    let (len, checksum) = measure(&self.path().join(late[0]))?;
                    end == end_mark(len, checksum).as_bytes()
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    let gone = format!("its checksum was in {}, which is gone", late[1]);
                    return Err(io::Error::new(ErrorKind::InvalidData, gone));
                }
                Err(error) => return Err(error),
                // It has not come, and a reader finds that out by itself.
                Ok(_) => true,
            },
        };
        let damaged = || io::Error::new(ErrorKind::InvalidData, "it does not match its checksum");
        is_right.then_some(()).ok_or_else(damaged)
    }
}

fn end_mark(len: u64, checksum: u64) -> String {
    format!("{len} {checksum:016x}")
}

/// A file's length and checksum.
fn measure(path: &Path) -> io::Result<(u64, u64)> {
    let (mut file, mut digest, mut total) =
        (BufReader::with_capacity(1 << 20, File::open(path)?), Xxh3::new(), 0);
    while let bytes @ [_, ..] = file.fill_buf()? {
        let len = bytes.len();
        digest.update(bytes);
        file.consume(len);
        total += len as u64;
    }
    Ok((total, digest.digest()))
}
