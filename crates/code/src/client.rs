//! The side of a rank's processes. It makes its own system calls, so it can be used inside a diverted one.

use crate::server::{Request, receive, send, socket};
use crate::{Loaded, Name, Runnable};
use regrow_shm::{Board, fd};
use rustix::fs::{Mode, OFlags};
use rustix::net::SocketAddrUnix;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::de::DeserializeOwned;
use std::ffi::{OsStr, OsString};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

/// Each error is a clause that says what went wrong.
pub struct Client {
    address: Vec<u8>,
}

/// The descriptors through which the kernel finds a kept program and its loader. `exec` closes them.
pub struct Launch {
    /// What to give to `exec`. It is the same wherever the job directory is, and so are the addresses on the stack.
    pub path: OsString,
    _descriptors: [OwnedFd; 2],
}

impl Client {
    /// `None` in a process that has no board.
    pub fn inherited() -> Option<Client> {
        Board::inherited().map(|board| Client { address: board.code_server() })
    }

    /// What `path` stands for to the loader.
    pub fn load(&self, path: &[u8], is_rank: bool) -> Result<Loaded, String> {
        self.ask(&Request::Load { path: owned(path), is_rank })
    }

    /// The path of a sound copy on this machine.
    pub fn locate(&self, name: &Name) -> Result<Vec<u8>, String> {
        self.ask(&Request::Locate(name.clone())).map(OsString::into_vec)
    }

    /// `None` if the kernel has to run `path` as it is, or say why it cannot.
    pub fn run(&self, path: &[u8]) -> Result<Option<Runnable>, String> {
        self.ask(&Request::Run(owned(path)))
    }

    /// The kept copy of the program or script that has been run at `path`. A shell `may_pin` the script that it reads.
    pub fn recall(&self, path: &[u8], may_pin: bool) -> Result<Option<Vec<u8>>, String> {
        self.ask(&Request::Recall { path: owned(path), may_pin })
            .map(|it: Option<_>| it.map(OsString::into_vec))
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T, String> {
        let exchange = || {
            let (connection, address) = (socket()?, SocketAddrUnix::new(&self.address[..])?);
            rustix::io::retry_on_intr(|| rustix::net::connect(&connection, &address))?;
            // The answer decides what this process runs, so it takes none from another user.
            if rustix::net::sockopt::socket_peercred(&connection)?.uid != rustix::process::geteuid() {
                return Err(rustix::io::Errno::PERM);
            }
            send(&connection, &postcard::to_extend(request, vec![0]).expect("a Vec has room"))?;
            receive(&connection)
        };
        let answer = exchange().ok().and_then(|answer| postcard::from_bytes(&answer).ok());
        answer.unwrap_or_else(|| Err("its daemon does not answer".into()))
    }
}

impl Runnable {
    pub fn prepare(&self) -> rustix::io::Result<Launch> {
        let program = Path::new(&self.program);
        let (directory, name) = program.parent().zip(program.file_name()).ok_or(rustix::io::Errno::INVAL)?;
        let mut path = OsString::from(format!("/proc/self/fd/{}/", fd::PROGRAM_DIRECTORY));
        path.push(name);
        let loader = open_at(self.loader.as_ref(), fd::LOADER)?;
        Ok(Launch { path, _descriptors: [loader, open_at(directory, fd::PROGRAM_DIRECTORY)?] })
    }
}

impl Launch {
    /// Runs `exec`, which returns only if it fails.
    pub fn start(&self, mut exec: impl FnMut() -> std::io::Error) -> std::io::Error {
        let own = getrlimit(Resource::Stack);
        let wide =
            own.current.and_then(|soft| regrow_snapshot::widened(soft, own.maximum.unwrap_or(u64::MAX)));
        // A soft limit that is within the hard one is never refused.
        let _ = setrlimit(Resource::Stack, Rlimit { current: wide.or(own.current), ..own });
        // A child that a daemon has started while it was making the copy has that open for writing, until its own `exec`.
        let is_busy = |cause: &std::io::Error| cause.kind() == std::io::ErrorKind::ExecutableFileBusy;
        let Err(cause) =
            regrow_undo::outage::wait_out(is_busy, |_| Err::<std::convert::Infallible, _>(exec()));
        let _ = setrlimit(Resource::Stack, own);
        cause
    }
}

fn open_at(path: &Path, number: RawFd) -> rustix::io::Result<OwnedFd> {
    let file = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    let placed = rustix::io::fcntl_dupfd_cloexec(file, number)?;
    if placed.as_raw_fd() == number { Ok(placed) } else { Err(rustix::io::Errno::BUSY) }
}

fn owned(path: &[u8]) -> OsString {
    OsStr::from_bytes(path).into()
}
