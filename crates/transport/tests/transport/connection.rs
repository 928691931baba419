use crate::*;
use rustix::io::{FdFlags, fcntl_getfd};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread::{self, JoinHandle};

#[test]
fn every_channel_carries_its_longest_frame_both_ways() {
    for encrypt in [false, true] {
        let daemon = Daemon::start(encrypt);
        for channel in [Channel::Data, Channel::Control, Channel::Bulk, Channel::Client] {
            let colleague = daemon.colleague();
            let mut near = dial(daemon.address, &colleague, channel, None, FOREVER).unwrap();
            let mut far = daemon.accept();
            assert_eq!(
                (near.peer(), far.peer(), far.channel()),
                (daemon.credentials.me, colleague.me, channel)
            );
            assert!([&near, &far].iter().all(|end| fcntl_getfd(end).unwrap().contains(FdFlags::CLOEXEC)));

            let echo = thread::spawn(move || {
                while let Ok(frame) = far.recv().map(<[u8]>::to_vec) {
                    far.send(&frame).unwrap();
                }
            });
            for size in [0, 1, 4096, channel.max_frame()] {
                let frame: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
                near.send(&frame).unwrap();
                assert!(near.recv().unwrap() == frame);
            }
            assert!(matches!(near.send(&vec![0; channel.max_frame() + 1]), Err(Error::Oversized { .. })));
            drop(near);
            echo.join().unwrap();
        }
    }
}

#[test]
fn a_timeout_loses_nothing() {
    let daemon = Daemon::start(true);
    let (mut near, mut far) = (daemon.dial_as(&daemon.colleague()).unwrap(), daemon.accept());
    assert!(matches!(far.recv_timeout(Duration::from_millis(10)), Err(Error::TimedOut)));
    assert!(far.try_recv().unwrap().is_none());

    let mut sent = 0;
    near.set_timeout(Some(Duration::from_millis(10)));
    while near.send(&[sent; 1 << 20]).is_ok() {
        sent += 1;
    }
    let flusher = thread::spawn(move || near.flush_timeout(FOREVER).unwrap());
    (0..=sent).for_each(|byte| assert!(far.recv().unwrap() == [byte; 1 << 20]));
    flusher.join().unwrap();
    assert!(matches!(far.recv(), Err(Error::Closed)));
}

#[test]
fn another_job_is_told_why_it_cannot_connect() {
    let daemon = Daemon::start(false);
    let other_job = Credentials::fresh(Key::generate(), false);
    assert!(matches!(daemon.dial_as(&other_job), Err(Error::WrongKey)));
    let encrypting = Credentials { encrypt: true, ..daemon.colleague() };
    assert!(matches!(daemon.dial_as(&encrypting), Err(Error::EncryptionDiffers)));
    daemon.assert_serves_only_colleagues();
}

#[test]
fn a_restarted_daemon_is_not_mistaken_for_its_predecessor() {
    let old = Daemon::start(false);
    let (address, expected, caller, reborn) =
        (old.address, old.credentials.me, old.colleague(), old.colleague());
    old.assert_serves_only_colleagues();
    drop(old);
    let new = Daemon::at(address, reborn);
    let error = dial(address, &caller, Channel::Data, Some(expected), FOREVER).unwrap_err();
    assert!(matches!(error, Error::Replaced { .. }) && error.is_refusal());
    new.assert_serves_only_colleagues();
}

#[test]
fn what_answers_wrongly_is_named() {
    let dial_something_that_says = |answer: &'static [u8]| {
        let listener = TcpListener::bind(ANY_PORT).unwrap();
        let address = listener.local_addr().unwrap();
        let server = thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            stream.write_all(answer).unwrap();
            stream
        });
        let patience = if answer.is_empty() { Duration::from_millis(100) } else { FOREVER };
        let error =
            dial(address, &Credentials::fresh(Key::generate(), false), Channel::Client, None, patience);
        server.join().unwrap();
        error.unwrap_err()
    };
    assert!(matches!(dial_something_that_says(b"regrow\xff\x00"), Error::Version { theirs: 255, .. }));
    assert!(matches!(dial_something_that_says(b"SSH-2.0-OpenSSH\r\n"), Error::NotRegrow));
    assert!(matches!(dial_something_that_says(b""), Error::TimedOut));
}

