//! The flags of other launchers, translated into those of `regrow run`.
//!
//! They are parsed by hand, because an ordinary parser reads `-np 4` as `-n p`.

use super::RunOptions;
use crate::words::{Result, refusal, say};
use clap::Args;

const WHOLE_ENVIRONMENT: &str =
    "ranks get the whole environment. Use `env -u NAME mpiexec ...` to keep a variable from them";

/// The words between two colons. Each option is one word, such as `--ranks=4`.
#[derive(Default)]
pub struct Segment<'a> {
    pub job: Vec<String>,
    pub program: Vec<String>,
    /// The whole job's if they stand before mpiexec's first program.
    pub binding: Vec<String>,
    pub command: &'a [String],
}

enum Meaning {
    Job(String),
    Program(String),
    Binding(String),
    /// It asks for what Regrow does anyway, or tunes a part of another MPI that Regrow does not have.
    Nothing,
    /// The job can run without it, but the user must hear what happens instead.
    Unheeded(&'static str),
}

pub fn translate(words: &[String]) -> Result<Segment<'_>> {
    let (mut segment, mut rest) = (Segment::default(), words);
    while let [word, after @ ..] = rest
        && word.starts_with('-')
    {
        rest = after;
        if word == "--" {
            break;
        }
        let (flag, mut attached) = split(word);
        let value = || {
            let value = attached.take().or_else(|| rest.split_off_first().map(String::as_str));
            value.ok_or_else(|| refusal!("{flag} needs a value."))
        };
        match meaning(flag, value)? {
            _ if attached.is_some() => return Err(refusal!("{flag} takes no value.")),
            Meaning::Job(option) => segment.job.push(option),
            Meaning::Program(option) => segment.program.push(option),
            Meaning::Binding(option) => segment.binding.push(option),
            Meaning::Nothing => {}
            Meaning::Unheeded(instead) => say(format_args!("warning: {flag} has no effect: {instead}")),
        }
    }
    Ok(Segment { command: rest, ..segment })
}

/// A flag, and the value in `--flag=value` or `-n4`.
fn split(word: &str) -> (&str, Option<&str>) {
    let short = word.split_at_checked(2).filter(|(_, number)| number.parse::<u32>().is_ok());
    short.or(word.split_once('=')).map_or((word, None), |(flag, value)| (flag, Some(value)))
}

