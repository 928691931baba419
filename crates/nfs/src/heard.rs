//! The proofs that a computer's earlier calls can no longer reach a file server, for those who cannot see that computer.
//!
//! ```text
//! JOB/heard/n017        which processes a daemon there has last found alive
//! JOB/heard/n017.off    a time by its calendar. All that it did before then was ended by a reboot, or a rehearsal of one
//! ```
//!
//! A client sends its requests in order. So once a daemon's word has arrived, whatever had waited for a broken link has been sent too.

use crate::processes::{Process, living};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::time::{ClockId, Timespec, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::os::fd::AsFd;
use std::time::Duration;

/// How often processes that have been killed are looked at until they are dead, and the pause after each look.
const LOOKS: (u32, Timespec) = (25, Timespec { tv_sec: 0, tv_nsec: 20_000_000 });

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// The digest of the boot id.
    pub host: u32,
    /// By that computer's calendar.
    pub time: Duration,
    /// What Slurm calls the computer.
    pub node: Option<String>,
    /// The namespace of the ids of those that were `living`.
    space: u64,
    living: Vec<u32>,
}

pub fn this_computer() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().to_vec()
}

fn path_of(job: &[u8], computer: &[u8], suffix: &str) -> Vec<u8> {
    [job, b"/heard/", computer, suffix.as_bytes()].concat()
}

fn publish(job: &[u8], path: &[u8], word: &impl Serialize) -> Result<()> {
    let _ = fs::mkdir([job, b"/heard"].concat(), Mode::RWXU);
    let draft = [path, format!(".{}", rustix::thread::gettid().as_raw_pid()).as_bytes()].concat();
    let _ = crate::refresh_at(fs::CWD, &draft);
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::CLOEXEC;
    let file = fs::open(&draft[..], flags, Mode::RUSR | Mode::WUSR)?;
    crate::bypass_cache(file.as_fd())?;
    rustix::io::write(&file, &postcard::to_stdvec(word).expect("a Vec has room"))?;
    fs::fdatasync(file)?;
    fs::rename(draft, path)
}

/// A word that is being replaced, or was cut short, is as none.
fn read<T: DeserializeOwned>(path: &[u8]) -> Result<Option<T>> {
    let read = || {
        crate::refresh_at(fs::CWD, path)?;
        let file = crate::open_undelegated(path, OFlags::CLOEXEC, Mode::empty())?;
        crate::bypass_cache(file.as_fd())?;
        let mut bytes = vec![0; fs::fstat(&file)?.st_size as usize];
        rustix::io::read(file, &mut bytes[..]).map(|len| postcard::from_bytes(&bytes[..len]).ok())
    };
    read().or_else(|errno| if matches!(errno, Errno::NOENT | Errno::STALE) { Ok(None) } else { Err(errno) })
}

impl Heard {
    /// What this computer can say, once the processes that have been killed have had a moment to die.
    pub fn now(host: u32, node: Option<String>) -> Result<Heard> {
        let time = clock_gettime(ClockId::Realtime).try_into().unwrap_or_default();
        let mut found = living()?;
        for _ in 0..LOOKS.0 {
            if found.1 {
                let _ = rustix::thread::nanosleep(&LOOKS.1);
                found = living()?;
            }
        }
        Ok(Heard { host, time, node, space: Process::this().space, living: found.0 })
    }

    /// For one of the same boot that had started by that time.
    pub fn has_found_dead(&self, process: Process) -> bool {
        self.space != 0 && self.space == process.space && !self.living.contains(&process.id)
    }

    pub fn write(&self, job: &[u8]) -> Result<()> {
        publish(job, &path_of(job, &this_computer(), ""), self)
    }

    pub fn read(job: &[u8], computer: &[u8]) -> Result<Option<Heard>> {
        read(&path_of(job, computer, ""))
    }
}

/// Says that no call which `computer` made before `time` is under way any more.
pub fn note_switched_off(job: &[u8], computer: &[u8], time: Duration) -> Result<()> {
    if switched_off(job, computer)? < time {
        publish(job, &path_of(job, computer, ".off"), &time)
    } else {
        Ok(())
    }
}

/// The latest such time, or zero.
pub fn switched_off(job: &[u8], computer: &[u8]) -> Result<Duration> {
    read(&path_of(job, computer, ".off")).map(Option::unwrap_or_default)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_daemons_word_spares_the_processes_that_live_and_those_that_it_cannot_see() {
        let home = tempfile::tempdir().unwrap();
        let job = home.path().as_os_str().as_encoded_bytes();
        assert_eq!(Heard::read(job, &this_computer()), Ok(None));
        Heard::now(7, None).unwrap().write(job).unwrap();
        let (heard, this) = (Heard::read(job, &this_computer()).unwrap().unwrap(), Process::this());
        let [mut gone, mut unseen] = [this; 2];
        (gone.id, unseen.id, unseen.space) = (u32::MAX, u32::MAX, 1);
        assert_eq!([this, gone, unseen].map(|it| heard.has_found_dead(it)), [false, true, false]);
    }

    #[test]
    fn the_time_of_a_reboot_never_goes_back() {
        let home = tempfile::tempdir().unwrap();
        let job = home.path().as_os_str().as_encoded_bytes();
        [9, 5].into_iter().for_each(|it| note_switched_off(job, b"n1", Duration::from_secs(it)).unwrap());
        assert_eq!([b"n1", b"n2"].map(|it| switched_off(job, it).unwrap().as_secs()), [9, 0]);
    }
}
