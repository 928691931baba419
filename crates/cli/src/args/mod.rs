//! The command line of `regrow`.

pub mod binding;
pub mod bundles;
pub mod dialects;
pub mod help;
mod network;
pub mod programs;
pub mod text_file;
mod values;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{ArgAction, ArgGroup, Args, Parser, value_parser};
use regrow_control::LEAST_ARCHIVES_KEPT;
use regrow_protocol::Copies;
use regrow_protocol::carry::Mode;
use std::path::{Path, PathBuf};
use std::time::Duration;
use values::{duration, size, variable};

const KEPT_ARCHIVES: std::ops::RangeInclusive<i64> = LEAST_ARCHIVES_KEPT as i64..=1000;

/// Runs an MPI program so that it survives the loss of machines.
#[derive(Debug, Parser)]
#[command(name = "regrow", version)]
pub enum Command {
    /// Run a program: `init`, then one `node` per machine, then `attach`
    Run(RunOptions),
    /// Write a job's description and secret key to the directory JOB
    Init {
        job: PathBuf,
        #[command(flatten)]
        options: JobOptions,
    },
    /// Be one machine of a job
    Node(NodeArgs),
    /// Lend the nodes of this Slurm allocation to a running job, as spares
    Join { job: PathBuf },
    #[command(name = "__slurm", hide = true, subcommand)]
    Slurm(crate::launch::slurm::Task),
    /// Print a job's output from its start, and exit with the job's code
    Attach {
        job: PathBuf,
        /// Start each line with its rank
        #[arg(long)]
        tag_output: bool,
    },
    /// Write an archive now, and let the job go on
    Archive { job: PathBuf },
    /// Write an archive and end the job. Exits with 75, as the job does, or with 2 if the job goes on
    Stop { job: PathBuf },
    /// Go on from a job's newest archive, on the same machines or on others
    Resume(ResumeOptions),
    /// Show a job's machines and ranks
    Status(Question),
    /// Show a job's failures and recoveries
    Events(Question),
    /// Show which rank waits for which, and in what call
    Waits(Question),
    /// Watch a job: its machines by rack, its traffic, its waits and its recoveries
    Top {
        job: PathBuf,
        /// Print one plain frame, as it does when stdout is no terminal
        #[arg(long)]
        once: bool,
        /// How often to ask the machines [default: 1s, and up to 2s for 1,000 machines]
        #[arg(long, value_name = "TIME", value_parser = duration)]
        every: Option<Duration>,
    },
    /// Draw a job's failures and the time that they cost as a timeline, in one HTML file
    Report {
        job: PathBuf,
        /// Where to write it, or `-` for stdout [default: JOB/report.html]
        #[arg(short, long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Print a job's machines as targets for Prometheus's `file_sd_configs`
    Targets { job: PathBuf },
    /// Move ranks and duties off machines, and return when those can be switched off
    Drain(DrainArgs),
    /// Make ranks, machines or racks fail, to rehearse a recovery
    Kill(KillArgs),
    /// Save what it takes to replay ranks of a running job alone. It restarts none
    Bundle(bundles::BundleArgs),
    /// Run one rank alone from its bundle, with no job, and exit with its code. It changes no file
    Replay(bundles::ReplayArgs),
    /// Check a program and its machines before running it. It takes the options of `run`
    Doctor(DoctorArgs),
    /// Print the script that makes a shell complete these commands
    Completions { shell: clap_complete::Shell },
    /// Show a small job surviving a killed machine, on this computer
    Demo,
    #[command(name = "__manual", hide = true)]
    Manual { directory: PathBuf },
    #[command(name = "__examine", hide = true)]
    Examine { name: Option<String> },
    #[command(name = "__address", hide = true)]
    Address { interface: String },
    #[command(name = "__trial", hide = true)]
    Trial,
}

impl Command {
    /// The job that it looks at or gives orders to. `node` and `resume` choose the job's build themselves.
    pub fn existing_job(&self) -> Option<&Path> {
        match self {
            Command::Join { job }
            | Command::Attach { job, .. }
            | Command::Archive { job }
            | Command::Stop { job }
            | Command::Status(Question { job, .. })
            | Command::Events(Question { job, .. })
            | Command::Waits(Question { job, .. })
            | Command::Top { job, .. }
            | Command::Report { job, .. }
            | Command::Drain(DrainArgs { job, .. })
            | Command::Kill(KillArgs { job, .. }) => Some(job),
            _ => None,
        }
    }
}

#[derive(Debug, Args)]
pub struct DoctorArgs {
    /// How much memory one rank uses [default: only the program's static data is counted]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub rank_memory: Option<u64>,
    #[command(flatten)]
    pub run: RunOptions,
}

#[derive(Debug, Args)]
pub struct DrainArgs {
    /// The job directory
    pub job: PathBuf,
    /// A machine, by its name in `regrow status`
    #[arg(value_name = "MACHINE", required_unless_present = "racks")]
    pub machines: Vec<String>,
    /// Every machine of this rack
    #[arg(long = "rack", value_name = "RACK", value_delimiter = ',')]
    pub racks: Vec<String>,
    // Off by default: with two racks left, the loss of either halts the job. See journal/draining.md.
    /// Go ahead even if the loss of a whole rack would then halt the job, or one of the machines is Slurm's batch host
    #[arg(long)]
    pub force: bool,
}

#[derive(Debug, Args)]
#[command(group = ArgGroup::new("victims").required(true).multiple(true))]
pub struct KillArgs {
    /// The job directory
    pub job: PathBuf,
    /// Send this rank SIGKILL
    #[arg(long = "rank", value_name = "RANK", value_delimiter = ',', group = "victims",
          conflicts_with_all = ["machines", "racks", "silent"])]
    pub ranks: Vec<u32>,
    /// Crash this machine's daemon, with all of its ranks
    #[arg(long = "machine", value_name = "MACHINE", value_delimiter = ',', group = "victims")]
    pub machines: Vec<String>,
    /// Crash every machine of this rack at once
    #[arg(long = "rack", value_name = "RACK", value_delimiter = ',', group = "victims")]
    pub racks: Vec<String>,
    /// Close no connection, as in a power cut, so that only the failure timeout gives it away
    #[arg(long)]
    pub silent: bool,
    /// Do it even if the job may halt
    #[arg(long)]
    pub force: bool,
}

