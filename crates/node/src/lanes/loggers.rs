//! Decides which ranks get [logger lanes](regrow_protocol::lane::Asks), makes them, and retires them.
//!
//! A rank gets them once its sends on lanes are often held. Its daemon dials k-1 of its loggers that have ranks, and each
//! daemon there gives the socket to a few of those. They use only descriptors that the lanes for payloads leave free.

use super::handshake::{Request, dial, hang_up};
use super::watch;
use super::{IDLE, Lanes, MOST_HANDSHAKES, RETRY};
use crate::blocking::Pending;
use crate::cores::Cores;
use crate::daemon_state::DaemonIo;
use mio::Interest;
use mio::unix::SourceFd;
use regrow_protocol::carry::Mode;
use regrow_protocol::machine::Machine;
use regrow_protocol::{IncarnationId, MachineId, Time};
use regrow_shm::lane::{Grant, LaneMemory, MOST_ASKED, MOST_SOCKETS, Role, create_alarm};
use regrow_transport::Connection;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

/// So many ranks answer on one lane. As many again do if they have no more than [`LIGHT_DUTY`] lanes to answer on.
const ANSWERERS: usize = 4;
const LIGHT_DUTY: usize = 1;
/// Each lane adds to every look that a waiting rank takes at its sockets.
const MOST_DUTY: usize = 12;

/// A rank's lanes to its loggers.
struct Asking {
    from: IncarnationId,
    sockets: Vec<(MachineId, Connection)>,
    alarm: OwnedFd,
    memory: LaneMemory,
    /// When the rank last had an answer.
    used: Time,
}

struct Attempt {
    not_before: Time,
    pause: Duration,
    /// How many have been made. Each begins with the next logger, in case one is why the last came to nothing.
    count: usize,
    dialling: Option<Pending<Vec<(MachineId, Connection)>>>,
}

#[derive(Default)]
pub struct LoggerLanes {
    asking: Vec<Asking>,
    attempts: BTreeMap<IncarnationId, Attempt>,
}

impl LoggerLanes {
    /// How many descriptors they take in the daemon.
    pub fn descriptors(&self) -> usize {
        self.asking.iter().map(Asking::descriptors).sum()
    }

    fn of(&self, id: IncarnationId) -> Option<&Asking> {
        self.asking.iter().find(|lanes| lanes.from == id)
    }
}

impl Lanes {
    /// Retires the logger lanes that are broken, or that the machine now rules out. Call before each flush.
    pub(super) fn review_logger_lanes(&mut self, machine: &Machine, io: &mut DaemonIo) {
        let is_over = |it: &mut Asking| it.memory.is_broken() || !are_loggers(it.from, &it.sockets, machine);
        self.loggers.asking.extract_if(.., is_over).for_each(|lanes| lanes.retire(io));
        io.state.answering.review(|asker| machine.may_answer(asker), &mut io.state.rank_processes);
    }

    /// Call before a rank is given another socket for payloads.
    pub(super) fn make_room_in(&mut self, id: IncarnationId, machine: &Machine, io: &mut DaemonIo) {
        if self.free_descriptors_in(id, io) == 0 {
            if !io.state.answering.relieve(id) {
                self.loggers.of(id).into_iter().for_each(|lanes| lanes.memory.note_broken());
            }
            self.review_logger_lanes(machine, io);
        }
    }

    fn free_descriptors_in(&self, id: IncarnationId, io: &DaemonIo) -> usize {
        let for_payloads = self
            .open
            .iter()
            .filter(|lane| lane.socket.is_some() && (lane.from == id || lane.to.contains(&id)));
        let for_receipts = io.state.answering.duty(id) + self.loggers.of(id).map_or(0, Asking::descriptors);
        MOST_SOCKETS
            .saturating_sub(for_payloads.count() + for_receipts + io.state.windows.descriptors_in_rank())
    }

    pub(super) fn tick_logger_lanes(&mut self, machine: &Machine, now: Time, io: &mut DaemonIo) {
        let (LoggerLanes { asking, attempts }, processes) = (&mut self.loggers, &mut io.state.rank_processes);
        io.state.answering.look_over(processes);
        for lanes in asking.iter_mut() {
            if processes
                .get_mut(&lanes.from.rank)
                .is_some_and(|it| std::mem::take(&mut it.lanes.was_answered))
            {
                lanes.used = now;
            }
            if now >= lanes.used + IDLE {
                lanes.memory.note_broken();
            }
        }
        watch::break_ended(
            asking.iter().flat_map(|it| it.sockets.iter().map(|(_, socket)| (&it.memory, socket))),
        );
        attempts.retain(|&id, _| super::is_here(id, processes));
        let wanting = processes.values().filter(|it| it.lanes.wants_loggers()).map(|it| it.incarnation_id);
        for from in Vec::from_iter(wanting.filter(|&id| self.loggers.of(id).is_none())) {
            self.dial_loggers(from, machine, now, io);
        }
    }

