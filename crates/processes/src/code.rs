//! Makes a rank and its script run the kept copies of programs and libraries (`regrow_code`).
//!
//! What the rank's loader finds is a receipt, like all else that it learns. What was loaded before there were
//! receipts is checked against the first incarnation's. The rank's children are never run again, so they
//! run whatever is installed, apart from Regrow's own library.

use crate::{Session, identity, library_ids, script};
use libc::*;
use regrow_code::{Client, Form, Found, Loaded, Name, loader};
use regrow_files::programs::{
    entries, is_alias, is_library, library, library_in, mapped_code, mapped_files, words,
};
use regrow_files::session::{Layer, Question};
use regrow_files::turns::Step;
use regrow_sys::limits::lift_limits;
use regrow_sys::loan::reserve_number;
use regrow_sys::process::real_pid;
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Returned, Syscall, buffer, failure, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::sync::OnceLock;

const OWN_EXECUTABLE: &[u8] = b"/proc/self/exe";

/// Set if the process runs a kept program, and its loader asks here.
static PROGRAM: OnceLock<Name> = OnceLock::new();
/// Its first argument that is no option.
static SCRIPT: OnceLock<Vec<u8>> = OnceLock::new();
/// What the process had loaded when it became the rank. The error is a file that is not kept.
static BUILD: OnceLock<Result<Vec<Name>, String>> = OnceLock::new();

/// # Safety
/// The process must have one thread, and `entry` must be made to stand in for `syscall`.
pub unsafe fn divert_loader(entry: unsafe extern "C" fn()) {
    let Some(name) = Name::in_path(&procfs::link(real_pid() as u32, "exe")) else { return };
    // SAFETY: the caller's promise.
    if unsafe { loader::set_hook(entry) } {
        // SAFETY: there is one thread.
        unsafe { loader::take_original_name() };
        PROGRAM.get_or_init(|| name);
        library_ids::note_first();
        // Later another thread could fork meanwhile, and its child would wait for ever for this to be done.
        SCRIPT.get_or_init(|| {
            let line = procfs::read(real_pid() as u32, "cmdline");
            let mut words = line.split(|&byte| byte == 0).skip(1);
            words.find(|word| !word.starts_with(b"-")).unwrap_or_default().into()
        });
    }
}

/// Starts the process again from the kept copy of its program, unless it is that. Something that is not
/// watched, such as a static launcher, has then started it. Nothing of the program's may have run yet.
pub fn become_kept_program(arguments: *const *const c_char, environment: *const *const c_char) {
    crate::unwatched::relaunch::rule_out();
    if !loader::is_diverted() {
        let args = [c"/proc/self/exe".as_ptr() as usize, arguments as usize, environment as usize, 0, 0, 0];
        run_kept(Syscall { number: SYS_execve, args });
    }
}

/// The reverse, with the words and the environment that the process began with. Returns only if that cannot be done.
pub fn become_original_program() {
    let Some(origin) = PROGRAM.get().map(|name| name.origin().as_os_str().as_bytes()) else { return };
    let first = |name| {
        let all = procfs::read(real_pid() as u32, name);
        Vec::from_iter(all.split_inclusive(|&byte| byte == 0).map(|word| word[..word.len() - 1].to_vec()))
    };
    let call = Syscall { number: SYS_execve, args: [0; 6] };
    let environment = environment(with_lists(call, origin.into(), Vec::new(), first("environ")), true);
    with_lists(call, origin.into(), first("cmdline"), environment).execute();
}

/// A call by the loader, or one that asks where the program is.
pub fn route(call: Syscall) -> Option<Returned> {
    let (call, is_loader) = match call.number {
        loader::HOOKED => (Syscall { number: call.args[5] as i64, ..call }, true),
        _ => (call, false),
    };
    let result = match call.number {
        SYS_readlink => read_own_link(call, 0),
        SYS_readlinkat => read_own_link(call, 1),
        SYS_fstat if is_loader => Some(library_ids::examine(call, 1)),
        SYS_newfstatat if is_loader && call.path(1).is_empty() => Some(library_ids::examine(call, 2)),
        _ if is_loader => {
            Some(substitute(call.path(1)).map_or(failure(ENOENT), |path| with_path(call, 1, &path)))
        }
        _ => None,
    };
    result.or_else(|| is_loader.then(|| call.execute()))
}

