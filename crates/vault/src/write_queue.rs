//! The pages of one file that wait for the disk.
//!
//! Each write wakes a thread, which stops a rank and so the job. So writes are long. And a vault's files take turns at a few
//! threads, or the disk's queue would hold up a fetch, or a sync of the program's, for seconds.

use crate::page::Page;
use crate::thread_pool::ThreadPool;
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Pages that are written together, each with the bytes that it has.
pub type Batch = Vec<(Page, usize)>;
/// A batch, and how long it took from the end of the one before.
pub type Written = io::Result<(Batch, Duration)>;

/// No further write begins once it has been dropped.
pub struct WriteQueue {
    file: File,
    threads: Arc<ThreadPool>,
    give_back: Sender<Written>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with its offset.
    waiting: VecDeque<(Batch, u64)>,
    end: u64,
    /// The threads have one of its batches.
    is_writing: bool,
}

impl WriteQueue {
    /// Every batch has one outcome.
    pub fn new(file: File, threads: Arc<ThreadPool>) -> (Arc<WriteQueue>, Receiver<Written>) {
        let (give_back, outcomes) = channel();
        (Arc::new(WriteQueue { file, threads, give_back, state: Mutex::default() }), outcomes)
    }

    pub fn append(self: &Arc<Self>, batch: Batch) {
        let mut state = self.state.lock().unwrap();
        let offset = state.end;
        state.end += batch.iter().map(|&(_, len)| len as u64).sum::<u64>();
        if std::mem::replace(&mut state.is_writing, true) {
            return state.waiting.push_back((batch, offset));
        }
        drop(state);
        self.submit(batch, offset);
    }

    fn submit(self: &Arc<Self>, mut batch: Batch, offset: u64) {
        let (queue, since) = (Arc::downgrade(self), Instant::now());
        self.threads.submit(None, move |thread| {
            let Some(queue) = queue.upgrade() else { return };
            let outcome = thread.and_then(|()| write(&queue.file, &mut batch, offset));
            let _ = queue.give_back.send(outcome.map(|()| (batch, since.elapsed())));
            if let Some((batch, offset)) = queue.next() {
                queue.submit(batch, offset);
            }
        });
    }

    fn next(&self) -> Option<(Batch, u64)> {
        let mut state = self.state.lock().unwrap();
        state.is_writing = !state.waiting.is_empty();
        state.waiting.pop_front()
    }
}

fn write(file: &File, batch: &mut Batch, mut offset: u64) -> io::Result<()> {
    let mut slices = Vec::from_iter(batch.iter_mut().map(|(page, len)| IoSlice::new(&page[..*len])));
    let mut rest = &mut slices[..];
    while rest.iter().any(|slice| !slice.is_empty()) {
        let len = rustix::io::retry_on_intr(|| rustix::io::pwritev(file, rest, offset))?;
        if len == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut rest, len);
        offset += len as u64;
    }
    Ok(())
}
