use crate::*;
use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

fn stranger(address: SocketAddr, says: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(FOREVER)).unwrap();
    let _ = stream.write_all(says);
    stream
}

/// Waits to be hung up on.
fn answer_to(mut stranger: TcpStream) -> Vec<u8> {
    let mut answer = Vec::new();
    if let Err(error) = stranger.read_to_end(&mut answer) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    answer
}

#[test]
fn garbage_is_hung_up_on_without_a_word() {
    let daemon = Daemon::start(false);
    for garbage in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0; 74], &vec![0xff; 8 << 20]] {
        assert_eq!(answer_to(stranger(daemon.address, garbage)), b"");
    }
    daemon.assert_serves_only_colleagues();
}

#[test]
fn another_version_is_told_ours() {
    let daemon = Daemon::start(false);
    assert!(answer_to(stranger(daemon.address, b"regrow\xff\xff")).starts_with(b"regrow"));
}

#[test]
fn a_caller_that_stalls_is_hung_up_on() {
    let daemon = Daemon::start(false);
    assert_eq!(answer_to(stranger(daemon.address, b"reg")), b"");
}

#[test]
fn floods_do_not_keep_colleagues_out() {
    let daemon = Daemon::start(false);
    let (address, done) = (daemon.address, &AtomicBool::new(false));
    let wrong_key = [&b"regrow\x01\x00"[..], &[9; 66]].concat();
    let mut idle: Vec<_> = (0..200).map(|n| stranger(address, &b"r"[..n % 2])).collect();
    thread::scope(|scope| {
        for says in [&b""[..], b"r", &wrong_key] {
            scope.spawn(move || {
                let mut open = VecDeque::new();
                // Bounded, so that the flood does not use up this machine's ports.
                for _ in (0..2000).take_while(|_| !done.load(Relaxed)) {
                    open.push_front(stranger(address, says));
                    open.truncate(80);
                }
            });
        }
        (0..100).for_each(|_| daemon.assert_serves_only_colleagues());
        done.store(true, Relaxed);
    });
    assert_eq!(answer_to(idle.swap_remove(1)), b"");
}

#[test]
fn one_who_passes_a_commands_handshake_on_to_a_daemon_can_neither_read_nor_write_there() {
    let (daemon, port) = (Daemon::start(false), std::net::TcpListener::bind(ANY_PORT).unwrap());
    let (address, credentials) = (port.local_addr().unwrap(), daemon.colleague());
    let command = thread::spawn(move || {
        dial(address, &credentials, Channel::Client, None, FOREVER).unwrap().send(b"status").unwrap()
    });
    let (mut caller, mut callee) = (port.accept().unwrap().0, stranger(daemon.address, b""));
    for (from, mut to, length) in [(&caller, &callee, 74), (&callee, &caller, 65), (&caller, &callee, 32)] {
        assert_eq!(std::io::copy(&mut from.take(length), &mut to).unwrap(), length);
    }
    let mut overheard = Vec::new();
    caller.read_to_end(&mut overheard).unwrap();
    command.join().unwrap();

    let frame = [&4u32.to_le_bytes()[..], b"stop"].concat();
    callee.write_all(&[&frame[..], &crc32fast::hash(&frame).to_le_bytes()].concat()).unwrap();
    drop(callee);
    assert!(daemon.accept().recv().is_err());
    assert!(!overheard.windows(6).any(|window| window == b"status"));
}
