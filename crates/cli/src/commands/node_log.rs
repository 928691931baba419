//! A daemon's log. It is usually in the job directory, whose server may be out of reach for minutes.
//!
//! So a thread of its own writes it, and no other waits for that, except briefly for the daemon's last words.

use std::io::{self, Write};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_secs(1);
/// Lines beyond these are dropped.
const MOST_WAITING: usize = 4096;

/// The writer drops the sender that comes with a line when it has written that.
#[derive(Clone)]
pub struct Log(SyncSender<(Vec<u8>, Option<Sender<()>>)>);

impl Log {
    pub fn spawn(mut file: impl Write + Send + 'static) -> io::Result<Log> {
        let (lines, waiting) = mpsc::sync_channel::<(Vec<u8>, _)>(MOST_WAITING);
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, _written) in waiting {
                // The job must outlive ssh, and a full disk.
                let _ = file.write_all(&line);
            }
        })?;
        Ok(Log(lines))
    }

    /// Waits a little for the lines so far to be written.
    pub fn drain(&self) {
        let (written, wait) = mpsc::channel();
        if self.0.try_send((Vec::new(), Some(written))).is_ok() {
            let _ = wait.recv_timeout(PATIENCE);
        }
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send((line.to_vec(), None));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_stuck_holds_nobody_up_and_catches_up_later() {
        let (reader, writer) = io::pipe().unwrap();
        let mut log = Log::spawn(writer).unwrap();
        // Far more than a pipe holds.
        (0..1000).for_each(|_| log.write_all(&[b'x'; 1000]).unwrap());
        drop(log);
        assert_eq!(io::read_to_string(reader).unwrap().len(), 1000 * 1000);
    }
}
