use crate::*;
use mio::{Events, Poll};
use regrow_protocol::MachineId;
use regrow_transport::{DataNetwork, Failure, Haste, Idleness, MAX_FRAME, MAX_QUEUED, Mesh};
use socket2::{SockFilter, SockRef};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

const IDLE: Duration = Duration::from_secs(3);

/// A daemon and its event loop, which the test turns by hand.
struct Node {
    daemon: Daemon,
    poll: Poll,
    mesh: Mesh,
    heard: Vec<(MachineId, Vec<u8>)>,
    failures: Vec<Failure>,
    /// Leaves accepted connections waiting, as a busy loop would.
    adopting: bool,
    /// How far [`Node::idle`] has put its clock forward.
    ahead: Duration,
}

impl Node {
    fn new(daemon: Daemon) -> Node {
        let poll = Poll::new().unwrap();
        let registry = poll.registry().try_clone().unwrap();
        let mesh = Mesh::new(daemon.credentials.clone(), Channel::Data, registry, 100..200);
        Node {
            daemon,
            poll,
            mesh,
            heard: Vec::new(),
            failures: Vec::new(),
            adopting: true,
            ahead: Duration::ZERO,
        }
    }

    fn colleague(&self) -> Node {
        Node::new(Daemon::at(ANY_PORT.parse().unwrap(), self.daemon.colleague()))
    }

    fn id(&self) -> MachineId {
        self.daemon.credentials.me
    }

    fn contact(&self) -> (MachineId, SocketAddr) {
        (self.id(), self.daemon.address)
    }

    fn send(&mut self, (to, address): (MachineId, SocketAddr), frame: &[u8]) -> bool {
        self.mesh.send(to, address, |buffer| buffer.extend(frame))
    }

    fn wait(&mut self) {
        let mut events = Events::with_capacity(64);
        let timeout = Duration::from_millis(u64::from(!self.mesh.has_backlog()));
        let _ = self.poll.poll(&mut events, Some(timeout));
        events.iter().for_each(|event| assert!(self.mesh.ready(event)));
        while let Some(Ok(connection)) = self.adopting.then(|| self.daemon.accepted.try_recv()) {
            self.mesh.adopt(connection);
        }
    }

    fn turn(&mut self) {
        self.wait();
        self.mesh.receive(|_, peer, frame| self.heard.push((peer, frame.to_vec())));
        self.mesh.tick(Instant::now());
        self.mesh.flush();
        self.failures.extend(self.mesh.drain_failures());
    }

    fn closing(self, kept: usize) -> Node {
        Node { mesh: self.mesh.closing(Idleness { after: IDLE, kept }), ..self }
    }

    /// Makes it seem that nothing has been sent or received for long.
    fn idle(&mut self) {
        for _ in 0..2 {
            self.ahead += IDLE;
            self.mesh.tick(Instant::now() + self.ahead);
        }
        self.mesh.flush();
    }

    fn sockets(&self) -> usize {
        let epoll = std::os::fd::AsRawFd::as_raw_fd(&self.poll);
        std::fs::read_to_string(format!("/proc/self/fdinfo/{epoll}")).unwrap().matches("tfd:").count()
    }

    /// A plain connection to this node, which it has adopted.
    fn client(&mut self) -> (MachineId, Connection) {
        let credentials = self.daemon.colleague();
        let connection = self.daemon.dial_as(&credentials).unwrap();
        self.mesh.adopt(self.daemon.accept());
        (credentials.me, connection)
    }
}

fn node() -> Node {
    Node::new(Daemon::start(false))
}

#[track_caller]
fn run_until<const N: usize>(mut nodes: [&mut Node; N], mut done: impl FnMut(&mut [&mut Node; N]) -> bool) {
    let deadline = Instant::now() + FOREVER;
    while !done(&mut nodes) {
        assert!(Instant::now() < deadline, "it never happened");
        nodes.iter_mut().for_each(|node| node.turn());
    }
}

/// Sends each number as a frame of its own size, and says whether `count` have come in order.
fn count_to(count: usize, sent: &mut usize, [a, b]: &mut [&mut Node; 2]) -> bool {
    let frame = |number: usize| vec![number as u8; number * 7919 % 30_000];
    for number in *sent..count.min(*sent + 10) {
        assert!(a.send(b.contact(), &frame(number)) && b.send(a.contact(), &frame(number)));
        *sent += 1;
    }
    assert!(a.failures.is_empty() && b.failures.is_empty(), "{:?} {:?}", a.failures, b.failures);
    let done = a.heard.len() >= count && b.heard.len() >= count;
    for node in [a, b].iter().filter(|_| done) {
        assert!(node.heard.iter().map(|(_, frame)| frame.clone()).eq((0..count).map(frame)));
    }
    done
}