#[test]
fn a_port_in_use_is_named() {
    let daemon = Daemon::start(false);
    assert!(matches!(Listener::bind(daemon.address), Err(Error::PortInUse(_))));
    assert!(matches!(Listener::bind("192.0.2.1:0".parse().unwrap()), Err(Error::CannotListen(..))));
}

#[test]
fn calls_come_from_the_source_address() {
    let daemon = Daemon::start(false);
    let source = "127.0.0.77".parse().unwrap();
    let _near = daemon.dial_as(&Credentials { source: Some(source), ..daemon.colleague() }).unwrap();
    let from = socket2::SockRef::from(&daemon.accept()).peer_addr().unwrap();
    assert_eq!(from.as_socket().unwrap().ip(), source);
}

#[test]
fn a_key_survives_its_file_and_stays_out_of_logs() {
    let credentials = Credentials::fresh(Key::generate(), false);
    let hex = credentials.key.to_hex();
    assert_eq!(Key::from_hex(&format!("{hex}\n")).unwrap().to_hex(), hex);
    assert!(Key::from_hex(&hex[2..]).is_err());
    assert!(format!("{credentials:?}").contains("key: Key(..)"));
}

const SECRET: &[u8] = b"the tide turns at four";

/// Sends [`SECRET`] through a relay that passes each byte to `meddle`, and cuts the connection if
/// that gives `None`. Yields what the relay was sent.
fn overhear(daemon: &Daemon, meddle: fn(usize, u8) -> Option<u8>) -> JoinHandle<Vec<u8>> {
    let listener = TcpListener::bind(ANY_PORT).unwrap();
    let (address, target) = (listener.local_addr().unwrap(), daemon.address);
    let relay = thread::spawn(move || {
        let (mut near, mut far) = (listener.accept().unwrap().0, TcpStream::connect(target).unwrap());
        let (mut back_from, mut back_to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut back_from, &mut back_to));
        let (mut heard, mut byte) = (Vec::new(), [0]);
        while near.read_exact(&mut byte).is_ok() {
            let Some(passed) = meddle(heard.len(), byte[0]) else { break };
            heard.push(byte[0]);
            let _ = far.write_all(&[passed]);
        }
        let _ = far.shutdown(Shutdown::Both);
        heard
    });
    dial(address, &daemon.colleague(), Channel::Data, None, FOREVER).unwrap().send(SECRET).unwrap();
    relay
}

/// The greeting and the proof take 106 bytes, and the frame's length 4.
const IN_THE_PAYLOAD: usize = 115;

#[test]
fn only_encryption_hides_frames() {
    for encrypt in [false, true] {
        let daemon = Daemon::start(encrypt);
        let heard = overhear(&daemon, |_, byte| Some(byte)).join().unwrap();
        assert_eq!(daemon.accept().recv().unwrap(), SECRET);
        assert_eq!(heard.windows(SECRET.len()).any(|window| window == SECRET), !encrypt);
    }
}

#[test]
fn an_altered_frame_ends_its_connection() {
    for encrypt in [false, true] {
        let daemon = Daemon::start(encrypt);
        overhear(&daemon, |at, byte| Some(byte ^ u8::from(at == IN_THE_PAYLOAD)));
        let mut far = daemon.accept();
        assert!(matches!(far.recv(), Err(Error::Damaged)));
        assert!(far.recv().is_err());
    }
}

#[test]
fn half_a_frame_is_never_delivered() {
    let daemon = Daemon::start(false);
    overhear(&daemon, |at, byte| (at < IN_THE_PAYLOAD).then_some(byte));
    assert!(daemon.accept().recv().unwrap_err().is_refusal());
}

#[test]
fn a_recorded_call_cannot_be_played_again() {
    let daemon = Daemon::start(false);
    let recording = overhear(&daemon, |_, byte| Some(byte)).join().unwrap();
    daemon.accept();

    let mut impostor = TcpStream::connect(daemon.address).unwrap();
    impostor.write_all(&recording).unwrap();
    let _hung_up_on = impostor.read_to_end(&mut Vec::new());
    daemon.assert_serves_only_colleagues();
}

#[test]
fn a_recorded_greeting_is_hung_up_on_with_no_reply() {
    let daemon = Daemon::start(true);
    let recording = overhear(&daemon, |_, byte| Some(byte)).join().unwrap();
    daemon.accept();

    let mut impostor = TcpStream::connect(daemon.address).unwrap();
    impostor.write_all(&recording[..74]).unwrap();
    assert_eq!(impostor.read(&mut [0]).unwrap(), 0);
}
