//! Decides which streams get [lanes](regrow_shm::lane), makes them, and retires them.
//!
//! A rank gets one lane to each machine that it often sends to. To another machine, its daemon dials and names the
//! receivers, and the daemon there answers with those that it has given the lane. After that the socket is the ranks'.
//! The protocol may close any end at any time. That, or anything else that is wrong, retires the whole lane.

pub mod answering;
pub mod ends;
mod handshake;
mod loggers;
mod watch;
pub mod windows;

use crate::blocking::Pending;
use crate::daemon_state::{DaemonIo, DaemonState};
use crate::rank_process::RankProcess;
use ends::{BUSY, End, Ends};
use handshake::{Request, Sockets, reply};
use loggers::LoggerLanes;
use regrow_protocol::lane::Clearance;
use regrow_protocol::machine::{self, Machine, OutletState};
use regrow_protocol::{IncarnationId, MachineId, Mark, Rank, Time};
use regrow_shm::lane::window::WIDE;
use regrow_shm::lane::{
    Grant, LaneMemory, MOST_INLETS, MOST_SOCKETS_IN, MOST_SOCKETS_OUT, MOST_STREAMS, Role,
};
use regrow_transport::{Companion, Connection, Credentials};
use rustix::process::Resource;
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;
use watch::ReadWatch;

const PERIOD: Duration = Duration::from_secs(2);
/// A lane that has carried nothing for this long makes room for others. So one that found no room waits as long.
const IDLE: Duration = Duration::from_secs(20);
/// How long a rank waits between attempts at a lane to one machine. This doubles while they come to nothing.
const RETRY: std::ops::Range<Duration> = Duration::from_millis(25)..Duration::from_secs(2);
/// In each direction.
const MOST_HANDSHAKES: usize = 32;

type Processes = BTreeMap<Rank, RankProcess>;

struct Lane {
    from: IncarnationId,
    to: Vec<IncarnationId>,
    /// The machine of the receivers.
    machine: MachineId,
    memory: Arc<LaneMemory>,
    socket: Option<Connection>,
    /// Only until the ranks have been given it.
    datagrams: Option<Companion>,
    /// How many bytes the sender has shipped on it, and when that last changed.
    used: (u64, Time),
    reading: ReadWatch,
}

struct Attempt {
    not_before: Time,
    pause: Duration,
    dialling: Option<Pending<(Sockets, Vec<IncarnationId>)>>,
}

pub struct Lanes {
    credentials: Credentials,
    open: Vec<Lane>,
    attempts: BTreeMap<(IncarnationId, MachineId), Attempt>,
    /// Calls from other machines, until their requests have been read.
    calls: Vec<Pending<(Connection, Request)>>,
    period_began: Time,
    /// How many lanes may have sockets.
    most_sockets: usize,
    loggers: LoggerLanes,
    /// The safe marks that the ranks here share.
    marks: Option<OwnedFd>,
}

impl Lanes {
    pub fn new(credentials: Credentials) -> Lanes {
        Lanes {
            credentials,
            open: Vec::new(),
            attempts: BTreeMap::new(),
            calls: Vec::new(),
            period_began: Time::ZERO,
            most_sockets: 0,
            loggers: LoggerLanes::default(),
            marks: None,
        }
    }

    pub fn adopt(&mut self, connection: Connection, state: &DaemonState) {
        if self.calls.len() < MOST_HANDSHAKES {
            self.calls.push(state.workers.run("lane", move |_| handshake::hear(connection)));
        }
    }

    /// Call in each round.
    pub fn advance(&mut self, machine: &mut Machine, now: Time, io: &mut DaemonIo) {
        if std::mem::take(&mut io.state.has_closed_lane) {
            self.retire(|lane| lane.memory.is_broken(), machine, now, io);
        }
        let mut heard = Vec::new();
        self.calls.retain(|call| call.poll().map(|outcome| heard.extend(outcome)).is_none());
        for (mut connection, request) in heard {
            match request {
                Request::Payloads(from, to, _) if self.is_full(from, &to, true, io) => {
                    let _ = reply(&mut connection, &(Vec::<IncarnationId>::new(), None::<u16>));
                }
                Request::Payloads(from, to, port) => self.connect(
                    from,
                    &to,
                    io.state.me,
                    Some(Sockets::answer(connection, port)),
                    machine,
                    now,
                    io,
                ),
                Request::Receipts(from) => self.answer_for(from, connection, machine, io),
                Request::Window(wanted) => io.state.windows.open(wanted, connection, &io.state.workers),
            }
        }
        io.state.windows.advance();
        self.review_logger_lanes(machine, io);
        self.finish_dialling_loggers(machine, now, io);
        let mut answered = Vec::new();
        for (&(from, there), attempt) in &mut self.attempts {
            if let Some(outcome) = attempt.dialling.as_ref().and_then(Pending::poll) {
                attempt.dialling = None;
                match outcome {
                    Ok((_, to)) if to.is_empty() => attempt.not_before = now + IDLE,
                    outcome => answered.extend(outcome.map(|answer| (from, there, answer))),
                }
            }
        }
        for (from, there, (sockets, to)) in answered {
            self.connect(from, &to, there, Some(sockets), machine, now, io);
        }
    }