#[test]
fn simultaneous_calls_lose_and_reorder_nothing() {
    // Each end sees the other's call before, while or long after its own gets through.
    for (a_late, b_late) in [0, 1, 2, 3, 20].into_iter().flat_map(|a| [0, 1, 2, 3, 20].map(|b| (a, b))) {
        let mut a = Node::new(Daemon::start((a_late + b_late) % 2 == 1));
        let (mut b, mut sent, mut turns) = (a.colleague(), 0, 0);
        run_until([&mut a, &mut b], |nodes| {
            (nodes[0].adopting, nodes[1].adopting) = (turns >= a_late, turns >= b_late);
            turns += 1;
            count_to(400, &mut sent, nodes)
        });
    }
}

#[test]
fn simultaneous_calls_leave_one_connection() {
    let mut a = node();
    let mut b = a.colleague();
    (a.adopting, b.adopting) = (false, false);
    assert!(a.send(b.contact(), b"to b") && b.send(a.contact(), b"to a"));
    run_until([&mut a, &mut b], |[a, b]| a.mesh.is_connected(b.id()) && b.mesh.is_connected(a.id()));
    (a.adopting, b.adopting) = (true, true);
    run_until([&mut a, &mut b], |nodes| {
        nodes.iter().all(|node| node.heard.len() == 1 && node.sockets() == 1)
    });
    assert!(a.failures.is_empty() && b.failures.is_empty());
}

#[test]
fn idle_connections_are_closed_down_to_those_that_are_kept_and_that_is_no_failure() {
    let mut hub = node().closing(1);
    let [mut a, mut b, mut c] = [(); 3].map(|()| hub.colleague().closing(9));
    assert!([&mut a, &mut b, &mut c].into_iter().all(|spoke| spoke.send(hub.contact(), b"once")));
    run_until([&mut hub, &mut a, &mut b, &mut c], |[hub, ..]| hub.heard.len() == 3);
    run_until([&mut hub, &mut a, &mut b, &mut c], |nodes| {
        nodes[0].idle();
        assert!(nodes.iter().all(|node| node.failures.is_empty()));
        nodes[0].sockets() == 1 && nodes[1..].iter().map(|spoke| spoke.sockets()).sum::<usize>() == 1
    });
}

#[test]
fn frames_that_cross_a_goodbye_are_neither_lost_nor_reordered() {
    // One end or both begin to part, and each takes some turns before the other notices.
    for (both, a_turns, b_turns) in (0..32).map(|case| (case & 1 == 1, case >> 1 & 3, case >> 3)) {
        let mut a = Node::new(Daemon::start(a_turns == b_turns)).closing(0);
        let mut b = a.colleague().closing(0);
        let mut sent = 0;
        let mut exchange = |a: &mut Node, b: &mut Node| {
            assert!(a.send(b.contact(), &[sent]) && b.send(a.contact(), &[sent]));
            sent += 1;
            usize::from(sent)
        };
        exchange(&mut a, &mut b);
        run_until([&mut a, &mut b], |nodes| nodes.iter().all(|it| it.heard.len() == 1 && it.sockets() == 1));
        a.idle();
        assert!(!a.mesh.is_connected(b.id()));
        if both {
            b.idle();
        }
        let mut count = 0;
        for _ in 0..6 {
            count = exchange(&mut a, &mut b);
            (0..a_turns).for_each(|_| a.turn());
            (0..b_turns).for_each(|_| b.turn());
        }
        run_until([&mut a, &mut b], |nodes| {
            assert!(nodes.iter().all(|node| node.failures.is_empty()));
            nodes.iter().all(|node| node.heard.len() == count && node.sockets() == 1)
        });
        assert!([a, b].iter().all(|node| node.heard.iter().map(|(_, frame)| frame[0]).eq(0..count as u8)));
    }
}

#[test]
fn a_peer_that_dies_instead_of_answering_a_goodbye_is_reported() {
    let mut a = node().closing(0);
    let (id, client) = a.client();
    a.turn();
    a.idle();
    drop(client);
    run_until([&mut a], |[a]| a.failures.iter().any(|it| it.peer == Some(id) && it.error.is_refusal()));
}

