//! Runs a batch twice, without Regrow and under its faults, and compares the two.

use super::batch::{Batch, Line};
use super::faults::{Blow, Striker};
use super::model::Expected;
use super::{Class, Tally};
use crate::process::Process;
use crate::workspace::Workspace;
use crate::{Program, Status, output_of, staged_build};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

/// The interpreter marks a call that was refused, and that it made in another way.
pub const REFUSED: &str = " (refused)";
/// Times before this were set by a program.
const LATEST_STAMP: i64 = 1_000_000;

/// How often a job's progress is looked at within the time for which it may stand still.
const LOOKS: u32 = 12;

/// The two trees lie deep, so that one path that has gone astray does not lead out of the workspace.
const OURS: &str = "_/_/_/_/_/_/_/_/out";
const REFERENCE: &str = "_/_/_/_/_/_/_/_/ref";

/// The file that says what a job which did not end was doing.
const HANG: &str = "hang.txt";

/// What each line returned.
pub type Results = BTreeMap<usize, String>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// The job ended with code 0, and a result or a file differs.
    WrongAnswer,
    /// A halt that the batch's class does not allow, or that does not name a file.
    Halt,
    /// Another exit code, or no end at all.
    Breakdown,
    /// The model or the interpreter is wrong, and Regrow is not to blame.
    BadTest,
}

pub struct Failure {
    pub flaw: Flaw,
    /// What is wrong with the job as a whole.
    pub summary: String,
    /// The programs that are to blame, as far as is known, with what is wrong in each.
    pub programs: BTreeMap<usize, Vec<String>>,
    pub expected: Results,
    pub actual: Results,
    pub blows: Vec<Blow>,
    /// Where the script, both trees and the job's logs are.
    pub kept: Option<PathBuf>,
}

pub enum Verdict {
    Right,
    /// With the report, from which all that is particular to this job has been taken.
    Halted(String),
    Failed(Box<Failure>),
}

pub fn run(batch: &Batch, keeps_evidence: bool, tally: &mut Tally) -> Verdict {
    let tmpfs = Some(PathBuf::from("/dev/shm")).filter(|tmpfs| batch.is_on_tmpfs && tmpfs.is_dir());
    let parent = tmpfs.unwrap_or_else(std::env::temp_dir);
    let workspace = Workspace::within(&parent, &staged_build());
    let mut trial = Trial { batch, script: batch.script(), workspace, blows: Vec::new() };
    let mut verdict = trial.judge(tally);
    if let (Verdict::Failed(failure), true) = (&mut verdict, keeps_evidence) {
        let kept = tempfile::Builder::new().prefix("regrow-files-").tempdir_in(parent).unwrap().keep();
        for name in
            ["script", REFERENCE, OURS, "reference.out", "console.out", "console.err", "job/logs", HANG]
        {
            let _ = fs::rename(
                trial.workspace.directory.join(name),
                kept.join(Path::new(name).file_name().unwrap()),
            );
        }
        failure.kept = Some(kept);
    }
    verdict
}

struct Trial<'a> {
    batch: &'a Batch,
    script: Vec<(&'a Line, Expected)>,
    workspace: Workspace,
    blows: Vec<Blow>,
}

