//! Really starts, captures and restores a small process on this machine, as a job of one rank.

use super::findings::{Findings, Topic};
use crate::launch::batch_hosts;
use crate::launch::installation::Installation;
use regrow_nfs::OpenFresh;
use std::ffi::{CStr, c_int, c_void};
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, ptr, thread};

/// The job keeps copies of Regrow and of the C library, and an archive.
const ROOM: u64 = 512 << 20;
const READY: &str = "ready";
/// The file that tells the rank to end.
const END: &str = "end";
const ROUND: Duration = Duration::from_millis(20);
/// A rank whose examiner has gone ends by itself.
const MOST_ROUNDS: u32 = 3000;

pub fn check(store: &Path, findings: &mut Findings) {
    let is_fit = |path: &PathBuf| {
        regrow_code::allows_programs(path)
            && rustix::fs::statvfs(path).is_ok_and(|it| it.f_bavail * it.f_frsize >= ROOM)
    };
    let mut places = [env::temp_dir(), "/var/tmp".into(), store.into()].into_iter().filter(is_fit);
    let Some(directory) = places.find_map(|it| tempfile::TempDir::with_prefix_in("regrow-trial-", it).ok())
    else {
        let text =
            "no rank was tried there. Set TMPDIR to a directory that allows programs, with 512 MiB free.";
        return findings.warn(Topic::System, text);
    };
    if let Err(cause) = run(directory.path()) {
        findings.fatal(Topic::System, format!("{cause} Use another machine, or --protection off."));
    }
}

fn run(directory: &Path) -> io::Result<()> {
    let executable = Installation::find().map_err(|it| io::Error::other(it.to_string()))?.executable;
    let log = directory.join("log");
    let regrow = |words: &str| {
        let mut command = Command::new(&executable);
        // A scheduler's variables would spread the job over the allocation.
        command.env_clear().envs(env::vars_os().filter(|it| !it.0.as_encoded_bytes().starts_with(b"SLURM")));
        batch_hosts::VARIABLES.iter().fold(&mut command, Command::env_remove);
        command.args(words.split(' ')).current_dir(directory).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(fs::File::options().create(true).append(true).open_fresh(&log)?);
        io::Result::Ok(command)
    };
    let failure = |step: &str| {
        let said = regrow_nfs::read_to_string(&log).unwrap_or_default();
        let said = Vec::from_iter(said.lines().map(|line| line.trim_start_matches("regrow: ").trim()));
        let last_words = said[said.len().saturating_sub(3)..].join(" ");
        io::Error::other(format!("a small process could not be {step} there ({last_words})."))
    };

    // The job keeps a copy of its program, so this one has no debugging information.
    let mut program =
        fs::File::options().create_new(true).write(true).mode(0o700).open_fresh(directory.join("rank"))?;
    io::copy(&mut regrow_code::Form::Command.contents(&regrow_nfs::open(&executable)?)?, &mut program)?;
    drop(program);
    let mut run = regrow("run -n 1 -k 1 --job job --store store --log-memory 16MiB --")?;
    let mut job = run.arg("./rank").arg("__trial").stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(job.stdout.take().expect("it is a pipe")).lines();
    let has_started = lines.any(|line| line.is_ok_and(|line| line == READY));
    let has_stopped = has_started && regrow("stop job")?.status()?.code() == Some(regrow_control::STOPPED);
    fs::write(directory.join(END), "")?;
    job.wait()?;
    if !has_started {
        Err(failure("started"))
    } else if !has_stopped {
        Err(failure("captured"))
    } else if !regrow("resume job")?.status()?.success() {
        Err(failure("restored"))
    } else {
        Ok(())
    }
}

/// `regrow __trial`: the job's program. Like any rank, it has Regrow's library preloaded.
pub fn rank() -> i32 {
    const WORLD: c_int = 0x4400_0000;
    // SAFETY: the name ends with a NUL.
    let find = |name: &CStr| unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
    let [init, barrier, finalize] = [c"MPI_Init", c"MPI_Barrier", c"MPI_Finalize"].map(find);
    if init.is_null() {
        eprintln!("regrow: only `regrow doctor` starts this");
        return crate::words::REFUSED;
    }
    type Address = *mut c_void;
    // SAFETY: these are the types that MPI gives those functions, and the handle is MPICH's.
    unsafe {
        use std::mem::transmute;
        transmute::<Address, extern "C" fn(Address, Address) -> c_int>(init)(
            ptr::null_mut(),
            ptr::null_mut(),
        );
        println!("{READY}");
        // rustix bypasses the C library, so this tries the kernel's traps too.
        for _ in (0..MOST_ROUNDS).take_while(|_| rustix::fs::stat(END).is_err()) {
            transmute::<Address, extern "C" fn(c_int) -> c_int>(barrier)(WORLD);
            thread::sleep(ROUND);
        }
        transmute::<Address, extern "C" fn() -> c_int>(finalize)()
    }
}
