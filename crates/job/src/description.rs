//! What a job is. `regrow init` writes it once, and each `regrow resume` writes another for its leg.

use crate::binding::Binding;
use crate::tuning::{FIRST_INTERVAL, FIRST_LOG_BUDGET};
use crate::{InputCheck, Resumed};
use regrow_control::{Config, Founder, Order};
use regrow_protocol::carry::Mode;
use regrow_protocol::roster::Machine;
use regrow_protocol::{Copies, FirstPlacement, MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// The format of `job.json`, and with it of the whole job directory.
pub const FORMAT: u32 = 7;

pub const MOST_RANKS: u32 = 1 << 20;
/// A daemon maps the logs of all its ranks, and must have addresses for them.
pub const MOST_LOG_MEMORY: u64 = 1 << 40;
/// Longer is as good as never, and would overflow the clocks that it is added to.
pub const LONGEST_TIME: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// Always [`FORMAT`].
    pub format: u32,
    /// Random. It tells jobs apart, and is no secret.
    pub id: u64,
    pub created: SystemTime,

    /// In the order of their ranks. A program's index is its `MPI_APPNUM`.
    pub programs: Vec<Program>,
    /// The directory of Regrow's library when the job was made. With protection, ranks load the copy that was kept of it.
    pub regrow_lib: PathBuf,
    /// The environment of a rank, before its program and the daemon add their variables. It is the same
    /// on every machine, so that a rank replays there as it first ran.
    pub environment: BTreeMap<String, String>,

    pub ranks: u32,
    /// How the first leg dealt the ranks. Later legs keep it, whatever their machines.
    #[serde(default)]
    pub first_placement: FirstPlacement,
    pub k: u32,
    /// The machines that found the job, in the order in which they are dealt ranks.
    pub hosts: Vec<Founder>,
    #[serde(default)]
    pub order: Order,
    #[serde(default)]
    pub site: Site,
    /// Whether `regrow run` or `regrow resume` starts them. It does so once, so any other daemon has come too late to found the job.
    #[serde(default)]
    pub has_launcher: bool,
    /// Absolute. See [`Description::store_of`].
    pub store: PathBuf,
    /// Whether Regrow chose it, for this leg alone, and so may delete it.
    pub has_own_store: bool,

    /// `None` if the daemons are to choose. See [`crate::tuning`].
    pub checkpoint_every: Option<Duration>,
    /// What the user has said of the time between losses, for that choice.
    #[serde(default)]
    pub expect_loss_every: Option<Duration>,
    /// Whether vaults write every copy to their stores, even if their memory has room.
    #[serde(default)]
    pub stores_all_copies: bool,
    pub archive_every: Option<Duration>,
    pub keep_archives: u32,
    /// How long the job must have been calm before ranks and copies move by themselves. `None` for never.
    #[serde(default)]
    pub rebalance_after: Option<Duration>,
    pub on_event: Option<EventHook>,
    /// Whether the console restarts a rank early in the run.
    pub rehearses: bool,
    /// How long after the start the console replays some ranks beside the job.
    #[serde(default)]
    pub check_replay_after: Option<Duration>,
    /// The most bytes of sender log that one rank keeps in memory. `None` likewise.
    pub log_memory: Option<u64>,
    /// The most bytes of sender log that one rank spills to its machine's store.
    pub log_spill: u64,
    /// How long to wait for silent machines that hold the only copies, before halting.
    pub wait_for_machines: Duration,
    /// How long a machine may be silent before it is declared lost.
    pub failure_timeout: Duration,
    /// False for no log, receipts or checkpoints.
    pub protection: bool,
    #[serde(default)]
    pub receipts: Mode,
    #[serde(default)]
    pub copies: Copies,
    /// Whether connections are encrypted. They are always authenticated.
    pub encrypt: bool,
    #[serde(default)]
    pub network: Network,
    /// Names or absolute paths of programs that leave no doubt, though they cannot be watched.
    #[serde(default)]
    pub trusted: Vec<String>,
    /// `None` in the first leg.
    pub resumed: Option<Resumed>,
    /// Where each daemon serves its metrics, on its own address.
    #[serde(default)]
    pub metrics_port: Option<u16>,
    /// Where the job directory was as this leg began, without symbolic links.
    #[serde(default)]
    pub home: Option<PathBuf>,
    #[serde(default)]
    pub input: InputCheck,
    #[serde(default)]
    pub omits_bundles: bool,
    /// By how much a sender log's peak may rise for the sake of bundles. `None` if the daemons are to choose.
    #[serde(default)]
    pub bundle_memory: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// Absolute.
    pub path: PathBuf,
    /// The arguments after the program's name.
    pub args: Vec<String>,
    pub ranks: u32,
    pub cwd: PathBuf,
    /// What it has beyond [`Description::environment`], or in place of that.
    pub variables: BTreeMap<String, String>,
    pub binding: Option<Binding>,
}

