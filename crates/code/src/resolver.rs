//! Decides what a path stands for, when a process of the job wants to load or run it.

use crate::aliases::{ALIASES, LIBRARY, is_mpi};
use crate::form::{Interpreter, interpreter};
use crate::{Form, Name, Store};
use regrow_undo::outage::may_pass;
use regrow_undo::redirects::Redirects;
use rustix::fs::Access;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// How many scripts may be each other's interpreters, as in the kernel.
const MOST_NESTED: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Kept(Name),
    Directory,
    Absent,
    /// Nothing that can be kept. The kernel has to say what it is.
    Other,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    pub found: Found,
    pub is_pinned: bool,
    /// Whether the path is pinned, and another build has been put there since.
    pub has_changed: bool,
}

/// What to run in place of a program or a script.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Runnable {
    pub(crate) loader: OsString,
    /// The kept executable, by the name that the process is to have.
    pub(crate) program: OsString,
    /// For a script, what takes the place of the first argument: the interpreter, its option, and the script.
    pub interpreter: Vec<OsString>,
}

/// Who asks, and at what stage. The default is the launcher, before any process has started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Asker {
    /// Whose working directory and descriptors a path refers to.
    pub pid: Option<u32>,
    /// Whether a restart may bring a process to this question again, with no receipt to answer it.
    pub is_starting: bool,
    /// Whether this is such a restart.
    pub is_repeating: bool,
    /// Whether it belongs to a script that has changed files, and so may have made this one.
    pub may_have_made: bool,
}

pub struct Resolver {
    pub(crate) store: Store,
    created: SystemTime,
    redirects: Redirects,
    names: Mutex<HashMap<Version, Name>>,
}

/// A path without links, a form, and the file's inode, size and time of change.
type Version = (PathBuf, Form, [u64; 4]);

impl Resolver {
    /// The job was `created` then.
    pub fn new(store: Store, created: SystemTime) -> Resolver {
        Resolver { store, created, redirects: Redirects::default(), names: Mutex::default() }
    }

    /// Pins stay under the paths that processes use, and the files are sought where those lead now.
    pub fn following(self, redirects: Redirects) -> Resolver {
        Resolver { redirects, ..self }
    }

    /// What stands at `path` in place of the build that is `pinned` there, if the job itself may have put it there. Times
    /// prove nothing: an old file may have been moved there with its directory.
    fn replacement(&self, path: &Path, form: Form, pinned: &Name) -> io::Result<Option<Found>> {
        let is_regrows = ALIASES.iter().any(|alias| pinned.origin().ends_with(alias))
            || self.store.pinned(LIBRARY.as_ref(), Form::Plain)?.as_ref() == Some(pinned);
        if is_regrows || !may_be_replaced(path) && !may_be_replaced(pinned.origin()) {
            return Ok(None);
        }
        let open = |status: Metadata| status.is_file().then(|| File::open(path)).transpose();
        let present = match fs::metadata(path).and_then(open) {
            Ok(Some(file)) => self.name_of(&file, pinned.form()).ok(),
            // A file server's error is no change.
            Err(cause) if may_pass(&cause) => return Ok(None),
            _ => None,
        };
        let is_pinned = |it: Name| {
            it.is_same_build(pinned)
                && self.redirects.of(pinned.origin()).canonicalize().is_ok_and(|origin| origin == it.origin())
        };
        (!present.is_some_and(is_pinned)).then(|| examine(&self.store, path, form, true)).transpose()
    }

    /// Each machine reads a file that is older than the job only once.
    fn name_of(&self, file: &File, form: Form) -> io::Result<Name> {
        let status = file.metadata()?;
        let origin = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let key =
            (origin, form, [status.ino(), status.size(), status.ctime() as u64, status.ctime_nsec() as u64]);
        let mut names = self.names.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(name) = names.get(&key) {
            return Ok(name.clone());
        }
        let name = Store::name_of(file, form)?;
        names.extend((!self.is_new(&status)).then(|| (key, name.clone())));
        Ok(name)
    }

