//! The kept files and the pins, in a directory that many machines may share.
//!
//! ```text
//! DIGEST.FORM/ORIGINAL/PATH    a kept file
//! pins/KEY.FORM                the name of the kept file that a path stands for
//! pins/KEY.directory           empty: the path was a directory
//! pins/DIGEST.index            the pins that were made before the start, so that a machine need not read each
//! absent/DIGEST                the keys of paths at which there was nothing
//! ```
//!
//! A key is the digest of a path. Nothing that is sound is ever replaced, so the first machine to pin a path
//! decides for all. Pins are plain files, because `scp -r` would follow links.

use crate::probe::Probe;
use crate::{Form, Found, Name};
use rustix::fs::StatVfsMountFlags;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

const PINS: &str = "pins";
const ABSENT: &str = "absent";
const DIRECTORY: &str = "directory";
const INDEX: &str = "index";
const CLAIM: &str = ".claim";

/// A machine waits for another's copy for this long, and for as long as copying takes at this many bytes a
/// second. Then it makes its own, since the other may have failed.
const PATIENCE: (Duration, u64) = (Duration::from_secs(2), 20 << 20);

/// For how long a listing of the pins stands in for asking about each.
const FRESH: Duration = Duration::from_secs(1);

/// Inode, size and time of change.
type Version = (u64, u64, i64, i64);

pub struct Store {
    path: PathBuf,
    /// The part of that path which is a secret, if any.
    guard: PathBuf,
    /// Takes the files that cannot be kept here, as when the job directory is full, gone or out of reach.
    fallback: Option<Box<Store>>,
    is_fallback: bool,
    probe: Mutex<Probe>,
    /// The kept files that have been read through and found sound. The lock makes one copy at a time.
    sound: Mutex<HashMap<Name, Version>>,
    /// The pins that are known to exist, each with its contents.
    pins: Mutex<HashMap<PathBuf, Vec<u8>>>,
    listed: Mutex<Option<Instant>>,
    absent: Mutex<Absent>,
}

/// The keys of the paths at which this machine has found nothing. A loader tries many, so they are written down together.
#[derive(Default)]
struct Absent {
    all: BTreeSet<u128>,
    unwritten: BTreeSet<u128>,
}

impl Store {
    /// The directory is made when it is first needed, but its parent is not.
    pub fn new(path: PathBuf) -> Store {
        Store {
            path,
            guard: PathBuf::new(),
            fallback: None,
            is_fallback: false,
            probe: Mutex::default(),
            sound: Mutex::default(),
            pins: Mutex::default(),
            listed: Mutex::default(),
            absent: Mutex::default(),
        }
    }

    /// Reaches all that is within `job` by way of `guard`, which leads from there back to there, and nowhere in any other directory.
    pub fn behind(self, job: &Path, guard: &Path) -> Store {
        Store {
            path: self.path.strip_prefix(job).map_or(self.path.clone(), |rest| job.join(guard).join(rest)),
            guard: guard.into(),
            fallback: self.fallback.map(|it| Box::new(it.behind(job, guard))),
            ..self
        }
    }

    /// Puts the guard back in a path that the kernel shows for a kept file. The job directory may have been moved.
    pub(crate) fn guarded(&self, path: PathBuf) -> PathBuf {
        let kept = Name::in_path(path.as_os_str().as_bytes()).zip(self.path.file_name());
        let within_job = kept.map(|(name, store)| Path::new(store).join(name.relative_path()));
        let guarded = within_job.filter(|it| path.ends_with(it)).and_then(|within_job| {
            Some(path.ancestors().nth(within_job.components().count())?.join(&self.guard).join(within_job))
        });
        guarded.unwrap_or(path)
    }

    /// Others may get to read a message.
    fn error(&self, text: String) -> io::Error {
        io::Error::other(text.replace(&*self.guard.join("").to_string_lossy(), ""))
    }

    pub fn with_fallback(self, path: PathBuf) -> Store {
        Store {
            fallback: allows_programs(&path)
                .then(|| Box::new(Store { is_fallback: true, ..Store::new(path) })),
            ..self
        }
    }

    /// The fallback, for as long as this store's file server does not answer.
    pub(crate) fn stand_in(&self) -> Option<&Store> {
        self.fallback.as_deref().filter(|_| !lock(&self.probe).answers(&self.path.join(PINS)))
    }

    /// The name that `original` would be kept under.
    pub(crate) fn name_of(original: &File, form: Form) -> io::Result<Name> {
        let origin = fs::read_link(format!("/proc/self/fd/{}", original.as_raw_fd()))?.into_os_string();
        let form = if form == Form::Plain && crate::is_cxx_bindings(origin.as_ref()) {
            Form::Bindings
        } else {
            form
        };
        Ok(Name { digest: copy(form.contents(original)?, io::sink())?, form, origin })
    }