/// A call that is otherwise about to be made as it is.
pub fn before_kernel(call: Syscall) -> Option<Returned> {
    let is_at_cwd = call.int(0) == AT_FDCWD;
    match call.number {
        SYS_execve if role::is_in_script() && !regrow_files::programs::cannot_be_watched(call) => {
            run_kept(call).or_else(|| {
                Some(
                    with_lists(call, call.path(0).into(), words(call, 1), environment(call, false)).execute(),
                )
            })
        }
        SYS_execve => run_child(call),
        _ if !role::is_in_script() || role::is_rank() => None,
        SYS_openat if is_at_cwd && call.int(2) & O_ACCMODE == O_RDONLY => open_script(call),
        // A shell makes sure that a program is there before it runs it.
        SYS_stat | SYS_access => look_for_deleted(call, 0),
        SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 if is_at_cwd => look_for_deleted(call, 1),
        _ => None,
    }
}

/// Whether the path leads to the kept copy that this process runs.
pub fn is_kept_executable(path: &[u8]) -> bool {
    PROGRAM.get().is_some() && path.ends_with(b"/exe") && is_own_executable(path)
}

fn is_own_executable(path: &[u8]) -> bool {
    path == OWN_EXECUTABLE
        || identity::in_own_proc(path) == Some(b"/exe")
        || path.ends_with(b"/exe") && path == format!("/proc/{}/exe", real_pid()).as_bytes()
}

/// The kernel would name the kept copy.
fn read_own_link(call: Syscall, path: usize) -> Option<Returned> {
    let origin =
        PROGRAM.get().filter(|_| is_own_executable(call.path(path)))?.origin().as_os_str().as_bytes();
    // SAFETY: the kernel would write there.
    let room = unsafe { buffer(call.args[path + 1], call.args[path + 2].min(origin.len())) };
    room.copy_from_slice(&origin[..room.len()]);
    Some(room.len() as i64)
}

/// The path at which the loader finds what `path` stands for. `None` if that is lost.
fn substitute(path: &[u8]) -> Option<Vec<u8>> {
    let recorded = || Session::enter(Patience::Endless, |session| session.load(path));
    let is_rank = role::is_rank();
    if is_rank
        && threads::is_recorded_thread()
        && let Some(substitute) = Session::enter_for(Step::Call, Patience::Endless, |it| it.load(path))
    {
        return Some(substitute);
    }
    let Some(client) = Client::inherited() else { return Some(path.into()) };
    match client.load(path, is_rank) {
        // Another thread's loads need no receipt while every incarnation is sure to get the same answer.
        Ok(Loaded { found: Found::Kept(_), is_pinned: false, .. } | Loaded { has_changed: true, .. })
        | Err(_)
            if is_rank =>
        {
            recorded().or_else(|| Some(path.into()))
        }
        Ok(Loaded { found, .. }) => found.substitute(path, |name| client.locate(name)).ok(),
        Err(_) => Some(path.into()),
    }
}

fn with_path(call: Syscall, argument: usize, path: &[u8]) -> Returned {
    let path = [path, b"\0"].concat();
    call.with(argument, path.as_ptr() as usize).execute()
}

/// An `execve` with another path and other lists, which last until this thread's next.
fn with_lists(call: Syscall, path: Vec<u8>, arguments: Vec<Vec<u8>>, environment: Vec<Vec<u8>>) -> Syscall {
    // It has no destructor, since to register one would use the program's heap.
    type Held = ManuallyDrop<(Vec<Vec<u8>>, Vec<usize>)>;
    thread_local!(static LATEST: Cell<Held> = const { Cell::new(ManuallyDrop::new((Vec::new(), Vec::new()))) });
    let (count, mut words) = (arguments.len(), [arguments, environment, vec![path]].concat());
    words.iter_mut().for_each(|word| word.push(0));
    let mut list = Vec::from_iter(words.iter().map(|word| word.as_ptr() as usize));
    let path = std::mem::take(list.last_mut().expect("the path is there"));
    list.insert(count, 0);
    let call =
        call.with(0, path).with(1, list.as_ptr() as usize).with(2, list[count + 1..].as_ptr() as usize);
    // A child of `vfork` has its parent's heap and thread, and does not come back. So the next child frees these.
    drop(ManuallyDrop::into_inner(LATEST.replace(ManuallyDrop::new((words, list)))));
    call
}

