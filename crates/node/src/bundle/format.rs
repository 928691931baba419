//! The files of a bundle. Only its owner can read them.
//!
//! ```text
//! bundle.json      the format's number, a checksum, and the `Index`
//! checkpoint       as a vault has it. There is none if the rank is replayed from its start
//! receipts         from there on
//! messages/RANK    likewise, the stream from that rank
//! reads/ homes/    the rank's part of those in the job directory
//! stdin            the job's, for rank 0
//! code/            all that the job has kept. The `regrow` in there replays the bundle
//! scratch/         where a replay mounts the only directory that it can write
//! ```

use regrow_job::Description;
use regrow_protocol::machine::Exit;
use regrow_protocol::{Mark, Rank};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// A later release must still be able to find the number, and the `regrow` in `code/`.
pub const FORMAT: u64 = 1;

const INDEX: &str = "bundle.json";
pub const CHECKPOINT: &str = "checkpoint";
pub const RECEIPTS: &str = "receipts";
pub const STDIN: &str = "stdin";
pub const CODE: &str = "code";
pub const HOMES: &str = "homes";
pub const SCRATCH: &str = "scratch";

pub fn messages(source: Rank) -> String {
    format!("messages/{source}")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Ended(Exit),
    /// By one of the signals that a program brings on itself.
    Crashed(i32),
    Running,
}

/// How far a rank had come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub fate: Fate,
    /// Its sends and receives.
    pub progress: u64,
    /// The digest of all that it had sent.
    pub sent: u64,
    /// The position in its stdout.
    pub printed: u64,
    /// Its latest call that has no receipt, since it found nothing new.
    pub missed: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub rank: Rank,
    pub leg: u32,
    pub standing: Standing,
    /// The number of its checkpoint, if it has one.
    pub checkpoint: Option<u64>,
    /// For how long the rank had run since then.
    pub reach: Duration,
    /// Why it does not begin at the checkpoint before that. It follows "because".
    pub shortfall: Option<String>,
    pub sources: BTreeMap<Rank, Source>,
    /// Its processor, as [`regrow_snapshot::describe_platform`] gives it.
    pub platform: Vec<u8>,
    /// See [`regrow_shm::Board::pause`].
    pub pause: [u64; 2],
    pub job: Description,
    /// As the rank knows it. A rank that finds another takes itself for resumed.
    pub claims: PathBuf,
    /// Of each file but those in `code/`, whose names are their digests.
    pub digests: BTreeMap<String, u64>,
}

/// A rank that has sent to the bundle's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub start: Mark,
    /// Why some of its bytes are missing, if any are.
    pub gap: Option<String>,
}

pub struct Bundle {
    pub path: PathBuf,
    pub index: Index,
}

impl Fate {
    /// As a shell would give it.
    pub fn code(self) -> Option<i32> {
        match self {
            Fate::Ended(Exit::Orderly(code) | Exit::Early(code) | Exit::Abort(code)) => Some(code),
            Fate::Crashed(signal) => Some(128 + signal),
            Fate::Running => None,
        }
    }
}

/// It continues a sentence that starts with the rank's name.
impl std::fmt::Display for Fate {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match *self {
            Fate::Ended(Exit::Abort(code)) => write!(out, "aborted the job with code {code}"),
            Fate::Ended(Exit::Orderly(code) | Exit::Early(code)) => write!(out, "exited with code {code}"),
            Fate::Crashed(signal) => {
                write!(
                    out,
                    "was killed by {}",
                    signal_hook::low_level::signal_name(signal).unwrap_or("a signal")
                )
            }
            Fate::Running => write!(out, "was still running"),
        }
    }
}

impl Index {
    /// It follows "reaches back".
    pub fn describe_reach(&self) -> String {
        let seconds = self.reach.as_secs_f64();
        let place =
            self.checkpoint.map_or("the rank's start".into(), |number| format!("checkpoint {number}"));
        let why = self.shortfall.as_ref().map(|why| format!(", and no further because {why}"));
        format!("{seconds:.1} s, to {place}{}", why.unwrap_or_default())
    }
}

fn damaged(path: &Path, how: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("the bundle {} is damaged: {how}", path.display()))
}

fn checksum(index: &Value) -> u64 {
    xxh3_64(index.to_string().as_bytes())
}

impl Bundle {
    /// `path` is a bundle, or a directory that has just one. It gives that, if this build knows its format.
    pub fn find(path: &Path) -> io::Result<PathBuf> {
        let cannot = |cause: io::Error| io::Error::other(format!("cannot read {}: {cause}", path.display()));
        let entries = Vec::from_iter(fs::read_dir(path).map_err(cannot)?.flatten().map(|it| it.path()));
        let is_rank =
            |it: &Path| it.file_name().is_some_and(|it| it.to_string_lossy().parse::<Rank>().is_ok());
        let within = Vec::from_iter(entries.iter().filter(|it| is_rank(it) && it.join(INDEX).exists()));
        let path = match within[..] {
            _ if [INDEX, RECEIPTS].iter().any(|name| path.join(name).exists()) => path,
            [only] => only,
            [] => {
                return Err(io::Error::other(format!("{} is no bundle: it has no {INDEX}", path.display())));
            }
            [first, ..] => {
                let (path, first) = (path.display(), first.display());
                return Err(io::Error::other(format!(
                    "{path} has several bundles. Name one, such as {first}"
                )));
            }
        };
        Bundle::read_envelope(path).map(|_| path.into())
    }