    pub(crate) fn keep(&self, original: &File, form: Form) -> io::Result<Name> {
        let name = Store::name_of(original, form)?;
        self.provide(&name, &|| original.try_clone())?;
        Ok(name)
    }

    /// The path of a sound copy. One that is missing or damaged is made again, if its original has not changed.
    pub(crate) fn locate(&self, name: &Name) -> io::Result<PathBuf> {
        let original = || File::open(name.origin());
        if let Some(Ok(path)) = self.stand_in().map(|it| it.provide_here(name, &original)) {
            return Ok(path);
        }
        self.provide(name, &original).map_err(|cause| {
            let (origin, store) = (name.origin().display(), self.path.display());
            self.error(format!(
                "{store} has no sound copy of the build of {origin} that the job began with, and none can be made: {cause}"
            ))
        })
    }

    fn provide(&self, name: &Name, original: &dyn Fn() -> io::Result<File>) -> io::Result<PathBuf> {
        let elsewhere = || self.fallback.as_ref()?.provide_here(name, original).ok();
        self.provide_here(name, original).or_else(|cause| elsewhere().ok_or(cause))
    }

    fn provide_here(&self, name: &Name, original: &dyn Fn() -> io::Result<File>) -> io::Result<PathBuf> {
        // A machine's store may have been deleted by a cleaner of temporary files, and made again by somebody else.
        let is_foreign = |it: fs::Metadata| it.uid() != rustix::process::geteuid().as_raw();
        if self.is_fallback && self.path.ancestors().take(2).flat_map(fs::metadata).any(is_foreign) {
            return Err(io::Error::other("it belongs to another user"));
        }
        let (path, mut sound) = (self.path.join(name.relative_path()), lock(&self.sound));
        let mut is_sound = || -> io::Result<bool> {
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
                file => file?,
            };
            let version = file.metadata().map(|it| (it.ino(), it.size(), it.ctime(), it.ctime_nsec()))?;
            if sound.get(name) != Some(&version) && copy(file, io::sink())? != name.digest {
                return fs::remove_file(&path).map(|()| false);
            }
            sound.insert(name.clone(), version);
            Ok(true)
        };
        if is_sound()? {
            return Ok(path);
        }
        let (original, directory) = (original()?, self.directory_for(&path)?);
        let claim = directory.join(CLAIM);
        if File::create_new(&claim).is_err_and(|error| error.kind() == ErrorKind::AlreadyExists) {
            let copying = Duration::from_secs(original.metadata()?.len() / PATIENCE.1);
            let deadline = Instant::now() + PATIENCE.0 + copying;
            while claim.exists() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        let made = match is_sound() {
            Ok(false) => self.publish(&path, |draft| {
                draft.set_permissions(Permissions::from_mode(0o555))?;
                let is_same = copy(name.form.contents(&original)?, draft)? == name.digest;
                if is_same { Ok(()) } else { Err(io::Error::other("the original has changed")) }
            }),
            found => found.map(drop),
        };
        let _ = fs::remove_file(claim);
        made.map(|()| path)
    }

    /// What `path` stands for, when it is used as `form`.
    pub(crate) fn pinned(&self, path: &Path, form: Form) -> io::Result<Option<Name>> {
        let Some(text) = self.read_pin(&self.pin_path(path, form.word()))? else { return Ok(None) };
        let damaged = || io::Error::other(format!("the pin of {} is damaged", path.display()));
        Name::in_path(&text).map(Some).ok_or_else(damaged)
    }

    /// The path of the build that `path` is pinned to, unless `present` is that build too.
    pub fn other_build(&self, path: &Path, form: Form, present: &Path) -> io::Result<Option<PathBuf>> {
        let Some(pinned) = self.pinned(path, form)? else { return Ok(None) };
        let is_same = Store::name_of(&File::open(present)?, form)?.is_same_build(&pinned);
        (!is_same).then(|| self.locate(&pinned)).transpose()
    }

    /// Reads the pins that are new, so that they are known even while the directory is out of reach.
    pub(crate) fn learn_pins(&self) -> io::Result<()> {
        let pins = self.list_pins()?;
        pins.iter()
            .filter(|it| it.extension() == Some(INDEX.as_ref()))
            .for_each(|it| _ = self.learn_index(it));
        self.learn(pins)
    }