#[derive(Debug, Args)]
pub struct Question {
    pub job: PathBuf,
    /// Answer in JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, Args)]
pub struct NodeArgs {
    /// The job directory, or a copy of it
    pub job: PathBuf,
    /// This machine's name. Under a new name, or one that has run before, it joins as a spare
    #[arg(long)]
    pub name: String,
    /// Where to listen [default: the address that the job gives this name]
    #[arg(long, value_name = "HOST[:PORT]")]
    pub address: Option<String>,
    /// A machine that is in the job now. A copy of the job directory knows only those that founded it
    #[arg(long, value_name = "HOST[:PORT]")]
    pub via: Option<String>,
    /// This machine's rack [default: the rack that the job gives this name]
    #[arg(long)]
    pub rack: Option<String>,
    /// Where to keep checkpoints and spilled log [default: the job's store]
    #[arg(long, value_name = "DIR")]
    pub store: Option<PathBuf>,
    // Only the launcher gives this, since the stdin of a daemon that is started by hand is not the launcher's.
    /// Let `regrow run` end this daemon through stdin, since ssh passes on no signals
    #[arg(long, hide = true)]
    pub signals_on_stdin: bool,
    /// The launcher has started this daemon, which may therefore found its job
    #[arg(long, hide = true)]
    pub launched: bool,
}

#[derive(Debug, Args)]
pub struct RunOptions {
    /// The job directory [default: a new one, whose name is printed]
    #[arg(long)]
    pub job: Option<PathBuf>,
    // The same switch as `attach --tag-output`, where it is explained. See journal/output.md.
    /// Start each line of output with its rank
    #[arg(long)]
    pub tag_output: bool,
    #[command(flatten)]
    pub options: JobOptions,
}

#[derive(Debug, Args)]
pub struct ResumeOptions {
    pub job: PathBuf,
    /// Only say whether that can be done, and exit with: 0 yes; 1 there is no archive; 3 the job has finished; 2 no
    #[arg(long)]
    pub check: bool,
    /// Go on from the archive with this number. Newer ones are deleted [default: the newest that is whole]
    #[arg(long, value_name = "N")]
    pub archive: Option<u64>,
    /// Only get ready, as `init` does. Then start each `regrow node`, and attach
    #[arg(long, conflicts_with = "check")]
    pub no_start: bool,
    /// Go on even if some files cannot be put back as at the archive. The results may then be wrong
    #[arg(long)]
    pub accept_wrong_files: bool,
    #[command(flatten)]
    pub on: MachineOptions,
    // With any of these, all programs are bound anew.
    #[command(flatten)]
    pub binding: binding::BindingOptions,
    /// Replicas [default: as before]
    #[arg(short, value_parser = value_parser!(u32).range(1..=16))]
    pub k: Option<u32>,
    /// Where each machine keeps checkpoints and spilled log [default: as before]
    #[arg(long, value_name = "DIR")]
    pub store: Option<PathBuf>,
    // The same switch as `run --archive-every`, where it is explained. See journal/archives.md.
    /// Write an archive this often [default: as before]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub archive_every: Option<Duration>,
    /// How many archives to keep [default: as before]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(KEPT_ARCHIVES))]
    pub keep_archives: Option<u32>,
    /// A shell command to run for each event, or "" for none [default: as before]
    #[arg(long, value_name = "COMMAND")]
    pub on_event: Option<String>,
    /// The longest time between a rank's checkpoints [default: as before]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub checkpoint_every: Option<Duration>,
    /// How often the job usually loses a machine [default: as before]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub expect_loss_every: Option<Duration>,
    /// Where machines keep each other's checkpoints [default: as before]
    #[arg(long, value_name = "PLACE")]
    pub checkpoints_in: Option<CheckpointsIn>,
    /// How long to wait for silent machines that hold the only copies [default: as before]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub wait_for_machines: Option<Duration>,
    /// How long all must be calm before ranks leave crowded or slow machines, or `never` [default: as before]
    #[arg(long, value_name = "TIME", value_parser = values::time_or_never)]
    pub rebalance_after: Option<values::TimeOrNever>,
    #[command(flatten)]
    pub network: network::NetworkOptions,
    /// The number of ranks, which cannot change
    #[arg(short = 'n', long, value_name = "N", hide = true)]
    pub ranks: Option<u32>,
    // The same switch as `attach --tag-output`, where it is explained. See journal/output.md.
    /// Start each line of output with its rank
    #[arg(long)]
    pub tag_output: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CheckpointsIn {
    Memory,
    Store,
}

#[derive(Debug, Args)]
pub struct JobOptions {
    /// Ranks of the first program, placed in blocks [default: one for each slot that is left]
    #[arg(short = 'n', long, value_name = "N", value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub ranks: Option<u32>,
    /// Replicas; needs 2k-1 machines, and survives k-1 failures at once [default: 3, or 1 on one machine]
    #[arg(short, value_parser = value_parser!(u32).range(1..=16))]
    pub k: Option<u32>,

