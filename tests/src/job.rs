//! Starting a job, watching it, and checking what must hold whenever one ends.

use crate::cores::Reservation;
use crate::process::Process;
use crate::progress::Progress;
use crate::workspace::Workspace;
use crate::{Outcome, Program, Status, output_of, staged_build, succeed};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(50);
/// How long a job's processes may take to go, once it has ended.
const GRACE: Duration = Duration::from_secs(60);

pub struct Job {
    pub(crate) workspace: Workspace,
    /// `regrow run` or `regrow attach`.
    pub(crate) console: Option<Child>,
    /// The incarnation of each rank that the latest fault to hit it ended. All others are survivors.
    pub(crate) victims: BTreeMap<usize, u64>,
    /// Ranks that a fault may or may not have ended.
    pub(crate) endangered: BTreeSet<usize>,
    pub(crate) paused: Vec<Process>,
    pub(crate) nodes: Vec<Child>,
    /// Each rank's first process, and whether that is known to be the rank itself and not a script.
    first_pids: BTreeMap<usize, (u32, bool)>,
    pub(crate) ranks: usize,
    /// Whether its program is [`Program::repeated`].
    pub(crate) repeats: bool,
    /// Whether its program is a script, which starts each rank as another process.
    has_script: bool,
    /// How long the test still has to idle before it first waits for the job.
    delay: Duration,
    _cores: Reservation,
}

impl Job {
    /// `regrow run OPTIONS -- PROGRAM`, in a fresh directory.
    pub fn run(options: &str, program: &Program) -> Job {
        Job::run_from(&staged_build(), options, program)
    }

    /// The same, with the Regrow that is installed under `prefix`.
    pub fn run_from(prefix: &Path, options: &str, program: &Program) -> Job {
        let mut job = Job::new(prefix, options);
        let mut run = job.describe("run --job job", options, program);
        job.console = Some(job.workspace.spawn("console", &mut run));
        job
    }

    /// `regrow run OPTIONS -- PROGRAM < INPUT`.
    pub fn run_with_input(options: &str, program: &Program, input: &str) -> Job {
        let mut job = Job::new(&staged_build(), options);
        fs::write(job.path("stdin"), input).unwrap();
        let mut run = job.describe("run --job job", options, program);
        run.stdin(File::open(job.path("stdin")).unwrap());
        job.console = Some(job.workspace.spawn("console", &mut run));
        job
    }

    /// `... | regrow run OPTIONS -- PROGRAM`, and the other end of that pipe.
    pub fn run_with_pipe(options: &str, program: &Program) -> (Job, std::io::PipeWriter) {
        let (reader, writer) = std::io::pipe().unwrap();
        (Job::run_with_stdin(options, program, reader.into()), writer)
    }

    pub fn run_with_stdin(options: &str, program: &Program, stdin: std::process::Stdio) -> Job {
        let mut job = Job::new(&staged_build(), options);
        let mut run = job.describe("run --job job", options, program);
        job.console = Some(job.workspace.spawn("console", run.stdin(stdin)));
        job
    }

    /// `regrow init`. The test starts the nodes, and attaches.
    pub fn init(options: &str, program: &Program) -> Job {
        let mut job = Job::new(&staged_build(), options);
        succeed(&mut job.describe("init job", options, program));
        job
    }

    pub(crate) fn new(prefix: &Path, options: &str) -> Job {
        let ranks = options.split_whitespace().skip_while(|word| *word != "-n").nth(1);
        let ranks = ranks.map_or(0, |ranks| ranks.parse().expect("-n takes a number"));
        Job {
            _cores: Reservation::wait_for(ranks),
            workspace: Workspace::new(prefix),
            console: None,
            victims: BTreeMap::new(),
            endangered: BTreeSet::new(),
            paused: Vec::new(),
            nodes: Vec::new(),
            first_pids: BTreeMap::new(),
            ranks,
            repeats: false,
            has_script: false,
            delay: seconds_in("REGROW_TEST_DELAY", 0),
        }
    }

    pub(crate) fn describe(&mut self, verb: &str, options: &str, program: &Program) -> Command {
        (self.repeats, self.has_script) = (program.is_repeated(), program.is_script());
        let further = program.args.split(" : -n ").skip(1).filter_map(|rest| rest.split(' ').next());
        self.ranks += further.map(|ranks| ranks.parse::<usize>().expect("-n takes a number")).sum::<usize>();
        let lacks_verbs = crate::verbs::is_for_all_jobs() && !options.contains("--network");
        let network = if lacks_verbs { crate::over_verbs() } else { String::new() };
        let mut command = self.workspace.regrow(&format!("{verb} --store store {network} {options} --"));
        command.arg(&program.path).args(program.args.split_whitespace());
        eprintln!("{command:?}");
        command
    }

