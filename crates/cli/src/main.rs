//! The `regrow` command. Under other names it is `mpiexec`, `mpirun` and the compiler wrappers.
//!
//! Each directory uses those below it:
//!
//! ```text
//! commands   one module for each subcommand
//! launch     from options to running daemons: here, through ssh, or under Slurm
//! console    collecting a job's output, and learning how it ends
//! contact    questions and orders to a job's daemons
//! words      all that Regrow says: refusals, events, times and numbers
//! ```

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "a test has one client"))]

mod args;
mod commands;
mod console;
mod contact;
mod launch;
mod random;
mod rights;
mod signals;
mod words;

use args::{Command, help};
use commands::compiler::{self, Language};
use commands::{
    archive, attach, demo, doctor, drain, events, init, join, kill, manual, mpiexec, node, report, resume,
    run, slurm_task, status, stop, targets, top, waits,
};
use launch::Manner;
use std::env;
use std::path::PathBuf;
use words::{Result, refusal};

fn main() {
    // A rank that is being restored replaces this process's memory, so no thread or handler may exist yet.
    match env::args_os().nth(1) {
        Some(word) if word == "__restore" => regrow_node::restore(),
        Some(word) if word == "__start" => regrow_node::start_rank(),
        Some(word) if word == "__keep" => regrow_node::keep(),
        Some(word) if word == "__finish" => regrow_node::finish(),
        Some(word) if word == "__sweep" => commands::sweeper::sweep(),
        _ => {}
    }
    // A caller that wants no zombies leaves this ignored, and the kernel would then discard the status of every child.
    // SAFETY: no handler is replaced.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
    words::exit(dispatch().unwrap_or_else(|refusal| {
        words::say(refusal);
        words::REFUSED
    }));
}

fn dispatch() -> Result<i32> {
    let called = PathBuf::from(env::args_os().next().unwrap_or_default());
    match called.file_stem().and_then(|name| name.to_str()).unwrap_or_default() {
        "mpiexec" | "mpirun" => mpiexec::mpiexec(&arguments()?),
        "mpicc" => compiler::compile(Language::C, &arguments()?),
        "mpicxx" | "mpic++" | "mpiCC" => compiler::compile(Language::Cxx, &arguments()?),
        "mpifort" | "mpif90" | "mpif77" => compiler::compile(Language::Fortran, &arguments()?),
        _ if env::args_os().nth(1).is_some_and(|word| word == compiler::gfortran::COMMAND) => {
            compiler::gfortran::step(env::args_os().skip(2).collect())
        }
        _ => match handed_over(with_owners_rights(help::parse())?)? {
            Command::Run(options) => run::run(&options, Manner::Regrow),
            Command::Init { job, options } => init::init(&job, &options),
            Command::Node(args) => node::node(&args),
            Command::Join { job } => join::join(&job),
            Command::Slurm(task) => slurm_task::perform(&task),
            Command::Attach { job, tag_output } => attach::attach(&job, tag_output),
            Command::Archive { job } => archive::archive(&job),
            Command::Stop { job } => stop::stop(&job),
            Command::Resume(options) => resume::resume(&options),
            Command::Status(question) => status::status(&question),
            Command::Waits(question) => waits::waits(&question),
            Command::Top { job, once, every } => top::top(&job, once, every),
            Command::Report { job, output } => report::report(&job, output.as_deref()),
            Command::Targets { job } => targets::targets(&job),
            Command::Doctor(args) => doctor::doctor(&args),
            Command::Examine { name } => doctor::examine(name),
            Command::Address { interface } => launch::network::tell_address(&interface),
            Command::Trial => Ok(doctor::trial_rank()),
            Command::Completions { shell } => help::completions(shell),
            Command::Demo => demo::demo(),
            Command::Manual { directory } => manual::manual(&directory),
            Command::Drain(args) => drain::drain(&args),
            Command::Bundle(args) => commands::bundle::bundle(&args),
            Command::Replay(args) => commands::replay::replay(&args),
            Command::Kill(args) => kill::kill(&args),
            Command::Events(question) => events::events(&question),
        },
    }
}

/// The commands that run a job's code are left as they are, and refuse another user's job.
fn with_owners_rights(command: Command) -> Result<Command> {
    let job = match &command {
        Command::Join { .. } | Command::Attach { .. } => None,
        Command::Targets { job } => Some(job.as_path()),
        other => other.existing_job(),
    };
    job.map_or(Ok(()), rights::act_as_owner_of)?;
    Ok(command)
}

/// Returns only if this build is the one to carry the command out.
fn handed_over(command: Command) -> Result<Command> {
    command.existing_job().map_or(Ok(()), launch::build::hand_over_other_format)?;
    Ok(command)
}

fn arguments() -> Result<Vec<String>> {
    let text = |word: std::ffi::OsString| {
        word.into_string().map_err(|word| refusal!("the argument {} is not UTF-8.", word.display()))
    };
    env::args_os().skip(1).map(text).collect()
}
