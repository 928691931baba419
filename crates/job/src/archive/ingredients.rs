//! What a checkpoint leaves out, and needs to find unchanged: the CPU, the program and its libraries.

use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::Xxh3Default;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ingredients {
    pub cpu: u64,
    /// The digest of Regrow's own library.
    pub regrow: u64,
    /// Each with the digest of its contents.
    pub files: Vec<(PathBuf, u64)>,
}

impl Ingredients {
    pub fn digest_of(path: &Path) -> io::Result<u64> {
        let mut digest = Xxh3Default::new();
        io::copy(&mut BufReader::with_capacity(1 << 18, File::open(path)?), &mut digest)?;
        Ok(digest.digest())
    }
}