    /// `regrow node JOB --name NAME OPTIONS`.
    pub fn start_node(&mut self, name: &str, options: &str) -> &mut Job {
        let mut node = self.workspace.regrow(&format!("node job --name {name} {options}"));
        crate::user::as_owner_of(&self.workspace.directory, &mut node);
        self.nodes.push(self.workspace.spawn(name, &mut node));
        self
    }

    /// Starts the machines that `--machines` and `--spares` named.
    pub fn start_nodes(&mut self, count: usize) -> &mut Job {
        (0..count).fold(self, |job, number| job.start_node(&format!("m{number}"), ""))
    }

    /// `regrow attach JOB`. From here on, the job's output is what this prints.
    pub fn attach(&mut self) -> &mut Job {
        assert!(self.console.is_none(), "a console is attached already");
        self.console = Some(self.workspace.spawn("console", &mut self.workspace.regrow("attach job")));
        self
    }

    /// The same from a copy of the job's directory, as where there is no shared file system.
    pub fn attach_to_copy(&mut self) -> &mut Job {
        succeed(Command::new("cp").arg("-a").args([self.path("job"), self.path("copy")]));
        self.console = Some(self.workspace.spawn("console", &mut self.workspace.regrow("attach copy")));
        self
    }

    /// A second console, on a copy of what it needs of the job's directory. It prints to `rival.out` and `rival.err`.
    pub fn start_rival_console(&self) -> Child {
        std::fs::create_dir(self.path("rival")).unwrap();
        succeed(self.workspace.command("cp").args(["-a", "job/job.json", "job/key", "rival"]));
        self.workspace.spawn("rival", &mut self.workspace.regrow("attach rival"))
    }

    /// The stdout of a `regrow` command. The job's directory is called `job`.
    pub fn regrow(&self, args: &str) -> String {
        succeed(&mut self.workspace.regrow(args))
    }

    pub fn stdout(&self) -> String {
        self.workspace.read("console.out")
    }

    pub fn stderr(&self) -> String {
        self.workspace.read("console.err")
    }

    /// Waits for a status in which every rank runs.
    pub fn status(&mut self) -> Status {
        self.wait_until("every rank to run", |_| true)
    }

    /// Waits for a status in which every rank runs and `condition` holds.
    pub fn wait_until(&mut self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        self.wait(what, |job| job.look().filter(|status| job.all_run(status) && condition(status)))
    }

    /// Waits until every rank has at least this many durable checkpoints.
    pub fn wait_for_checkpoints(&mut self, count: u64) -> &mut Job {
        let enough = |status: &Status| status.ranks.iter().all(|rank| rank.checkpoints >= count);
        self.wait_until(&format!("{count} checkpoints of every rank"), enough);
        self
    }

    pub fn wait_for_line(&mut self, start: &str) -> &mut Job {
        let printed = |job: &mut Job| job.stdout().lines().any(|line| line.starts_with(start)).then_some(());
        self.wait(&format!("the line `{start}`"), printed);
        self
    }

    /// Waits until the job has printed what it had never computed before this call.
    pub fn wait_for_progress(&mut self) -> &mut Job {
        let count = |job: &Job| {
            job.stdout()
                .lines()
                .filter(|line| line.starts_with("round ") || line.starts_with("step "))
                .count()
        };
        let before = count(self);
        self.wait("the job to make progress", |job| (count(job) >= before + 3).then_some(()));
        self
    }

    /// Makes the file that the program is waiting for.
    pub fn tell(&mut self, word: &str) -> &mut Job {
        std::fs::write(self.workspace.directory.join(word), "").unwrap();
        self
    }

    /// Waits for any status in which `condition` holds, whether or not every rank runs.
    pub fn wait_to_see(&mut self, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        self.wait(what, |job| job.look().filter(&condition))
    }

    /// Waits until every rank that a fault has ended runs again.
    pub fn wait_for_recovery(&mut self) -> Status {
        let victims = self.victims.clone();
        let back =
            |status: &Status| victims.iter().all(|(&rank, &ended)| status.ranks[rank].incarnation > ended);
        self.wait_until("the recovery", back)
    }

    /// Waits for the job to succeed, and checks that the faults, and nothing else, restarted ranks.
    pub fn finish(self) -> Outcome {
        let (victims, endangered) = (self.victims.clone(), self.endangered.clone());
        let outcome = self.finish_with(0);
        assert_eq!(outcome.status.state, "finished");
        for rank in &outcome.status.ranks {
            let (number, incarnation) = (rank.rank, rank.incarnation);
            match victims.get(&number) {
                Some(&ended) => {
                    assert!(incarnation > ended, "the fault came too late to restart rank {number}")
                }
                None if endangered.contains(&number) => {}
                None => assert_eq!(incarnation, 0, "rank {number} was restarted, though it had survived"),
            }
        }
        outcome
    }

