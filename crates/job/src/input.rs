//! The stdin that is stored with the job.
//!
//! One that had not begun to come when the job started is *late*. The launcher stores it when all has come, and a second
//! file, its *mark*, says how far that has got.

use crate::{Error, JobDir, files};
use regrow_nfs::OpenFresh;
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) const INPUT: &str = "stdin";
/// Holds [`COMING`], the length and the checksum, or the reason why it will never come.
const MARK: &str = "stdin.regrow-end";
const COMING: &str = "it has yet to come";
/// Until this is there, the launcher leaves a terminal to whoever else may read it.
const WANTED: &str = "stdin.regrow-wanted";
/// How often the launcher renews the time of the mark, while it waits.
pub const RENEW_EVERY: Duration = Duration::from_secs(10);

/// What the stored stdin must match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputCheck {
    /// The user has accepted it as it is.
    #[default]
    Waived,
    Checksum(u64),
    /// Its mark has the checksum.
    Late,
}

impl InputCheck {
    pub fn of(bytes: &[u8]) -> InputCheck {
        InputCheck::Checksum(xxh3_64(bytes))
    }
}

pub enum StoredInput {
    Whole(Vec<u8>),
    Coming {
        renewed: SystemTime,
    },
    /// The reason follows "because".
    Lost(String),
}

fn mark_of(bytes: &[u8]) -> String {
    format!("{} {:016x}", bytes.len(), xxh3_64(bytes))
}

impl JobDir {
    pub fn input(&self) -> PathBuf {
        self.path().join(INPUT)
    }

    /// Fails with `InvalidData` if it is not what was stored.
    pub fn read_input(&self) -> io::Result<StoredInput> {
        let damaged = |how: String| Err(io::Error::new(ErrorKind::InvalidData, how));
        let (check, mut mark) = (self.description().input, Vec::new());
        if check == InputCheck::Late {
            // A file server's clients look afresh at a file when it is opened.
            let mut file = match regrow_nfs::open(self.path().join(MARK)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    return damaged(format!("its checksum was in {MARK}, which is gone"));
                }
                file => file?,
            };
            if file.read_to_end(&mut mark)? == 0 {
                return damaged(format!("its checksum was in {MARK}, which is empty"));
            } else if mark == COMING.as_bytes() {
                return Ok(StoredInput::Coming { renewed: file.metadata()?.modified()? });
            }
        }
        let bytes = regrow_nfs::read(self.input())?;
        match check {
            InputCheck::Late if bytes.is_empty() && !mark[0].is_ascii_digit() => {
                Ok(StoredInput::Lost(String::from_utf8_lossy(&mark).into()))
            }
            InputCheck::Late if mark == mark_of(&bytes).as_bytes() => Ok(StoredInput::Whole(bytes)),
            _ if check == InputCheck::Waived || check == InputCheck::of(&bytes) => {
                Ok(StoredInput::Whole(bytes))
            }
            InputCheck::Late => damaged(format!("it does not match its checksum in {MARK}")),
            _ => damaged("it does not match its checksum".into()),
        }
    }

    fn publish_input(&self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        files::publish(self.path(), name, bytes).map_err(Error::io("write in", self.path()))
    }

    /// Call before any daemon starts. `None` stands for one that is late.
    pub fn keep_input(&self, bytes: Option<&[u8]>) -> Result<(), Error> {
        self.publish_input(INPUT, bytes.unwrap_or_default())?;
        if bytes.is_none() { self.publish_input(MARK, COMING.as_bytes()) } else { Ok(()) }
    }

    /// Shows that the launcher still waits for a late stdin.
    pub fn renew_input(&self) -> io::Result<()> {
        File::options().write(true).open_fresh(self.path().join(MARK))?.set_modified(SystemTime::now())
    }

    /// Stores a late stdin, or the reason why there is none.
    pub fn end_input(&self, input: Result<&[u8], &str>) -> Result<(), Error> {
        let store = |bytes: &[u8]| {
            let mut file = File::options().write(true).truncate(true).open_fresh(self.input())?;
            file.write_all(bytes).and_then(|()| file.sync_all())
        };
        store(input.unwrap_or_default()).map_err(Error::io("write", &self.input()))?;
        self.publish_input(MARK, input.map_or_else(Into::into, mark_of).as_bytes())
    }

    pub fn want_input(&self) -> io::Result<()> {
        File::create(self.path().join(WANTED)).map(drop)
    }

    pub fn is_input_wanted(&self) -> bool {
        regrow_nfs::exists(self.path().join(WANTED))
    }
}
