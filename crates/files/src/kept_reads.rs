//! What a rank reads of a large file is kept in the job directory, and its receipt holds only the digest.
//!
//! ```text
//! JOB/reads/1f3a            a piece, under its digest. Ranks that read the same bytes share it
//! JOB/reads/0.7.912/1f3a    a link by which rank 7 of leg 0 holds it, for a read at call 912 or before its next capture
//! ```
//!
//! A piece gets its shared name once it is whole and synced. If anything fails, the bytes go in the receipts.

use super::claims::Log;
use crate::session::Session;
use regrow_protocol::receipt::Call;
use regrow_shm::{Board, clock};
use regrow_sys::Role;
use regrow_sys::paths::{join, parent};
use regrow_sys::process::sleep;
use rustix::fs::{AtFlags, CWD, OFlags, StatxFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_128;

/// Beyond so much since its last capture a rank uses receipts, which soon bring on the next.
const MOST_KEPT: u64 = 1 << 30;
/// The program's own output may need the room. This much is left, and so much more for each rank.
const LEFT_FREE: (u64, u64) = (1 << 30, 256 << 20);
/// How long a rank waits for another that is writing the same piece.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    holder: Call,
    digest: u128,
}

/// Since the rank's latest capture.
#[derive(Default)]
struct Period {
    holder: Option<Call>,
    digests: BTreeSet<u128>,
    len: u64,
}

#[derive(Default)]
pub struct KeptReads {
    period: Period,
    /// The holders that receipts have named since the latest capture, and before it.
    recent: BTreeSet<Call>,
    earlier: BTreeSet<Call>,
}

fn board() -> Board<std::os::fd::BorrowedFd<'static>> {
    Role::Rank.board()
}

fn store() -> Log {
    Log::of_children(join(parent(&board().undo()), regrow_undo::READS.as_bytes()))
}

fn name_of(holder: Call) -> String {
    format!("{}.{}.{holder}", board().leg(), board().rank())
}

impl Piece {
    pub fn is(self, bytes: &[u8]) -> bool {
        xxh3_128(bytes) == self.digest
    }

    fn name(self) -> String {
        format!("{}/{:x}", name_of(self.holder), self.digest)
    }

    fn write(self, store: &Log, bytes: &[u8]) -> Result<()> {
        let room = rustix::fs::statvfs(&store.directory[..])?;
        if room.f_bavail.saturating_mul(room.f_frsize) < LEFT_FREE.0 + LEFT_FREE.1 * u64::from(store.ranks) {
            return Err(Errno::NOSPC);
        }
        // A predecessor that was only paused may be writing the same.
        let draft = format!("{}.{}", self.name(), board().incarnation());
        store.write(store.open(draft.as_bytes(), OFlags::TRUNC)?, bytes)?;
        rustix::fs::rename(store.path(draft.as_bytes()), store.path(self.name().as_bytes()))
    }

    fn hold(self, store: &Log, bytes: &[u8]) -> Result<()> {
        let names = [self.name(), format!("{:x}", self.digest), format!("{:x}.begun", self.digest)];
        let ([own, shared, begun], began) = (names.map(|name| store.path(name.as_bytes())), clock());
        loop {
            match rustix::fs::link(&shared[..], &own[..]) {
                Ok(()) | Err(Errno::EXIST) => return Ok(()),
                _ if rustix::fs::symlink(c"-", &begun[..]) != Err(Errno::EXIST) => break,
                _ if clock() > began + PATIENCE => break,
                _ => sleep((clock() - began) / 4),
            }
            // An NFS client believes that a name is missing until it has asked about the directory.
            rustix::fs::statx(CWD, &store.directory[..], AtFlags::STATX_FORCE_SYNC, StatxFlags::NLINK)?;
        }
        let written = self.write(store, bytes).inspect(|()| _ = rustix::fs::link(&own[..], &shared[..]));
        let _ = rustix::fs::unlink(&begun[..]);
        written
    }
}

/// Other ranks keep their own links, and one that comes later writes the piece again.
fn release(store: &Log, holder: Call) -> Result<()> {
    let holder = name_of(holder);
    for piece in store.list(holder.as_bytes())?.iter().filter(|it| !it.starts_with('.')) {
        let _ = rustix::fs::unlink(store.path(piece.as_bytes()));
        rustix::fs::unlink(store.path(format!("{holder}/{piece}").as_bytes()))?;
    }
    rustix::fs::rmdir(store.path(holder.as_bytes()))
}

impl Session<'_> {
    /// Live. Any machine must be able to find a piece, once this one has been lost.
    pub(super) fn may_keep_reads(&mut self) -> bool {
        let files = &self.files;
        files.kept_reads.period.len < MOST_KEPT
            && (files.claims.is_remote || !files.own_disk.may_move)
            && self.recorder.has_joined()
            && self.is_job_directory_shared()
    }

    /// Live, if [`Session::may_keep_reads`].
    pub(super) fn keep_read(&mut self, bytes: &[u8]) -> Option<Piece> {
        let files = &mut self.files;
        let KeptReads { period, recent, .. } = &mut files.kept_reads;
        let holder = *period.holder.get_or_insert(self.recorder.position().0);
        let piece = Piece { holder, digest: xxh3_128(bytes) };
        if period.digests.contains(&piece.digest) {
            return Some(piece);
        }
        let mut store = store();
        (store.is_remote, store.ranks) = (files.claims.is_remote, files.claims.ranks);
        if recent.insert(holder) {
            let _ = store.open(format!("{}/first", name_of(holder)).as_bytes(), OFlags::empty());
        }
        let is_held = piece.hold(&store, bytes).is_ok() && period.digests.insert(piece.digest);
        period.len += if is_held { bytes.len() as u64 } else { MOST_KEPT };
        is_held.then_some(piece)
    }

    /// In replay. `None` if it has been damaged or deleted.
    pub(super) fn find_kept_read(&mut self, piece: Piece) -> Option<Vec<u8>> {
        self.files.kept_reads.recent.insert(piece.holder);
        let (bytes, _) = self.in_job_directory(|_| store().read(piece.name().as_bytes(), u64::MAX))?;
        piece.is(&bytes).then_some(bytes)
    }

    /// Before a capture. If the last one is durable, no replay needs what was read before that.
    pub(super) fn release_kept_reads(&mut self) {
        let KeptReads { period, recent, earlier } = &mut self.files.kept_reads;
        if board().take_capture_durable() && !self.recorder.is_replaying_receipts() {
            earlier
                .extract_if(.., |it| !recent.contains(it))
                .for_each(|holder| _ = release(&store(), holder));
        }
        earlier.append(recent);
        *period = Period::default();
    }
}