    pub fn tick(&mut self, machine: &mut Machine, now: Time, io: &mut DaemonIo) {
        self.most_sockets = spare_descriptors(io.state).saturating_sub(2 * MOST_HANDSHAKES);
        self.look_over(now, io);
        io.state.windows.tick(now, &io.state.roster, &self.credentials, &io.state.workers);
        self.retire(|lane| lane.memory.is_broken(), machine, now, io);
        self.tick_logger_lanes(machine, now, io);
        let is_new_period = now >= self.period_began + PERIOD;
        let mut wanted = BTreeMap::<_, Vec<Rank>>::new();
        for process in io.state.rank_processes.values_mut() {
            let Ends { outlets, appends, busy, unfit_for, holds, .. } = &mut process.lanes;
            if is_new_period {
                *unfit_for = unfit_for.saturating_sub(1);
                *holds = ends::OFTEN_HELD.min(*holds) / 2;
                appends.retain(|to, count| {
                    *count = if outlets.contains_key(to) { 0 } else { BUSY.min(*count) / 2 };
                    *count > 0
                });
                busy.clear();
            }
            busy.extract_if(.., |to| outlets.contains_key(to)).for_each(|to| _ = appends.remove(&to));
            for &to in busy.iter().take(if *unfit_for == 0 { MOST_STREAMS * MOST_SOCKETS_OUT } else { 0 }) {
                let Some(placement) = io.state.roster.placement(to) else { continue };
                wanted.entry((process.incarnation_id, placement.machine)).or_default().push(to);
            }
        }
        if is_new_period {
            self.period_began = now;
            self.attempts.retain(|_, it| it.dialling.is_some() || now < it.not_before + 2 * RETRY.end);
        }
        for ((from, there), to) in wanted {
            self.attempt(from, to, there, machine, now, io);
        }
    }

    fn spare_sockets(&self, io: &DaemonIo) -> usize {
        let for_payloads = self.open.iter().filter(|lane| lane.socket.is_some()).count();
        let for_receipts = self.loggers.descriptors() + io.state.answering.descriptors();
        self.most_sockets.saturating_sub(for_payloads + for_receipts + io.state.windows.descriptors())
    }

    /// Whether this rank, which is here, has no room for one more lane.
    fn lacks_room(&self, to: IncarnationId, with_socket: bool, io: &DaemonIo) -> bool {
        let sockets = self.open.iter().filter(|it| it.socket.is_some() && it.to.contains(&to));
        let ends = io.state.rank_processes.get(&to.rank).map(|process| &process.lanes);
        ends.is_some_and(|ends| ends.unfit_for > 0 || ends.inlets.len() >= MOST_INLETS)
            || with_socket && sockets.count() + io.state.windows.descriptors_in_rank() >= MOST_SOCKETS_IN
    }

    /// Whether a new lane to these ranks here could reach none that the present one does not. That one then stays.
    fn is_full(&self, from: IncarnationId, to: &[IncarnationId], with_socket: bool, io: &DaemonIo) -> bool {
        let present = self.open.iter().find(|lane| (lane.from, lane.machine) == (from, io.state.me));
        let mut new = to.iter().filter(|to| present.is_none_or(|lane| !lane.to.contains(to))).peekable();
        with_socket && present.is_none() && self.spare_sockets(io) == 0
            || new.peek().is_some() && new.all(|&to| self.lacks_room(to, with_socket, io))
    }

    /// Marks the lanes that are idle, stuck, too many, on a bad link, or have been closed at the other end.
    fn look_over(&mut self, now: Time, io: &mut DaemonIo) {
        let with_sockets = self.open.iter().filter_map(|lane| Some((&*lane.memory, lane.socket.as_ref()?)));
        with_sockets.clone().skip(self.most_sockets).for_each(|(memory, _)| memory.note_broken());
        watch::break_ended(with_sockets);
        for lane in &mut self.open {
            let is_sender_here = lane.socket.is_none() || lane.machine != io.state.me;
            if is_sender_here {
                lane.note_use(now, io);
            }
            if lane.reading.is_stuck(&lane.memory)
                || is_sender_here && (now >= lane.used.1 + IDLE || !io.peers.is_direct(lane.machine))
            {
                lane.memory.note_broken();
            }
        }
    }

