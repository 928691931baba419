//! Keeps a job's build as the job is made, and starts ranks from the copies (`regrow_code`).

use crate::blocking::Blocking;
use crate::late_close::LateClose;
use crate::process::{Launcher, give_up};
use regrow_code::{Client, Form, LIBRARY, Name, Resolver, Store, unwatched};
use regrow_job::JobDir;
use regrow_shm::Board;
use regrow_undo::outage::outlast;
use std::ffi::OsStr;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, thread};

/// The running `regrow` command, even if another has been installed in its place.
pub const OWN_EXECUTABLE: &str = "/proc/self/exe";
/// What the job's `regrow` command is pinned as, wherever it was installed.
const COMMAND: &str = "/regrow";
/// Where in its own store a daemon keeps what the job directory cannot take. It is deleted whole, and the store may hold
/// the user's files too, so its name is one that only Regrow makes.
const FALLBACK: &str = "regrow-kept-code";
/// `regrow __start` gets the rank's variables under this prefix, so that they do not affect its own loading.
pub const RANK_VARIABLE: &str = "REGROW_FOR_RANK_";

/// Starts answering the questions of ranks, and returns the file of the socket. `store` is the machine's.
pub fn serve(job: &JobDir, store: &Path) -> io::Result<OwnedFd> {
    let kept = Store::new(job.code()).with_fallback(store.join(FALLBACK)).behind(job.path(), &job.guard());
    let redirects = regrow_undo::Undo::in_job(job.path()).redirects().map_err(io::Error::other)?;
    regrow_code::serve(Resolver::new(kept, job.description().created).following(redirects))
}

/// Gives up soon, since the disk may hang.
pub fn clear_store(store: &Path) {
    let (path, (sender, receiver)) = (store.join(FALLBACK), mpsc::channel());
    let _ = thread::Builder::new().spawn(move || sender.send(fs::remove_dir_all(path)));
    let _ = receiver.recv_timeout(Duration::from_secs(1));
}

/// Does for a daemon that was killed what it would have done as it left. It may wait for the disk.
pub fn clear_store_after_daemon(store: &Path) {
    let mut late_close = None;
    regrow_vault::Vault::clear(store, || {
        clear_store(store);
        late_close = LateClose::of_store(store, &Blocking::outside_the_loop()).ok();
    });
}

/// Keeps what can be known before anything runs: Regrow, the programs, and the libraries that they are linked with.
/// A copy of the job directory then has them too. All else is kept when a rank first uses it.
pub fn keep_build(job: &JobDir) -> io::Result<()> {
    let description = job.description();
    let resolver = Resolver::new(Store::new(job.code()), description.created);
    resolver.pin(COMMAND.as_ref(), Form::Command, OWN_EXECUTABLE.as_ref())?;
    let launcher = Launcher::new(Some(&description.regrow_lib))?;
    resolver.pin(LIBRARY.as_ref(), Form::Plain, &launcher.library())?;
    let mut libraries = names_of(&launcher.library())?;
    libraries.extend(launcher.aliases());
    for program in description.distinct_programs() {
        if let Some(executable) = resolver.pin_program(&program.path)? {
            libraries.extend(crate::linkage::libraries(description, program, &launcher, &executable));
        }
    }
    libraries.iter().try_for_each(|path| resolver.pin(path, Form::Plain, path).map(drop))?;
    // It is not pinned, since this host may lack libraries that the others have.
    let _ = resolver.keep("/etc/ld.so.cache".as_ref());
    resolver.finish_pinning()
}

/// Every name that Regrow's library has in its directory, since programs ask for it by those of MPICH's libraries.
fn names_of(library: &Path) -> io::Result<Vec<PathBuf>> {
    let file = library.canonicalize()?;
    let paths = library.with_file_name("").read_dir()?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| path.canonicalize().is_ok_and(|it| it == file)).collect())
}

/// The `regrow` command that the job began with, unless that is this one. `code` is where the job keeps its code.
pub fn other_command(code: PathBuf) -> io::Result<Option<PathBuf>> {
    Store::new(code).other_build(COMMAND.as_ref(), Form::Command, OWN_EXECUTABLE.as_ref())
}

/// Fails unless there is a sound copy of all that the job has pinned.
pub fn check_build(job: &JobDir) -> io::Result<()> {
    Store::new(job.code()).check()
}

/// Where a file is on this machine, of which a checkpoint has the path.
pub fn locate(path: &[u8]) -> Result<Vec<u8>, String> {
    let path = match Name::in_path(path).zip(Client::inherited()) {
        Some((name, client)) => client.locate(&name)?,
        None => path.into(),
    };
    // The restore cannot try again, so an outage is waited out here. Any other error is its own to report.
    let _ = outlast(|| fs::metadata(OsStr::from_bytes(&path)));
    Ok(path)
}

fn is_go(program: &Path) -> bool {
    let mut head = Vec::new();
    let read = fs::File::open(program).and_then(|file| file.take(4096).read_to_end(&mut head));
    read.is_ok() && regrow_code::is_go(&head)
}

/// Nothing shows what such a command does, not even that it goes on to run another. So it is taken for a script.
fn run_unwatched_only_once(program: &Path) {
    let Some(board) = Board::inherited() else { return };
    board.note_script();
    if board.incarnation() > 0 {
        board.complain(&format!(
            "the script that starts it had to run again, and would have run {}, whose effects on files cannot be \
             seen. Start the program with a dynamically linked shell",
            program.display()
        ));
        crate::script::crash();
    }
}

/// `regrow __start PROGRAM ARGUMENT...`: becomes the kept copy of the program. It waits for the job
/// directory, which the daemon must not.
pub fn start() -> ! {
    let mut words = std::env::args_os().skip(2);
    let (Some(program), Some(client)) = (words.next(), Client::inherited()) else {
        eprintln!("regrow: only a daemon starts ranks");
        std::process::exit(2);
    };
    let run = || -> io::Result<std::convert::Infallible> {
        let runnable = client.run(program.as_bytes()).map_err(io::Error::other)?;
        let launch = runnable.as_ref().map(|it| outlast(|| Ok(it.prepare()?))).transpose()?;
        if launch.as_ref().is_none_or(|it| is_go(it.path.as_ref())) {
            run_unwatched_only_once(program.as_ref());
        }
        let path = launch.as_ref().map_or(&program, |it| &it.path).as_bytes();
        if let Some(board) = Board::inherited().filter(|_| unwatched::ignores_preload(path)) {
            let host = crate::rank_process::this_host();
            outlast(|| Ok(unwatched::mark_computer(&board, host, program.as_bytes())?))?;
        }
        let mut command = Command::new(launch.as_ref().map_or(&program, |it| &it.path));
        match runnable.as_ref().and_then(|it| it.interpreter.split_first()) {
            Some((interpreter, rest)) => command.arg0(interpreter).args(rest),
            None => command.arg0(&program),
        };
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            Some((
                OsStr::from_bytes(name.as_bytes().strip_prefix(RANK_VARIABLE.as_bytes())?).to_owned(),
                value,
            ))
        });
        command.args(words).env_clear().envs(variables);
        if let Some((home, _)) = Board::inherited().filter(|it| it.incarnation() > 0).and_then(|it| it.home())
        {
            crate::rank_process::home::take_settings(&home)?;
        }
        outlast(|| match &launch {
            Some(launch) => Err(launch.start(|| command.exec())),
            None => Err(command.exec()),
        })
    };
    let Err(cause) = run();
    give_up(format!("cannot start {}: {cause}", Path::new(&program).display()))
}