    /// Pins a file before the job starts. `original` has its contents.
    pub fn pin(&self, path: &Path, form: Form, original: &Path) -> io::Result<Name> {
        let own = if is_mpi(path) { self.store.pinned(LIBRARY.as_ref(), form)? } else { None };
        self.store.pin(path, form, &own.map_or_else(|| self.store.keep(&File::open(original)?, form), Ok)?)
    }

    /// Keeps a file that not every machine need have alike, so that those which do need not race to copy it.
    pub fn keep(&self, path: &Path) -> io::Result<()> {
        self.store.keep(&File::open(path)?, Form::Plain).map(drop)
    }

    /// Pins a program before the job starts. Returns the executable that runs, which for a script is another.
    pub fn pin_program(&self, path: &Path) -> io::Result<Option<PathBuf>> {
        let runnable = self.run(Asker { is_starting: true, ..Asker::default() }, path)?;
        let name =
            runnable.and_then(|it| Name::in_path(fs::canonicalize(it.program).ok()?.as_os_str().as_bytes()));
        Ok(name.map(|name| name.origin().into()))
    }

    /// Call once all is pinned that can be before the job starts.
    pub fn finish_pinning(&self) -> io::Result<()> {
        self.store.write_index()
    }

    /// `form` is how the file is to be used.
    pub(crate) fn find(&self, asker: Asker, path: &Path, form: Form) -> io::Result<Found> {
        let path = &asker.absolute(path)?;
        // A process finds such a path in `/proc/self/maps`, and means the library that it has.
        if let Some(name) = Name::in_path(path.as_os_str().as_bytes())
            && form == Form::Plain
            && self.store.locate(&name).is_ok()
        {
            return Ok(Found::Kept(name));
        }
        let redirected = &self.redirects.of(path);
        // No alias helps a program that names its MPI by a path.
        let examine = |store, in_outage| match form == Form::Plain && path != LIBRARY && is_mpi(path) {
            true => self.find(Asker { may_have_made: false, ..asker }, LIBRARY.as_ref(), form),
            false => examine(store, redirected, form, in_outage),
        };
        let present = fs::metadata(redirected).ok();
        let is_new = present.as_ref().is_some_and(|it| self.is_new(it));
        // What lies under /proc is another file in each process.
        if path.starts_with("/proc") || asker.may_have_made && is_new {
            return examine(&self.store, false);
        }
        // A pin binds only a start that has changed nothing, and so may be repeated.
        if (asker.may_have_made || !asker.is_starting)
            && let Some(pinned) = self.store.pinned(path, form)?
        {
            return Ok(self.replacement(redirected, form, &pinned)?.unwrap_or(Found::Kept(pinned)));
        }
        if let Some(stand_in) = self.stand_in(asker, redirected) {
            return self.store.known(path, form).map_or_else(|| examine(stand_in, true), Ok);
        }
        // A loader tries many paths that have led nowhere since the job began, and each would cost requests to a file server.
        let has_stayed_absent = || {
            redirected
                .ancestors()
                .find_map(|it| fs::symlink_metadata(it).ok())
                .is_some_and(|it| it.is_dir() && !self.is_new(&it))
        };
        if asker.is_starting
            && present.is_none()
            && has_stayed_absent()
            && self.store.was_lately_unknown(path, form)
        {
            self.store.mark_absent(path);
            return Ok(Found::Absent);
        } else if let Some(name) = self.store.pinned(path, form)? {
            return Ok(Found::Kept(name));
        } else if present.is_none() && self.store.was_directory(path)? {
            return Ok(Found::Directory);
        } else if asker.is_repeating && present.is_some() && self.was_only_absent(path)? {
            return Ok(Found::Absent);
        }
        let found = examine(&self.store, false)?;
        // The job goes on without a pin that cannot be written, since receipts show whether a rank has its build.
        match &found {
            // A running program may generate a library, load it, and generate it again.
            Found::Kept(name) if asker.is_starting || !is_new => {
                return Ok(self.store.pin(path, form, name).map_or(found, Found::Kept));
            }
            Found::Directory if asker.is_starting => drop(self.store.mark_directory(path)),
            Found::Absent if asker.is_starting => self.store.mark_absent(path),
            _ => {}
        }
        Ok(found)
    }

