//! The examples at the end of each `--help`, and completions for shells.

use crate::args::Command;
use crate::words::{Result, answer};
use clap::{Arg, CommandFactory, FromArgMatches, ValueHint};
use clap_complete::Shell;

/// A comment, and the command line that it is about. A test parses each.
type Example = (&'static str, &'static str);

const OVERVIEW: &[Example] = &[
    ("Check the program and the machines", "regrow doctor -n 4096 --hosts hosts.txt -- ./model"),
    ("Run it", "regrow run -n 4096 --hosts hosts.txt --job tide --archive-every 1h -- ./model"),
    ("Watch it", "regrow top tide"),
    ("Stop it, and go on later", "regrow stop tide"),
    ("", "regrow resume tide"),
];

const EXIT_CODES: &str = "\
Exit codes:
  1   the program succeeded, but output is missing or there is a doubt
  2   bad usage, or a refusal. Nothing was started or changed
  70  the job halted. docs/halts.md says what to do about each message
  75  the job was stopped, and can be resumed
  Otherwise `run`, `resume` and `attach` exit with the program's code.";

#[rustfmt::skip]
const EXAMPLES: &[(&str, &[Example])] = &[
    ("run", &[
        ("Try it on eight machines within this one", "regrow run -n 32 --machines 8 --job tide -- ./model"),
        ("In a Slurm allocation, with two nodes as spares", "regrow run --spares 2 --job tide --archive-every 1h -- ./model in.nml"),
        ("A model and its I/O server", "regrow run -n 8 -- ./ocean : -n 2 --cwd out ../io-server"),
        ("Over ssh, with checkpoints on each machine's own disk", "regrow run -n 4096 --hosts hosts.txt --store /scratch/tide -- ./model"),
    ]),
    ("init", &[
        ("Describe a job", "regrow init tide -n 40 --hosts hosts.txt -- ./model"),
        ("Then, on each machine", "regrow node tide --name n01"),
        ("And anywhere", "regrow attach tide"),
    ]),
    ("node", &[
        ("Be a machine that the job lists, or return as a spare after maintenance", "regrow node tide --name n01"),
        ("Join as a new spare", "regrow node tide --name n99 --address n99.lab --rack r7"),
    ]),
    ("join", &[("In the batch script of a second allocation", "regrow join tide")]),
    ("attach", &[("Follow the output. Ctrl-C leaves the job running", "regrow attach tide")]),
    ("archive", &[("Before work on the power supply", "regrow archive tide")]),
    ("stop", &[("Before the queue's time limit", "regrow stop tide")]),
    ("resume", &[
        ("On the same machines, or in this Slurm allocation", "regrow resume tide"),
        ("On others", "regrow resume tide --hosts other-hosts.txt"),
        ("From an older archive", "regrow resume tide --archive 12"),
        ("Only ask whether that can be done", "regrow resume tide --check"),
    ]),
    ("status", &[("For a person", "regrow status tide"), ("For a script", "regrow status tide --json")]),
    ("events", &[("A few lines for each failure", "regrow events tide"), ("Every event", "regrow events tide --json")]),
    ("waits", &[("When a job seems to stand still", "regrow waits tide")]),
    ("top", &[("In a terminal", "regrow top tide"), ("One frame, for a log", "regrow top tide --once")]),
    ("report", &[("Then open it in a browser", "regrow report tide --output tide.html")]),
    ("targets", &[("For a job that was started with --metrics-port", "regrow targets tide")]),
    ("drain", &[
        ("Switch them off only if this exits with 0", "regrow drain tide n04 n05"),
        ("A whole rack", "regrow drain tide --rack r3"),
    ]),
    ("kill", &[
        ("One rank", "regrow kill tide --rank 0"),
        ("Two machines at once", "regrow kill tide --machine n04,n11"),
        ("A rack loses its power", "regrow kill tide --rack r3 --silent"),
    ]),
    ("bundle", &[("Two ranks that seem to hang", "regrow bundle tide --rank 17,18 --output hang")]),
    ("replay", &[
        ("See that the rank fails again", "regrow replay tide/bundles/1207"),
        ("Find the line that made the first NaN", "regrow replay tide/bundles/1207 --trap-nan"),
        ("Set breakpoints and watchpoints", "regrow replay tide/bundles/1207 --gdb"),
        ("Ask who sent a value", "regrow replay tide/bundles/1207 --find 1e30"),
    ]),
    ("doctor", &[
        ("Exits with 1 if anything is fatal", "regrow doctor -n 4096 --hosts hosts.txt --store /scratch/tide -- ./model"),
        ("In a Slurm allocation, for ranks of a known size", "regrow doctor --spares 2 --rank-memory 256MiB -- ./model"),
    ]),
    ("demo", &[("To check an install", "regrow demo")]),
    ("completions", &[("`make install` puts this where bash-completion finds it", "regrow completions bash")]),
];

pub fn parse() -> Command {
    let parsed = command().try_get_matches().and_then(|matches| Command::from_arg_matches(&matches));
    parsed.unwrap_or_else(|error| {
        if error.use_stderr() {
            error.exit()
        }
        crate::words::note_printing(error.print());
        crate::words::exit(error.exit_code())
    })
}

pub fn completions(shell: Shell) -> Result<i32> {
    // The generators would offer the hidden commands too.
    let whole = command();
    let visible = whole.get_subcommands().filter(|it| !it.is_hide_set()).map(|it| it.clone().mut_args(hint));
    let mut offered = clap::Command::new("regrow").version(env!("CARGO_PKG_VERSION")).subcommands(visible);
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut offered, "regrow", &mut script);
    answer(String::from_utf8_lossy(&script).trim_end());
    Ok(0)
}

pub fn command() -> clap::Command {
    let whole = Command::command().after_help(format!("{}\n\n{EXIT_CODES}", text(OVERVIEW)));
    EXAMPLES.iter().fold(whole, |whole, (name, examples)| {
        whole.mut_subcommand(name, |it| it.after_help(text(examples)).mut_args(describe_job))
    })
}

fn describe_job(arg: Arg) -> Arg {
    if arg.get_id() == "job" && arg.get_help().is_none() { arg.help("The job directory") } else { arg }
}

fn hint(arg: Arg) -> Arg {
    match arg.get_id().as_str() {
        "job" | "store" | "cwd" | "bundle" => arg.value_hint(ValueHint::DirPath),
        _ => arg,
    }
}

fn text(examples: &[Example]) -> String {
    let example = |&(comment, line): &Example| match comment {
        "" => format!("\n  {line}"),
        _ => format!("\n  # {comment}\n  {line}"),
    };
    format!("Examples:{}", String::from_iter(examples.iter().map(example)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_examples_and_each_would_be_accepted() {
        for command in command().get_subcommands().filter(|it| !it.is_hide_set()) {
            assert!(command.get_after_help().is_some(), "`{}` has no example", command.get_name());
        }
        for (_, line) in EXAMPLES.iter().flat_map(|(_, examples)| *examples).chain(OVERVIEW) {
            command().try_get_matches_from(line.split(' ')).unwrap_or_else(|error| panic!("{line}: {error}"));
        }
    }
}