    fn dial_loggers(&mut self, from: IncarnationId, machine: &Machine, now: Time, io: &DaemonIo) {
        let needed = io.state.job.description().k as usize - 1;
        let dialling = self.loggers.attempts.values().filter(|it| it.dialling.is_some()).count();
        let is_worthwhile = match io.state.job.description().receipts {
            Mode::Daemon => false,
            Mode::Loggers => true,
            // A daemon that has a core of its own need not be woken, and spares the rank the writes.
            Mode::Carry => io.state.cores != Cores::ToSpare,
        };
        let may_dial = is_worthwhile
            && (1..=MOST_ASKED).contains(&needed)
            && (dialling + 1) * needed <= MOST_HANDSHAKES
            && self.spare_sockets(io) > (dialling + 1) * (needed + 1)
            && self.free_descriptors_in(from, io) > needed;
        let fresh = Attempt { not_before: now, pause: RETRY.start, count: 0, dialling: None };
        let attempt = self.loggers.attempts.entry(from).or_insert(fresh);
        if !may_dial || attempt.dialling.is_some() || now < attempt.not_before {
            return;
        }
        let pause = if now >= attempt.not_before + IDLE { RETRY.start } else { attempt.pause };
        (attempt.not_before, attempt.pause) = (now + pause, IDLE.min(2 * pause));
        let roster = &io.state.roster;
        let with_ranks =
            machine.loggers_to_ask(from).filter(|&there| roster.ranks.on(there).next().is_some());
        let mut loggers = Vec::from_iter(with_ranks.map(|there| (there, roster.machines[&there].address)));
        if loggers.len() < needed {
            return;
        }
        let first = attempt.count % loggers.len();
        loggers.rotate_left(first);
        attempt.count += 1;
        let credentials = self.credentials.clone();
        attempt.dialling = Some(io.state.workers.run("lane", move |_| {
            let call = |&(there, address): &(MachineId, _)| {
                Ok((
                    there,
                    dial::<IncarnationId>(there, address, &credentials, |_| Request::Receipts(from))?.0,
                ))
            };
            loggers[..needed].iter().map(call).collect()
        }));
    }

    /// Grants the lanes whose loggers have all agreed.
    pub(super) fn finish_dialling_loggers(&mut self, machine: &Machine, now: Time, io: &mut DaemonIo) {
        let mut agreed = Vec::new();
        for (&from, attempt) in &mut self.loggers.attempts {
            if let Some(outcome) = attempt.dialling.as_ref().and_then(Pending::poll) {
                attempt.dialling = None;
                agreed.extend(outcome.map(|sockets| (from, sockets)));
            }
        }
        for (from, sockets) in agreed {
            if are_loggers(from, &sockets, machine) && self.free_descriptors_in(from, io) > sockets.len() {
                self.loggers.asking.extend(Asking::grant(from, sockets, now, io));
            }
        }
    }

    /// Another machine asks for a lane. To refuse is to hang up.
    pub(super) fn answer_for(
        &mut self,
        from: IncarnationId,
        socket: Connection,
        machine: &Machine,
        io: &mut DaemonIo,
    ) {
        let fit =
            io.state.rank_processes.values().filter(|it| it.lanes.unfit_for == 0 && it.is_communicating());
        let mut by =
            Vec::from_iter(fit.map(|it| (io.state.answering.duty(it.incarnation_id), it.incarnation_id)));
        // Each keeps enough to ask its own loggers.
        by.retain(|&(duty, id)| duty < MOST_DUTY && self.free_descriptors_in(id, io) > MOST_ASKED + 1);
        by.sort();
        let lightly_used = by.iter().filter(|(duty, _)| *duty <= LIGHT_DUTY).count();
        let by =
            Vec::from_iter(by.iter().map(|&(_, id)| id).take(lightly_used.clamp(ANSWERERS, 2 * ANSWERERS)));
        if !by.is_empty() && self.spare_sockets(io) > 0 && machine.may_answer(from) {
            let _ = io.state.answering.open(
                from,
                by,
                socket,
                &mut io.state.rank_processes,
                &mut io.state.windows,
            );
        }
    }
}

fn are_loggers(of: IncarnationId, sockets: &[(MachineId, Connection)], machine: &Machine) -> bool {
    sockets.iter().all(|(there, _)| machine.loggers_to_ask(of).any(|logger| logger == *there))
}

impl Asking {
    fn grant(
        from: IncarnationId,
        sockets: Vec<(MachineId, Connection)>,
        now: Time,
        io: &mut DaemonIo,
    ) -> io::Result<Asking> {
        let ((memory, file), alarm) = (io.state.windows.create_memory(1)?, create_alarm()?);
        let token = crate::tokens::of_rank(from.rank);
        io.state.registry.register(&mut SourceFd(&alarm.as_raw_fd()), token, Interest::READABLE)?;
        let files = [file.as_fd(), alarm.as_fd()].into_iter().chain(sockets.iter().map(|(_, it)| it.as_fd()));
        let secrets = sockets.iter().filter_map(|(_, it)| it.lane_secrets()).collect();
        let grant = Grant { role: Role::Asker, doorbells: Vec::new(), secrets };
        let windows = sockets.iter().enumerate().map(|(index, (there, socket))| (index, *there, socket));
        let granted = io.state.windows.offer(&file, windows).and_then(|()| {
            let process = io.rank_process(from.rank).ok_or(io::ErrorKind::NotFound)?;
            process.link.grant(&grant, &Vec::from_iter(files))
        });
        granted.inspect_err(|_| memory.retire())?;
        tracing::debug!("opens the logger lanes of {from:?}");
        Ok(Asking { from, sockets, alarm, memory, used: now })
    }

    fn descriptors(&self) -> usize {
        self.sockets.len() + 1
    }

    fn retire(self, io: &mut DaemonIo) {
        tracing::debug!("retires the logger lanes of {:?}", self.from);
        self.memory.retire();
        // The next sweep covers every ask whose answers the rank may still count.
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
        self.sockets.iter().for_each(|(_, socket)| hang_up(socket));
        // The alarm stays in the poll until the rank has closed it too, since it may be relying on that now.
        drop(self.alarm);
        super::announce([&self.from], &mut io.state.rank_processes);
    }
}
