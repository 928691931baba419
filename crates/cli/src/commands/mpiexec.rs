//! `mpiexec` and `mpirun`: MPICH's and Open MPI's flags, translated into those of `regrow run`.
//!
//! They are parsed by hand, because an ordinary parser reads `-np 4` as `-n p`.

use crate::args::Command;
use crate::commands::run;
use crate::launch::Manner;
use crate::launch::describe::refuse_several_programs;
use crate::words::{Result, answer, refusal};
use clap::{CommandFactory, Parser};

const USAGE: &str = "\
Runs an MPI program under Regrow, so that it survives the loss of machines.

Usage: mpiexec [OPTIONS] PROGRAM [ARGS...]

  -n, -np N                 ranks
  -ppn, -N N                ranks on each machine
  -f, --hostfile FILE       lines of `host[:slots] [port=P] [rack=R] [spare]`
  -hosts, -H LIST           hosts, separated by commas
  -genv, -env NAME VALUE    set a variable for the ranks
  -x NAME[=VALUE]           likewise
  -wdir DIR                 the working directory of the ranks
  -l, --tag-output          start each line of output with its rank

The options of `regrow run` work too. Flags that tune another MPI or bind ranks are ignored.";

pub fn mpiexec(args: &[String]) -> Result<i32> {
    match args.first().map(String::as_str) {
        Some("-h" | "-help" | "--help") => answer(USAGE),
        Some("-V" | "-version" | "--version" | "-info") => {
            answer(format_args!("mpiexec (Regrow) {}", env!("CARGO_PKG_VERSION")));
        }
        _ => {
            let line = ["regrow".to_owned(), "run".to_owned()].into_iter().chain(translate(args)?);
            let Command::Run(options) = Command::parse_from(line) else {
                unreachable!("the line starts with `run`")
            };
            return run::run(&options, Manner::Mpiexec);
        }
    }
    Ok(0)
}

fn translate(args: &[String]) -> Result<Vec<String>> {
    let mut translated = Vec::new();
    let mut rest = args;
    while let [word, after @ ..] = rest
        && word.starts_with('-')
    {
        rest = after;
        if word == "--" {
            break;
        }
        let (flag, mut attached) =
            word.split_once('=').map_or((word.as_str(), None), |(flag, value)| (flag, Some(value)));
        let mut value = || match attached.take() {
            Some(value) => Ok(value),
            None => {
                rest.split_off_first().map(String::as_str).ok_or_else(|| refusal!("{flag} needs a value."))
            }
        };
        let name = flag.trim_start_matches('-');
        translated.extend(match name {
            "n" | "np" | "c" => Some(format!("--ranks={}", value()?)),
            "ppn" | "N" | "npernode" | "perhost" => Some(format!("--slots={}", value()?)),
            "f" | "hostfile" | "machinefile" => Some(format!("--hosts={}", value()?)),
            // With two dashes, `hosts` is Regrow's own option and names a file.
            "H" | "host" | "hosts" if flag != "--hosts" => Some(format!("--host-list={}", value()?)),
            "wdir" | "wd" => Some(format!("--cwd={}", value()?)),
            "l" | "prepend-rank" | "tag-output" => Some("--tag-output".to_owned()),
            "genv" | "env" => match value()? {
                setting if setting.contains('=') => Some(format!("--env={setting}")),
                variable => Some(format!("--env={variable}={}", value()?)),
            },
            // Ranks get the whole environment, so there is no need to name what to pass on.
            "x" => Some(value()?)
                .filter(|setting| setting.contains('='))
                .map(|setting| format!("--env={setting}")),
            "genvall" | "envall" | "oversubscribe" | "allow-run-as-root" | "use-hwthread-cpus" | "q"
            | "quiet" => None,
            "genvlist" | "envlist" | "bind-to" | "map-by" | "rank-by" | "launcher" => {
                value().map(|_| None)?
            }
            "mca" | "gmca" | "prtemca" => value().and_then(|_| value()).map(|_| None)?,
            "k" => Some(format!("-k={}", value()?)),
            _ => match own_option_takes_value(name) {
                Some(true) => Some(format!("--{name}={}", value()?)),
                Some(false) => Some(format!("--{name}")),
                None => return Err(refusal!("mpiexec does not know the flag {flag}. See `mpiexec --help`.")),
            },
        });
    }
    if rest.is_empty() {
        return Err(refusal!("no program was named. Try: mpiexec -n 4 ./program"));
    }
    refuse_several_programs(rest)?;
    translated.push("--".to_owned());
    translated.extend_from_slice(rest);
    Ok(translated)
}

/// `None` if `regrow run` has no such option.
fn own_option_takes_value(name: &str) -> Option<bool> {
    let regrow = Command::command();
    let option =
        regrow.find_subcommand("run")?.get_arguments().find(|option| option.get_long() == Some(name))?;
    Some(option.get_action().takes_values())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn translated(line: &str) -> Result<String> {
        translate(&line.split(' ').map(String::from).collect::<Vec<_>>()).map(|words| words.join(" "))
    }

    #[test]
    fn both_dialects_say_the_same() {
        let expected =
            "--ranks=4 --slots=2 --host-list=a,b --env=A=1 --cwd=/tmp --tag-output -- ./model -n 9";
        let mpich = "-n 4 -ppn 2 -hosts a,b -genv A 1 -genvall -wdir /tmp -l ./model -n 9";
        let open_mpi = "-np 4 -N 2 -H a,b -x A=1 -x PATH --mca btl tcp --bind-to none --wdir=/tmp --tag-output ./model -n 9";
        assert_eq!(translated(mpich).unwrap(), expected);
        assert_eq!(translated(open_mpi).unwrap(), expected);
    }

    #[test]
    fn regrows_own_options_pass_through() {
        assert_eq!(
            translated("--hosts file -k 2 --encrypt --log-memory=64MiB --env A=1 -- -odd").unwrap(),
            "--hosts=file -k=2 --encrypt --log-memory=64MiB --env=A=1 -- -odd"
        );
    }

    #[test]
    fn mistakes_are_refused() {
        for line in ["-n", "-n 4", "-genv A", "--frobnicate ./model", "-n 1 ./a : -n 1 ./b"] {
            assert!(translated(line).is_err(), "{line}");
        }
    }
}
