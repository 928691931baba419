//! Puts the descriptors that a rank inherits at their fixed numbers.
//!
//! A daemon with many connections may have its own at those very numbers, and under a limit of 1,024 it has no room above
//! them. So the child moves each to a number of a lane first. Those are overwritten in any case.

use regrow_shm::fd;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

/// Each `dup2`, in order.
pub struct Handover(Vec<(RawFd, RawFd)>);

impl Handover {
    /// The files must stay open until the fork.
    pub fn plan(files: &[(BorrowedFd, RawFd)]) -> Handover {
        let is_free = |lane: &RawFd| files.iter().all(|(file, _)| file.as_raw_fd() != *lane);
        let stops = Vec::from_iter(fd::LANES.filter(is_free).take(files.len()));
        assert_eq!(stops.len(), files.len(), "there are twice as many lanes as files");
        let out = files.iter().zip(&stops).map(|((file, _), &stop)| (file.as_raw_fd(), stop));
        let back = files.iter().zip(&stops).map(|(&(_, to), &stop)| (stop, to));
        Handover(out.chain(back).chain(fd::LANES.map(|lane| (fd::DOORBELL, lane))).collect())
    }

    /// # Safety
    ///
    /// It closes whatever has those numbers, so it is only for a child that is about to call exec.
    pub unsafe fn perform(&self) -> io::Result<()> {
        // SAFETY: the caller's promise.
        let are_done = self.0.iter().all(|&(from, to)| unsafe { libc::dup2(from, to) } >= 0);
        if are_done { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn files_arrive_even_from_the_numbers_of_each_other_and_of_lanes() {
        let moves =
            [(fd::LINK, fd::DOORBELL), (fd::DOORBELL, fd::LINK), (fd::LANES.start, fd::BOARD), (7, fd::CODE)];
        // SAFETY: only their numbers are used.
        let files = moves.map(|(from, to)| (unsafe { BorrowedFd::borrow_raw(from) }, to));
        let mut table = BTreeMap::from(moves.map(|(from, _)| (from, from)));
        for (from, to) in Handover::plan(&files).0 {
            table.insert(to, table[&from]);
        }
        assert!(moves.iter().all(|(from, to)| table[to] == *from));
        assert!(fd::LANES.into_iter().all(|lane| table[&lane] == fd::LINK));
    }
}