    fn was_only_absent(&self, path: &Path) -> io::Result<bool> {
        Ok(self.store.was_absent(path)? && !self.store.was_directory(path)?)
    }

    /// A restart does not wait for a job directory that is out of reach, unless the file has changed since the job began.
    fn stand_in(&self, asker: Asker, path: &Path) -> Option<&Store> {
        let may_do_without =
            asker.is_repeating && !fs::metadata(path).is_ok_and(|it| it.is_file() && self.is_new(&it));
        may_do_without.then(|| self.store.stand_in())?
    }

    pub(crate) fn load(&self, asker: Asker, path: &Path) -> io::Result<Loaded> {
        let (found, path) = (self.find(asker, path, Form::Plain)?, asker.absolute(path)?);
        let (is_pinned, has_changed) = match (&found, self.store.pinned(&path, Form::Plain)?) {
            (Found::Kept(name), Some(pinned)) => (*name == pinned, !name.is_same_build(&pinned)),
            (_, pinned) => (false, pinned.is_some()),
        };
        Ok(Loaded { found, is_pinned, has_changed })
    }

    fn is_new(&self, file: &Metadata) -> bool {
        UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32) > self.created
    }

    /// `None` if the kernel has to run `path` as it is, or say why it cannot.
    pub(crate) fn run(&self, asker: Asker, path: &Path) -> io::Result<Option<Runnable>> {
        let (mut next, mut words) = (path.to_owned(), Vec::new());
        for _ in 0..=MOST_NESTED {
            let Some(kept) = self.kept(asker, &next, Form::Program)? else { break };
            match interpreter(&File::open(&kept)?)? {
                Some(Interpreter::Script(program, option)) => {
                    let script = words.is_empty().then(|| next.clone());
                    words.splice(..0, [Some(program.clone()), option, script].into_iter().flatten());
                    next = program;
                }
                Some(Interpreter::Loader(loader)) => {
                    let Some(loader) = self.kept(asker, &loader, Form::Loader)? else { break };
                    return Ok(Some(Runnable {
                        loader: loader.into(),
                        program: also_named(kept, &asker.absolute(path)?).into(),
                        interpreter: words.into_iter().map(PathBuf::into_os_string).collect(),
                    }));
                }
                None => break,
            }
        }
        Ok(None)
    }

    /// The kept copy of what has been run at `path`, or else of what a shell has read there or `may_pin` now.
    pub(crate) fn recall(&self, asker: Asker, path: &Path, may_pin: bool) -> io::Result<Option<PathBuf>> {
        let absolute = asker.absolute(path)?;
        let is_pinned = |form| match self.stand_in(asker, &absolute) {
            Some(_) => Ok(matches!(self.store.known(&absolute, form), Some(Found::Kept(_)))),
            None => self.store.pinned(&absolute, form).map(|name| name.is_some()),
        };
        if is_pinned(Form::Program)? {
            self.kept(asker, path, Form::Program)
        } else if may_pin || is_pinned(Form::Plain)? {
            self.kept(asker, path, Form::Plain)
        } else {
            Ok(None)
        }
    }

    fn kept(&self, asker: Asker, path: &Path, form: Form) -> io::Result<Option<PathBuf>> {
        let Found::Kept(name) = self.find(asker, path, form)? else { return Ok(None) };
        self.store.locate(&name).map(Some)
    }
}

