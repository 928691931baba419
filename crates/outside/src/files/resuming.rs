//! A rank that is restored from an archive is in another leg of the job, perhaps on other computers, or on the same
//! one after it has been started again.

use super::attaching::own_host;
use super::table::{examine, inode_of};
use crate::Session;
use regrow_shm::Board;
use rustix::fs::{CWD, Mode, OFlags};
use std::os::fd::AsFd;

/// Where the rank last was.
#[derive(Default)]
pub struct Leg {
    /// Each leg has its own.
    claims: Vec<u8>,
    /// The name of the computer, if the whole job was on one.
    only_computer: Option<Vec<u8>>,
}

fn computer() -> Vec<u8> {
    rustix::system::uname().nodename().to_bytes().to_vec()
}

impl Session<'_> {
    /// Call as each incarnation begins.
    pub(crate) fn join_leg(&mut self) {
        let Some(board) = Board::inherited() else { return };
        let (files, spans_hosts) = (&mut self.outside.files, board.spans_hosts());
        if files.leg.claims == board.claims() {
            return;
        }
        let leg = Leg { claims: board.claims(), only_computer: (!spans_hosts).then(computer) };
        let is_same_computer = std::mem::replace(&mut files.leg, leg).only_computer == Some(computer());
        files.claims.begin(spans_hosts);

        // What was on a computer's own disk was synced for the archive. It is here if that disk is, and has been put
        // back. Otherwise a new boot id would make it look lost.
        let job_device = examine(CWD, super::parent(&board.undo())).map(|status| inode_of(&status).0);
        let host_now = |path: &[u8]| {
            let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
            let device = inode_of(&examine(file.as_fd(), b"").ok()?).0;
            (is_same_computer || job_device == Ok(device)).then(|| own_host(file.as_fd()))
        };
        for found in files.table.files().map(|file| &mut file.found).filter(|found| found.host.is_some()) {
            found.host = host_now(&found.path).unwrap_or(found.host);
        }
        files.own_disk.resume(spans_hosts, host_now);
    }
}