    fn list_pins(&self) -> io::Result<Vec<PathBuf>> {
        let pins = self.path.join(PINS);
        let unreadable = |cause| self.error(format!("cannot read {}: {cause}", pins.display()));
        fs::read_dir(&pins).map_err(unreadable)?.map(|entry| Ok(entry?.path())).collect()
    }

    fn index_path(&self, contents: &[u8]) -> PathBuf {
        self.path.join(PINS).join(format!("{:032x}.{INDEX}", xxh3_128(contents)))
    }

    /// Of the pins that are known so far.
    pub(crate) fn write_index(&self) -> io::Result<()> {
        let pins = lock(&self.pins).clone();
        let index = BTreeMap::from_iter(pins.iter().filter_map(|(pin, text)| Some((pin.file_name()?, text))));
        let bytes = postcard::to_stdvec(&index).expect("a Vec has room");
        self.publish(&self.index_path(&bytes), |mut draft| draft.write_all(&bytes))
    }

    /// One that is damaged only costs the reading of each pin.
    fn learn_index(&self, path: &Path) -> Option<()> {
        let bytes = self.read_pin(path).ok()?.filter(|bytes| self.index_path(bytes) == path)?;
        let index: BTreeMap<OsString, Vec<u8>> = postcard::from_bytes(&bytes).ok()?;
        lock(&self.pins).extend(index.into_iter().map(|(name, text)| (path.with_file_name(name), text)));
        Some(())
    }

    fn learn(&self, pins: Vec<PathBuf>) -> io::Result<()> {
        for pin in pins {
            if Form::ALL.iter().any(|form| pin.extension().is_some_and(|kind| kind == form.word())) {
                self.read_pin(&pin)?;
            } else if pin.extension().is_some() {
                lock(&self.pins).entry(pin).or_default();
            }
        }
        Ok(())
    }

    /// Whether `path` was neither pinned nor a directory, a moment ago.
    pub(crate) fn was_lately_unknown(&self, path: &Path, form: Form) -> bool {
        let (now, listed) = (Instant::now(), *lock(&self.listed));
        let is_fresh = listed.is_some_and(|at| now < at + FRESH)
            || self.learn_pins().map(|()| *lock(&self.listed) = Some(now)).is_ok();
        is_fresh && self.known(path, form).is_none()
    }

    /// What `path` is known to be, from memory alone.
    pub(crate) fn known(&self, path: &Path, form: Form) -> Option<Found> {
        let pins = lock(&self.pins);
        let name = pins.get(&self.pin_path(path, form.word())).and_then(|text| Name::in_path(text));
        let is_directory = pins.contains_key(&self.pin_path(path, DIRECTORY));
        name.map(Found::Kept).or(is_directory.then_some(Found::Directory))
    }

    /// Fails unless every pinned file can be located.
    pub fn check(&self) -> io::Result<()> {
        self.learn(self.list_pins()?)?;
        let names = Vec::from_iter(lock(&self.pins).values().filter_map(|text| Name::in_path(text)));
        names.iter().try_for_each(|name| self.locate(name).map(drop))
    }

    /// Returns what `path` stands for from now on, which another machine may have decided first.
    pub(crate) fn pin(&self, path: &Path, form: Form, name: &Name) -> io::Result<Name> {
        let text = name.relative_path().into_os_string();
        self.publish(&self.pin_path(path, form.word()), |mut draft| draft.write_all(text.as_bytes()))?;
        // The loader gives up on a directory that it cannot find, and this one may be deleted.
        path.parent().map_or(Ok(()), |parent| self.mark_directory(parent))?;
        self.pinned(path, form)?.ok_or_else(|| ErrorKind::NotFound.into())
    }

    pub(crate) fn was_directory(&self, path: &Path) -> io::Result<bool> {
        Ok(self.read_pin(&self.pin_path(path, DIRECTORY))?.is_some())
    }

    /// This mark and the next may be lost. A rank that loads other code for want of one finds that out.
    pub(crate) fn mark_directory(&self, path: &Path) -> io::Result<()> {
        if !self.was_directory(path)? {
            let pin = self.pin_path(path, DIRECTORY);
            self.directory_for(&pin)?;
            File::create(&pin)?;
            lock(&self.pins).insert(pin, Vec::new());
        }
        Ok(())
    }

    pub(crate) fn mark_absent(&self, path: &Path) {
        let mut absent = lock(&self.absent);
        if absent.all.insert(key_of(path)) {
            absent.unwritten.insert(key_of(path));
        }
    }

