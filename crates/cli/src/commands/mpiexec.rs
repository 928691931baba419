//! `mpiexec` and `mpirun`: `regrow run`, with the command line of other launchers.

use crate::args::dialects::{self, Segment};
use crate::args::{Command, programs};
use crate::commands::run;
use crate::launch::{Manner, hosts};
use crate::words::{Result, answer, refusal};
use clap::Parser;

pub const USAGE: &str = "\
Runs MPI programs under Regrow, so that they survive the loss of machines.

Usage: mpiexec [OPTIONS] PROGRAM [ARGS...] [: [OPTIONS] PROGRAM [ARGS...]]...

For one program:
  -n, -np N                 ranks
  -env NAME VALUE           set a variable
  -x NAME[=VALUE]           likewise
  -wdir DIR                 the working directory

For the whole job:
  -configfile, --app FILE   the programs with their options, one on each line
  -ppn, -N N                ranks on each machine
  -f, --hostfile FILE       lines of `host[:slots] [port=P] [rack=R] [spare]`
  -hosts, -H LIST           hosts, separated by commas. Or give each program its own
  -launcher-exec PROGRAM    start daemons with this, in place of ssh
  -iface NAME               the network interface to use
  -genv NAME VALUE          set a variable
  -gwdir DIR                the working directory
  -l, --tag-output          start each line of output with its rank

For the whole job, or after a `:` for one program:
  -bind-to WHAT             none, hwthread, core, numa or socket, perhaps with `:N`; or user:0+1,2+3
  -map-by WHAT              deal a machine's ranks round its parts: socket, numa:PE=4, ppr:2:socket
  --cpus-per-rank N         bind each rank to N cores
  --cpu-set LIST            use only these CPUs

The options of `regrow run` work too. See docs/launching.md.";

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

/// The arguments of `regrow run`.
fn translate(args: &[String]) -> Result<Vec<String>> {
    let mut segments = programs::segments(args).map(dialects::translate).collect::<Result<Vec<_>>>()?;
    let listed;
    if let Some(file) = take(&mut segments[0].job, "--configfile=") {
        let Ok([Segment { job, program, binding, command: [] }]) = <[_; 1]>::try_from(segments) else {
            return Err(refusal!("{file} lists the programs, so name none beside it."));
        };
        listed = programs::read_configfile(file.as_ref())?;
        segments = programs::segments(&listed).map(dialects::translate).collect::<Result<_>>()?;
        // Intel MPI's files begin with a line that has only the job's options.
        let heading = segments.extract_if(.., |it| it.command.is_empty() && it.program.is_empty());
        let job = Vec::from_iter(
            job.into_iter().chain(binding).chain(heading.flat_map(|it| [it.job, it.binding].concat())),
        );
        segments.iter_mut().for_each(|it| it.program = [&program[..], &it.program].concat());
        segments.iter_mut().take(1).for_each(|it| it.job = [&job[..], &it.job].concat());
    } else {
        let Segment { job, binding, .. } = &mut segments[0];
        job.append(binding);
    }
    if segments.iter().all(|segment| segment.command.is_empty()) {
        return Err(refusal!("no program was named. Try: mpiexec -n 4 ./program"));
    }
    let mut line = Vec::from_iter(host_list(&mut segments)?.map(|list| format!("--host-list={list}")));
    for option in segments.iter().flat_map(|segment| &segment.job) {
        line.retain(|earlier| earlier != option);
        line.push(option.clone());
    }
    for (index, Segment { program, binding, command, .. }) in segments.iter().enumerate() {
        let start = if index == 0 { "--" } else { ":" };
        line.extend([&[start.into()], &program[..], binding, &["--".into()], command].concat());
    }
    Ok(line)
}

/// Removes the first option that begins with `start`, and gives its value.
fn take(options: &mut Vec<String>, start: &str) -> Option<String> {
    let index = options.iter().position(|option| option.starts_with(start))?;
    Some(options.remove(index).split_off(start.len()))
}

/// The job's hosts: those that are named once, or else each program's in turn.
fn host_list(segments: &mut [Segment]) -> Result<Option<String>> {
    let lists = Vec::from_iter(segments.iter_mut().map(|segment| take(&mut segment.job, "--host-list=")));
    if lists[1..].iter().all(Option::is_none) {
        return Ok(lists[0].clone());
    }
    let shares = segments.iter().zip(&lists).map(|(segment, list)| {
        let ranks = segment.program.iter().rev().find_map(|it| it.strip_prefix("--ranks=")?.parse().ok());
        Some((list.as_deref()?, ranks))
    });
    let shares = shares.collect::<Option<Vec<_>>>().ok_or_else(|| {
        refusal!("only some of the programs have hosts. Name hosts for each, or only before the first.")
    })?;
    hosts::in_turn(&shares).map(Some).map_err(|problem| refusal!("in the programs' hosts, {problem}."))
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
            "--host-list=a,b --slots=2 --tag-output -- --ranks=4 --env=A=1 --cwd=/tmp -- ./model -n 9";
        let mpich = "-n 4 -ppn 2 -hosts a,b -env A 1 -genvall -wdir /tmp -l ./model -n 9";
        let open_mpi = "-np 4 -N 2 -H a,b -x A=1 -x PATH --mca btl tcp --wdir=/tmp --tag-output ./model -n 9";
        assert_eq!(translated(mpich).unwrap(), expected);
        assert_eq!(translated(open_mpi).unwrap(), expected);
    }

    #[test]
    fn regrows_own_options_pass_through() {
        assert_eq!(
            translated("--hosts file -k 2 --encrypt --log-memory=64MiB --env A=1 -- -odd").unwrap(),
            "--hosts=file -k=2 --encrypt --log-memory=64MiB -- --env=A=1 -- -odd"
        );
    }

    #[test]
    fn options_of_the_job_may_stand_beside_any_program() {
        assert_eq!(
            translated("-ppn 2 -n4 ./a x : -ppn 2 -genv A 1 -wdir d ./b").unwrap(),
            "--slots=2 --env=A=1 -- --ranks=4 -- ./a x : --cwd=d -- ./b"
        );
    }

    #[test]
    fn programs_with_their_own_hosts_get_them_in_turn() {
        let line = translated("-n 3 -host a,b ./x : -n 2 -host b ./y : -host c:4 ./z").unwrap();
        assert!(line.starts_with("--host-list=a slots=2,b slots=1,b slots=2,c slots=4 --"), "{line}");
        let line = translated("-host a ./x : -host b ./y : -host a ./z").unwrap();
        assert!(line.starts_with("--host-list=a slots=1,b slots=1,a slots=1 --"), "{line}");
    }

    #[test]
    fn mistakes_are_refused() {
        for line in ["-n", "-n 4", "-genv A", "--frobnicate ./model", "-l=no ./a", "./a : -host b ./b"] {
            assert!(translated(line).is_err(), "{line}");
        }
    }
}
