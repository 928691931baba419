//! The `regrow` command. Under other names it is `mpiexec`, `mpirun` and the compiler wrappers.

mod address;
mod args;
mod attach;
mod chronicle;
mod client;
mod compiler;
mod console;
mod daemons;
mod doctor;
mod drain;
mod events;
mod help;
mod hosts;
mod init;
mod input;
mod installation;
mod join;
mod kill;
mod machines;
mod mismatch;
mod mpiexec;
mod news;
mod node;
mod orders;
mod program;
mod report;
mod resume;
mod run;
mod signals;
mod slurm;
mod ssh;
mod status;
mod stop;
mod story;
mod survey;
mod targets;
mod timeline;
mod top;
mod units;
mod way_on;

use args::Command;
use compiler::Language;
use report::{Result, refusal};
use std::env;
use std::path::PathBuf;

fn main() {
    // A rank that is being restored replaces this process's memory, so no thread or handler may exist yet.
    match env::args_os().nth(1) {
        Some(word) if word == "__restore" => regrow_node::restore(),
        Some(word) if word == "__finish" => regrow_node::finish(),
        _ => {}
    }
    std::process::exit(dispatch().unwrap_or_else(|refusal| {
        report::say(refusal);
        report::REFUSED
    }));
}

fn dispatch() -> Result<i32> {
    let called = PathBuf::from(env::args_os().next().unwrap_or_default());
    match called.file_stem().and_then(|name| name.to_str()).unwrap_or_default() {
        "mpiexec" | "mpirun" => mpiexec::mpiexec(&arguments()?),
        "mpicc" => compiler::compile(Language::C, &arguments()?),
        "mpicxx" | "mpic++" | "mpiCC" => compiler::compile(Language::Cxx, &arguments()?),
        "mpifort" | "mpif90" | "mpif77" => compiler::compile(Language::Fortran, &arguments()?),
        _ => match help::parse() {
            Command::Run(options) => run::run(&options, run::Manner::Regrow),
            Command::Init { job, options } => init::init(&job, &options),
            Command::Node(args) => node::node(&args),
            Command::Join { job } => join::join(&job),
            Command::Slurm(task) => task.perform(),
            Command::Attach { job, tag_output } => attach::attach(&job, tag_output),
            Command::Stop { job } => stop::stop(&job),
            Command::Resume(options) => resume::resume(&options),
            Command::Status(question) => status::status(&question),
            Command::Top { job, once, every } => top::top(&job, once, every),
            Command::Report { job, output } => timeline::report(&job, output.as_deref()),
            Command::Targets { job } => targets::targets(&job),
            Command::Doctor(args) => doctor::doctor(&args),
            Command::Examine { name } => doctor::examine(name),
            Command::Completions { shell } => help::completions(shell),
            Command::Drain(args) => drain::drain(&args),
            Command::Kill(args) => kill::kill(&args),
            Command::Events(question) => events::events(&question),
        },
    }
}

fn arguments() -> Result<Vec<String>> {
    let text = |word: std::ffi::OsString| {
        word.into_string().map_err(|word| refusal!("the argument {} is not UTF-8.", word.display()))
    };
    env::args_os().skip(1).map(text).collect()
}