#[test]
fn a_frame_for_later_goes_ahead_of_the_next_or_when_asked() {
    let mut a = node();
    let mut b = a.colleague();
    let (id, address) = b.contact();
    assert!(a.mesh.send_later(id, address, |frame| frame.push(0)));
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 1);

    assert!(a.mesh.send_later(id, address, |frame| frame.push(1)));
    a.turn();
    assert!(a.mesh.queued(id) > 0 && a.send(b.contact(), &[2]));
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 3);

    assert!(a.mesh.send_later(id, address, |frame| frame.push(3)) && a.mesh.has_lingering());
    a.mesh.flush_lingering();
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 4);
    assert!(b.heard.iter().map(|(_, frame)| frame[0]).eq(0..4) && !a.mesh.has_lingering());
}

#[test]
fn a_machine_can_send_to_itself() {
    let mut a = node();
    a.send(a.contact(), b"me");
    run_until([&mut a], |[a]| a.heard == [(a.id(), b"me".to_vec())]);
}

#[test]
fn a_joiner_needs_only_an_address_and_is_answered_from_the_handler() {
    let mut founder = node();
    let mut joiner = founder.colleague();
    for round in 1..=2 {
        joiner.mesh.send_to_address(founder.daemon.address, |frame| frame.extend(b"join"));
        run_until([&mut joiner], |[joiner]| {
            founder.wait();
            founder.mesh.receive(|mesh, peer, frame| assert!(mesh.reply(peer, |out| out.extend(frame))));
            founder.mesh.flush();
            joiner.heard.len() == round
        });
    }
    assert_eq!(joiner.heard, vec![(founder.id(), b"join".to_vec()); 2]);
}

#[test]
fn an_address_that_turns_out_to_be_a_connected_peer_shares_its_connection() {
    let mut a = node();
    let mut b = a.colleague();
    a.send(b.contact(), b"by id");
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 1);
    a.mesh.send_to_address(b.daemon.address, |frame| frame.extend(b"by address"));
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 2);
    assert!(a.failures.is_empty() && b.failures.is_empty());
}

#[test]
fn a_dead_peer_is_reported_and_its_successor_hears_nothing_meant_for_it() {
    let mut a = node();
    let mut b = a.colleague();
    let contact = b.contact();
    a.send(contact, b"alive");
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 1);

    drop(b);
    run_until([&mut a], |[a]| a.send(contact, b"dead") && a.failures.len() >= 3);
    let mut successor = Node::new(Daemon::at(contact.1, a.daemon.colleague()));
    run_until([&mut a, &mut successor], |[a, _]| {
        a.send(contact, b"replaced");
        a.failures.iter().any(|failure| matches!(failure.error, Error::Replaced { .. }))
    });
    assert!(a.failures.iter().all(|failure| failure.peer == Some(contact.0) && failure.error.is_refusal()));
    assert!(successor.heard.is_empty() && !successor.mesh.is_connected(a.id()));
}

#[test]
fn a_frame_sent_while_backing_off_goes_out_by_itself() {
    let mut a = node();
    let b = a.colleague();
    let (contact, credentials) = (b.contact(), b.daemon.credentials.clone());
    drop(b);
    a.send(contact, b"too early");
    run_until([&mut a], |[a]| !a.failures.is_empty());
    let mut b = Node::new(Daemon::at(contact.1, credentials));
    a.send(contact, b"in time");
    run_until([&mut a, &mut b], |[a, b]| b.heard == [(a.id(), b"in time".to_vec())]);
}

#[test]
fn a_peer_that_never_answers_times_out_and_holds_bounded_memory() {
    let mut a = node();
    let hung = Listener::bind(ANY_PORT.parse().unwrap()).unwrap();
    let contact = (MachineId(7), hung.local_addr());
    while a.send(contact, &[0; 1 << 16]) {
        assert!(a.mesh.queued(contact.0) <= MAX_QUEUED);
    }
    a.mesh.tick(Instant::now() + FOREVER);
    assert!(matches!(a.mesh.drain_failures().next(), Some(Failure { error: Error::TimedOut, .. })));
    assert_eq!(a.mesh.queued(contact.0), 0);
}

#[test]
fn a_peer_that_falls_behind_loses_only_the_frames_that_were_refused() {
    let mut a = node();
    let (id, mut client) = a.client();
    let mut sent = 0;
    while a.mesh.reply(id, |frame| frame.extend(&[sent; 1 << 20])) {
        sent += 1;
        a.turn();
        assert!(a.mesh.queued(id) < MAX_QUEUED + MAX_FRAME);
    }
    let reader = thread::spawn(move || (0..sent).all(|byte| client.recv().unwrap() == [byte; 1 << 20]));
    run_until([&mut a], |_| reader.is_finished());
    assert!(reader.join().unwrap());
}