    #[command(flatten)]
    pub on: MachineOptions,
    #[command(flatten)]
    pub binding: binding::BindingOptions,

    /// Where each machine keeps the checkpoints and log that its memory has no room for, on its own disk
    /// [default: under /var/tmp, or with --machines in the job directory]
    #[arg(long, value_name = "DIR")]
    pub store: Option<PathBuf>,
    /// The longest time between a rank's checkpoints; a filling log brings them sooner
    /// [default: chosen from what checkpoints cost and how often machines fail, up to 5m]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub checkpoint_every: Option<Duration>,
    /// How often a job of this size usually loses a machine, so that checkpoints are no more frequent than that needs
    /// [default: learned while the job runs, from a cautious start]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub expect_loss_every: Option<Duration>,
    // With archives, a halt or the loss of every machine costs only the work since the last one (that gain was not
    // measured). Off, since each copies every rank's memory to the job directory, and the first overwrite of 1 MiB of a
    // file after one takes 3.8 to 7.6 ms in place of 0.2. A benchmark with one every 4 s showed no cost beyond its
    // noise, on one computer. Turn it on for any long run, at about 1h. See journal/archives.md and
    // journal/undoing-files.md.
    /// Write an archive to the job directory this often, for `regrow resume` to go on from [default: only at `regrow stop`]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub archive_every: Option<Duration>,
    /// How many archives to keep
    #[arg(long, value_name = "N", default_value_t = LEAST_ARCHIVES_KEPT, value_parser = value_parser!(u32).range(KEPT_ARCHIVES))]
    pub keep_archives: u32,
    /// A shell command that the console runs for each event, with the event's JSON on stdin and $REGROW_JOB set
    #[arg(long, value_name = "COMMAND")]
    pub on_event: Option<String>,
    // Keeps a long job from running out of spares, which slows all of it. Off, since it submits jobs in the user's name, which
    // are charged for. Turn it on for any run of days under Slurm. See journal/unattended.md.
    /// Under Slurm, ask for further nodes as the spares are used up, each in a job of its own
    #[arg(long)]
    pub borrow_nodes: bool,
    // Off by default, since it halts a job that cannot be replayed and might have finished with no failure. Turn it on
    // for the first long run of a model. See journal/looking-after.md.
    /// Restart rank 0 just after the start and after three minutes, to show whether the program can be replayed
    #[arg(long)]
    pub rehearse: bool,
    // Says on the first day what would halt the job at its first failure. Off, since it takes a core and a rank's memory on
    // the launcher's machine for up to some checkpoint intervals. Turn it on for any long run. See journal/unattended.md.
    /// So long after the start, replay up to four ranks beside the job, and warn if they do not repeat their sends. It restarts none
    #[arg(long, value_name = "TIME", value_parser = duration)]
    pub check_replay: Option<Duration>,
    // `store` leaves two generations of checkpoints' worth of memory to others. Off, since a checkpoint then costs about twice as much.
    // Turn it on where jobs share a machine and no control group divides its memory. See journal/checkpoints-in-memory.md.
    /// Where machines keep each other's checkpoints: in `memory` if they fit there and otherwise in the store, or always in the `store`
    #[arg(long, value_name = "PLACE", env = "REGROW_CHECKPOINTS_IN", default_value = "memory")]
    pub checkpoints_in: CheckpointsIn,
    /// The most sender log that one rank keeps in memory [default: chosen from the machine's free memory, up to 16GiB]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub log_memory: Option<u64>,
    /// The most sender log that one rank spills to disk [default: 4 times --log-memory, or 4GiB]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub log_spill: Option<u64>,
    /// `off` leaves nothing for `regrow replay` in JOB/bundles when a rank ends the job
    #[arg(long, default_value = "on", action = ArgAction::Set,
          value_parser = PossibleValuesParser::new(["on", "off"]).map(|word| word == "on"))]
    pub bundles: bool,
    /// How much more memory a sender log may take, so that bundles reach further back
    /// [default: half of its peak, from 32MiB to 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    pub bundle_memory: Option<u64>,
    /// How long to wait for silent machines that hold the only copies, before halting
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = duration)]
    pub wait_for_machines: Duration,
    /// How long a machine may be silent before its ranks are restarted elsewhere
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = duration)]
    pub failure_timeout: Duration,
    /// How long all must be calm before ranks leave crowded or slow machines for idle ones, or `never`
    #[arg(long, value_name = "TIME", default_value = "never", value_parser = values::time_or_never)]
    pub rebalance_after: values::TimeOrNever,
    /// `off` keeps no log, receipts or checkpoints: for measuring what they cost
    #[arg(long, default_value = "on", action = ArgAction::Set,
          value_parser = PossibleValuesParser::new(["on", "off"]).map(|word| word == "on"))]
    pub protection: bool,
    /// `loggers` makes a send wait until the clock readings before it are saved. `carry` sends their receipts with it [default: carry]
    // `daemon` is like `loggers` with no logger lanes, and is only for timing those. See journal/carrying.md.
    #[arg(long, env = "REGROW_RECEIPTS",
          value_parser = PossibleValuesParser::new(["carry".into(), "loggers".into(), clap::builder::PossibleValue::new("daemon").hide(true)])
              .try_map(|word| serde_json::from_value::<Mode>(word.into())))]
    pub receipts: Option<Mode>,
    // For racing the three, which outlast the same failures. `whole` needs no arithmetic, and `whole-at-home` lets a rank that
    // crashes alone be restored without the network. Both are off, since they write more. See journal/checkpoint-copies.md.
    #[arg(long, hide = true, env = "REGROW_COPIES",
          value_parser = PossibleValuesParser::new(["whole", "whole-at-home", "coded"])
              .try_map(|word| serde_json::from_value::<Copies>(word.into())))]
    pub copies: Option<Copies>,
    /// Encrypt all that goes between machines. This is the default
    #[arg(long)]
    pub encrypt: bool,
    // Saves a copy and a pass of AES-GCM over each byte between machines. Off, since whoever is on the network's path can
    // then run code as the job's user. Turn it on only for a network that is trusted. See journal/encrypted-lanes.md.
    /// Trust the network. Whoever is on its path can read the job's data, and run code as you
    #[arg(long, conflicts_with = "encrypt")]
    pub no_encrypt: bool,
    #[command(flatten)]
    pub network: network::NetworkOptions,
    // Off by default, since the port is read without the job's key.
    /// Have each machine serve Prometheus metrics on this port, to anyone who can reach it
    #[arg(long, value_name = "PORT", value_parser = value_parser!(u16).range(1..))]
    pub metrics_port: Option<u16>,

    // Keeps the exit code 0 when a rank is restarted where such a program has run (a gain that has no figure). Nothing
    // is trusted by default, since Regrow cannot see what the program does. Name one that leaves nothing on a machine's
    // own disk, and goes by no process id or time of change. See journal/unwatched-programs.md.
    /// This program leaves no doubt, though Regrow cannot watch it or it is a monitor in the background. A name or a path; may be repeated
    #[arg(long = "trust", value_name = "PROGRAM")]
    pub trusted: Vec<String>,
    /// Add to the environment of the ranks, which is otherwise this one
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = variable)]
    pub variables: Vec<(String, String)>,
    /// The working directory of the ranks [default: this one]
    #[arg(long, value_name = "DIR")]
    pub cwd: Option<PathBuf>,
    /// Instead of PROGRAM: a file with a line such as `-n 8 ./ocean in.nml` for each program
    #[arg(long, value_name = "FILE", conflicts_with = "command")]
    pub configfile: Option<PathBuf>,
    /// The program and its arguments, after `--`. Others may follow, each after a `:`. Each may begin with its own -n, --env, --cwd and binding
    #[arg(value_name = "PROGRAM", required_unless_present = "configfile", trailing_var_arg = true)]
    pub command: Vec<String>,
}

