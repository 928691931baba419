//! A value that shows any damage to it.
//!
//! ```text
//! | value (postcard) | xxh3 of that, u64 |
//! ```

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(value).expect("a Vec accepts every write");
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, digest) = bytes.split_last_chunk()?;
    (xxh3_64(value).to_le_bytes() == *digest).then(|| postcard::from_bytes(value).ok())?
}
