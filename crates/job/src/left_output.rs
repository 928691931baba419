//! Output that no console collected before its rank exited, or had no room for more.
//!
//! Each piece is a file named for its place in its stream. Replay regenerates the same bytes at the
//! same positions, so pieces may repeat and overlap, whichever machines leave them. The name ends with
//! a checksum, which also tells the pieces of one job from another's.

use crate::{JobDir, files};
use regrow_protocol::{Destination, Rank};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const DIRECTORY: &str = "left-output";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOutput {
    pub rank: Rank,
    pub destination: Destination,
    pub positions: Range<u64>,
    /// The file that holds exactly those bytes.
    pub path: PathBuf,
    checksum: u64,
}

impl JobDir {
    /// Keeps `bytes`, which start at `position` of a rank's stdout or stderr, for a later console.
    /// They are synced when this returns.
    pub fn leave_output(
        &self,
        rank: Rank,
        destination: Destination,
        position: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let stream = match destination {
            Destination::Stdout => "stdout",
            Destination::Stderr => "stderr",
            Destination::Rank(_) => panic!("a payload for a rank is not output"),
        };
        if bytes.is_empty() {
            return Ok(());
        }
        let (end, checksum) = (position + bytes.len() as u64, self.checksum(bytes));
        let name = format!("{rank}.{stream}.{position}.{end}.{checksum}");
        files::publish(&self.leg_path().join(DIRECTORY), &name, bytes)
    }

    /// Every piece that has been left, in order of rank, destination and position.
    pub fn left_output(&self) -> io::Result<Vec<LeftOutput>> {
        let directory = self.leg_path().join(DIRECTORY);
        let parse = |name: String| {
            let [rank, stream, start, end, checksum] = name.split('.').collect::<Vec<_>>()[..] else {
                return None;
            };
            let destination = match stream {
                "stdout" => Destination::Stdout,
                "stderr" => Destination::Stderr,
                _ => return None,
            };
            let positions = start.parse().ok()?..end.parse().ok()?;
            let (rank, checksum) = (rank.parse().ok()?, checksum.parse().ok()?);
            Some(LeftOutput { rank, destination, positions, path: directory.join(&name), checksum })
        };
        let entries = match regrow_nfs::read_dir(&directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            entries => entries?.collect::<io::Result<_>>()?,
        };
        let names = entries.iter().filter_map(|entry| entry.file_name().into_string().ok());
        let mut pieces: Vec<_> = names.filter_map(parse).collect();
        pieces.sort_by_key(|piece| (piece.rank, piece.destination, piece.positions.start));
        Ok(pieces)
    }

    /// `None` if the piece is damaged, or another job's.
    pub fn read_left_output(&self, piece: &LeftOutput) -> io::Result<Option<Vec<u8>>> {
        Ok(Some(regrow_nfs::read(&piece.path)?).filter(|bytes| self.checksum(bytes) == piece.checksum))
    }

    fn checksum(&self, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, self.description().id)
    }
}
