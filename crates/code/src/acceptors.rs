//! Threads that take calls on one socket. One is always free, so a call that hangs delays no other.
//!
//! A rank's loader asks some thirty questions in a row, and to start a thread costs more than to answer one.

use rustix::io::Errno;
use rustix::net::SocketFlags;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

/// A thread that has had no call for this long ends, unless it is the last that is free.
const IDLE: Duration = Duration::from_secs(1);

struct Acceptors<F> {
    listener: OwnedFd,
    answer: F,
    free: Mutex<usize>,
}

pub fn serve(listener: OwnedFd, answer: impl Fn(OwnedFd) + Send + Sync + 'static) -> io::Result<()> {
    set_socket_timeout(&listener, Timeout::Recv, Some(IDLE))?;
    Arc::new(Acceptors { listener, answer, free: Mutex::new(1) }).add_thread()
}

impl<F: Fn(OwnedFd) + Send + Sync + 'static> Acceptors<F> {
    fn add_thread(self: Arc<Self>) -> io::Result<()> {
        thread::Builder::new().name("code".into()).spawn(move || self.take_calls()).map(drop)
    }

    fn take_calls(self: Arc<Self>) {
        loop {
            let call = rustix::net::accept_with(&self.listener, SocketFlags::CLOEXEC);
            let mut free = self.free.lock().unwrap();
            match call {
                Ok(connection) => {
                    // With no thread to spare, it is better to keep others waiting than to give no answer.
                    let has_successor = *free == 1 && self.clone().add_thread().is_ok();
                    *free -= usize::from(!has_successor);
                    drop(free);
                    // Where it has inherited the listener's, a caller that is slow to ask would get no answer.
                    let _ = set_socket_timeout(&connection, Timeout::Recv, None);
                    (self.answer)(connection);
                    *self.free.lock().unwrap() += 1;
                }
                Err(Errno::AGAIN) if *free > 1 => return *free -= 1,
                Err(Errno::AGAIN | Errno::INTR) => {}
                Err(_) => {
                    drop(free);
                    thread::sleep(Duration::from_millis(10));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;
    use std::io::Read;
    use std::os::unix::net::{UnixListener, UnixStream};
    use std::sync::mpsc::channel;

    /// Makes calls that last until they are dropped. Each comes with the thread that has taken it.
    fn caller() -> impl FnMut() -> (UnixStream, thread::ThreadId) {
        let (directory, (taken, takers)) = (tempfile::tempdir().unwrap(), channel());
        let listener = UnixListener::bind(directory.path().join("socket")).unwrap();
        let answer = move |connection| {
            taken.send(thread::current().id()).unwrap();
            let _ = UnixStream::from(connection).read(&mut [0]);
        };
        serve(listener.into(), answer).unwrap();
        move || (UnixStream::connect(directory.path().join("socket")).unwrap(), takers.recv().unwrap())
    }

    #[test]
    fn a_call_is_taken_however_many_before_it_hang() {
        let hanging = Vec::from_iter(std::iter::repeat_with(caller()).take(40));
        assert_eq!(hanging.iter().map(|call| call.1).collect::<HashSet<_>>().len(), 40);
    }

    #[test]
    fn calls_that_come_one_after_another_share_threads() {
        let takers: HashSet<_> = std::iter::repeat_with(caller()).take(300).map(|call| call.1).collect();
        assert!(takers.len() < 150, "{}", takers.len());
    }
}
