use super::*;

const OURS: Secrets = [[1; 32], [2; 32]];
const THEIRS: Secrets = [OURS[1], OURS[0]];

/// An end of a socket that has carried so many bytes each way.
fn end(secrets: Option<Secrets>, position: u64) -> (std::mem::ManuallyDrop<Socket>, LaneMemory) {
    let (memory, file) = LaneMemory::create(1).unwrap();
    memory.socket_positions(0).iter().for_each(|it| it.store(position, Relaxed));
    let mut socket = Socket::leak(file.into());
    socket.cipher = secrets.map(|secrets| Box::new(Cipher::new(0, secrets)));
    (std::mem::ManuallyDrop::new(socket), memory)
}

fn write(secrets: Option<Secrets>, position: u64, writes: &[&[&[u8]]]) -> Vec<u8> {
    let ((socket, memory), mut wire) = (end(secrets, position), Packed::default());
    for frames in writes {
        socket.pack(
            &memory,
            frames.iter().map(|it| (0, *it.first_chunk().unwrap(), &it[HEADER..])),
            &mut wire,
        );
    }
    wire.bytes().to_vec()
}

fn read(secrets: Option<Secrets>, position: u64, wire: &[u8], step: usize) -> Result<Vec<u8>, Corrupt> {
    let ((socket, memory), mut buffer, mut frames) = (end(secrets, position), Vec::new(), Vec::new());
    for part in wire.chunks(step) {
        buffer.extend_from_slice(part);
        let unfinished = socket.unpack(&memory, &mut buffer, |record| {
            let start = frames.len();
            if record.addressee().is_none() {
                return record.open().map(|it| frames.extend_from_slice(it));
            }
            frames.resize(start + record.len(), 0);
            record.open_into(&mut frames[start..])
        })?;
        buffer = buffer[unfinished].to_vec();
        assert!(buffer.len() < LONGEST_RECORD);
    }
    Ok(frames)
}

#[test]
fn frames_are_hidden_and_outlast_any_fragmentation_and_a_change_of_key() {
    let mut frames: Vec<&[u8]> = vec![&[3; 20], &[4; LONGEST_FRAME], &[5; 900], &[6; 20_000], &[7; 20_000]];
    frames.extend([&[8; 5000][..]; 9]);
    for position in [0, (1 << 32) - 40_000, BYTES_PER_KEY - 40_000] {
        let wire = write(Some(OURS), position, &[&frames[..4], &frames[4..]]);
        assert!(!wire.windows(8).any(|it| it == [it[0]; 8]));
        for step in [7, 1448, usize::MAX] {
            assert_eq!(read(Some(THEIRS), position, &wire, step), Ok(frames.concat()));
            assert_eq!(read(None, 0, &write(None, 0, &[&frames]), step), Ok(frames.concat()));
        }
    }
}

#[test]
fn a_record_that_is_altered_dropped_or_sent_back_is_refused_and_none_is_taken_twice() {
    let wire = write(Some(OURS), 0, &[&[&[8; 20]], &[&[8; 20]]]);
    let (first, second) = wire.split_at(wire.len() / 2);
    let repeating = [first, first, second].concat();
    assert_eq!(read(Some(THEIRS), 0, &repeating, 10), Ok(vec![8; 40]));
    for bit in 0..8 * repeating.len() {
        let mut altered = repeating.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(read(Some(THEIRS), 0, &altered, 10), Err(Corrupt), "bit {bit}");
    }
    let readdressed = [&prefix(20, 3, 0)[..], &first[PREFIX..]].concat();
    assert_eq!(read(Some(THEIRS), 0, &readdressed, 10), Err(Corrupt));
    assert_eq!(read(Some(THEIRS), 0, second, 10), Err(Corrupt));
    assert_eq!(read(Some(OURS), 0, first, 10), Err(Corrupt));
}
