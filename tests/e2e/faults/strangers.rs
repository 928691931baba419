//! Whoever lacks the job's key can reach its ports, and do nothing there.

use regrow_tests::{Job, Program, assert_no_orphans};
use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

/// The job must get through a recovery, which needs new connections, while `disturb`'s result is held.
fn undisturbed<T>(disturb: impl FnOnce(&[SocketAddr]) -> T) {
    let mut job =
        Job::run("-n 5 --machines 5 --spares 1 --checkpoint-every 500ms", &Program::new("orphans.c", "0"));
    let before = job.wait_for_checkpoints(1).status();
    let _held = disturb(&before.machines.iter().map(|machine| machine.address).collect::<Vec<_>>());

    job.wait_for_progress().kill_machines(&["m1"]).wait_for_recovery();
    job.wait_for_progress().tell("enough");
    let outcome = job.finish();
    assert_no_orphans(&outcome);
    assert_eq!(outcome.status.machines.len(), before.machines.len(), "a stranger has joined");
}

fn connect(address: &SocketAddr) -> Option<TcpStream> {
    let stream = TcpStream::connect_timeout(address, Duration::from_secs(10)).ok()?;
    stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    Some(stream)
}

#[test]
fn garbage_and_oversized_frames() {
    undisturbed(|addresses| {
        let mut rng = fastrand::Rng::with_seed(1);
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        for (turn, address) in addresses.iter().cycle().take(600).enumerate() {
            // Bytes that are all ones make the largest length in any encoding.
            let mut bytes = vec![0xff; 1 << rng.u32(..20)];
            if turn % 5 > 0 {
                rng.fill(&mut bytes);
            }
            let _ = connect(address).expect("the daemon listens").write_all(&bytes);
            for _ in 0..50 {
                let _ = udp.send_to(&bytes[..rng.usize(..=bytes.len().min(2000))], address);
            }
        }
    });
}

#[test]
fn floods_of_idle_connections() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised = rustix::process::Rlimit { current: limit.maximum, ..limit };
    undisturbed(|addresses| {
        rustix::process::setrlimit(rustix::process::Resource::Nofile, raised).unwrap();
        let mut streams: Vec<_> = addresses.iter().cycle().take(3000).filter_map(connect).collect();
        // The kernel hides a connection from the daemon until it has said something.
        streams.iter_mut().skip(300).for_each(|stream| _ = stream.write(b"r"));
        streams
    });
}

#[test]
fn the_daemons_and_console_of_another_job() {
    // It takes the first job's machines for its own. It names no ranks, so it waits for no cores.
    let stranger = |addresses: &[SocketAddr]| {
        let own = SocketAddr::new(crate::commands::unused_address().parse().unwrap(), addresses[0].port());
        let hosts = [own].into_iter().chain(addresses.iter().copied());
        let hosts: Vec<_> = hosts.map(|host| format!("{} port={}\n", host.ip(), host.port())).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, hosts.concat()).unwrap();
        let mut other =
            Job::init(&format!("--hosts {}", file.path().display()), &Program::new("orphans.c", "0"));
        other.start_node(&own.ip().to_string(), "").attach();
        other.wait_to_see("its own daemon", |status| status.is_up(&own.ip().to_string()));
        other
    };
    undisturbed(stranger);
}

#[test]
fn garbage_takes_no_room_in_the_queue_for_gossip() {
    let mut job = Job::run("-n 1", &Program::new("orphans.c", "0"));
    let SocketAddr::V4(address) = job.status().machines[0].address else { panic!("loopback is IPv4") };
    let own = format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
    let dropped = || {
        let sockets = std::fs::read_to_string("/proc/net/udp").unwrap();
        let row = sockets.lines().find(|row| row.split_whitespace().nth(1) == Some(&own))?;
        row.split_whitespace().last()?.parse::<u32>().ok()
    };
    // So few would all fit in the queue.
    let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
    (0..20).for_each(|byte| _ = udp.send_to(&[byte; 48], address).unwrap());
    job.wait("the kernel to drop them", |_| dropped().filter(|&dropped| dropped >= 20));
    job.tell("enough");
    assert_no_orphans(&job.finish());
}

#[test]
fn metrics_show_a_stranger_the_addresses_and_nothing_of_the_program() {
    let mut job = Job::run("-n 1 --machines 1 --metrics-port 19477", &Program::new("orphans.c", "0"));
    let ip = job.wait_for_progress().status().machines[0].address.ip();
    let answer = job.wait("an answer", |_| {
        let mut stream = TcpStream::connect((ip, 19477)).ok()?;
        stream.write_all(b"GET /targets HTTP/1.1\r\nHost: test\r\n\r\n").ok()?;
        std::io::read_to_string(stream).ok().filter(|it| !it.is_empty() && !it.starts_with("HTTP/1.1 503"))
    });
    assert!(answer.contains(&ip.to_string()) && !answer.contains("orphans"), "{answer}");
}