fn run_kept(call: Syscall) -> Option<Returned> {
    let _lifted = lift_limits();
    // A rank, and a copy of one, have these numbers taken by copies of the board, or the first by `fd::HOLDER`.
    let board = path_of(regrow_shm::fd::BOARD);
    let mut reserved = vec![regrow_shm::fd::LOADER, regrow_shm::fd::PROGRAM_DIRECTORY];
    let is_board = |fd| !board.is_empty() && path_of(fd) == board;
    reserved.retain(|&fd| is_board(fd) || is_board(regrow_shm::fd::PROGRAM_DIRECTORY));
    for &fd in &reserved {
        Syscall { number: SYS_close, args: [fd as usize, 0, 0, 0, 0, 0] }.execute();
    }
    let result = launch_kept(call);
    reserved.into_iter().for_each(reserve_number);
    result
}

fn launch_kept(call: Syscall) -> Option<Returned> {
    let runnable = unless_repeating(Client::inherited()?.run(call.path(0)))?;
    let launch = unless_repeating(runnable.prepare().map(Some).map_err(|errno| {
        format!("the kept copy of {} cannot be opened: {errno}", String::from_utf8_lossy(call.path(0)))
    }))?;
    let mut arguments = words(call, 1);
    if !runnable.interpreter.is_empty() {
        arguments
            .splice(..arguments.len().min(1), runnable.interpreter.into_iter().map(OsStringExt::into_vec));
    }
    let call = with_lists(call, launch.path.as_bytes().into(), arguments, environment(call, false));
    launch.start(|| std::io::Error::from_raw_os_error(-call.execute() as i32)).raw_os_error().map(failure)
}

/// What cannot be kept may be run as it is, but only the first time.
fn unless_repeating<T>(answer: Result<Option<T>, String>) -> Option<T> {
    answer.unwrap_or_else(|reason| script::is_repeating().then(|| script::halt(&reason)))
}

/// The same for its aliases.
fn aliases() -> Vec<Vec<u8>> {
    let paths = mapped_files().into_iter().map(|(.., path)| path);
    let mut aliases =
        Vec::from_iter(paths.filter(|path| is_alias(path) && regrow_code::Preload::can_name(path)));
    aliases.dedup();
    aliases
}

/// That of an `execve`, with this library in its `LD_PRELOAD`, if it has one. Environment modules empty that for their
/// helpers, and scripts set it to a profiler or an allocator. To remove the variable is the way to run a program unwatched.
///
/// A child must load the build that its parent has, since the two share records. A kept loader sees to that itself.
fn environment(call: Syscall, is_swapped: bool) -> Vec<Vec<u8>> {
    let (mut environment, mut directories) = (words(call, 2), Vec::new());
    for variable in &mut environment {
        let Some(value) = variable.strip_prefix(b"LD_PRELOAD=") else { continue };
        let has_path = library_in(value).is_some_and(|it| it.contains(&b'/'));
        let Some(own) = (is_swapped || !has_path).then(library).flatten() else { continue };
        let preload = regrow_code::Preload::of([vec![own], aliases()].concat());
        let own = preload.entries.join(&b':');
        let mut list = Vec::from_iter(entries(value).filter(|path| !is_alias(path)));
        match list.iter().position(|path| is_library(path)) {
            Some(at) => list[at] = &own,
            None if regrow_files::programs::cannot_be_watched(call) => continue,
            None => list.insert(0, &own),
        }
        *variable = [b"LD_PRELOAD=", &list.join(&b':')[..]].concat();
        directories = preload.directories;
    }
    if !directories.is_empty() {
        search_first(directories, &mut environment);
    }
    environment
}

fn search_first(mut directories: Vec<Vec<u8>>, environment: &mut Vec<Vec<u8>>) {
    const NAME: &[u8] = b"LD_LIBRARY_PATH=";
    let earlier = environment.extract_if(.., |it| it.starts_with(NAME)).last().filter(|it| it != NAME);
    let others = earlier.iter().flat_map(|it| it[NAME.len()..].split(|&byte| byte == b':')).map(Vec::from);
    directories.extend(Vec::from_iter(others.filter(|it| !directories.contains(it))));
    environment.push([NAME, &directories.join(&b':')].concat());
}

fn run_child(call: Syscall) -> Option<Returned> {
    let origin = PROGRAM.get().map(|name| name.origin().as_os_str().as_bytes());
    (origin.is_some() || role::is_in_script() || role::is_lending()).then_some(())?;
    // The kept program cannot start without the descriptor of its loader.
    let path = origin.filter(|_| is_own_executable(call.path(0))).unwrap_or(call.path(0));
    Some(with_lists(call, path.into(), words(call, 1), environment(call, origin.is_some())).execute())
}

