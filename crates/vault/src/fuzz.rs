//! Feeds arbitrary bytes to the decoders of what vaults say and store. See `regrow-fuzz-targets`.

use crate::message::decode;
use regrow_compress::Codec;

pub fn message(bytes: &[u8]) {
    if let Ok(message) = decode(bytes) {
        let again = postcard::to_stdvec(&message).expect("a Vec accepts every write");
        assert_eq!(decode(&again).ok(), Some(message));
    }
}

/// The size of the block in the sample.
const SIZE: usize = 4096;

/// Takes `bytes` for a compressed block, and then for the pattern of one that is to be compressed.
pub fn block(bytes: &[u8]) {
    let (mut writer, mut reader) = (Codec::default(), Codec::default());
    for size in [0, 127, SIZE, 2 * bytes.len()] {
        assert!(reader.expand(bytes, size).ok().is_none_or(|block| block.len() == size));
    }
    let block: Vec<u8> = bytes.iter().copied().cycle().take(SIZE + 3 * bytes.len()).collect();
    assert_eq!(reader.expand(writer.compress(&block).unwrap_or(&block), block.len()), Ok(&block[..]));
}

pub fn block_samples() -> Vec<Vec<u8>> {
    let counting = (0..SIZE as u64 / 8).flat_map(u64::to_le_bytes).collect();
    let blocks = [vec![0; SIZE], b"abc".repeat(SIZE)[..SIZE].to_vec(), counting];
    blocks.iter().map(|block| Codec::default().compress(block).expect("it compresses").to_vec()).collect()
}