    /// Machines that have tried the same paths make one file between them.
    pub(crate) fn write_absent(&self) -> io::Result<()> {
        let keys = std::mem::take(&mut lock(&self.absent).unwritten);
        let bytes = Vec::from_iter(keys.iter().flat_map(|key| key.to_le_bytes()));
        let path = self.path.join(format!("{ABSENT}/{:032x}", xxh3_128(&bytes)));
        if keys.is_empty() || path.exists() {
            Ok(())
        } else {
            self.publish(&path, |mut draft| draft.write_all(&bytes))
        }
    }

    pub(crate) fn was_absent(&self, path: &Path) -> io::Result<bool> {
        let mut was_absent = lock(&self.absent).all.contains(&key_of(path));
        let lists = match fs::read_dir(self.path.join(ABSENT)) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(was_absent);
            }
            lists => lists?,
        };
        for list in lists {
            let list = list?;
            if !was_absent && !list.file_name().as_bytes().starts_with(b".") {
                was_absent = fs::read(list.path())?.as_chunks().0.contains(&key_of(path).to_le_bytes());
            }
        }
        Ok(was_absent)
    }

    fn pin_path(&self, path: &Path, kind: &str) -> PathBuf {
        self.path.join(PINS).join(format!("{:032x}.{kind}", key_of(path)))
    }

    fn read_pin(&self, pin: &Path) -> io::Result<Option<Vec<u8>>> {
        if let Some(text) = lock(&self.pins).get(pin) {
            return Ok(Some(text.clone()));
        }
        match fs::read(pin) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
            text => Ok(Some(lock(&self.pins).entry(pin.into()).or_insert(text?).clone())),
        }
    }

    /// Makes the directories down to `path`. A straggler must not bring back a job directory that has been removed.
    fn directory_for<'a>(&self, path: &'a Path) -> io::Result<&'a Path> {
        let directories = Vec::from_iter(self.directories_above(path));
        for directory in directories.iter().rev().filter(|it| !it.is_dir()) {
            match DirBuilder::new().mode(0o700).create(directory) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
        Ok(directories[0])
    }

    fn directories_above<'a>(&self, path: &'a Path) -> impl Iterator<Item = &'a Path> {
        path.ancestors().skip(1).take_while(|it| it.starts_with(&self.path))
    }

    /// Makes a file appear whole and synced, unless one is there.
    fn publish(&self, path: &Path, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let draft = tempfile::Builder::new().prefix(".draft").tempfile_in(self.directory_for(path)?)?;
        fill(draft.as_file())?;
        draft.as_file().sync_all()?;
        // A file that is open for writing cannot be run, so it is closed before anybody can find it.
        match draft.into_temp_path().persist_noclobber(path) {
            Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => return Err(failed.error),
            _ => {}
        }
        self.directories_above(path).try_for_each(|directory| match File::open(directory)?.sync_all() {
            // Some network file systems have nothing to sync, and say so with an error.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            outcome => outcome,
        })
    }
}

fn key_of(path: &Path) -> u128 {
    xxh3_128(path.components().collect::<PathBuf>().as_os_str().as_bytes())
}

/// Whether programs may be run from a directory at `path`, which need not exist yet.
pub fn allows_programs(path: &Path) -> bool {
    let mount = path.ancestors().find_map(|directory| rustix::fs::statvfs(directory).ok());
    mount.is_none_or(|it| !it.f_flag.contains(StatVfsMountFlags::NOEXEC))
}

/// Returns the digest of what it copied.
fn copy(mut from: impl Read, mut to: impl Write) -> io::Result<u128> {
    // A file server is asked for little more at once than is read at once.
    let (mut digest, mut chunk) = (Xxh3Default::new(), vec![0; 2 << 20]);
    while let len @ 1.. = from.read(&mut chunk)? {
        digest.update(&chunk[..len]);
        to.write_all(&chunk[..len])?;
    }
    Ok(digest.digest128())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_learns_a_pin_from_the_index_unless_that_is_damaged() {
        for spoiled in ["file", INDEX] {
            let (home, path) = (tempfile::tempdir().unwrap(), Path::new("/lib/a"));
            let [launchers, machines] = [(); 2].map(|()| Store::new(home.path().into()));
            let name = Name { digest: 7, form: Form::Plain, origin: path.into() };
            launchers.pin(path, Form::Plain, &name).and_then(|_| launchers.write_index()).unwrap();
            let pins = launchers.list_pins().unwrap();
            let file = pins.iter().find(|it| it.extension() == Some(spoiled.as_ref())).unwrap();
            let bytes = fs::read(file).unwrap().into_iter().map(|it| if it == b'7' { b'8' } else { it });
            fs::write(file, Vec::from_iter(bytes)).unwrap();
            machines.learn_pins().unwrap();
            assert_eq!(machines.known(path, Form::Plain), Some(Found::Kept(name)));
        }
    }
}