    /// Tries to give `from` a lane to these receivers, and to those that its present lane to that machine has.
    fn attempt(
        &mut self,
        from: IncarnationId,
        new: Vec<Rank>,
        there: MachineId,
        machine: &mut Machine,
        now: Time,
        io: &mut DaemonIo,
    ) {
        let (roster, is_here) = (&io.state.roster, there == io.state.me);
        let present = self.open.iter().find(|lane| (lane.from, lane.machine) == (from, there));
        let mut to = Vec::from_iter(present.iter().flat_map(|lane| &lane.to).map(|to| to.rank));
        let is_remote =
            |&(sender, machine): &(IncarnationId, MachineId)| sender == from && machine != io.state.me;
        let dialling = self.attempts.iter().filter(|(_, it)| it.dialling.is_some()).map(|(&key, _)| key);
        let sockets =
            self.open.iter().map(|lane| (lane.from, lane.machine)).chain(dialling.clone()).filter(is_remote);
        let can_dial = dialling.count() < MOST_HANDSHAKES
            && io.peers.is_direct(there)
            && (present.is_some() || sockets.count() < MOST_SOCKETS_OUT && self.spare_sockets(io) > 0);
        if to.len() >= MOST_STREAMS || !is_here && !can_dial {
            return;
        }
        let fresh = Attempt { not_before: now, pause: RETRY.start, dialling: None };
        let attempt = self.attempts.entry((from, there)).or_insert(fresh);
        if attempt.dialling.is_some() || now < attempt.not_before {
            return;
        }
        (attempt.not_before, attempt.pause) = (now + attempt.pause, RETRY.end.min(2 * attempt.pause));
        to.extend(new);
        let with_incarnation =
            |&rank: &Rank| Some(IncarnationId { rank, incarnation: roster.placement(rank)?.incarnation });
        let mut to = Vec::from_iter(to.iter().take(MOST_STREAMS).filter_map(with_incarnation));
        to.sort();
        to.dedup();
        if is_here {
            if !self.is_full(from, &to, false, io) {
                self.connect(from, &to, there, None, machine, now, io);
            }
            return;
        }
        let Some(address) = roster.machines.get(&there).filter(|it| !it.lost).map(|it| it.address) else {
            return;
        };
        // Its loggers nearly always answer before the handshake ends. If not, this attempt comes to nothing.
        machine.is_naming_peer(from, there);
        let credentials = self.credentials.clone();
        attempt.dialling = Some(
            io.state.workers.run("lane", move |_| Sockets::dial(there, address, &credentials, from, to)),
        );
    }

    /// Sets up this machine's part of a lane, in place of any earlier one from that rank to that machine.
    #[expect(clippy::too_many_arguments, reason = "the last three are the event loop's")]
    fn connect(
        &mut self,
        from: IncarnationId,
        to: &[IncarnationId],
        there: MachineId,
        sockets: Option<Sockets>,
        machine: &mut Machine,
        now: Time,
        io: &mut DaemonIo,
    ) {
        let (socket, datagrams) = sockets.map_or((None, None), |it| (Some(it.connection), it.datagrams));
        self.retire(|lane| (lane.from.rank, lane.machine) == (from.rank, there), machine, now, io);
        let (has_receivers, has_sender) = (there == io.state.me, socket.is_none() || there != io.state.me);
        let to = Vec::from_iter(to.iter().copied().take(MOST_STREAMS));
        let created = if socket.is_some() {
            io.state.windows.create_memory(to.len())
        } else {
            LaneMemory::create(to.len())
        };
        let Ok((memory, file)) = created else { return };
        let mut lane = Lane {
            from,
            to,
            machine: there,
            memory: Arc::new(memory),
            socket,
            datagrams,
            used: (0, now),
            reading: ReadWatch::default(),
        };
        let mut granted = match &lane.socket {
            Some(socket) if has_sender => {
                io.state.windows.offer(&file, [0, WIDE].map(|it| (it, there, socket)))
            }
            Some(socket) => io.state.windows.expect(&file, socket),
            None => Ok(()),
        };
        if has_receivers {
            lane.to.retain(|&to| !self.lacks_room(to, !has_sender, io));
        }
        for &id in lane.to.iter().chain([&from]).filter(|_| lane.socket.is_some()) {
            self.make_room_in(id, machine, io);
        }
        if has_receivers {
            granted = granted.and_then(|()| lane.open_inlets(&file, machine, now, io));
        }
        if has_sender {
            self.grant_marks(from.rank, io);
            granted = granted.and_then(|()| lane.open_outlets(&file, machine, now, io));
        }
        match granted {
            Ok(()) => {
                tracing::debug!("opens a lane from {from:?} to {:?}", lane.to);
                self.open.push(Lane { datagrams: None, ..lane });
            }
            Err(_) => lane.retire(machine, now, io),
        }
    }

