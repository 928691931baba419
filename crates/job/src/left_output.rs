//! Output that no console collected before its rank exited.
//!
//! Each piece is a file named for its place in its stream. Replay regenerates the same bytes at the
//! same positions, so pieces may repeat and overlap, whichever machines leave them.

use crate::{JobDir, files};
use regrow_protocol::{Destination, Rank};
use std::io;
use std::ops::Range;
use std::path::PathBuf;

const DIRECTORY: &str = "left-output";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftOutput {
    pub rank: Rank,
    pub destination: Destination,
    pub positions: Range<u64>,
    /// The file that holds exactly those bytes.
    pub path: PathBuf,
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
        let name = format!("{rank}.{stream}.{position}.{}", position + bytes.len() as u64);
        files::publish(&self.leg_path().join(DIRECTORY), &name, bytes)
    }

    /// Every piece that has been left, in order of rank, destination and position.
    pub fn left_output(&self) -> Vec<LeftOutput> {
        let directory = self.leg_path().join(DIRECTORY);
        let parse = |name: String| {
            let [rank, stream, start, end] = name.split('.').collect::<Vec<_>>()[..] else { return None };
            let destination = match stream {
                "stdout" => Destination::Stdout,
                "stderr" => Destination::Stderr,
                _ => return None,
            };
            let positions = start.parse().ok()?..end.parse().ok()?;
            Some(LeftOutput { rank: rank.parse().ok()?, destination, positions, path: directory.join(&name) })
        };
        let mut pieces: Vec<_> = files::published(&directory).filter_map(parse).collect();
        pieces.sort_by_key(|piece| (piece.rank, piece.destination, piece.positions.start));
        pieces
    }
}