/// What lanes between machines go over. All else goes over TCP.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Network {
    #[default]
    Tcp,
    /// With any adapter or port that the user has named.
    Verbs { adapter: Option<String> },
}

/// How the job's machines are reached, and how it gets more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// The words of the program that runs a command on a host, if that is not ssh.
    pub launcher: Option<Vec<String>>,
    /// The interfaces or subnets in which machines have their addresses, as `--interface` takes them.
    pub interface: Option<String>,
    /// Whether Slurm is asked for further nodes as the spares are used up.
    pub borrows_nodes: bool,
}

/// A shell command that the console runs for each event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventHook {
    pub command: String,
    pub cwd: PathBuf,
}

impl Description {
    /// Whether a rank that fails leaves one.
    pub fn writes_bundles(&self) -> bool {
        self.protection && !self.omits_bundles
    }

    /// The blocks of ranks that each of `hosts` starts with.
    pub fn dealt(&self) -> Vec<Vec<Range<Rank>>> {
        self.order.deal(self.ranks, &self.hosts)
    }

    /// How many ranks each of `hosts` starts with.
    pub fn ranks_dealt(&self) -> Vec<usize> {
        self.dealt().iter().map(|blocks| blocks.iter().map(Range::len).sum()).collect()
    }

    /// The place among `hosts` of the one that `rank` starts on.
    pub fn place_of(&self, rank: Rank) -> usize {
        let has_it = |blocks: &Vec<Range<Rank>>| blocks.iter().any(|block| block.contains(&rank));
        self.dealt().iter().position(has_it).expect("every rank is dealt")
    }

    /// Each program with its ranks.
    pub fn program_ranks(&self) -> impl Iterator<Item = (&Program, Range<Rank>)> {
        self.programs.iter().scan(0, |next, program| {
            let first = std::mem::replace(next, *next + program.ranks);
            Some((program, first..*next))
        })
    }

    /// The index of the program that `rank` runs.
    pub fn appnum(&self, rank: Rank) -> usize {
        self.program_ranks().position(|(_, ranks)| ranks.contains(&rank)).expect("every rank has a program")
    }

    pub fn program_of(&self, rank: Rank) -> &Program {
        &self.programs[self.appnum(rank)]
    }

    /// Leaves out programs that load just as an earlier one does. A job may list one for each rank.
    pub fn distinct_programs(&self) -> impl Iterator<Item = &Program> {
        let mut seen = HashSet::new();
        self.programs.iter().filter(move |it| {
            let for_loader = Vec::from_iter(it.variables.iter().filter(|(name, _)| name.starts_with("LD_")));
            seen.insert((&it.path, &it.cwd, for_loader))
        })
    }

    pub fn working_directories(&self) -> BTreeSet<&Path> {
        self.programs.iter().map(|program| &*program.cwd).collect()
    }