impl Trial<'_> {
    fn judge(&mut self, tally: &mut Tally) -> Verdict {
        self.prepare();
        if let Err(summary) = self.run_reference() {
            return self.failed(Flaw::BadTest, summary, BTreeMap::new());
        }
        let expected = self.results("reference.out");
        let surprises = self.blame(|line, expectation| {
            let has_failed = expected.get(&line.number)?.contains("= -1 ");
            let surprise = if has_failed { Expected::Success } else { Expected::Failure };
            (expectation == surprise).then(|| format!("the model did not foresee line {}", line.number))
        });
        if !surprises.is_empty() {
            return self.failed(Flaw::BadTest, "the model is wrong".into(), surprises);
        }

        let end = self.run_job(tally);
        let stderr = self.workspace.read("console.err");
        match end {
            Ok(0) => {}
            Ok(70) => return self.judge_halt(&stderr),
            _ => {
                let lines: Vec<_> = stderr.lines().collect();
                let what = end.map_or_else(|hang| hang, |code| format!("the job ended with code {code}"));
                let summary = format!("{what}\n{}", lines[lines.len().saturating_sub(12)..].join("\n"));
                return self.failed(Flaw::Breakdown, summary, BTreeMap::new());
            }
        }
        *tally.entry("calls compared".into()).or_default() += expected.len();
        let actual = self.results("console.out");
        let mut programs = self.blame(|line, _| {
            let (ours, theirs) = (actual.get(&line.number), expected.get(&line.number));
            let differs = ours.map(|result| result.replace(REFUSED, "")).as_ref() != theirs;
            differs.then(|| {
                format!("line {} returned something else: {}", line.number, line.text.replace('\t', " "))
            })
        });
        let mut summary = "the job ended with code 0".to_owned();
        if actual.values().any(|result| result.contains(REFUSED)) && !stderr.contains("openat2") {
            summary += ", and refused openat2 without a warning";
        }
        let [ours, theirs] = [OURS, REFERENCE].map(|top| describe_tree(&self.workspace.directory.join(top)));
        for path in ours.keys().chain(theirs.keys().filter(|path| !ours.contains_key(*path))) {
            let [ours, theirs] =
                [&ours, &theirs].map(|tree| tree.get(path).map_or("missing", String::as_str));
            if ours != theirs {
                let difference = format!("{path} is {ours}\n    and should be {theirs}");
                match program_in(&format!("/out/{path}")) {
                    Some(program) => programs.entry(program).or_default().push(difference),
                    None => write!(summary, ", and\n  {difference}").unwrap(),
                }
            }
        }
        match programs.is_empty() && !summary.contains(", and") {
            true => Verdict::Right,
            false => self.failed(Flaw::WrongAnswer, summary, programs),
        }
    }

    /// An honest halt follows a fault, and names the file that is the cause, or is for a rank that died with its child.
    fn judge_halt(&self, stderr: &str) -> Verdict {
        let report = stderr.lines().find(|line| line.contains("halted")).unwrap_or(stderr);
        let is_for_file = self.batch.class != Class::Ordered && report.contains("/out/");
        let is_for_own_child =
            report.contains("while a child process was running") && self.was_killed_with_child(report);
        if !self.blows.is_empty() && (is_for_file || is_for_own_child) {
            let reason = report.split_once("cannot go on: ").map_or(report, |parts| parts.1);
            let words = reason.split(' ').filter(|word| !word.starts_with("(deleted)"));
            let is_particular = |word: &str| word.contains(|it: char| it == '/' || it.is_ascii_digit());
            let words: Vec<_> = words.map(|word| if is_particular(word) { "_" } else { word }).collect();
            return Verdict::Halted(words.join(" "));
        }
        let programs = program_in(report).map(|program| (program, Vec::new()));
        self.failed(Flaw::Halt, report.into(), programs.into_iter().collect())
    }

    /// Whether the rank that halted was killed, and could by then have come to a line that starts a child.
    /// The child itself need not have been alive, since the receipt of its end may have died with the rank.
    fn was_killed_with_child(&self, report: &str) -> bool {
        let named = report.split_once("rank ").and_then(|parts| parts.1.split(' ').next()?.parse().ok());
        let mut victims = self.blows.iter().flat_map(|blow| &blow.victims);
        victims.any(|&(rank, unbegun)| {
            let begun = self.script.iter().map(|entry| entry.0);
            let mut begun =
                begun.filter(|line| line.rank == rank && unbegun.is_none_or(|it| line.number < it));
            named == Some(rank) && begun.any(|line| line.text.starts_with("child"))
        })
    }

    fn failed(&self, flaw: Flaw, summary: String, programs: BTreeMap<usize, Vec<String>>) -> Verdict {
        let (expected, actual) = (self.results("reference.out"), self.results("console.out"));
        let blows = self.blows.clone();
        Verdict::Failed(Box::new(Failure { flaw, summary, programs, expected, actual, blows, kept: None }))
    }

    /// The first complaint about each program's lines.
    fn blame(&self, complaint: impl Fn(&Line, Expected) -> Option<String>) -> BTreeMap<usize, Vec<String>> {
        let complaints = self.script.iter().rev();
        complaints
            .filter_map(|(line, expected)| Some((line.program()?, vec![complaint(line, *expected)?])))
            .collect()
    }

    fn results(&self, file: &str) -> Results {
        let result = |line: &str| {
            let (number, rest) = line.split_once(' ')?;
            Some((number.parse().ok()?, format!(" {rest}")))
        };
        self.workspace.read(file).lines().filter_map(result).collect()
    }

    fn prepare(&self) {
        let (mut text, mut directories) = (String::new(), BTreeSet::from(["order".to_owned()]));
        for (line, expected) in &self.script {
            let must_succeed = u8::from(*expected == Expected::Success);
            let program = line.program().map_or(-1, |program| program as i64);
            writeln!(text, "{}\t{}\t{program}\t{must_succeed}\t{}", line.number, line.rank, line.text)
                .unwrap();
            directories.extend(line.program().map(|program| format!("p{program}")));
        }
        fs::write(self.workspace.directory.join("script"), text).unwrap();
        for (top, name) in directories.iter().flat_map(|name| [(REFERENCE, name), (OURS, name)]) {
            fs::create_dir_all(self.workspace.directory.join(top).join(name)).unwrap();
        }
    }

    fn run_reference(&self) -> Result<(), String> {
        let mut command = self.workspace.command(interpreter());
        command.args(["script", REFERENCE, &self.batch.ranks.to_string()]);
        let exit = self.workspace.spawn("reference", &mut command).wait().unwrap();
        let complaint =
            || format!("the reference ended with {exit}: {}", self.workspace.read("reference.err"));
        exit.success().then_some(()).ok_or_else(complaint)
    }

    fn run_job(&mut self, tally: &mut Tally) -> Result<i32, String> {
        let mut striker = Striker::new(&self.workspace, self.batch);
        let mut command =
            self.workspace.regrow(&format!("run --job job --store store {} --", self.batch.options()));
        let mut console = self.workspace.spawn("console", command.arg(interpreter()).args(["script", OURS]));
        let (mut latest, mut furthest) = (Instant::now(), vec![0; self.batch.ranks]);
        let (patience, mut looked) = (crate::job::patience(), latest);
        let end = loop {
            if let Some(exit) = console.try_wait().unwrap() {
                break exit.code().ok_or_else(|| format!("the console ended with {exit}"));
            } else if striker.poll() {
                latest = Instant::now();
            } else if latest.elapsed() <= patience && latest.max(looked).elapsed() > patience / LOOKS {
                // What is seen now may have happened just after the last look, so no more than that is credited.
                let before = std::mem::replace(&mut looked, Instant::now());
                if self.has_got_further(&mut furthest) {
                    latest = latest.max(before);
                }
            } else if latest.elapsed() > patience {
                let status = output_of(&mut self.workspace.regrow("status job")).stdout;
                self.record_hang();
                console.kill().and_then(|()| console.wait()).unwrap();
                break Err(format!("the job did not end\n{}", String::from_utf8_lossy(&status)));
            } else {
                std::thread::sleep(Duration::from_millis(20));
            }
        };
        let has_finished = striker.has_finished();
        striker.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        self.blows = striker.blows;
        if end == Ok(0) && !has_finished { Err("the job ended before its last fault".into()) } else { end }
    }

    /// Whether a rank is at a later line than it has ever been seen at. Lines are finite, so a job that never ends fails this.
    fn has_got_further(&self, furthest: &mut [usize]) -> bool {
        let status = output_of(&mut self.workspace.regrow("status job --json")).stdout;
        let Ok(Status { ranks, .. }) = serde_json::from_slice(&status) else { return false };
        let line = |pid| Process::find(pid)?.read("comm").trim().strip_prefix("line ")?.parse().ok();
        let before = furthest.to_vec();
        for (rank, furthest) in ranks.iter().zip(&mut *furthest) {
            *furthest = rank.pid.and_then(line).unwrap_or(0).max(*furthest);
        }
        before != furthest
    }

    /// The status is taken twice, which tells a job that is slow from one that stands still.
    fn record_hang(&self) {
        let mut text = String::new();
        let mut add = |command: &mut Command| {
            let printed = command.output().map(|output| [output.stdout, output.stderr].concat());
            let printed = printed.unwrap_or_else(|error| error.to_string().into());
            writeln!(text, "$ {command:?}\n{}", String::from_utf8_lossy(&printed)).unwrap();
        };
        let status = output_of(&mut self.workspace.regrow("status job --json")).stdout;
        let ranks = serde_json::from_slice(&status).map_or(Vec::new(), |status: Status| status.ranks);
        // A restored rank may have lost the mark by which the workspace knows its processes.
        let mut processes = BTreeSet::from_iter(self.workspace.processes());
        processes.extend(ranks.iter().filter_map(|rank| Process::find(rank.pid?)));
        add(&mut self.workspace.regrow("status job --json"));
        add(&mut self.workspace.regrow("events job"));
        add(self.workspace.command("ls").args(["-lR", "gates"]));
        for Process { pid, .. } in processes {
            add(Command::new("sh").arg("-c").arg(format!(
                "cd /proc/{pid} && tr '\\0' ' ' <cmdline && grep -a '' task/*/stat task/*/wchan task/*/syscall; \
                 timeout 60 gdb -batch -p {pid} -ex 'thread apply all backtrace'"
            )));
        }
        add(&mut self.workspace.regrow("status job --json"));
        add(Command::new("cat").args(["/proc/loadavg", "/proc/locks"]));
        fs::write(self.workspace.directory.join(HANG), text).unwrap();
    }
}

