//! The member thread, which gives [`Control`] its sockets and its clock.
//!
//! It has a thread of its own because it must answer while the rest of the daemon is busy: a machine
//! that does not answer is replaced. Nothing in it blocks.

#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "a test may wait")]
mod tests;

use mio::net::{TcpStream, UdpSocket};
use mio::{Events, Interest, Poll, Token, Waker};
use regrow_beat::{CALM_TICK, until_next};
use regrow_control::{Config, Control, Output, View};
use regrow_protocol::MachineId;
use regrow_protocol::roster::Proposal;
use regrow_transport::{Channel, Connection, Credentials, Datagrams, Mesh, Opened};
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

const WAKER: Token = Token(0);
const DATAGRAMS: Token = Token(1);
/// A token for each knock that can be under way. They are used in turn, so the oldest gives way.
const KNOCKS: Range<usize> = 2..2 + 64;
/// A refusal comes at once. The kernel would go on calling a silent machine for minutes.
const KNOCK_LASTS: Duration = Duration::from_secs(2);
const MESH: Range<usize> = KNOCKS.end..KNOCKS.end + (1 << 16);

/// So that a flood of datagrams cannot keep the thread from its ticks.
const DATAGRAMS_PER_TURN: usize = 4096;
/// Room for a hello from every machine of a large job at once, if the system allows it.
const RECEIVE_BUFFER: usize = 4 << 20;
/// Only long messages need a connection, and they are rare, so connections are closed between them.
const IDLE: Duration = Duration::from_secs(30);

/// A handle to the thread, which ends at [`stop`](Member::stop) or when the last handle is dropped.
#[derive(Clone)]
pub struct Member {
    requests: Sender<Request>,
    waker: Arc<Waker>,
    view: Arc<Mutex<View>>,
}

enum Request {
    Propose(Proposal),
    Adopt(Box<Connection>),
    Unreachable(MachineId),
    SharedDirectory,
    Stop,
}

impl Member {
    /// `udp` is bound to the machine's address, and its TCP port must be listening already, because a
    /// refused connection counts as a sign of death. `changed` runs on the thread after each change of
    /// the [`view`](Member::view), and must not block.
    pub fn spawn(
        config: Config,
        udp: std::net::UdpSocket,
        credentials: Credentials,
        changed: impl Fn() + Send + 'static,
    ) -> io::Result<Member> {
        assert_eq!(config.id, credentials.me, "a daemon has one identity");
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        udp.set_nonblocking(true)?;
        regrow_transport::keep_strangers_out(&udp, &credentials)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&udp, RECEIVE_BUFFER)?;
        let mut udp = UdpSocket::from_std(udp);
        poll.registry().register(&mut udp, DATAGRAMS, Interest::READABLE)?;

        let (requests, inbox) = mpsc::channel();
        let member = Member { requests, waker, view: Arc::default() };
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64);
        let driver = Driver {
            // The id is random, so it serves as the seed.
            control: Control::new(config, credentials.me.0, Duration::ZERO, unix_ms),
            // So that its ticks fall on those of the event loop, and of other machines.
            started: Instant::now() + until_next(CALM_TICK) - CALM_TICK,
            mesh: Mesh::new(credentials.clone(), Channel::Control, poll.registry().try_clone()?, MESH),
            last_used: HashMap::new(),
            knocks: KNOCKS.map(|_| None).collect(),
            next_knock: 0,
            view: member.view.clone(),
            poll,
            udp,
            datagrams: Datagrams::new(credentials),
            inbox,
        };
        thread::Builder::new().name("member".into()).spawn(move || driver.run(changed))?;
        Ok(member)
    }

    /// Repeated until it has been decided or is void.
    pub fn propose(&self, proposal: Proposal) {
        self.request(Request::Propose(proposal));
    }

    /// Takes an accepted connection of the control channel.
    pub fn adopt(&self, connection: Connection) {
        self.request(Request::Adopt(Box::new(connection)));
    }

    /// A hint that a connection to `machine` was refused, reset or closed. A wrong one does no harm.
    pub fn unreachable(&self, machine: MachineId) {
        self.request(Request::Unreachable(machine));
    }

    pub fn note_shared_directory(&self) {
        self.request(Request::SharedDirectory);
    }

    pub fn view(&self) -> View {
        self.view.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Makes the machine fall silent. The last view stays readable.
    pub fn stop(&self) {
        self.request(Request::Stop);
    }

    fn request(&self, request: Request) {
        // After `stop` nobody listens. A failed wake-up only delays the request until the next tick.
        if self.requests.send(request).is_ok() {
            let _ = self.waker.wake();
        }
    }
}

struct Driver {
    control: Control,
    started: Instant,
    poll: Poll,
    udp: UdpSocket,
    datagrams: Datagrams,
    mesh: Mesh,
    last_used: HashMap<MachineId, Instant>,
    knocks: Vec<Option<(MachineId, TcpStream, Instant)>>,
    next_knock: usize,
    inbox: Receiver<Request>,
    view: Arc<Mutex<View>>,
}