    /// A rank that lacks them only carries more.
    fn grant_marks(&mut self, rank: Rank, io: &mut DaemonIo) {
        let ranks = io.state.job.description().ranks;
        self.marks = self.marks.take().or_else(|| regrow_shm::create_marks(ranks).ok());
        if let Some((process, file)) =
            io.rank_process(rank).filter(|it| !it.lanes.has_marks).zip(self.marks.as_ref())
        {
            let grant = Grant { role: Role::Marks, doorbells: Vec::new(), secrets: Vec::new() };
            process.lanes.has_marks = process.link.grant(&grant, &[file.as_fd()]).is_ok();
        }
    }

    fn retire(
        &mut self,
        is_meant: impl Fn(&Lane) -> bool,
        machine: &mut Machine,
        now: Time,
        io: &mut DaemonIo,
    ) {
        for lane in self.open.extract_if(.., |lane| is_meant(lane)) {
            tracing::debug!("retires the lane from {:?} to {:?}", lane.from, lane.to);
            lane.retire(machine, now, io);
        }
    }
}

impl Lane {
    /// Leaves in `to` the receivers that have it. The sender hears of those before any of them can write credit.
    fn open_inlets(
        &mut self,
        file: &OwnedFd,
        machine: &mut Machine,
        now: Time,
        io: &mut DaemonIo,
    ) -> io::Result<()> {
        let (from, mut doorbells) = (self.from, Vec::new());
        self.to.retain(|&to| {
            let is_open = io.rank_process(to.rank).is_some() && machine.open_inlet(from, to, now, io);
            if let Some(process) = io.rank_process(to.rank).filter(|_| is_open) {
                process.lanes.inlets.insert(from.rank, End(self.memory.clone(), doorbells.len()));
                doorbells.push(process.link.address().clone());
            }
            is_open
        });
        if self.to.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        if let Some(socket) = &mut self.socket {
            reply(socket, &(&self.to, self.datagrams.as_ref().and_then(Companion::port)))?;
        }
        let sender =
            io.rank_process(from.rank).filter(|it| self.socket.is_none() && it.incarnation_id == from);
        let log = sender.map(|sender| sender.link.lend_log(&self.memory)).transpose()?;
        let files = Vec::from_iter([file.as_fd()].into_iter().chain(log.as_ref().map(AsFd::as_fd)));
        self.to.iter().enumerate().try_for_each(|(stream, to)| {
            let role = Role::Receiver { source: from.rank, stream, is_local: log.is_some() };
            self.grant(to.rank, role, doorbells.clone(), &files, io)
        })
    }

    fn open_outlets(
        &mut self,
        file: &OwnedFd,
        machine: &mut Machine,
        now: Time,
        io: &mut DaemonIo,
    ) -> io::Result<()> {
        let open = |(index, &to): (usize, &IncarnationId)| {
            let sent = machine.open_outlet(self.from, to, now, io)?;
            let process = io.rank_process(self.from.rank).expect("a hosted rank has a process");
            self.memory.outlet(index).open(sent);
            process.lanes.outlets.insert(to.rank, End(self.memory.clone(), index));
            Some((to.rank, process.log.origin(to.rank)))
        };
        let streams = Vec::from_iter(self.to.iter().enumerate().map(open));
        if streams.iter().all(Option::is_none) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let address =
            |to: &IncarnationId| Some(io.state.rank_processes.get(&to.rank)?.link.address().clone());
        let doorbells = self.to.iter().filter(|_| self.socket.is_none()).filter_map(address).collect();
        self.grant(self.from.rank, Role::Sender(streams), doorbells, &[file.as_fd()], io)
    }

