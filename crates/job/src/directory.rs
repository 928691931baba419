//! Making and opening a job directory, and the marks that daemons leave in it as they start.

use crate::exit_record::END_MARK;
use crate::history::HEARTBEAT;
use crate::input::INPUT;
use crate::{Description, Error, FORMAT, files, legs, ownership};
use regrow_control::{Event, What};
use regrow_transport::{Credentials, Key};
use regrow_undo::identity::FileId;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Permissions};
use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) const DESCRIPTION: &str = "job.json";
pub(crate) const KEY: &str = "key";
const CLAIMS: &str = "claims";
const CODE: &str = "code";
const GUARD: &str = "guard-";
const STORE: &str = "store";
const STARTED: &str = "started";
const LAUNCHERS: &str = "launchers";
const ADDRESSES: &str = "addresses";

/// What has started daemons from a machine. If that machine is shut down in order, they are ended.
#[derive(Serialize, Deserialize)]
pub enum Launcher {
    /// `regrow run` or `regrow resume`, over ssh.
    Command,
    /// The same in Slurm's batch script.
    Batch,
    /// `regrow join`, which has lent these machines.
    Lender(Vec<String>),
}

/// An open job directory. Cloning it is cheap.
#[derive(Clone)]
pub struct JobDir {
    path: PathBuf,
    leg: u32,
    leg_path: PathBuf,
    description: Arc<Description>,
    key: Key,
    /// Of this leg's directory. The first leg has none of its own, and goes by the one in which a later leg would show.
    identity: Option<FileId>,
}

impl JobDir {
    /// Writes a job with a fresh key into `path`, which must be new or empty.
    pub fn create(path: &Path, description: Description) -> Result<JobDir, Error> {
        let path = crate::paths::lasting_name(path).map_err(Error::io("find", path))?;
        ownership::make_job_directory(&path)?;
        JobDir::check_place(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(0o700)).map_err(Error::io("protect", &path))?;
        // Of two launchers that race for one directory, only one can make this.
        match fs::DirBuilder::new().mode(0o700).create(path.join(STARTED)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Err(Error::InUse(path)),
            outcome => outcome.map_err(Error::io("write in", &path))?,
        }
        // Until it was closed, another user may have been able to put something in.
        if regrow_nfs::read_dir(&path).map_err(Error::io("read", &path))?.count() > 1 {
            return Err(Error::NotEmpty(path));
        }

        files::private_directory(&path.join(legs::LEGS)).map_err(Error::io("write in", &path))?;
        let key = furnish(&path, &description)?;
        // A resume that is refused must not change the directory's times, which show whether it has been moved.
        files::publish(&path, legs::LOCK, crate::lock::RELEASED).map_err(Error::io("write in", &path))?;
        Ok(JobDir::new(path, 0, description, key))
    }

    /// Fails if what is at `path` rules out a new job there. It changes nothing.
    pub fn check_place(path: &Path) -> Result<(), Error> {
        ownership::check_owner(path)?;
        match regrow_nfs::read_dir(path).map(|mut entries| entries.next()) {
            Ok(Some(_)) if regrow_nfs::exists(path.join(KEY)) => Err(Error::InUse(path.into())),
            Ok(Some(_)) => Err(Error::NotEmpty(path.into())),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(Error::io("read", path)(error)),
            _ => Ok(()),
        }
    }

    pub(crate) fn new(path: PathBuf, leg: u32, description: Description, key: Key) -> JobDir {
        let (leg_path, identity) = (legs::path(&path, leg), identify(&path, leg));
        JobDir { leg_path, path, leg, description: Arc::new(description), key, identity }
    }

    /// The directory at `path`, whichever format it has. It fails unless that is this user's alone.
    pub fn checked(path: &Path) -> Result<Option<ownership::Checked>, Error> {
        ownership::Checked::open(path)
    }