    /// Like `finish`, but a job that fails panics with what the console said, which an expected failure can then name.
    pub fn finish_or_report(mut self) -> Outcome {
        let exit = self.wait_for_end(|job| job.console.as_mut()?.try_wait().unwrap());
        assert!(exit.success(), "{}", self.workspace.read("console.err"));
        self.finish()
    }

    /// Waits for the program to succeed, and for the job to end with 1 because of a doubt that has these words.
    pub fn finish_with_doubt(self, words: &str) -> Outcome {
        let outcome = self.finish_with(1);
        let listed = outcome.stderr.rsplit_once("its answer may be wrong:").map_or("", |(_, listed)| listed);
        assert!(listed.contains(words), "no doubt says \"{words}\": {}", outcome.stderr);
        assert!(outcome.status.doubts.iter().any(|doubt| doubt.text.contains(words)));
        outcome
    }

    /// Waits for the job to end with `code`, leaving nothing running.
    pub fn finish_with(mut self, code: i32) -> Outcome {
        self.delay = Duration::ZERO;
        let exit = self.wait_for_end(|job| {
            job.look();
            job.console.as_mut().expect("a console is attached").try_wait().unwrap()
        });
        assert_eq!(exit.code(), Some(code), "the job ended with {exit}");
        self.assert_nothing_left_running();
        for node in &mut self.nodes {
            node.wait().unwrap();
        }
        self.look();
        let outcome = Outcome::of(self.workspace);
        assert_eq!(outcome.status.ranks.len(), self.ranks);
        outcome
    }

    fn wait_for_end(&mut self, mut exit: impl FnMut(&mut Job) -> Option<ExitStatus>) -> ExitStatus {
        let mut progress = Progress::of(self.path("console.out"));
        self.wait_by_steps("the job to end", |job| exit(job).ok_or_else(|| progress.percent().into()))
    }

    /// For what takes much work. An attempt in vain says how far that has come, and each new height is an event to wait for.
    /// There must be few of those, so that a livelock gains no time.
    pub(crate) fn wait_by_steps<T>(
        &mut self,
        what: &str,
        mut attempt: impl FnMut(&mut Job) -> Result<T, u64>,
    ) -> T {
        let mut highest = 0;
        loop {
            let is_news = |outcome: &Result<T, u64>| !matches!(outcome, Err(height) if *height <= highest);
            match self.wait(what, |job| Some(attempt(job)).filter(is_news)) {
                Ok(found) => return found,
                Err(height) => highest = height,
            }
        }
    }

    pub(crate) fn assert_nothing_left_running(&self) {
        let deadline = Instant::now() + GRACE;
        while let [process, ..] = self.workspace.processes()[..] {
            let name = process.read("cmdline").replace('\0', " ");
            assert!(Instant::now() < deadline, "process {} outlived the job: {name}", process.pid);
            std::thread::sleep(POLL);
        }
    }

    /// For a job that mostly waits.
    pub fn give_cores_back(&mut self) {
        self._cores = Reservation::wait_for(0);
    }

    pub fn has_ended(&mut self) -> bool {
        self.console.as_mut().is_some_and(|console| console.try_wait().unwrap().is_some())
    }

    pub fn wait<T>(&mut self, what: &str, mut attempt: impl FnMut(&mut Job) -> Option<T>) -> T {
        if self.console.is_some() {
            std::thread::sleep(std::mem::take(&mut self.delay));
        }
        let began = Instant::now();
        loop {
            let ended = self.has_ended();
            if let Some(found) = attempt(self) {
                if began.elapsed() > patience() / 10 {
                    eprintln!("waited {} s for {what}", began.elapsed().as_secs());
                }
                return found;
            }
            assert!(!ended, "the job ended while the test was waiting for {what}");
            if began.elapsed() > patience() {
                let status = output_of(&mut self.workspace.regrow("status job"));
                self.workspace.processes().iter().for_each(|process| eprintln!("{}", process.describe()));
                panic!("gave up waiting for {what}\n{}", String::from_utf8_lossy(&status.stdout));
            }
            std::thread::sleep(POLL);
        }
    }

    /// Whether `condition` comes to hold within this many seconds, for what need never happen.
    pub fn comes_within(&mut self, seconds: u64, mut condition: impl FnMut(&mut Job) -> bool) -> bool {
        let deadline = Instant::now() + Duration::from_secs(seconds);
        while !condition(self) {
            if Instant::now() > deadline {
                return false;
            }
            std::thread::sleep(POLL);
        }
        true
    }

