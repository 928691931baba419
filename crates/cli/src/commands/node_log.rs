//! A daemon's log. It is usually in the job directory, whose server may be out of reach for minutes.
//!
//! A line is waited for only briefly, and not at all while an earlier one is stuck. So last words are written, and no
//! thread of the daemon ever hangs on them.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender, SyncSender};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_millis(200);
/// Lines beyond these are dropped.
const MOST_WAITING: usize = 4096;

#[derive(Clone)]
pub struct Log {
    /// The writer drops each sender when its line is written.
    lines: SyncSender<(Vec<u8>, Sender<()>)>,
    is_stuck: Arc<AtomicBool>,
}

impl Log {
    pub fn spawn(mut file: impl Write + Send + 'static) -> io::Result<Log> {
        let (lines, waiting) = mpsc::sync_channel(MOST_WAITING);
        let log = Log { lines, is_stuck: Arc::default() };
        let is_stuck = log.is_stuck.clone();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            for (line, _written) in waiting {
                // The job must outlive ssh, and a full disk.
                let _ = file.write_all(&line);
                is_stuck.store(false, Relaxed);
            }
        })?;
        Ok(log)
    }
}

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (written, wait) = mpsc::channel();
        if self.lines.try_send((line.to_vec(), written)).is_ok()
            && !self.is_stuck.load(Relaxed)
            && wait.recv_timeout(PATIENCE) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            self.is_stuck.store(true, Relaxed);
        }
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
