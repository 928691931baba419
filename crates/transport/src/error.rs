//! Everything that can go wrong with a connection.

use regrow_protocol::MachineId;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the job's key is not 64 hexadecimal digits. Copy the job directory again")]
    MalformedKey,
    #[error("{0} is in use, perhaps by another job. End that program, or choose another port")]
    PortInUse(SocketAddr),
    #[error("cannot listen on {0}: {1}. Check that this machine has that address, and may use that port")]
    CannotListen(SocketAddr, io::Error),
    #[error("what answers there is not Regrow. Check the address and the port")]
    NotRegrow,
    #[error(
        "the other end speaks version {theirs} of Regrow's protocol, and this end version {ours}. \
         Install the same Regrow on every machine"
    )]
    Version { ours: u16, theirs: u16 },
    #[error(
        "the other end has a different key, so it belongs to another job. \
         Use the same job directory on every machine, and a different port for each job"
    )]
    WrongKey,
    /// The key is wrong too, and the other end does not even claim to be of this job.
    #[error(
        "the other end has a different key, and belongs to another job. Use a different port for each job"
    )]
    AnotherJob,
    #[error("only one end has encryption on. Use the same job directory on every machine")]
    EncryptionDiffers,
    #[error("daemon {expected:?} is gone: {found:?} now answers at its address")]
    Replaced { expected: MachineId, found: MachineId },
    #[error("a frame of {length} bytes is over the limit of {limit}")]
    Oversized { length: usize, limit: usize },
    #[error("a frame was damaged or altered on its way. If this repeats, check the network")]
    Damaged,
    #[error("the other end closed the connection")]
    Closed,
    #[error("the other end lost this connection, and made a new one")]
    Superseded,
    #[error("the other end did not answer in time")]
    TimedOut,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether the connection was refused, reset or closed, which is how a dead process answers.
    /// Silence does not count: it says as much about the network as about the peer.
    pub fn is_refusal(&self) -> bool {
        use ErrorKind::{BrokenPipe, ConnectionAborted, ConnectionRefused, ConnectionReset};
        match self {
            Error::Io(error) => {
                matches!(error.kind(), ConnectionRefused | ConnectionReset | ConnectionAborted | BrokenPipe)
            }
            Error::Closed | Error::Replaced { .. } => true,
            _ => self.is_mismatch(),
        }
    }

    /// Whether something answered that is not part of this job. Trying again will not help.
    fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Error::NotRegrow
                | Error::Version { .. }
                | Error::WrongKey
                | Error::AnotherJob
                | Error::EncryptionDiffers
        )
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> io::Error {
        let kind = match error {
            Error::Io(error) => return error,
            Error::PortInUse(_) => ErrorKind::AddrInUse,
            Error::Replaced { .. } => ErrorKind::ConnectionRefused,
            Error::Closed => ErrorKind::UnexpectedEof,
            Error::TimedOut => ErrorKind::TimedOut,
            _ => ErrorKind::Other,
        };
        io::Error::new(kind, error)
    }
}
