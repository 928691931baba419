//! A computer's word that no earlier call of its ranks can still reach the file server.
//!
//! ```text
//! JOB/heard/n017    the digest of that computer's boot id, and the time by its own calendar up to which this holds
//! ```
//!
//! A client sends its requests in order. So once this has arrived, whatever had waited for a broken link has been sent too.

use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::os::fd::AsFd;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heard {
    pub host: u32,
    pub time: Duration,
}

pub fn this_computer() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().to_vec()
}

impl Heard {
    /// Does nothing unless the job directory is on NFS.
    pub fn write(self, job: &[u8]) -> Result<()> {
        if fs::statfs(job)?.f_type != fs::NFS_SUPER_MAGIC {
            return Ok(());
        }
        let _ = fs::mkdir([job, b"/heard"].concat(), Mode::RWXU);
        let path = [job, b"/heard/", &this_computer()].concat();
        let _ = crate::refresh_at(fs::CWD, &path);
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::DIRECT | OFlags::CLOEXEC;
        let line = format!("{:010} {:020}\n", self.host, self.time.as_micros());
        rustix::io::write(fs::open(path, flags, Mode::RUSR | Mode::WUSR)?, line.as_bytes()).map(drop)
    }

    pub fn read(job: &[u8], computer: &[u8]) -> Result<Option<Heard>> {
        let (path, mut line) = ([job, b"/heard/", computer].concat(), [0; 31]);
        let open = |()| crate::open_undelegated(&path, OFlags::CLOEXEC, Mode::empty());
        let file = match crate::refresh_at(fs::CWD, &path).and_then(open) {
            Err(Errno::NOENT) => return Ok(None),
            file => file?,
        };
        crate::bypass_cache(file.as_fd())?;
        rustix::io::read(file, &mut line)?;
        let parse = || {
            let (host, time) = str::from_utf8(&line).ok()?.split_once(' ')?;
            Some(Heard { host: host.parse().ok()?, time: Duration::from_micros(time.parse().ok()?) })
        };
        Ok(parse())
    }
}
