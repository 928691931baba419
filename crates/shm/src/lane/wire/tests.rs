//! A lane's two ends, with real sockets and no daemon. Its datagrams pass through a network that is as bad as can be.

use super::Wire;
use super::inflow::{Inflow, LONGEST_READ};
use super::ring::Rings;
use super::tcp::Connection;
use crate::Address;
use crate::lane::frame::Frame;
use crate::lane::grant::Socket;
use crate::lane::memory::LaneMemory;
use crate::lane::records::Cipher;
use proptest::prelude::*;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

const PACKET: usize = 1400;

#[derive(Clone, Copy, Debug)]
enum Fate {
    Arrives,
    IsLost,
    IsRepeated,
    IsDamaged,
    IsOvertaken,
}

fn borrowed(end: &impl AsRawFd, secrets: Option<[u8; 2]>) -> Socket {
    let mut socket = Socket::numbered(end.as_raw_fd());
    socket.cipher = secrets.map(|it| Box::new(Cipher::new(0, it.map(|byte| [byte; 32]))));
    socket
}

/// Sends a frame of each length to two streams by turns, and checks what reaches their rings. Gives how many frames came as datagrams.
fn carry(lengths: &[usize], mut fate: impl FnMut() -> Fate) -> usize {
    let (stream, [near, far]) =
        (UnixStream::pair().unwrap(), [(); 2].map(|()| UnixDatagram::pair().unwrap()));
    near.1.set_nonblocking(true).unwrap();
    let [(here, _), (there, _)]: [(_, OwnedFd); 2] = [(); 2].map(|()| LaneMemory::create(2).unwrap());
    // SAFETY: the memory outlives them, and each ring has one reader and one writer.
    let (rings, mut readers) = unsafe {
        (Rings::new(&there, vec![Address::default(); 2]), [0, 1].map(|it| there.ring(it, false).reader()))
    };
    let (mut wire, mut inflow) = (
        Connection::new(borrowed(&stream.0, Some([1, 2]))),
        Inflow::new(borrowed(&stream.1, Some([2, 1])), rings, 0, &there),
    );
    there.stream(1).takes_datagrams().store(1, std::sync::atomic::Ordering::Relaxed);
    wire.set_datagrams(Some(borrowed(&near.0, None)));
    inflow.set_datagrams(Some(borrowed(&far.1, None)), &there);
    assert!(wire.credit(0, &here).is_ok());

    let (mut buffer, mut packet, mut late) = (vec![0; LONGEST_READ], vec![0; 64 << 10], None::<Vec<u8>>);
    let (mut taken, mut as_datagrams) = (0, 0);
    for number in 0..=lengths.len() {
        if let Some(&len) = lengths.get(number) {
            let bytes = vec![number as u8; len];
            assert!(wire.post(std::iter::once(Frame::new(number % 2, number as u64, &bytes)), &here).is_ok());
        } else {
            assert!(wire.tend(Duration::MAX, &here).is_ok());
        }
        let mut read = |ready| {
            assert_eq!(inflow.read(ready, &there, &mut buffer, || None), Ok(()));
            let before = taken;
            while let Some(()) = readers[taken % 2]
                .pop(|mut record| {
                    let frame = Frame::split_off(&mut record, 2).unwrap().unwrap();
                    assert_eq!(
                        (frame.position, frame.bytes),
                        (taken as u64, &vec![taken as u8; lengths[taken]][..])
                    );
                })
                .unwrap()
            {
                taken += 1;
            }
            taken - before
        };
        while wire.flush(&here).ok() == Some(false) {
            read([true, false]);
        }
        (0..2).for_each(|_| _ = read([true, false]));
        let len = near.1.recv(&mut packet).unwrap_or(0);
        for packet in packet[..len].chunks_mut(PACKET) {
            let mut arriving = Vec::from_iter(match fate() {
                Fate::Arrives => vec![packet.to_vec()],
                Fate::IsLost => vec![],
                Fate::IsRepeated => vec![packet.to_vec(); 2],
                Fate::IsDamaged => {
                    vec![Vec::from_iter((0..).zip(&*packet).map(|(at, it)| it ^ u8::from(at == number % 30)))]
                }
                Fate::IsOvertaken => Vec::from_iter(late.replace(packet.to_vec())),
            });
            arriving.extend(late.take_if(|_| !arriving.is_empty()));
            for packet in arriving {
                far.0.send(&packet).unwrap();
                as_datagrams += read([false, true]);
            }
        }
        if inflow.owes_confirmation(&there, true) {
            inflow.tell_credit(&there);
        }
    }
    assert!(!there.is_broken() && readers.iter_mut().all(|it| !it.refresh()));
    assert_eq!(taken, lengths.len());
    Box::new(wire).discard_after_restore();
    inflow.discard_after_restore();
    as_datagrams
}

#[test]
fn short_writes_go_on_as_datagrams_for_many_windows() {
    // A thread that loses its core falls back, so one of several tries will do.
    assert!((0..20).any(|_| carry(&[3000; 500], || Fate::Arrives) > 400));
}

#[test]
fn datagrams_begin_again_after_a_long_write() {
    let lengths = Vec::from_iter((1..=600).map(|write| if write % 200 == 0 { 20_000 } else { 3000 }));
    assert!((0..20).any(|_| carry(&lengths, || Fate::Arrives) > 400));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_frame_arrives_once_and_in_order_whatever_befalls_the_datagrams(
        lengths in prop::collection::vec(prop_oneof![200 => 1..5000_usize, 10 => 5000..16_000_usize, 1 => 16_000..32_768_usize], 400),
        fates in prop::collection::vec(0..200_usize, 500),
    ) {
        let mut fates = fates.iter().cycle();
        let bad = [Fate::IsLost, Fate::IsRepeated, Fate::IsDamaged, Fate::IsOvertaken];
        carry(&lengths, || *bad.get(*fates.next().unwrap()).unwrap_or(&Fate::Arrives));
    }
}
