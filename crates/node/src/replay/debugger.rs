//! Hands a replay to gdb. The rank stops itself at its checkpoint, and gdb attaches, while its stand-in goes on serving it.

use super::{Outcome, Replay};
use crate::bundle::{Fate, format};
use regrow_code::Name;
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::{fs, io};

pub struct Debugging {
    /// Otherwise gdb only shows where the rank first stops.
    pub is_interactive: bool,
    pub traps_nan: bool,
    /// For gdb, after Regrow's own.
    pub arguments: Vec<OsString>,
}

/// Regrow traps system calls by `SIGSYS`, and parks threads by signal 33.
const SETTINGS: &str = "\
set print thread-events off
set print inferior-events off
handle SIGSYS SIG33 nostop noprint pass
handle SIGSTOP nostop noprint nopass
handle SIGCONT nostop noprint nopass
define onward
  with language c -- set var $mxcsr = $mxcsr | 0x80
  stepi
  with language c -- set var $mxcsr = $mxcsr & ~0x81
  continue
end
document onward
Go past an invalid operation at which --trap-nan has stopped, and on to the next.
end
define watch-nan
  set $regrow_at = $arg0
  if $argc < 2
    with language c -- eval \"watch *(double *) %lu if *(double *) %lu != *(double *) %lu\", $regrow_at, $regrow_at, $regrow_at
  else
    with language c -- eval \"watch *(float *) %lu if *(float *) %lu != *(float *) %lu\", $regrow_at, $regrow_at, $regrow_at
  end
end
document watch-nan
watch-nan ADDRESS [single]: stop when a NaN is stored there. The address has no spaces: &h[3], or in Fortran loc(h(3,4)).
end
define python-stack
  with language c -- call (void) _Py_DumpTraceback(2, (void *) PyGILState_GetThisThreadState())
end
document python-stack
Print the Python stack of this thread, up to Python 3.12.
end
define hook-quit
  if $_thread
    with confirm off -- kill
  end
end
";

/// The code is as if the signal had killed the rank. `SIGTRAP` is the stand-in's, at the end of a bundle.
fn way_to_first_fault(is_python: bool) -> String {
    format!(
        "handle all nostop noprint pass
handle SIGFPE SIGSEGV SIGBUS SIGILL SIGABRT stop print
handle SIGSTOP SIGCONT nopass
set $regrow_code = 0
continue
if $_thread
  with language c -- set $regrow_code = $_siginfo.si_signo == 5 ? 0 : 128 + $_siginfo.si_signo
  if $regrow_code
    backtrace
    {}
  end
end
",
        if is_python { "python-stack" } else { "" }
    )
}

fn is_stopped(pid: u32) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('T'))
}

fn signal(pid: u32, signal: Signal) {
    let _ = Pid::from_raw(pid as i32).map(|pid| kill_process(pid, signal));
}

/// The kept files that the process has mapped as code, each with its addresses.
fn mapped_code(pid: u32) -> io::Result<Vec<(String, PathBuf)>> {
    let maps = fs::read(format!("/proc/{pid}/maps"))?;
    let area = |line: &[u8]| {
        let fields = Vec::from_iter(line.splitn(6, |&byte| byte == b' '));
        let path = fields.get(5)?.trim_ascii_start();
        let is_code = fields[1].contains(&b'x') && Name::in_path(path).is_some();
        is_code.then(|| (String::from_utf8_lossy(fields[0]).into(), std::ffi::OsStr::from_bytes(path).into()))
    };
    Ok(maps.split(|&byte| byte == b'\n').filter_map(area).collect())
}

/// Takes gdb from within Regrow to the program's own code.
fn way_to_program(has_checkpoint: bool, addresses: Option<&str>) -> String {
    match addresses.and_then(|it| it.split_once('-')).filter(|_| has_checkpoint) {
        Some((start, end)) => format!(
            "set language c\nwhile $pc < 0x{start} || $pc >= 0x{end}\n  up-silently\nend\nset language auto\nframe\n"
        ),
        None => "tbreak main\ncontinue\n".into(),
    }
}

