//! The launcher's stdin. It is stored with the job, so that rank 0 can read it on any machine, and again.

use crate::words::{Result, refusal, say};
use bytesize::ByteSize;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::FileType;
use std::io::{Read, stdin};

const MOST: u64 = 256 << 20;

/// Schedulers and test runners hand down pipes that they never write to or close.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };

/// All of a file or a pipe. A terminal gives nothing.
pub fn read() -> Result<Option<Vec<u8>>> {
    let stdin = stdin();
    let has_input = match rustix::fs::fstat(&stdin).map(|status| FileType::from_raw_mode(status.st_mode)) {
        Ok(FileType::RegularFile) => true,
        Ok(FileType::Fifo | FileType::Socket) => {
            let is_ready = poll(&mut [PollFd::new(&stdin, PollFlags::IN)], Some(&PATIENCE)) == Ok(1);
            if !is_ready {
                say(
                    "nothing came on stdin, so rank 0 will find it empty. Give it a file instead, or /dev/null",
                );
            }
            is_ready
        }
        _ => false,
    };
    let mut input = Vec::new();
    if has_input {
        stdin
            .take(MOST + 1)
            .read_to_end(&mut input)
            .map_err(|cause| refusal!("cannot read stdin: {cause}."))?;
    }
    if input.len() as u64 > MOST {
        return Err(refusal!(
            "stdin is longer than {}, which is too much to store with the job. Have the program open the file itself.",
            ByteSize(MOST)
        ));
    }
    Ok(Some(input).filter(|input| !input.is_empty()))
}