impl Asker {
    /// The path by which this process reaches what the asker means by `path`.
    pub fn absolute(self, path: &Path) -> io::Result<PathBuf> {
        let process: PathBuf =
            self.pid.map_or("/proc/self".into(), |pid| PathBuf::from(format!("/proc/{pid}")));
        Ok(if path == "/proc/self/exe" {
            let executable = fs::read_link(process.join("exe"))?;
            Name::in_path(executable.as_os_str().as_bytes()).map_or(executable, |name| name.origin().into())
        } else if let Ok(rest) = path.strip_prefix("/proc/self") {
            process.join(rest)
        } else if let Ok(rest) = path.strip_prefix("/dev/fd") {
            process.join("fd").join(rest)
        } else if path.is_absolute() {
            path.into()
        } else {
            fs::read_link(process.join("cwd"))?.join(path)
        })
    }
}

/// What is at `path` now. A file is kept. An error is taken for the answer, since a search path may lead through a dead
/// mount, but not `in_outage` of the job directory.
fn examine(store: &Store, path: &Path, form: Form, in_outage: bool) -> io::Result<Found> {
    let unless_outage = |cause, found| if in_outage && may_pass(&cause) { Err(cause) } else { Ok(found) };
    let status = match fs::metadata(path) {
        Ok(status) if status.is_dir() => return Ok(Found::Directory),
        Ok(status) if !status.is_file() => return Ok(Found::Other),
        Ok(status) => status,
        Err(cause) => return unless_outage(cause, Found::Absent),
    };
    let file = match File::open(path) {
        Ok(file) => file,
        Err(cause) => return unless_outage(cause, Found::Other),
    };
    let form = match interpreter(&file)? {
        _ if form != Form::Program => form,
        _ if let Err(errno) = rustix::fs::access(path, Access::EXEC_OK) => {
            return unless_outage(errno.into(), Found::Other);
        }
        _ if !has_no_privilege(path, &status) => return Ok(Found::Other),
        Some(Interpreter::Loader(_)) => Form::Program,
        Some(Interpreter::Script(..)) => Form::Plain,
        None => return Ok(Found::Other),
    };
    store.keep(&file, form).map(Found::Kept)
}

/// Whether this user can change what `path` leads to. A site's or the system's upgrade is never the job's own doing.
fn may_be_replaced(path: &Path) -> bool {
    let is_open = |(status, part): (Metadata, &Path)| {
        // Only its owner may replace what is in a directory such as `/tmp`.
        let is_sticky = status.is_dir() && status.mode() & libc::S_ISVTX != 0;
        status.uid() == rustix::process::geteuid().as_raw()
            || !is_sticky && rustix::fs::access(part, Access::WRITE_OK).is_ok()
    };
    path.ancestors().filter_map(|part| Some((fs::symlink_metadata(part).ok()?, part))).any(is_open)
}

/// Whether a copy would run as the file does.
fn has_no_privilege(path: &Path, status: &Metadata) -> bool {
    status.mode() & (libc::S_ISUID | libc::S_ISGID) == 0
        && rustix::fs::getxattr(path, "security.capability", &mut [0u8; 0]).is_err()
}

/// The kernel names a process after the last part of the path that it ran. So `kept` gets the name of `path` too.
fn also_named(kept: PathBuf, path: &Path) -> PathBuf {
    let (Some(own), Some(wanted)) = (kept.file_name(), path.file_name()) else { return kept };
    let link = kept.with_file_name(wanted);
    if !link.exists() {
        let _ = std::os::unix::fs::symlink(own, &link);
    }
    // A copy of the job directory may have a file in place of the link, which nobody has checked.
    if fs::read_link(&link).is_ok_and(|target| target == own) { link } else { kept }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_that_cannot_be_read_just_now_is_not_taken_for_a_static_one() {
        let store = tempfile::tempdir().unwrap();
        // Reading the start of this gives EIO.
        let found = examine(&Store::new(store.path().into()), "/proc/self/mem".as_ref(), Form::Program, true);
        assert!(found.is_err_and(|cause| may_pass(&cause)));
    }
}
