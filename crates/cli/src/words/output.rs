//! All that a console writes to its stdout and stderr. Where those are files, it notes [which bytes are its own](Printed).

use regrow_job::JobDir;
use regrow_undo::identity::{FileId, true_size};
use regrow_undo::printed::Printed;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The streams that append to files, each with the name of that file's note.
static LOGS: LazyLock<Vec<(BorrowedFd, String)>> = LazyLock::new(|| {
    let name = |fd| {
        let is_file = FileType::from_raw_mode(rustix::fs::fstat(fd).ok()?.st_mode).is_file();
        (is_file && rustix::fs::fcntl_getfl(fd).ok()?.contains(OFlags::APPEND)).then_some(())?;
        Some((fd, Printed::name(FileId::of(fd).ok()?)))
    };
    [rustix::stdio::stdout(), rustix::stdio::stderr()].into_iter().filter_map(name).collect()
});

/// No write to a log is under way while another thread has this.
fn notes() -> MutexGuard<'static, BTreeMap<&'static str, Printed>> {
    static NOTES: Mutex<BTreeMap<&str, Printed>> = Mutex::new(BTreeMap::new());
    NOTES.lock().expect("a panic ends the process")
}

/// Also waits for a descriptor that another process has made nonblocking, as ssh does.
pub fn write_all(fd: BorrowedFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match write(fd, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => drop(poll(&mut [PollFd::new(&fd, PollFlags::OUT)], None)),
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(())
}

fn write(fd: BorrowedFd, bytes: &[u8]) -> rustix::io::Result<usize> {
    let Some((_, name)) = LOGS.iter().find(|(log, _)| log.as_raw_fd() == fd.as_raw_fd()) else {
        return rustix::io::write(fd, bytes);
    };
    let mut notes = notes();
    let written = rustix::io::write(fd, bytes)?;
    let end = rustix::fs::tell(fd)?;
    notes.entry(name).or_default().add(end.saturating_sub(written as u64)..end);
    Ok(written)
}

/// Keeps the notes in the job directory up to date, for as long as the process lives.
pub fn publish_notes(job: JobDir) {
    let mut published = BTreeMap::new();
    thread::spawn(move || {
        while !LOGS.is_empty() {
            for (fd, name) in LOGS.iter() {
                // One that cannot be written now is tried again.
                let _ = publish(&job, *fd, name, published.entry(name).or_default());
            }
            thread::sleep(LOOK_EVERY);
        }
    });
}

/// `published` is the file's length in the latest note.
fn publish(job: &JobDir, fd: BorrowedFd, name: &'static str, published: &mut Option<u64>) -> io::Result<()> {
    let (len, note) = {
        let mut notes = notes();
        let (printed, len) = (notes.entry(name).or_default(), true_size(fd)?);
        if *published == Some(len) {
            return Ok(());
        }
        printed.note_len(len);
        (len, printed.encode())
    };
    job.require_own()?;
    let _ = rustix::fs::mkdir(job.claims(), rustix::fs::Mode::RWXU);
    std::fs::write(job.claims().join(name), note)?;
    *published = Some(len);
    Ok(())
}
