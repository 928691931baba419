//! What a rank is connected to: its daemon, or nothing but itself.

use regrow_protocol::lateness::Occasion;
use regrow_protocol::rank::{Arrival, Port, Report};
use regrow_protocol::{Mark, Rank};
use regrow_shm::{RankEnd, Record};
use std::time::Duration;

pub enum Link {
    Daemon(Box<RankEnd>),
    /// A job of one, started without a launcher. What it sends comes straight back.
    Alone {
        unread: Vec<u8>,
        end: Mark,
    },
}

impl Link {
    pub fn open() -> Link {
        match RankEnd::open() {
            Ok(Some(daemon)) => {
                crate::annex::note_link(daemon.setup().has_verbs);
                Link::Daemon(Box::new(daemon))
            }
            Ok(None) => Link::Alone { unread: Vec::new(), end: Mark::START },
            Err(error) => die(&format!("this rank cannot reach its daemon: {error}")),
        }
    }

    pub fn daemon(&mut self) -> Option<&mut RankEnd> {
        if let Link::Daemon(daemon) = self { Some(daemon) } else { None }
    }

    /// This rank, and the number of ranks.
    pub fn place(&self) -> (Rank, u32) {
        match self {
            Link::Daemon(daemon) => (daemon.setup().rank, daemon.setup().ranks),
            Link::Alone { .. } => (0, 1),
        }
    }

    /// Waits for something that could let a pending call go on, for a capture from `capture_from` on, or for `is_wanted`.
    pub fn wait(&mut self, capture_from: Duration, is_wanted: fn() -> bool) -> bool {
        match self {
            Link::Daemon(daemon) => daemon.wait_unless(capture_from, is_wanted),
            // Another thread may.
            Link::Alone { .. } if crate::threads::may_be_several() => {
                let _ = rustix::thread::nanosleep(&crate::owner_lock::NAP.try_into().expect("it is short"));
                false
            }
            Link::Alone { .. } => die("the only rank is waiting for a message that nobody can send"),
        }
    }

    /// Stops here for good. The daemon ends the process, with the job.
    pub fn halt(&mut self, reason: String) -> ! {
        self.give_up(Record::Halt, reason)
    }

    /// Waits to be ended, having told the daemon why.
    pub fn give_up(&mut self, record: fn(String) -> Record, reason: String) -> ! {
        let Some(daemon) = self.daemon() else { die(&reason) };
        daemon.tell(&record(reason.clone()));
        if daemon.is_muted() {
            let Some(board) = regrow_shm::Board::inherited() else { die(&reason) };
            regrow_interpose::halt_by(&board, &reason);
        }
        daemon.wake_daemon();
        loop {
            rustix::event::pause();
        }
    }
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Ends the process, when there is no daemon to report to.
pub fn die(reason: &str) -> ! {
    eprintln!("regrow: {reason}");
    // SAFETY: ending the process is always sound.
    unsafe { libc::_exit(70) }
}

impl Port for Link {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        match self {
            Link::Daemon(daemon) => daemon.take(consume),
            Link::Alone { unread, .. } if unread.is_empty() => None,
            Link::Alone { unread, end } => {
                *end = end.after(unread);
                Some(consume(Arrival {
                    source: 0,
                    bytes: &std::mem::take(unread),
                    end: *end,
                    is_digested: true,
                }))
            }
        }
    }

    fn take_into(&mut self, source: Rank, room: &mut [u8]) -> Option<Mark> {
        self.daemon()?.take_into(source, room)
    }

    #[inline(always)]
    fn append(&mut self, to: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        match self {
            Link::Daemon(daemon) => daemon.append(to, len, fill),
            Link::Alone { unread, .. } => {
                let start = unread.len();
                unread.resize(start + len, 0);
                fill(&mut unread[start..]);
                len
            }
        }
    }

    fn report(&mut self, report: Report) {
        if let Link::Daemon(daemon) = self {
            if matches!(report, Report::NewGround) {
                regrow_interpose::excuse_buffered_output();
            }
            daemon.report(report);
        }
    }

    #[inline]
    fn report_foreseen(&mut self, forecasts: u64, deliveries: u64) {
        self.daemon().into_iter().for_each(|daemon| daemon.report_foreseen(forecasts, deliveries));
    }

    #[inline]
    fn wrote(&mut self, digest: u64) {
        self.daemon().into_iter().for_each(|daemon| daemon.note_written(digest));
    }

    fn missed(&mut self, call: u64) {
        if let Link::Daemon(daemon) = self {
            daemon.missed(call);
        }
    }

    fn note_forecast(&mut self, lead: u64) {
        self.daemon().into_iter().for_each(|daemon| daemon.note_forecast(lead));
    }

    fn explain(&mut self, occasion: Occasion) {
        if let Link::Daemon(daemon) = self {
            daemon.explain(occasion);
        }
    }
}