#[test]
fn a_flood_from_one_peer_does_not_starve_another() {
    let mut a = node();
    let ((_, mut loud), (quiet_id, mut quiet)) = (a.client(), a.client());
    let flood = thread::spawn(move || {
        while loud.flush_timeout(FOREVER).is_ok() {
            (0..1000).for_each(|_| loud.queue(|frame| frame.extend([0; 1000])));
        }
    });
    run_until([&mut a], |[a]| a.heard.len() > 5000);
    a.heard.clear();
    quiet.send(b"me too").unwrap();
    run_until([&mut a], |[a]| {
        let heard = std::mem::take(&mut a.heard);
        assert!(heard.len() < 300, "one peer had more than its turn");
        heard.iter().any(|&(peer, _)| peer == quiet_id)
    });
    drop(a);
    flood.join().unwrap();
}

#[test]
fn last_words_arrive_before_the_failure() {
    let mut a = node();
    let (id, mut client) = a.client();
    a.turn();
    (0..50).for_each(|_| client.send(&[1; 500]).unwrap());
    drop(client);
    run_until([&mut a], |[a]| !a.failures.is_empty());
    assert_eq!(a.heard.len(), 50);
    assert!(!a.mesh.is_connected(id) && !a.mesh.reply(id, |_| unreachable!()));
}

#[test]
fn a_peer_can_be_forgotten_in_the_middle_of_its_frames() {
    let mut a = node();
    let (id, mut client) = a.client();
    (0..10).for_each(|_| client.queue(|frame| frame.push(1)));
    client.flush_timeout(FOREVER).unwrap();
    let (other, mut heard) = (a.colleague(), 0);
    while heard == 0 {
        a.wait();
        a.mesh.receive(|mesh, peer, _| {
            heard += 1;
            mesh.forget(peer);
            // This takes the slot that was just freed.
            mesh.send(other.id(), other.daemon.address, |_| {});
        });
    }
    run_until([&mut a], |[a]| a.mesh.is_connected(other.id()));
    assert!(heard == 1 && a.heard.is_empty() && a.failures.is_empty() && !a.mesh.is_connected(id));
    assert!(client.recv().unwrap_err().is_refusal());
}

#[test]
fn a_link_that_goes_silent_is_noticed_and_made_again() {
    let mut a = node();
    let mut b = a.colleague();
    b.adopting = false;
    a.send(b.contact(), b"before");
    run_until([&mut a], |[a]| a.mesh.is_connected(b.id()));
    let accepted = b.daemon.accept();
    let socket = accepted.as_fd().try_clone_to_owned().unwrap();
    b.mesh.adopt(accepted);
    b.adopting = true;
    run_until([&mut a, &mut b], |[_, b]| b.heard.len() == 1);

    let drop_every_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(&socket).attach_filter(&[drop_every_packet]).unwrap();
    run_until([&mut a, &mut b], |[a, b]| a.send(b.contact(), b"after") && b.heard.len() > 1);
    assert!(!a.failures.is_empty());
}

#[test]
fn lent_memory_arrives_whole_and_a_peer_that_does_not_read_keeps_none_of_it() {
    let mut sender = node();
    let mut receiver = sender.colleague();
    sender.send(receiver.contact(), b"hello");
    run_until([&mut sender, &mut receiver], |[_, receiver]| receiver.heard.pop().is_some());

    let page: Arc<[u8]> = (0..50_000u32).map(|at| (at % 251) as u8).collect();
    let (mut posted, mut was_lent) = (0u32, false);
    while sender.mesh.queued(receiver.id()) < 1 << 20 {
        assert!(sender.mesh.post(receiver.id(), None, Haste::Prompt, &mut |frame| {
            frame.bytes.extend(posted.to_le_bytes());
            frame.gather(page.clone());
        }));
        posted += 1;
        was_lent |= Arc::strong_count(&page) > 1;
        sender.mesh.submit(Haste::Prompt);
        assert_eq!(Arc::strong_count(&page), 1);
    }
    assert!(was_lent);

    run_until([&mut sender, &mut receiver], |[_, receiver]| receiver.heard.len() == posted as usize);
    for (number, (_, frame)) in (0u32..).zip(&receiver.heard) {
        assert!(*frame == [&number.to_le_bytes()[..], &page].concat());
    }
}
