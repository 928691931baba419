//! Real member threads, on loopback.

use super::*;
use regrow_control::{Founder, Standing};
use regrow_protocol::IncarnationId;
use regrow_protocol::roster::Machine;
use regrow_transport::{Key, Listener, Serving};

struct Daemon {
    id: MachineId,
    member: Member,
    _serving: Serving,
}

fn bind() -> (Listener, std::net::UdpSocket) {
    let try_port = || {
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        std::net::UdpSocket::bind(listener.local_addr()).ok().map(|udp| (listener, udp))
    };
    std::iter::repeat_with(try_port).flatten().next().unwrap()
}

fn start(machines: usize, ranks: u32) -> Vec<Daemon> {
    let key = Key::generate();
    let sockets: Vec<_> = (0..machines).map(|_| bind()).collect();
    let founder = |i: usize| Founder {
        name: format!("m{i}"),
        address: sockets[i].0.local_addr(),
        rack: format!("r{}", i % 4),
        slots: None,
        spare: false,
    };
    let founders: Vec<Founder> = (0..machines).map(founder).collect();
    let daemon = |((listener, udp), founder): ((Listener, _), &Founder)| {
        let credentials = Credentials::fresh(key.clone(), true);
        let Founder { name, address, rack, .. } = founder.clone();
        let machine =
            Machine { name, rack, address, pid: 0, platform: 0, size: Default::default(), lost: false };
        let config = Config::new(credentials.me, machine, ranks, 3, founders.clone());
        let member = Member::spawn(config, udp, credentials.clone(), || {}).unwrap();
        let (id, adopter) = (credentials.me, member.clone());
        let serving = listener.serve(credentials, move |connection| adopter.adopt(connection)).unwrap();
        Daemon { id, member, _serving: serving }
    };
    sockets.into_iter().zip(&founders).map(daemon).collect()
}

fn until(what: &str, daemons: &[Daemon], holds: impl Fn(&View) -> bool) {
    let started = Instant::now();
    while !daemons.iter().all(|daemon| holds(&daemon.member.view())) {
        assert!(started.elapsed() < Duration::from_secs(120), "never saw that {what}");
        thread::sleep(Duration::from_millis(2));
    }
    println!("{what}: {:?}", started.elapsed());
}

/// Forty machines make the start too long for a datagram, and the tree two levels deep.
#[test]
fn daemons_start_replace_the_killed_and_the_silent_and_leave() {
    let mut daemons = start(40, 80);
    until("the job started", &daemons, |view| view.standing == Standing::Member);

    for (what, victim) in [("the killed leader was lost", 0), ("a killed machine was lost", 20)] {
        let Daemon { id, member, _serving: serving } = daemons.remove(victim);
        serving.stop();
        member.stop();
        daemons[10].member.unreachable(id);
        until(what, &daemons, |view| view.roster.is_lost(id));
        let roster = daemons[0].member.view().roster;
        for (rank, placement) in (0..).zip(roster.ranks.iter()) {
            let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
            let set = placement.sets.last().unwrap().version;
            daemons[5].member.propose(Proposal::Settled { incarnation_id, set });
            daemons[5].member.propose(Proposal::Repaired { incarnation_id });
        }
        until("redundancy was back", &daemons, |view| view.can_lose == 2);
    }

    let silent = daemons.remove(30);
    silent.member.stop();
    until("a silent machine was lost", &daemons, |view| view.roster.is_lost(silent.id));
    assert_eq!(daemons[0].member.view().roster.machines.values().filter(|machine| machine.lost).count(), 3);

    daemons[17].member.propose(Proposal::Interrupt { signal: 2 });
    until("all could leave", &daemons, |view| view.standing == Standing::MayLeave);
    assert!(daemons.iter().all(|daemon| daemon.member.view().roster.end.as_ref().unwrap().code == 130));
    daemons.iter().for_each(|daemon| daemon.member.stop());
}