/// An interpreter opens its script by the original path, and may go on reading it for weeks.
fn open_script(call: Syscall) -> Option<Returned> {
    let script = SCRIPT.get()?;
    let interpreter = PROGRAM.get().filter(|_| !script.is_empty() && call.path(1) == script)?;
    let origin = interpreter.origin().as_os_str().as_bytes();
    // These run nothing, and refuse a file that is not the one that they have just looked at.
    if [&b"/cp"[..], b"/install", b"/mv"].iter().any(|name| origin.ends_with(name)) {
        return None;
    }
    let is_shell = origin.ends_with(b"sh");
    // A pipe, such as `/dev/stdin`, is no file to keep.
    rustix::fs::stat(&script[..]).map_or(true, |it| it.st_mode & S_IFMT == S_IFREG).then_some(())?;
    let kept = unless_repeating(Client::inherited()?.recall(script, is_shell))?;
    (Name::in_path(&kept)?.form() == Form::Plain).then(|| with_path(call, 1, &kept))
}

fn look_for_deleted(call: Syscall, path: usize) -> Option<Returned> {
    (script::is_repeating() && !call.path(path).is_empty() && call.execute() == failure(ENOENT))
        .then_some(())?;
    Some(with_path(call, path, &Client::inherited()?.recall(call.path(path), false).ok()??))
}

/// The path of the kept copy that this process runs.
pub fn kept_program() -> Option<Vec<u8>> {
    let program = PROGRAM.get()?;
    mapped_code().into_iter().map(|(_, path)| path).find(|path| Name::in_path(path).as_ref() == Some(program))
}

fn build() -> &'static Result<Vec<Name>, String> {
    BUILD.get_or_init(|| {
        let kept = |(_, path): (_, Vec<u8>)| {
            let name = Name::in_path(&path).filter(|_| PROGRAM.get().is_some());
            name.ok_or_else(|| String::from_utf8_lossy(&path).into_owned())
        };
        mapped_code().into_iter().map(kept).collect()
    })
}

/// Why the rank could not be restarted, to continue a sentence that starts with its name.
pub fn flaw() -> Option<String> {
    build().as_ref().err().map(|path| format!("runs {path}, of which no copy could be kept"))
}

impl Session<'_> {
    /// Call as the process becomes the rank.
    pub(crate) fn check_build(&mut self) {
        let mut is_live = false;
        let first = self.remember(Question::about(loader::HOOKED, 0), |_| {
            is_live = true;
            build().clone()
        });
        match (first, build()) {
            (Ok(first), Ok(now)) => {
                let missing = first.iter().find(|name| !now.iter().any(|it| it.is_same_build(name)));
                let added = now.iter().find(|name| !first.iter().any(|it| it.is_same_build(name)));
                if let Some(name) = missing.or(added) {
                    let path = name.origin().display();
                    self.recorder.leave_machine(format!(
                        "it would run other code than it did the first time, beginning with {path}"
                    ));
                }
            }
            (_, Err(path)) if is_live => self.warn_of_unkept(path),
            (Err(path), _) => self.refuse_unkept(&path),
            (_, Err(path)) => self.refuse_unkept(path),
        }
    }

    /// Call when the rank has been restarted or restored. Its loader may not be telling what it loads.
    pub(crate) fn require_kept_build(&mut self) {
        if let Err(path) = build() {
            self.refuse_unkept(path);
        }
    }

    fn load(&mut self, path: &[u8]) -> Vec<u8> {
        let client = Client::inherited().expect("a protected rank has a board");
        let (shown, mut is_live) = (String::from_utf8_lossy(path), false);
        let found = self.remember(Question::new(loader::HOOKED, path), |session| {
            is_live = true;
            let loaded = client.load(path, true).ok()?;
            if loaded.has_changed {
                session.files().warn_once("changed code", || {
                    format!("loads {shown}, which has changed since the job first used it. It gets what is there now")
                });
            }
            Some(loaded.found)
        });
        match found.map(|found| found.substitute(path, |name| client.locate(name))) {
            Some(substitute) => substitute.unwrap_or_else(|reason| self.recorder.leave_machine(reason)),
            None if is_live => {
                self.warn_of_unkept(&shown);
                path.into()
            }
            None => self.refuse_unkept(&shown),
        }
    }

    fn warn_of_unkept(&mut self, path: &str) {
        self.files().warn_once("unkept code", || {
            format!("runs {path}, of which no copy could be kept. The job may halt if this rank fails")
        });
    }

    fn refuse_unkept(&mut self, path: &str) -> ! {
        self.recorder.leave_machine(format!(
            "no copy of {path} could be kept, so nothing proves that it is the same build"
        ))
    }
}