    /// The same, for what must happen. The time for which the job's most starved process has waited for a core does not count.
    pub fn comes_promptly(&mut self, seconds: u64, mut condition: impl FnMut(&mut Job) -> bool) -> bool {
        let before = self.workspace.processes().into_iter().map(|it| (it, it.starved_time()));
        let (before, began) = (BTreeMap::from_iter(before), Instant::now());
        let starved =
            |it: Process| it.starved_time().saturating_sub(before.get(&it).copied().unwrap_or_default());
        let mut allowance = Duration::ZERO;
        while !self.comes_within(1, &mut condition) {
            allowance = self.workspace.processes().into_iter().map(starved).fold(allowance, Duration::max);
            if began.elapsed() > Duration::from_secs(seconds) + allowance.min(patience()) {
                return false;
            }
        }
        true
    }

    /// One `regrow status`, which may fail while the job starts. Every look checks survivors' pids.
    pub(crate) fn look(&mut self) -> Option<Status> {
        let output = output_of(&mut self.workspace.regrow("status job --json"));
        let status: Status =
            output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())?;
        for rank in status.ranks.iter().filter(|rank| rank.incarnation == 0) {
            let Some(pid) = rank.pid else { continue };
            let (first, is_settled) = self.first_pids.entry(rank.rank).or_insert((pid, false));
            // Until `MPI_Init`, the process that is shown may be a script that is about to start the rank.
            // The ancestry of one that has exited cannot be traced, so it is trusted only where there is a script.
            let is_child = || descends_from(pid, *first) || self.has_script && Process::find(pid).is_none();
            if !*is_settled && pid != *first && is_child() {
                (*first, *is_settled) = (pid, true);
            }
            *is_settled |= rank.deliveries + rank.payload_bytes + rank.checkpoints > 0;
            assert_eq!(pid, *first, "rank {} has a new process, but no new incarnation", rank.rank);
        }
        let daemons = status.machines.iter().filter_map(|machine| machine.pid).collect::<Vec<_>>();
        for process in status.ranks.iter().filter_map(|rank| Process::find(rank.pid?)) {
            // A pid in an old status may have passed to a stranger, whom the test must not kill.
            if process.parent().is_some_and(|parent| daemons.contains(&parent)) {
                self.workspace.adopt(process);
            }
        }
        Some(status)
    }

    /// Whether every rank has a process that has got as far as loading an MPI library, and it is Regrow's.
    fn all_run(&self, status: &Status) -> bool {
        let regrow = self.workspace.build.join("lib/libmpi.so.12");
        let regrow = regrow.to_str().unwrap();
        let runs = |rank: &crate::Rank| {
            let Some(process) = rank.pid.and_then(Process::find) else { return false };
            let maps = process.read("maps");
            // A program that was built for Open MPI has that library behind Regrow's.
            let asks_for_regrows = || {
                let program = std::fs::read(format!("/proc/{}/exe", process.pid)).unwrap_or_default();
                rank.incarnation == 0 && String::from_utf8_lossy(&program).contains("libmpi.so.12")
            };
            let is_excused = maps.contains("/libmpi.so.40.") && !asks_for_regrows();
            let is_other =
                |line: &&str| !(line.contains(regrow) || is_excused && line.contains("/libmpi.so.40."));
            let foreign = maps.lines().filter(|line| line.contains("/libmpi")).find(is_other);
            assert_eq!(foreign, None, "rank {} has loaded another MPI", rank.rank);
            // A fault that is aimed at it would find it gone.
            let is_leaving = status.moving.iter().any(|it| it.rank == rank.rank) && !process.is_stopped();
            // A restored rank may hold its code in memory that has no file's name.
            !is_leaving && (rank.incarnation > 0 || maps.contains(regrow))
        };
        status.state == "running" && status.ranks.len() == self.ranks && status.ranks.iter().all(runs)
    }
}

fn descends_from(pid: u32, script: u32) -> bool {
    let parent = |&pid: &u32| Process::find(pid)?.parent();
    std::iter::successors(Some(pid), parent).any(|ancestor| ancestor == script)
}

/// How long any one wait may take: ample for a busy two-core machine. Lower it when chasing a hang.
pub(crate) fn patience() -> Duration {
    seconds_in("REGROW_TEST_PATIENCE", 600)
}

fn seconds_in(variable: &str, default: u64) -> Duration {
    let seconds = std::env::var(variable).map(|text| text.parse().expect("a number of seconds"));
    Duration::from_secs(seconds.unwrap_or(default))
}