fn meaning<'a>(flag: &str, mut value: impl FnMut() -> Result<&'a str>) -> Result<Meaning> {
    use Meaning::{Binding, Job, Nothing, Program, Unheeded};
    let name = flag.trim_start_matches('-');
    // MPICH's flags for the environment begin with a `g` if they are for all programs.
    let scoped = if name.starts_with('g') { Job } else { Program };
    Ok(match name {
        "n" | "np" | "c" | "ranks" => Program(format!("--ranks={}", value()?)),
        "wdir" | "wd" | "cwd" | "gwdir" => scoped(format!("--cwd={}", value()?)),
        "env" | "genv" => scoped(match value()? {
            setting if setting.contains('=') => format!("--env={setting}"),
            variable => format!("--env={variable}={}", value()?),
        }),
        "x" => match value()? {
            setting if setting.contains('=') => Program(format!("--env={setting}")),
            _ => Nothing,
        },
        "envlist" | "genvlist" => value().map(|_| Unheeded(WHOLE_ENVIRONMENT))?,
        "envnone" | "genvnone" => Unheeded(WHOLE_ENVIRONMENT),
        "app" => Job(format!("--configfile={}", value()?)),

        "ppn" | "N" | "npernode" | "perhost" | "grr" => Job(format!("--slots={}", value()?)),
        "pernode" => Job("--slots=1".into()),
        "f" | "hostfile" | "machinefile" | "machine" => Job(format!("--hosts={}", value()?)),
        // With two dashes, `hosts` is Regrow's own option and names a file.
        "H" | "host" | "hosts" if flag != "--hosts" => Job(format!("--host-list={}", value()?)),
        "l" | "prepend-rank" => Job("--tag-output".into()),
        "k" => Job(format!("-k={}", value()?)),

        "bind-to" | "binding" | "cpu-bind" | "cpu_bind" => Binding(format!("--bind-to={}", value()?)),
        "bind-to-core" | "bind-to-socket" | "bind-to-none" => {
            Binding(format!("--{}", name.replace("to-", "to=")))
        }
        "map-by" => Binding(format!("--map-by={}", value()?)),
        "bycore" | "bysocket" | "byslot" | "bynode" => Binding(name.replace("by", "--map-by=")),
        "npersocket" => Binding(format!("--map-by=ppr:{}:socket", value()?)),
        "cpus-per-rank" | "cpus-per-proc" | "cpus-per-task" => {
            Binding(format!("--cpus-per-rank={}", value()?))
        }
        "cpu-set" | "cpu-list" => Binding(format!("--cpu-set={}", value()?)),
        "rank-by" => match value()? {
            "slot" | "core" | "fill" => Nothing,
            _ => Unheeded("ranks are numbered in the order in which they are mapped"),
        },
        "membind" => match value()? {
            "none" | "firsttouch" => Nothing,
            _ => Unheeded("memory lies near the CPU that first touches it. Start the program with numactl"),
        },
        "report-bindings" | "display-map" => Unheeded("`regrow status` shows each rank's machine and CPUs"),

        "use-hwthread-cpus" | "genvall" | "envall" | "oversubscribe" | "allow-run-as-root" | "q"
        | "quiet" | "disable-x" => Nothing,
        "mca" | "gmca" | "prtemca" => match (value()?, value()?) {
            ("hwloc_base_binding_policy" | "hwloc_default_binding_policy", to) => {
                Binding(format!("--bind-to={to}"))
            }
            ("rmaps_base_mapping_policy" | "rmaps_default_mapping_policy", by) => {
                Binding(format!("--map-by={by}"))
            }
            ("btl_tcp_if_include", interface) => Job(format!("--interface={interface}")),
            ("btl_tcp_if_exclude", _) => Unheeded("name the network that is to be used, with --interface"),
            ("plm_rsh_agent" | "orte_rsh_agent" | "plm_ssh_agent", agents) => {
                // Open MPI takes the first of these that it finds.
                Job(format!("--launcher={}", agents.split(':').next().unwrap_or_default().trim()))
            }
            _ => Nothing,
        },
        "iface" => Job(format!("--interface={}", value()?)),
        "launcher-exec" | "bootstrap-exec" => Job(format!("--launcher-exec={}", value()?)),
        "launcher" | "bootstrap" => match value()? {
            "ssh" | "slurm" | "fork" => Nothing,
            "pbs" => Job("--launcher=pbs_tmrsh".into()),
            "lsf" => Job("--launcher=blaunch".into()),
            "ll" | "sge" | "manual" | "persist" | "pbsdsh" | "pdsh" => Unheeded(
                "daemons are started with ssh. Give --launcher a program that takes a host and a command",
            ),
            command => Job(format!("--launcher={command}")),
        },
        "rmk" => match value()? {
            "ssh" | "slurm" | "fork" | "pbs" | "lsf" | "user" => Nothing,
            _ => Unheeded("hosts are found in the allocations of Slurm, PBS and LSF. Name others with -f"),
        },
        _ => match own_option_takes_value(name) {
            Some(true) => Job(format!("--{name}={}", value()?)),
            Some(false) => Job(format!("--{name}")),
            None => return Err(refusal!("mpiexec does not know the flag {flag}. See `mpiexec --help`.")),
        },
    })
}

/// `None` if `regrow run` has no such option.
fn own_option_takes_value(name: &str) -> Option<bool> {
    let run = RunOptions::augment_args(clap::Command::new("run"));
    let option = run.get_arguments().find(|option| option.get_long() == Some(name))?;
    Some(option.get_action().takes_values())
}
