//! A daemon's answers to a [collector](super::collector). Each call has a thread, which asks the event loop only to share
//! the pages in question. The event loop copies nothing but receipts.

use super::failures::Waiters;
use super::format::{Fate, Standing};
use super::history::Account;
use super::values::{self, Wanted};
use super::wire::{Ask, Head, PIECE, Stretch, encode};
use crate::blocking::{self, Blocking};
use crate::checkpoint::Pinned;
use crate::daemon_state::DaemonIo;
use crate::event_loop::EventLoop;
use crate::log::Extents;
use crate::notice::Notice;
use regrow_protocol::{Destination, Mark, Rank, Time};
use regrow_transport::Connection;
use regrow_vault::Source;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// A caller that says or takes nothing for this long has gone.
const PATIENCE: Duration = Duration::from_secs(60);

struct Server<'a, N> {
    connection: Connection,
    notify: N,
    blocking: &'a Blocking,
}

pub fn serve(mut connection: Connection, waiters: Waiters, notify: impl Fn(Notice) + Send + 'static) {
    connection.set_timeout(Some(PATIENCE));
    let _ = blocking::spawn("bundle-answer", move |blocking| {
        let mut server = Server { connection, notify, blocking };
        while let Some(ask) = server.connection.recv().ok().and_then(|it| postcard::from_bytes(it).ok()) {
            if let Ask::Await = ask {
                return waiters.add(server.connection);
            } else if server.answer(ask).is_err() {
                return;
            }
        }
    });
}

#[expect(clippy::disallowed_methods, reason = "it may wait")]
impl<N: Fn(Notice)> Server<'_, N> {
    /// The event loop sends the outcome when it has one.
    fn errand<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut EventLoop, Time, mpsc::Sender<Result<T, String>>) + Send + 'static,
    ) -> Result<T, String> {
        let (reply, outcome) = mpsc::channel();
        (self.notify)(Notice::Errand(Box::new(move |event_loop, now| work(event_loop, now, reply))));
        outcome.recv_timeout(PATIENCE).unwrap_or_else(|_| Err("its daemon has no answer".into()))
    }

    fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut EventLoop, Time) -> Result<T, String> + Send + 'static,
    ) -> Result<T, String> {
        self.errand(|event_loop, now, reply| _ = reply.send(look(event_loop, now)))
    }

    fn answer(&mut self, ask: Ask) -> io::Result<()> {
        let blocking = self.blocking;
        let encoded = match ask {
            Ask::Account(rank) => {
                self.look(move |it, now| it.present_account(rank, now)).map(|it| encode(&it))
            }
            Ask::Checkpoint { rank, number } => match self.checkpoint(rank, number) {
                Ok(it) => return self.send(it.len(), |at, piece| it.read_at(piece, at)),
                Err(reason) => Err(reason),
            },
            Ask::Stream(stretch) => match self.stream(stretch) {
                Ok(it) => {
                    return self
                        .send(it.size(), |at, piece| it.read_into(it.range().start + at, piece, blocking));
                }
                Err(reason) => Err(reason),
            },
            Ask::FirstNan(stretch) => self.stream(stretch).and_then(|it| {
                let read = |at, piece: &mut [u8]| it.read_into(it.range().start + at, piece, blocking);
                let found = values::find(Wanted::Nan, it.size(), read).map_err(|cause| cause.to_string())?;
                Ok(encode(&found))
            }),
            Ask::Await => unreachable!("it has no answer"),
        };
        match encoded {
            Ok(bytes) => self.send(bytes.len() as u64, |at, piece| {
                piece.copy_from_slice(&bytes[at as usize..][..piece.len()]);
                Ok(())
            }),
            Err(reason) => self.connection.send(&encode(&Head::Err(reason))).map_err(io::Error::other),
        }
    }

    fn send(&mut self, len: u64, read: impl Fn(u64, &mut [u8]) -> io::Result<()>) -> io::Result<()> {
        self.connection.send(&encode(&Head::Ok(len))).map_err(io::Error::other)?;
        let mut buffer = vec![0; len.min(PIECE) as usize];
        (0..len).step_by(PIECE as usize).try_for_each(|at| {
            let piece = &mut buffer[..PIECE.min(len - at) as usize];
            read(at, piece)?;
            self.connection.send(piece).map_err(io::Error::other)
        })
    }

    fn stream(&self, Stretch { from, to, range }: Stretch) -> Result<Extents, String> {
        self.look(move |event_loop, now| {
            // A lane may have delivered what the daemon has yet to hear of.
            if event_loop.state.rank_processes.contains_key(&from) {
                event_loop.attend_rank(from, now);
            }
            let state = &event_loop.state;
            let present = || state.rank_processes.get(&from).map(|it| it.log.recall(to));
            let held = state.bundles.sent_before_crash(from, to).cloned().or_else(present);
            let held = held.ok_or_else(|| format!("rank {from} was being restarted"))?;
            match held.range() {
                Range { start, .. } if start > range.start => {
                    Err(format!("rank {from} had freed the messages before that"))
                }
                Range { end, .. } => Ok(held.part(range.start..range.end.min(end).max(range.start))),
            }
        })
    }

    fn checkpoint(&self, rank: Rank, number: u64) -> Result<Arc<Pinned>, String> {
        let (fetches, pinned) = self.look(move |EventLoop { state, .. }, _| {
            let history = state.bundles.history(rank);
            let pinned =
                state.rank_processes.get(&rank).filter(|it| it.image_len > 0 && history.is_latest(number));
            Ok((history.fetches(number), pinned.and_then(|it| it.pinned.clone())))
        })?;
        let fetched = fetches.into_iter().find_map(|(id, mut holders)| {
            let fetch = move |EventLoop { state, .. }: &mut EventLoop, _, reply| {
                holders.retain(|it| !state.roster.is_lost(it.machine));
                if let Some(holders) = state.holders(&holders) {
                    state.bundles.fetches.push((id, reply));
                    state.vault.fetch(id, holders);
                }
            };
            self.errand(fetch).ok()
        });
        // One that is still pinned may be in no vault yet. But it can be taken back while it is read.
        fetched
            .map(|it| it.pin())
            .or(pinned)
            .ok_or_else(|| "the stores no longer had the checkpoint before".into())
    }
}

impl EventLoop {
    fn present_account(&mut self, rank: Rank, now: Time) -> Result<Account, String> {
        if let Some(account) = &self.state.bundles.history(rank).last_account {
            return Ok(account.clone());
        }
        self.account(rank, Fate::Running, now).ok_or_else(|| "it is being restarted".into())
    }

    pub(super) fn account(&mut self, rank: Rank, fate: Fate, now: Time) -> Option<Account> {
        // A rank that is running goes on meanwhile. Whatever is read later reaches at least as far.
        let link = &self.state.rank_processes.get(&rank)?.link;
        let (sent, progress, missed) = (link.wrote(), link.progress(), link.missed().max(link.pass()));
        if fate == Fate::Running {
            self.attend_rank(rank, now);
        }
        let world = &mut DaemonIo {
            state: &mut self.state,
            peers: &mut *self.peers,
            clients: &mut self.clients.mesh,
        };
        let held = self.machine.recollect(rank, now, world)?;
        let process = self.state.rank_processes.get(&rank)?;
        let printed =
            process.log.stream(Destination::Stdout).map_or(Mark::START.position, |it| it.range().end);
        let (standing, has_script) =
            (Standing { fate, progress, sent, printed, missed }, process.board.has_script());
        Some(self.state.bundles.history(rank).account(standing, held, !has_script, now))
    }
}