fn gdb(replay: &Replay, debugging: &Debugging, pid: u32) -> io::Result<Command> {
    let (bundle, scratch) = (replay.bundle, replay.bundle.path.join(format::SCRATCH));
    let mapped = mapped_code(pid)?;
    // Where files in memory cannot be run, the kernel takes a restored rank for the `regrow` command.
    let is_program = |path: &Path| {
        Name::in_path(path.as_os_str().as_bytes()).is_some_and(|it| it.form() == regrow_code::Form::Program)
    };
    let program = mapped.iter().find(|(_, path)| is_program(path));
    regrow_code::lay_out_for_debugger(
        mapped.iter().map(|it| &*it.1),
        &bundle.path.join(format::CODE),
        &scratch.join("root"),
    )?;
    let is_python = |path: &Path| path.file_name().is_some_and(|it| it.as_bytes().starts_with(b"python"));
    let way = match debugging.is_interactive {
        true => way_to_program(bundle.index.checkpoint.is_some(), program.map(|it| &*it.0)),
        false => way_to_first_fault(program.is_some_and(|it| is_python(&it.1))),
    };
    fs::write(scratch.join("settings.gdb"), SETTINGS)
        .and_then(|()| fs::write(scratch.join("way.gdb"), way))?;

    // Its commands have no way to quote a path, so they get one that needs none.
    let short = format!(
        "/proc/{}/fd/{}",
        std::process::id(),
        std::os::fd::IntoRawFd::into_raw_fd(fs::File::open(&scratch)?)
    );
    let mut gdb = Command::new("gdb");
    gdb.arg("-q").args((!debugging.is_interactive).then_some("-batch"));
    for command in [
        "set debuginfod enabled off".into(),
        "set history save off".into(),
        format!("set sysroot {short}/root"),
        format!("set solib-search-path {short}/root"),
        format!("source {short}/settings.gdb"),
    ] {
        gdb.arg("-iex").arg::<String>(command);
    }
    gdb.args(program.map(|it| &it.1)).args(["-p", &pid.to_string()]);
    // Threads that it starts later would join the stop.
    gdb.args(["-ex", &format!("shell kill -CONT {pid}")]);
    gdb.args(["-ex", &format!("source {short}/way.gdb"), "-ex", "set language auto"])
        .args(&debugging.arguments);
    // A batch would otherwise let the rank go as it ends.
    if !debugging.is_interactive {
        gdb.args(["-ex", "quit $regrow_code"]);
    } else if debugging.arguments.iter().any(|it| it == "-batch" || it == "--batch") {
        gdb.args(["-ex", "quit"]);
    }
    Ok(gdb)
}

pub fn run(replay: &mut Replay, debugging: &Debugging) -> io::Result<i32> {
    while !is_stopped(replay.stage.process.pid()) {
        if let Some(outcome) = replay.turn()? {
            return replay.judge(outcome);
        }
    }
    let (pid, first) = (replay.stage.process.pid(), replay.bundle.index.standing.fate);
    // The terminal's Ctrl-C is for gdb, which passes it on to the rank.
    if debugging.is_interactive {
        signal_hook::flag::register(libc::SIGINT, Arc::default())?;
    }
    let cannot =
        |cause| io::Error::other(format!("cannot run gdb: {cause}. Install it, or replay without it"));
    let (mut gdb, mut code) = (gdb(replay, debugging, pid)?.spawn().map_err(cannot)?, None);
    loop {
        let status = gdb.try_wait()?;
        if status.is_some() {
            replay.stage.process.kill();
        }
        match replay.turn()?.filter(|_| code.is_none()) {
            // That is the debugger's doing.
            Some(Outcome::Died(fate @ Fate::Crashed(_))) if fate != first => {}
            Some(outcome) => {
                // The user may still want to look at it.
                matches!(outcome, Outcome::Stuck(_)).then(|| signal(pid, Signal::TRAP));
                (!debugging.is_interactive).then(|| (replay.say)("there has been no invalid operation."));
                code = Some(replay.judge(outcome)?);
            }
            None => {}
        }
        if let Some(status) = status.filter(|_| !replay.stage.process.is_running()) {
            return Ok(code.or(status.code()).unwrap_or(1));
        }
    }
}