fn interpreter() -> PathBuf {
    Program::new("random_files/interpreter.c", "").path
}

/// The program in whose directory is the first path that `text` names.
fn program_in(text: &str) -> Option<usize> {
    text.split_once("/out/p")?.1.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}

/// All that two right runs have in common of each name under `top`.
fn describe_tree(top: &Path) -> BTreeMap<String, String> {
    let (mut tree, mut first_names, mut left) = (BTreeMap::new(), BTreeMap::new(), vec![top.to_owned()]);
    while let Some(path) = left.pop() {
        let (name, found) =
            (path.strip_prefix(top).unwrap().display().to_string(), path.symlink_metadata().unwrap());
        let mut text = format!("mode {:o} nlink {}", found.mode(), found.nlink());
        if found.is_dir() {
            let start = left.len();
            left.extend(fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path()));
            left[start..].sort();
        } else if let Ok(target) = fs::read_link(&path) {
            write!(text, " -> {}", target.to_str().unwrap().replace(top.to_str().unwrap(), "$TOP")).unwrap();
        } else {
            let (bytes, mut hasher) = (fs::read(&path).unwrap_or_default(), DefaultHasher::new());
            bytes.hash(&mut hasher);
            let start = bytes[..bytes.len().min(64)].escape_ascii().to_string().replace("\\x00", ".");
            write!(text, " size {} \"{start}\" #{:08x}", found.len(), hasher.finish() as u32).unwrap();
        }
        if found.mtime() < LATEST_STAMP {
            write!(text, " mtime {}", found.mtime()).unwrap();
        }
        if let Some(other) = first_names.insert(found.ino(), name.clone()) {
            write!(text, " also {other}").unwrap();
        }
        tree.insert(name, text + &attributes(&path));
    }
    tree
}

fn attributes(path: &Path) -> String {
    let (mut names, mut value) = ([0u8; 1024], [0u8; 1024]);
    let length = rustix::fs::llistxattr(path, &mut names[..]).unwrap_or(0);
    let mut names: Vec<_> =
        names[..length].split(|&byte| byte == 0).filter(|name| !name.is_empty()).collect();
    names.sort();
    let describe = |name: &[u8]| {
        let length = rustix::fs::lgetxattr(path, name, &mut value[..]).unwrap_or(0);
        format!(" {}={}", name.escape_ascii(), value[..length].escape_ascii())
    };
    names.into_iter().map(describe).collect()
}