impl Driver {
    fn run(mut self, changed: impl Fn()) {
        let mut events = Events::with_capacity(256);
        let mut leads = false;
        loop {
            let is_flooded = self.receive();
            let goes_on = self.take_requests();
            self.control.handle_timeout(self.now());
            self.send();
            let led = std::mem::replace(&mut leads, self.control.is_leader());
            if leads && !led {
                tracing::info!("this machine now leads the consensus group");
            }
            if let Some(view) = self.control.poll_view() {
                *self.view.lock().unwrap_or_else(PoisonError::into_inner) = view;
                changed();
            }
            if !goes_on {
                return;
            }

            let has_more = is_flooded || self.mesh.has_backlog();
            let wait = if has_more {
                Duration::ZERO
            } else {
                self.control.poll_timeout().saturating_sub(self.now())
            };
            if let Err(error) = self.poll.poll(&mut events, Some(wait)) {
                assert_eq!(error.kind(), ErrorKind::Interrupted, "the member thread cannot wait: {error}");
            }
            for event in &events {
                if !self.mesh.ready(event) && KNOCKS.contains(&event.token().0) {
                    self.check_knock(event.token().0 - KNOCKS.start);
                }
            }
        }
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// Returns whether datagrams may be left.
    fn receive(&mut self) -> bool {
        let now = self.now();
        self.mesh.receive(|_, peer, frame| {
            self.last_used.insert(peer, Instant::now());
            self.control.handle_message(now, frame);
        });
        let mut packet = [0; regrow_control::MAX_DATAGRAM + regrow_transport::DATAGRAM_OVERHEAD];
        for _ in 0..DATAGRAMS_PER_TURN {
            match self.udp.recv_from(&mut packet) {
                Ok((length, source)) => match self.datagrams.open(source, &packet[..length]) {
                    Some(Opened::Payload(message)) => self.control.handle_message(now, &message),
                    Some(Opened::Reply(reply)) => self.send_packet(&reply, source),
                    None => {}
                },
                Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
                Err(error) => tracing::debug!("could not receive a datagram: {error}"),
            }
        }
        true
    }

    /// Returns false if the thread is to end.
    fn take_requests(&mut self) -> bool {
        loop {
            match self.inbox.try_recv() {
                Ok(Request::Propose(proposal)) => self.control.propose(self.now(), proposal),
                Ok(Request::Unreachable(machine)) => self.control.handle_unreachable(self.now(), machine),
                Ok(Request::SharedDirectory) => self.control.note_shared_directory(),
                Ok(Request::Adopt(connection)) => {
                    self.last_used.insert(connection.peer(), Instant::now());
                    self.mesh.adopt(*connection);
                }
                Ok(Request::Stop) | Err(TryRecvError::Disconnected) => return false,
                Err(TryRecvError::Empty) => return true,
            }
        }
    }

    /// Whatever cannot be sent counts as lost on the way, which the control plane repairs.
    fn send(&mut self) {
        let now = Instant::now();
        while let Some(output) = self.control.poll_output() {
            match output {
                Output::Datagram { to, address, bytes } => {
                    let packet = self.datagrams.protect(to, address, &bytes);
                    self.send_packet(&packet, address);
                }
                Output::Frame { to, address, bytes } => {
                    self.last_used.insert(to, now);
                    self.mesh.send(to, address, |frame| frame.extend_from_slice(&bytes));
                }
                Output::Knock { at, address } => self.knock(at, address),
            }
        }
        for (peer, _) in self.last_used.extract_if(|_, used| now.duration_since(*used) > IDLE) {
            self.mesh.forget(peer);
        }
        for slot in 0..KNOCKS.len() {
            if self.knocks[slot].as_ref().is_some_and(|&(.., begun)| now > begun + KNOCK_LASTS) {
                self.check_knock(slot);
            }
        }
        self.mesh.tick(now);
        self.mesh.flush();
        for failure in self.mesh.drain_failures() {
            tracing::debug!("a control connection to {:?} failed: {}", failure.peer, failure.error);
        }
    }

    fn send_packet(&self, packet: &[u8], address: SocketAddr) {
        if let Err(error) = self.udp.send_to(packet, address) {
            tracing::debug!("could not send a datagram to {address}: {error}");
        }
    }

    /// The kernel answers a knock, so a daemon that is merely busy or paused is never refused for.
    fn knock(&mut self, machine: MachineId, address: SocketAddr) {
        let slot = self.next_knock;
        self.next_knock = (slot + 1) % KNOCKS.len();
        self.end_knock(slot);
        let begun = regrow_transport::knock(address).and_then(|mut stream| {
            self.poll.registry().register(&mut stream, Token(KNOCKS.start + slot), Interest::WRITABLE)?;
            Ok(stream)
        });
        match begun {
            Ok(stream) => self.knocks[slot] = Some((machine, stream, Instant::now())),
            Err(error) => tracing::debug!("could not knock at {address}: {error}"),
        }
    }

    fn check_knock(&mut self, slot: usize) {
        if let Some((machine, stream)) = self.end_knock(slot)
            && regrow_transport::is_port_closed(&stream)
        {
            self.control.handle_refused(self.now(), machine);
        }
    }

    fn end_knock(&mut self, slot: usize) -> Option<(MachineId, TcpStream)> {
        let (machine, mut stream, _) = self.knocks[slot].take()?;
        // Closing is not enough while a child, between fork and exec, shares the socket.
        let _ = self.poll.registry().deregister(&mut stream);
        Some((machine, stream))
    }
}