    pub fn environment_of<'a>(&'a self, program: &'a Program) -> BTreeMap<&'a str, &'a str> {
        self.environment.iter().chain(&program.variables).map(|(name, value)| (&**name, &**value)).collect()
    }

    /// What the program's environment names for temporary files, each with the mark which shows that a rank has had it.
    pub fn temporary_directories<'a>(
        &'a self,
        program: &'a Program,
    ) -> impl Iterator<Item = (&'a std::path::Path, PathBuf)> {
        self.environment_of(program).into_iter().filter_map(|(name, path)| {
            let is_temporary = name.ends_with("TMPDIR") || matches!(name, "TMP" | "TEMP");
            let home = self.home.as_ref().filter(|_| is_temporary && path.starts_with('/'))?;
            let digest = xxhash_rust::xxh3::xxh3_64(path.as_bytes());
            Some((path.as_ref(), home.join(format!("temporary/{digest:016x}"))))
        })
    }

    /// The first field that no command could have written.
    pub(crate) fn impossible_field(&self) -> Option<&'static str> {
        let is_time = |time: Duration| !time.is_zero() && time <= LONGEST_TIME;
        let (names, addresses): (HashSet<_>, HashSet<_>) =
            self.hosts.iter().map(|host| (&host.name, host.address)).unzip();
        let are_distinct = names.len() == self.hosts.len() && addresses.len() == self.hosts.len();
        let archives = self.resumed.as_ref().map(|resumed| (resumed.archives.len(), resumed.past.kept.len()));
        let fields = [
            ("ranks", (1..=MOST_RANKS).contains(&self.ranks) && self.first_placement.fits(self.ranks)),
            (
                "programs",
                self.programs.iter().map(|it| u64::from(it.ranks)).sum::<u64>() == u64::from(self.ranks),
            ),
            ("hosts", !names.is_empty() && are_distinct && names.iter().all(|name| is_machine_name(name))),
            ("k", (1..=self.hosts.len().div_ceil(2)).contains(&(self.k as usize))),
            ("store", self.store.is_absolute()),
            ("checkpoint_every", self.checkpoint_every.is_none_or(is_time)),
            ("expect_loss_every", self.expect_loss_every.is_none_or(is_time)),
            ("archive_every", self.archive_every.is_none_or(is_time)),
            ("rebalance_after", self.rebalance_after.is_none_or(is_time)),
            ("check_replay_after", self.check_replay_after.is_none_or(is_time)),
            ("keep_archives", self.keep_archives >= regrow_control::LEAST_ARCHIVES_KEPT),
            ("log_memory", self.log_memory.is_none_or(|bytes| (1 << 20..=MOST_LOG_MEMORY).contains(&bytes))),
            ("log_spill", self.log_spill <= 1 << 52),
            ("wait_for_machines", is_time(self.wait_for_machines)),
            ("failure_timeout", is_time(self.failure_timeout)),
            ("resumed", archives.is_none_or(|(named, kept)| named > 0 && named == kept)),
        ];
        fields.into_iter().find(|(_, is_possible)| !is_possible).map(|(name, _)| name)
    }

    /// Whether ranks may hand receipts to other machines before those are saved.
    pub fn carries(&self) -> bool {
        self.protection && self.receipts != Mode::Daemon
    }

    pub fn first_interval(&self) -> Duration {
        self.checkpoint_every.unwrap_or(FIRST_INTERVAL)
    }

    pub fn first_log_budget(&self) -> u64 {
        self.log_memory.unwrap_or(FIRST_LOG_BUDGET)
    }

    pub fn host(&self, name: &str) -> Option<&Founder> {
        self.hosts.iter().find(|host| host.name == name)
    }

    /// The directory that belongs to the machine `name` alone, under `store` or else the job's store.
    ///
    /// A daemon empties it on starting, so two jobs that run at once need different stores.
    pub fn store_of(&self, name: &str, store: Option<&Path>) -> PathBuf {
        store.unwrap_or(&self.store).join(name)
    }

    /// What the daemon `id` needs in order to take part. `first_life` comes from [`crate::JobDir::claim`].
    pub fn config(&self, id: MachineId, machine: Machine, first_life: bool) -> Config {
        Config {
            first_life,
            protected: self.protection,
            carries: self.carries(),
            copies: self.copies,
            keep_archives: self.keep_archives,
            rebalance_after: self.rebalance_after,
            wait_for_machines: self.wait_for_machines,
            failure_timeout: self.failure_timeout,
            order: self.order.clone(),
            past: self.resumed.as_ref().map(|resumed| resumed.past.clone()),
            ..Config::new(id, machine, self.ranks, self.k as usize, self.hosts.clone())
        }
    }
}

/// Whether `name` can name a machine. Names become file names and arguments to `ssh`.
pub fn is_machine_name(name: &str) -> bool {
    (1..=200).contains(&name.len())
        && !name.starts_with(['.', '-'])
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_:".contains(&byte))
}
