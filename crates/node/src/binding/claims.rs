//! Which CPUs have a rank bound to them, by any daemon of any job on this computer.
//!
//! A claim is a lock on one byte of a device that everybody may open, and nobody else locks. So it needs no file, and ends
//! with its daemon. Claims only steer the choice: nothing ever waits for one. See journal/binding.md.

use regrow_job::binding::Cpu;
use regrow_protocol::Rank;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

pub const DEVICE: &str = "/dev/full";
/// Names another file, for jobs in containers, which each have their own devices.
pub const VARIABLE: &str = "REGROW_CPU_CLAIMS";
/// The bytes of one CPU. More ranks than this on it are not counted.
const DEPTH: u32 = 4;

pub struct Claims {
    file: File,
    /// The kernel reports only the locks of others.
    own: BTreeMap<u32, Rank>,
}

impl Claims {
    pub fn new(file: File) -> Claims {
        Claims { file, own: BTreeMap::new() }
    }

    pub fn count(&self, cpu: Cpu) -> usize {
        let is_anothers =
            |byte| self.control(libc::F_OFD_GETLK, libc::F_WRLCK, byte).is_ok_and(|it| it != libc::F_UNLCK);
        bytes_of(cpu).filter(|&byte| self.own.contains_key(&byte) || is_anothers(byte)).count()
    }

    pub fn count_own(&self, cpu: Cpu) -> usize {
        self.own.range(bytes_of(cpu)).count()
    }

    pub fn of(&self, rank: Rank) -> Vec<Cpu> {
        self.own.iter().filter(|&(_, &owner)| owner == rank).map(|(byte, _)| byte / DEPTH).collect()
    }

    /// False if the CPU has got another claim since it was `counted`.
    pub fn add(&mut self, cpu: Cpu, counted: usize, rank: Rank) -> bool {
        let take = |byte: &u32| {
            !self.own.contains_key(byte) && self.control(libc::F_OFD_SETLK, libc::F_WRLCK, *byte).is_ok()
        };
        let taken = bytes_of(cpu).take(counted + 1).find(take);
        self.own.extend(taken.map(|byte| (byte, rank)));
        taken.is_some() || counted == DEPTH as usize
    }

    pub fn release(&mut self, rank: Rank) {
        for (byte, _) in Vec::from_iter(self.own.extract_if(.., |_, owner| *owner == rank)) {
            let _ = self.control(libc::F_OFD_SETLK, libc::F_UNLCK, byte);
        }
    }

    /// Gives the kind of lock that the kernel leaves in the request.
    #[expect(unsafe_code, reason = "rustix locks only whole files")]
    fn control(&self, command: i32, kind: i32, byte: u32) -> io::Result<i32> {
        let mut lock =
            libc::flock { l_type: kind as i16, l_whence: 0, l_start: byte.into(), l_len: 1, l_pid: 0 };
        // SAFETY: these commands read and write one `flock`.
        match unsafe { libc::fcntl(self.file.as_raw_fd(), command, &raw mut lock) } {
            0 => Ok(lock.l_type.into()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

fn bytes_of(cpu: Cpu) -> Range<u32> {
    cpu * DEPTH..(cpu + 1) * DEPTH
}