    fn grant(
        &self,
        rank: Rank,
        role: Role,
        doorbells: Vec<regrow_shm::Address>,
        files: &[BorrowedFd],
        io: &mut DaemonIo,
    ) -> io::Result<()> {
        let secrets = Vec::from_iter(self.socket.as_ref().and_then(Connection::lane_secrets));
        let second = match &role {
            Role::Sender(to) => to.iter().flatten().next().map(|&(to, _)| Role::DatagramsTo(to)),
            _ => Some(Role::DatagramsFrom(self.from.rank)),
        };
        let grant = Grant { role, doorbells, secrets };
        let files = Vec::from_iter(files.iter().copied().chain(self.socket.as_ref().map(AsFd::as_fd)));
        let link = &mut io.rank_process(rank).ok_or(io::ErrorKind::NotFound)?.link;
        link.grant(&grant, &files)?;
        if let Some((role, socket)) = second.zip(self.datagrams.as_ref()) {
            // The lane does without.
            let _ =
                link.grant(&Grant { role, doorbells: Vec::new(), secrets: Vec::new() }, &[socket.as_fd()]);
        }
        Ok(())
    }

    fn note_use(&mut self, now: Time, io: &mut DaemonIo) {
        let sum = (0..self.to.len())
            .map(|index| self.memory.outlet(index).bytes_shipped())
            .fold(0, u64::wrapping_add);
        if sum != self.used.0 {
            let gained = sum.saturating_sub(std::mem::replace(&mut self.used, (sum, now)).0);
            io.state.sent.payloads =
                io.state.sent.payloads.saturating_add(if self.socket.is_some() { gained } else { 0 });
        }
    }

    fn retire(mut self, machine: &mut Machine, now: Time, io: &mut DaemonIo) {
        self.memory.retire();
        let is_ours = |end: Option<&End>| end.is_some_and(|end| Arc::ptr_eq(&end.0, &self.memory));
        for &to in &self.to {
            if io.rank_process(to.rank).is_some_and(|it| is_ours(it.lanes.inlets.get(&self.from.rank))) {
                machine.close_inlet(self.from.rank, to, now, io);
            }
            if io.rank_process(self.from.rank).is_some_and(|it| is_ours(it.lanes.outlets.get(&to.rank))) {
                machine.close_outlet(self.from, to.rank, now, io);
            }
        }
        self.note_use(now, io);
        announce(self.to.iter().chain([&self.from]), &mut io.state.rank_processes);
        self.socket.iter().for_each(handshake::hang_up);
    }
}

impl DaemonIo<'_> {
    fn ends(&mut self, rank: Rank) -> &mut Ends {
        &mut self.rank_process(rank).expect("a rank that has lanes has a process").lanes
    }

    fn close(&mut self, end: impl FnOnce(&mut Self) -> Option<End>) -> End {
        let end = end(self).expect("only an open end is closed");
        end.0.note_broken();
        self.state.has_closed_lane = true;
        end
    }
}

impl machine::Lanes for DaemonIo<'_> {
    fn clear(&mut self, rank: Rank, cleared: Clearance) {
        if let Some(process) = self.rank_process(rank) {
            process.link.clear(cleared);
            process.held_time.clear(cleared, process.link.moment());
        }
    }

    fn note_repeated(&mut self, rank: Rank, to: Rank, end: u64) {
        self.rank_process(rank).into_iter().for_each(|process| process.note_repeated(to, end));
    }

    fn outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        let process = self.rank_process(rank).expect("a rank that has lanes has a process");
        let is_away = process.link.is_away();
        let state = process.lanes.outlets[&to].outlet().state();
        OutletState { kept_from: if is_away { u64::MAX } else { state.kept_from }, ..state }
    }

    fn close_outlet(&mut self, rank: Rank, to: Rank) -> OutletState {
        self.close(|io| io.ends(rank).outlets.remove(&to)).outlet().close()
    }

    fn inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        let end = &self.ends(rank).inlets[&from];
        end.stream().inlet.taken().unwrap_or_else(|| {
            end.0.note_broken();
            end.stream().inlet.close()
        })
    }

    fn close_inlet(&mut self, rank: Rank, from: Rank) -> Option<Mark> {
        self.close(|io| io.ends(rank).inlets.remove(&from)).stream().inlet.close()
    }
}

fn is_here(id: IncarnationId, processes: &Processes) -> bool {
    processes.get(&id.rank).is_some_and(|process| process.incarnation_id == id)
}

/// Makes these ranks let go of the lanes that have been retired.
fn announce<'a>(to: impl IntoIterator<Item = &'a IncarnationId>, processes: &mut Processes) {
    for id in to {
        processes.get_mut(&id.rank).into_iter().for_each(|process| process.link.announce_lanes());
    }
}

/// What the daemon is sure not to need for anything else. `regrow doctor` allows for the same needs.
fn spare_descriptors(state: &DaemonState) -> usize {
    let limit = rustix::process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    limit.saturating_sub(state.roster.machines.len() + 12 * state.rank_processes.len() + 200)
}
