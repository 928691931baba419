//! How a daemon hands a lane to a rank: one packet on [`fd::GRANTS`], with the lane's memory and any sockets.

use super::records::{Cipher, Secrets};
use crate::Address;
use crate::fd;
use regrow_protocol::Rank;
use rustix::io::DupFlags;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};

#[derive(Clone, Serialize, Deserialize)]
pub struct Grant {
    pub role: Role,
    /// For each stream, how to wake its receiver. Empty for a sender to another machine.
    pub doorbells: Vec<Address>,
    /// One for each socket to another machine, unless the job is not encrypted. Those are the last of the files.
    pub secrets: Vec<Secrets>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Role {
    /// For each stream, its receiver, and its position when this incarnation began. `None` if its outlet is not open.
    Sender(Vec<Option<(Rank, u64)>>),
    Receiver {
        source: Rank,
        stream: usize,
        /// The source is on this machine, and its log comes in place of a socket.
        is_local: bool,
    },
    /// This is no lane, but a socket of [datagrams](super::wire::datagrams) for the one that has just been granted: to this rank among others, or from it.
    DatagramsTo(Rank),
    DatagramsFrom(Rank),
    /// It may ask its loggers. It gets an alarm, and a socket to each.
    Asker,
    /// It is one of those that answer on a logger lane.
    Logger,
    /// This is no lane, but the safe marks that the ranks of its machine share.
    Marks,
}

const MOST_FILES: usize = 2 + super::MOST_ASKED;

/// A lane's socket in a rank, or the log that it has instead. It has one of the numbers in [`fd::LANES`], which are never free for the program to get.
pub struct Socket {
    number: RawFd,
    pub(super) cipher: Option<Box<Cipher>>,
}

impl Socket {
    pub fn install(
        sockets: Vec<OwnedFd>,
        secrets: &[Secrets],
        taken: impl Iterator<Item = RawFd> + Clone,
    ) -> Option<Vec<Socket>> {
        let mut free = fd::LANES.filter(|&number| taken.clone().all(|taken| taken != number));
        let first_encrypted = sockets.len().checked_sub(secrets.len())?;
        let install = |(index, socket): (usize, OwnedFd)| {
            let number = free.next().filter(|&number| replace(number, socket.as_fd()))?;
            let cipher = index.checked_sub(first_encrypted).map(|it| Box::new(Cipher::new(it, secrets[it])));
            Some(Socket { number, cipher })
        };
        sockets.into_iter().enumerate().map(install).collect()
    }

    #[cfg(all(test, not(loom)))]
    pub fn leak(file: std::fs::File) -> Socket {
        Socket::numbered(std::os::fd::IntoRawFd::into_raw_fd(file))
    }

    /// It must be forgotten, and not dropped.
    #[cfg(all(test, not(loom)))]
    pub fn numbered(number: RawFd) -> Socket {
        Socket { number, cipher: None }
    }

    pub fn number(&self) -> RawFd {
        self.number
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        fd::inherited(self.number)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        replace(self.number, fd::inherited(fd::DOORBELL));
    }
}

fn replace(number: RawFd, with: BorrowedFd) -> bool {
    // SAFETY: the number was inherited open, is Regrow's, and is not closed here.
    let mut number = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(number) });
    rustix::io::dup3(with, &mut number, DupFlags::CLOEXEC).is_ok()
}

/// Never waits. A rank that has left many grants unread gets no more.
pub fn send(to: BorrowedFd, grant: &Grant, files: &[BorrowedFd]) -> io::Result<()> {
    let bytes = postcard::to_stdvec(grant).map_err(io::Error::other)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(files));
    rustix::net::sendmsg(
        to,
        &[IoSlice::new(&bytes)],
        &mut rights,
        SendFlags::DONTWAIT | SendFlags::NOSIGNAL,
    )?;
    Ok(())
}

/// A grant, with its lane's memory and sockets.
pub type Granted = (Grant, OwnedFd, Vec<OwnedFd>);

/// The next grant. The inner `None` is for one that came without its files, for want of descriptors.
pub fn receive() -> Option<Option<Granted>> {
    let mut bytes = [0; 2048];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    let (from, flags) = (fd::inherited(fd::GRANTS), RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC);
    let packet = rustix::net::recvmsg(from, &mut [IoSliceMut::new(&mut bytes)], &mut rights, flags).ok()?;
    (packet.bytes > 0).then(|| match rights.drain().next()? {
        RecvAncillaryMessage::ScmRights(mut files) if !packet.flags.contains(ReturnFlags::CTRUNC) => {
            Some((postcard::from_bytes(&bytes).ok()?, files.next()?, files.collect()))
        }
        _ => None,
    })
}
