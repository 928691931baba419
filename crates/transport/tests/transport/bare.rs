use crate::*;
use std::thread;

#[test]
fn bare_bytes_keep_their_places_among_frames_however_little_the_kernel_takes() {
    const SIZES: [usize; 6] = [1, 5000, 0, 24 << 20, 1 << 20, 3];
    let bytes: Vec<u8> = (0..25 << 20).map(|at| (at % 251) as u8).collect();

    for encrypt in [false, true] {
        let daemon = Daemon::start(encrypt);
        let mut near = dial(daemon.address, &daemon.colleague(), Channel::Bulk, None, FOREVER).unwrap();
        let mut far = daemon.accept();
        let taken = SIZES.map(|len| {
            near.queue(|frame| frame.extend(len.to_le_bytes()));
            near.send_bare(&bytes[7..][..len]).unwrap()
        });
        assert_eq!(taken, [true, true, true, false, false, false]);
        thread::scope(|scope| {
            scope.spawn(|| near.flush_timeout(FOREVER).unwrap());
            for len in SIZES {
                let mut received = vec![0; len];
                assert_eq!(far.recv().unwrap(), len.to_le_bytes());
                far.recv_bare(&mut received, FOREVER).unwrap();
                assert!(received == bytes[7..][..len]);
            }
        });
        drop(near);
        assert!(matches!(far.recv_bare(&mut [0], FOREVER), Err(Error::Closed)));
    }
}

#[test]
fn a_reader_that_lets_bytes_gather_finds_more_than_a_new_socket_holds_and_then_wakes_for_a_few() {
    let daemon = Daemon::start(true);
    let mut near = dial(daemon.address, &daemon.colleague(), Channel::Bulk, None, FOREVER).unwrap();
    let mut far = daemon.accept();
    let bytes = vec![7; 1 << 20];
    far.let_gather(3 << 20, std::time::Duration::ZERO);
    near.send_bare(&bytes).unwrap();
    near.flush_timeout(FOREVER).unwrap();
    while far.unread() < bytes.len() as u64 {
        far.let_gather(3 << 20, std::time::Duration::from_millis(5));
    }
    let mut received = vec![0; bytes.len()];
    far.recv_bare(&mut received, FOREVER).unwrap();
    assert!(received == bytes);
    thread::scope(|scope| {
        scope.spawn(|| far.recv_bare(&mut [0], FOREVER).unwrap());
        assert!(near.send_bare(&[1]).unwrap());
    });
}