    /// Opens the job's latest leg. Not even root may open another user's, unless it has taken that user's rights.
    pub fn open(path: &Path) -> Result<JobDir, Error> {
        #[derive(Deserialize)]
        struct Envelope {
            format: u32,
            checksum: Option<String>,
            metrics_port: Option<u16>,
        }

        let path = crate::paths::lasting_name(path).map_err(Error::io("find", path))?;
        let Some(checked) = ownership::Checked::open(&path)? else { return Err(Error::NotAJob(path)) };
        let leg = legs::latest(&checked.path()).map_err(Error::io("read", &path))?;
        let (file, checked_leg) =
            (legs::path(&path, leg).join(DESCRIPTION), legs::path(&checked.path(), leg));
        let json = match regrow_nfs::read(checked_leg.join(DESCRIPTION)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Err(Error::NotAJob(path));
            }
            outcome => outcome.map_err(Error::io("read", &file))?,
        };
        let damaged =
            |cause: serde_json::Error| Error::Damaged { path: file.clone(), reason: cause.to_string() };
        let Envelope { format, checksum, metrics_port } = serde_json::from_slice(&json).map_err(damaged)?;
        if format != FORMAT {
            return Err(Error::Format { path: file, found: format, metrics_port });
        }
        let mut description: Description = serde_json::from_slice(&json).map_err(damaged)?;
        if let Some(field) = description.impossible_field() {
            return Err(Error::Damaged { path: file, reason: format!("its `{field}` cannot be right") });
        }
        // It covers the lines after its own. Whoever edits the file on purpose can delete it.
        let covered = json.splitn(3, |&byte| byte == b'\n').last().unwrap_or_default();
        if checksum.is_some_and(|checksum| checksum != checksum_of(covered)) {
            return Err(Error::Damaged {
                path: file,
                reason: "it does not match its `checksum` line".into(),
            });
        }
        // The job may have been moved or copied, and another may have its old name.
        if description.has_own_store && description.store.ends_with(STORE) {
            description.store = JobDir::store_in(&legs::path(&path, leg));
        }

