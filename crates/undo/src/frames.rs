//! Entries of a log that several processes append to, each between two zero bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first zero ends whatever a failed write has left.
pub fn frame(what: &impl Serialize) -> Vec<u8> {
    [&[0], &postcard::to_stdvec_cobs(what).expect("a Vec has room")[..]].concat()
}

pub fn frames<T: DeserializeOwned>(bytes: &mut [u8]) -> Vec<T> {
    let frames = bytes.split_mut(|&byte| byte == 0).skip(1).filter(|frame| !frame.is_empty());
    frames.filter_map(|frame| postcard::from_bytes_cobs(frame).ok()).collect()
}