#[derive(Clone, Debug, Args)]
pub struct MachineOptions {
    /// Lines of `host[:slots] [port=P] [rack=R] [spare]` [default: under Slurm, PBS or LSF, the allocation]
    #[arg(long, value_name = "FILE", group = "where")]
    pub hosts: Option<PathBuf>,
    /// Instead of a file: those lines, separated by commas
    #[arg(long, value_name = "LIST", group = "where")]
    pub host_list: Option<String>,
    /// Instead: M machines on this one, each with its own daemon, loopback address and store
    #[arg(long, value_name = "M", group = "where", value_parser = value_parser!(u32).range(1..=2000))]
    pub machines: Option<u32>,
    // Spares take a lost machine's ranks, so that no survivor has more to compute. In a simulated loss of a rack, the
    // most ranks on one machine were 8 with spares and 9 without, and the stall was 14.4 s and 15.7 s. The gain in a
    // real job's speed was not measured. There are none by default, since they stand idle until a failure. Have some
    // for any long run. See journal/rack-loss.md.
    /// With --machines: S more that start with no ranks. In an allocation: S of the nodes, or with `auto` as many as the rate of failures needs
    #[arg(long, value_name = "S", value_parser = values::spares)]
    pub spares: Option<Spares>,
    /// With --machines: deal them into R racks, in blocks [default: a rack each]
    #[arg(long, value_name = "R", value_parser = value_parser!(u32).range(1..))]
    pub racks: Option<u32>,
    /// Give every machine this many slots
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=1 << 16))]
    pub slots: Option<u32>,
    /// Start daemons on hosts with this program, such as `pbs_tmrsh`. It is given a host and a command, or the host in place of `{host}` [default: ssh]
    #[arg(long, value_name = "COMMAND")]
    pub launcher: Option<String>,
    // MPICH's flag, which may stand beside its `-launcher`.
    #[arg(long, value_name = "PROGRAM", hide = true)]
    pub launcher_exec: Option<String>,
    /// The network that the job uses, such as `ib0` or `10.2.0.0/16`, or several with commas, best first [default: that of the hosts' names]
    #[arg(long, value_name = "NAME|SUBNET")]
    pub interface: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spares {
    Count(u32),
    /// [`crate::launch::spares::settle`] works the number out.
    Auto,
}

impl MachineOptions {
    /// How many machines are kept free whatever the ranks need.
    pub fn spare_count(&self) -> u32 {
        if let Some(Spares::Count(count)) = self.spares { count } else { 0 }
    }

    pub fn names_machines(&self) -> bool {
        self.hosts.is_some() || self.host_list.is_some() || self.machines.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_follows_the_program_is_its_own() {
        for line in [
            "regrow run -n 4 --protection off -- ./a -n 9 --",
            "regrow run -n 4 --protection off ./a -n 9 --",
        ] {
            let Command::Run(run) = Command::parse_from(line.split(' ')) else { panic!() };
            assert_eq!((run.options.ranks, run.options.protection), (Some(4), false));
            assert_eq!(run.options.command, ["./a", "-n", "9", "--"]);
        }
    }
}
