//! A stdin that had not begun to come when the job started. The launcher stores it later, and its readers wait until then.
//!
//! Two files in the job directory take the place of the usual one. [`DATA`] is empty until all has come. So is [`END`], whose
//! time the launcher renews meanwhile. In the end that holds the length of the input, or the reason why there is none.

use rustix::fs::{Mode, OFlags, fstat, open};
use std::path::Path;
use std::time::Duration;

pub const DATA: &str = "stdin.regrow-late";
pub const END: &str = "stdin.regrow-end";

pub const RENEW_EVERY: Duration = Duration::from_secs(10);
const NAP: Duration = Duration::from_millis(50);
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
        // A file server's clients look afresh at a file when it is opened.
        let open = |name| open(job.join(name), OFlags::CLOEXEC, Mode::empty());
        let mut text = [0; 256];
        let end = open(END).and_then(|end| Ok((rustix::io::read(&end, &mut text)?, fstat(&end)?.st_mtime)));
        match end {
            Ok((0, renewed)) if renewed != self.renewed => *self = Wait { renewed, naps: 0 },
            Ok((len @ 1.., _)) => {
                let text = String::from_utf8_lossy(&text[..len]);
                let len: i64 = text.parse().map_err(|_| text.to_string())?;
                if open(DATA).and_then(fstat).is_ok_and(|data| data.st_size == len) {
                    return Ok(true);
                }
            }
            _ => {}
        }
        self.naps += 1;
        if self.naps > MOST_NAPS {
            return Err(
                "the command that started the job has not stored it, and has been silent for five minutes"
                    .into(),
            );
        }
        let _ = rustix::thread::nanosleep(&NAP.try_into().expect("it is short"));
        Ok(false)
    }
}