    fn read_envelope(path: &Path) -> io::Result<Value> {
        let in_index = |cause: &dyn std::fmt::Display| damaged(path, format_args!("{INDEX}: {cause}"));
        let text = fs::read(path.join(INDEX)).map_err(|cause| in_index(&cause))?;
        let mut envelope: Value = serde_json::from_slice(&text).map_err(|cause| in_index(&cause))?;
        match envelope["format"].as_u64() {
            None => Err(in_index(&"it has no format number")),
            Some(FORMAT) if envelope["checksum"] != checksum(&envelope["index"]) => {
                Err(in_index(&"it does not match its checksum"))
            }
            Some(FORMAT) => Ok(envelope["index"].take()),
            Some(other) => Err(io::Error::other(format!(
                "the bundle {} has format {other}, and this Regrow reads format {FORMAT}. Use the release that wrote it",
                path.display()
            ))),
        }
    }

    /// Reads only the index, and only one that this build has written.
    pub fn open(path: &Path) -> io::Result<Bundle> {
        let index =
            serde_json::from_value(Bundle::read_envelope(path)?).map_err(|cause| damaged(path, cause))?;
        Ok(Bundle { path: path.into(), index })
    }

    /// Reads every file through. `visit` is shown the bytes of the checkpoint.
    pub fn check(&self, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        let mut chunk = vec![0; 1 << 20];
        for (name, &expected) in &self.index.digests {
            let mut digest_of_file = || -> io::Result<u64> {
                let (mut file, mut digest) = (File::open(self.path.join(name))?, Xxh3Default::new());
                while let len @ 1.. = file.read(&mut chunk)? {
                    digest.update(&chunk[..len]);
                    (name == CHECKPOINT).then(|| visit(&chunk[..len]));
                }
                Ok(digest.digest())
            };
            match digest_of_file() {
                Ok(found) if found == expected => {}
                Ok(_) => return Err(damaged(&self.path, format_args!("{name} does not match its digest"))),
                Err(cause) => return Err(damaged(&self.path, format_args!("{name}: {cause}"))),
            }
        }
        let code = regrow_code::Store::new(self.path.join(CODE));
        code.check().map_err(|cause| damaged(&self.path, cause))
    }
}

/// A bundle that is being written. It is deleted if it is dropped.
pub struct Draft {
    directory: tempfile::TempDir,
    digests: BTreeMap<String, u64>,
}

pub fn make_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

impl Draft {
    pub const PREFIX: &str = ".unfinished-";

    pub fn begin(parent: &Path) -> io::Result<Draft> {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let directory =
            tempfile::Builder::new().prefix(Draft::PREFIX).permissions(private).tempdir_in(parent)?;
        Ok(Draft { directory, digests: BTreeMap::new() })
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    fn create(&self, name: &str) -> io::Result<File> {
        let path = self.path().join(name);
        // A job directory that has been deleted must not be made again.
        fs::metadata(self.path())
            .and_then(|_| make_directories(path.parent().expect("it has been joined")))?;
        File::options().write(true).create_new(true).mode(0o600).open(path)
    }

    /// `fill` passes the file's bytes to the function that it is given. Zeroes take no room.
    pub fn write<T>(
        &mut self,
        name: &str,
        fill: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> io::Result<T>,
    ) -> io::Result<T> {
        let (file, mut digest, mut len) = (self.create(name)?, Xxh3Default::new(), 0);
        let filled = fill(&mut |bytes| {
            digest.update(bytes);
            len += bytes.len() as u64;
            let is_hole = bytes.iter().all(|&byte| byte == 0);
            if is_hole { Ok(()) } else { file.write_all_at(bytes, len - bytes.len() as u64) }
        })?;
        file.set_len(len)?;
        self.digests.insert(name.into(), digest.digest());
        Ok(filled)
    }

    /// An original that is missing is left out. The replay says so if it needs it.
    pub fn copy(&mut self, name: &str, original: &Path) -> io::Result<()> {
        match regrow_nfs::read(original) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            bytes => self.write(name, |put| put(&bytes?)),
        }
    }

    /// It takes the place of any bundle at `path`.
    pub fn finish(mut self, mut index: Index, path: &Path) -> io::Result<Bundle> {
        // Some ways of copying leave out a directory that is empty.
        self.create(&format!("{SCRATCH}/keep"))?;
        index.digests = std::mem::take(&mut self.digests);
        let value = serde_json::to_value(&index)?;
        let envelope = json!({ "format": FORMAT, "checksum": checksum(&value), "index": value });
        self.create(INDEX)?.write_all(&serde_json::to_vec_pretty(&envelope)?)?;
        if regrow_nfs::exists(path.join(INDEX)) {
            fs::remove_dir_all(path)?;
        }
        fs::rename(self.path(), path)?;
        Ok(Bundle { path: path.into(), index })
    }
}
