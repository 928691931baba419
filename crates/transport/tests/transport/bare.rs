use crate::*;
use regrow_transport::Bare;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::io::Write;
use std::thread;

#[test]
fn bare_bytes_from_memory_and_from_files_keep_their_places_among_frames() {
    const SIZES: [usize; 4] = [1, 5000, 1 << 20, 3];
    let bytes: Vec<u8> = (0..2 << 20).map(|at| (at % 251) as u8).collect();
    let mut file = File::from(memfd_create("bare", MemfdFlags::CLOEXEC).unwrap());
    file.write_all(&bytes).unwrap();

    for encrypt in [false, true] {
        let daemon = Daemon::start(encrypt);
        let mut near = dial(daemon.address, &daemon.colleague(), Channel::Bulk, None, FOREVER).unwrap();
        let mut far = daemon.accept();
        thread::scope(|scope| {
            scope.spawn(|| {
                for len in SIZES {
                    for bare in [Bare::Memory(&bytes[7..][..len]), Bare::File { file: &file, offset: 7, len }]
                    {
                        near.queue(|frame| frame.extend(len.to_le_bytes()));
                        near.send_bare(bare, FOREVER).unwrap();
                    }
                }
            });
            for len in SIZES.into_iter().flat_map(|len| [len; 2]) {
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