        let file = file.with_file_name(KEY);
        let key = ownership::read_own(&checked_leg.join(KEY)).map_err(Error::io("read", &file))?;
        let key = Key::from_hex(&String::from_utf8_lossy(&key))
            .map_err(|_| Error::Damaged { path: file, reason: "not a key".into() })?;
        Ok(JobDir::new(path, leg, description, key))
    }

    /// Whether another job has been made at this one's path, which has been moved or removed.
    pub fn is_replaced(&self) -> bool {
        !self.has_own_key()
            && JobDir::open(&self.path).is_ok_and(|there| there.description.id != self.description.id)
    }

    fn has_own_key(&self) -> bool {
        self.has_key_in(&self.path)
    }

    /// Whether the job directory at `path` has this leg's key, so that a daemon which looks there grants leases.
    pub fn has_key_in(&self, path: &Path) -> bool {
        regrow_nfs::read_to_string(legs::path(path, self.leg).join(KEY))
            .is_ok_and(|key| key.trim() == self.key.to_hex())
    }

    /// Whether this is the job's latest leg. `None` while its key is not at its path: wherever that has gone, the job
    /// may have been resumed. A lease runs from before this call, so it opens only two things if all is well.
    pub fn is_latest(&self) -> std::io::Result<Option<bool>> {
        if legs::latest(&self.path)? > self.leg {
            return Ok(Some(false));
        } else if self.has_own_key() {
            return Ok(Some(true));
        }
        // A job that has been put back from a backup gives its next leg the same number again. A key alone may be damaged.
        let is_namesake = |there: JobDir| {
            there.leg == self.leg
                && there.key.to_hex() != self.key.to_hex()
                && there.identity != self.identity
        };
        if self.is_replaced() || JobDir::open(&self.path).is_ok_and(is_namesake) {
            return Ok(Some(false));
        }
        Ok(None)
    }

    /// Whether this machine has lost its way to the directory, which then shows nothing of how the job is.
    pub fn is_out_of_reach(&self) -> bool {
        [KEY, DESCRIPTION].iter().all(|name| regrow_nfs::read(self.leg_path.join(name)).is_err())
    }

    /// Fails unless the directory at this one's path is still this job's. Whoever may rename in the one above can swap it.
    pub fn require_own(&self) -> std::io::Result<()> {
        let is_trusted = ownership::check_job_directory(&self.path);
        let is_trusted = !matches!(is_trusted, Err(Error::Foreign(..)));
        match is_trusted.then(|| regrow_nfs::read_to_string(self.leg_path.join(KEY))) {
            Some(Ok(key)) if key.trim() == self.key.to_hex() => Ok(()),
            Some(Err(error)) if error.kind() != ErrorKind::NotFound || !regrow_nfs::exists(&self.path) => {
                Err(error)
            }
            // Only the key may be damaged.
            Some(Ok(_))
                if JobDir::open(&self.path)
                    .is_ok_and(|there| there.description.id == self.description.id) =>
            {
                Ok(())
            }
            _ => Err(std::io::Error::other(
                "it does not have the job's key, so another directory may have taken its place",
            )),
        }
    }

    /// Too short to give the key away.
    pub fn key_digest(&self) -> u32 {
        xxhash_rust::xxh3::xxh3_64(self.key.to_hex().as_bytes()) as u32
    }

    /// A relative path from the job directory to itself, through a name that only holders of the key know. In any directory
    /// that is put in its place it leads nowhere. So a path that has it is safe to hand to another process. Keep it out of messages.
    pub fn guard(&self) -> PathBuf {
        let inside = legs::path("".as_ref(), self.leg).join(guard_of(&self.key));
        inside.join(PathBuf::from_iter(inside.components().map(|_| "..")))
    }

    /// Absolute.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How many times the job had been resumed when this was opened.
    pub fn leg(&self) -> u32 {
        self.leg
    }

    /// Where all is kept that a resume leaves behind.
    pub fn leg_path(&self) -> &Path {
        &self.leg_path
    }

    pub fn description(&self) -> &Description {
        &self.description
    }

    /// Where each rank writes down its appends, and the names that it makes and removes. The first makes it.
    pub fn claims(&self) -> PathBuf {
        self.leg_path.join(CLAIMS)
    }

    /// Where the programs and libraries that the job runs are kept, for all of its legs.
    pub fn code(&self) -> PathBuf {
        JobDir::code_in(&self.path)
    }

    /// The same for the job in `path`, whichever format it has.
    pub fn code_in(path: &Path) -> PathBuf {
        path.join(CODE)
    }

    /// The default store of machines that are all on one computer, in the directory of their `leg`.
    pub fn store_in(leg: &Path) -> PathBuf {
        leg.join(STORE)
    }

    /// Deletes this leg's store, if Regrow chose it and it is still this leg's. Call once its daemons are gone or superseded.
    pub fn remove_own_store(&self) {
        let store = &self.description.store;
        // Any other has a random name.
        let is_own = self.description.has_own_store && (!store.ends_with(STORE) || self.has_own_key());
        if is_own && ownership::check_store(store).is_ok() {
            let _ = fs::remove_dir_all(store);
        }
    }

    /// Deletes a new job whose start has been refused, so that the command can be given again. Call once its daemons are gone.
    /// It stays if a rank may have run, and so keeps a second start from the files of the first. If the directory `was_there`
    /// before the job, it is only emptied.
    pub fn remove_unless_run(&self, was_there: bool) {
        let has_run = regrow_nfs::try_exists(self.claims()).unwrap_or(true)
            || self.is_under_way()
            || self.last_exit_record().is_some_and(|it| !it.view.roster.ranks.is_empty());
        let checked = ownership::Checked::open(&self.path).ok().flatten();
        let Some(checked) = checked.filter(|it| !has_run && self.has_key_in(&it.path())) else { return };
        for entry in regrow_nfs::read_dir(checked.path()).into_iter().flatten().flatten() {
            let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
        if !was_there {
            let _ = fs::remove_dir(&self.path);
        }
    }

    /// Whether it is certain that no job has run in `path`. One that has lost its description may still have archives, and
    /// has written the user's files.
    pub fn is_unused(path: &Path) -> Result<bool, Error> {
        let look = || -> std::io::Result<bool> {
            let entries = match regrow_nfs::read_dir(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(!path.is_symlink()),
                Err(error) if error.kind() == ErrorKind::NotADirectory => return Ok(false),
                entries => entries?,
            };
            for entry in entries {
                let entry = entry?;
                // These are left by a command that was killed while it made the job.
                let is_harmless = match &*entry.file_name().to_string_lossy() {
                    STARTED | legs::LEGS => regrow_nfs::read_dir(entry.path())?.next().is_none(),
                    name => {
                        [KEY, INPUT, END_MARK, HEARTBEAT, legs::LOCK].contains(&name)
                            || [legs::DRAFT, GUARD].iter().any(|it| name.starts_with(it))
                            || regrow_undo::Undo::in_job(path).is_unused_at(&entry.path())?
                    }
                };
                if !is_harmless {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        look().map_err(Error::io("read", path))
    }

    /// The secret that authenticates the job's machines and consoles to each other.
    pub fn key(&self) -> Key {
        self.key.clone()
    }

    /// Credentials for this job under a new random identity.
    pub fn credentials(&self) -> Credentials {
        let Description { id, encrypt, ref network, .. } = *self.description;
        // Only its tag shows that a record in a window is whole.
        let encrypts_lanes = encrypt || *network != crate::Network::Tcp;
        Credentials { job: id, encrypts_lanes, ..Credentials::fresh(self.key(), encrypt) }
    }

    /// True only the first time that a daemon starts under `name`.
    ///
    /// A mark that cannot be made for certain counts as not the first. The daemon then joins as a
    /// spare, which is always safe. So it does if the job is under way, since the marks may have been deleted.
    pub fn claim(&self, name: &str) -> bool {
        let directory = self.leg_path.join(STARTED);
        files::private_directory(&directory)
            .and_then(|()| File::create_new(directory.join(name)))
            .and_then(|mut mark| {
                // Only `is_shared_by` needs this, and a full disk must not cost a founder its place.
                let _ =
                    mark.metadata().and_then(|status| mark.write_all(status.ino().to_string().as_bytes()));
                mark.sync_all()
            })
            .and_then(|()| files::sync_directory(&directory))
            .is_ok()
            && !self.is_under_way()
            && crate::first_votes::claim(self, name)
    }

    /// Whether a daemon other than `name` has started from this very directory. A mark holds its own inode number, which a copy of it has not.
    pub fn is_shared_by(&self, name: &str) -> bool {
        let directory = self.leg_path.join(STARTED);
        let is_original = |mark: PathBuf| {
            let number = regrow_nfs::read_to_string(&mark).ok().and_then(|text| text.parse().ok());
            regrow_nfs::metadata(&mark).is_ok_and(|status| Some(status.ino()) == number)
        };
        files::published(&directory).any(|other| other != name && is_original(directory.join(other)))
    }

    /// Whether over half of the founders have left their marks here. Such marks outlive their machines.
    pub fn has_most_marks(&self) -> bool {
        let marks = std::collections::HashSet::<_>::from_iter(files::published(&self.leg_path.join(STARTED)));
        let founders = &self.description.hosts;
        2 * founders.iter().filter(|founder| marks.contains(&founder.name)).count() > founders.len()
    }

    /// Whether the history has the start of this leg, as of each before it.
    fn is_under_way(&self) -> bool {
        let is_start = |event: &&Event| matches!(event.what, What::Started { .. } | What::Resumed { .. });
        self.history(&[]).iter().filter(is_start).count() > self.leg as usize
    }

    /// False only if the file system can say that it is not.
    pub fn may_be_claimed(&self, name: &str) -> bool {
        regrow_nfs::try_exists(self.leg_path.join(STARTED).join(name)).unwrap_or(true)
    }

    /// Whether any daemon has started from this directory. One that has its own copy leaves no mark here.
    pub fn has_started(&self) -> bool {
        files::published(&self.leg_path.join(STARTED)).next().is_some()
    }

    /// Notes that a daemon listens at `address`, so that the job can be found after its founders are gone.
    pub fn announce(&self, address: SocketAddr) -> Result<(), Error> {
        let directory = self.leg_path.join(ADDRESSES);
        files::private_directory(&directory)
            .and_then(|()| File::create(directory.join(address.to_string())))
            .map(drop)
            .map_err(Error::io("write in", &self.path))
    }

    /// Notes the machine that has this leg's batch script and `srun`.
    pub fn note_launcher(&self, machine: &str, launcher: &Launcher) -> Result<(), Error> {
        let json = serde_json::to_vec(launcher).expect("it has no maps");
        files::publish(&self.leg_path.join(LAUNCHERS), machine, &json)
            .map_err(Error::io("write in", &self.path))
    }

    pub fn launcher_on(&self, machine: &str) -> Option<Launcher> {
        serde_json::from_slice(&regrow_nfs::read(self.leg_path.join(LAUNCHERS).join(machine)).ok()?).ok()
    }

    /// Every address at which a daemon may listen: the founders', and then those announced.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        let founders = self.description.hosts.iter().map(|host| host.address);
        let announced = files::published(&self.leg_path.join(ADDRESSES)).filter_map(|name| name.parse().ok());
        let mut seen = std::collections::HashSet::new();
        founders.chain(announced).filter(|&address| seen.insert(address)).collect()
    }
}

/// Writes the description, and a fresh key, which it gives.
pub(crate) fn furnish(path: &Path, description: &Description) -> Result<Key, Error> {
    let key = Key::generate();
    let json = serde_json::to_vec_pretty(description)
        .map_err(|cause| Error::io("describe the job in", path)(cause.into()))?;
    let fields = json.strip_prefix(b"{\n").expect("each field is on a line of its own");
    let json = [format!("{{\n  \"checksum\": \"{}\",\n", checksum_of(fields)).as_bytes(), fields].concat();
    // Some ways of copying leave out a directory that is empty.
    files::publish(&path.join(guard_of(&key)), "keep", b"").map_err(Error::io("write in", path))?;
    // The description goes last, so that whoever sees it finds the key too.
    files::publish(path, KEY, key.to_hex().as_bytes()).map_err(Error::io("write in", path))?;
    files::publish(path, DESCRIPTION, &json).map_err(Error::io("write in", path))?;
    for name in [END_MARK, HEARTBEAT] {
        files::publish(path, name, b"").map_err(Error::io("write in", path))?;
    }
    Ok(key)
}

/// Too short to give the key away.
fn guard_of(key: &Key) -> String {
    format!("{GUARD}{:016x}", xxhash_rust::xxh3::xxh3_64_with_seed(key.to_hex().as_bytes(), 1))
}

fn identify(job: &Path, leg: u32) -> Option<FileId> {
    let directory = if leg == 0 { job.join(legs::LEGS) } else { legs::path(job, leg) };
    FileId::of(regrow_nfs::open(directory).ok()?.as_fd()).ok()
}

fn checksum_of(fields: &[u8]) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(fields))
}
