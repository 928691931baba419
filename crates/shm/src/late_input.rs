//! A stdin that had not begun to come when the job started. The launcher stores it later, and its readers wait until then.
//!
//! Two files in the job directory take the place of the usual one. [`DATA`] is empty until all has come. So is [`END`], whose
//! time the launcher renews meanwhile. In the end that holds the length and checksum of the input, or the reason why there is none.

use rustix::fs::{Mode, OFlags, fstat, open, openat};
use std::path::Path;
use std::time::Duration;

pub const DATA: &str = "stdin.regrow-late";
pub const END: &str = "stdin.regrow-end";
/// Made by a reader that waits. Until then the launcher leaves a terminal to whoever else may read it.
pub const WANTED: &str = "stdin.regrow-wanted";

pub const RENEW_EVERY: Duration = Duration::from_secs(10);
pub const NAP: Duration = Duration::from_millis(50);
/// A launcher that has not been heard of for five minutes is taken to have gone.
const MOST_NAPS: u32 = 6000;

#[derive(Default)]
pub struct Wait {
    renewed: i64,
    naps: u32,
}

impl Wait {
    /// Says whether all has come, and naps if not. The error completes a sentence that ends in "because".
    pub fn has_come(&mut self, job: &Path) -> Result<bool, String> {
        let has_come = self.look_between_naps(job)?;
        if !has_come {
            let _ = rustix::thread::nanosleep(&NAP.try_into().expect("it is short"));
        }
        Ok(has_come)
    }

    /// The same for a caller that naps by itself.
    pub fn look_between_naps(&mut self, job: &Path) -> Result<bool, String> {
        if self.look(job)? {
            return Ok(true);
        }
        self.naps += 1;
        if self.naps > MOST_NAPS {
            return Err(
                "the command that started the job has not stored it, and has been silent for five minutes"
                    .into(),
            );
        }
        Ok(false)
    }

    /// The same for one that does not wait.
    pub fn look(&mut self, job: &Path) -> Result<bool, String> {
        // A file server's clients look afresh at a file when it is opened.
        let job = open(job, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let open_as = |name, flags| openat(job.as_ref().map_err(|&errno| errno)?, name, flags, Mode::RUSR);
        let open = |name| open_as(name, OFlags::CLOEXEC);
        let mut text = [0; 256];
        let end = open(END).and_then(|end| Ok((rustix::io::read(&end, &mut text)?, fstat(&end)?.st_mtime)));
        match end {
            Ok((0, renewed)) if renewed != self.renewed => {
                let _ = open_as(WANTED, OFlags::CLOEXEC | OFlags::CREATE);
                *self = Wait { renewed, naps: 0 };
            }
            Ok((len @ 1.., _)) => {
                let text = String::from_utf8_lossy(&text[..len]);
                let len: i64 =
                    text.split(' ').next().unwrap_or_default().parse().map_err(|_| text.to_string())?;
                if open(DATA).and_then(fstat).is_ok_and(|data| data.st_size == len) {
                    return Ok(true);
                }
            }
            _ => {}
        }
        Ok(false)
    }
}
