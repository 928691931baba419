//! What a job left behind.

use crate::workspace::Workspace;
use crate::{Status, succeed};

pub struct Outcome {
    pub stdout: String,
    pub stderr: String,
    /// `regrow status`, asked after the last daemon had gone.
    pub status: Status,
    /// Held so that a failed assertion still finds the logs there.
    workspace: Workspace,
}

impl Outcome {
    pub(crate) fn of(workspace: Workspace) -> Outcome {
        Outcome {
            stdout: workspace.read("console.out"),
            stderr: workspace.read("console.err"),
            status: serde_json::from_str(&succeed(&mut workspace.regrow("status job --json"))).unwrap(),
            workspace,
        }
    }

    /// The stdout of a `regrow` command. The job's directory is called `job`.
    pub fn regrow(&self, args: &str) -> String {
        succeed(&mut self.workspace.regrow(args))
    }

    /// All that the job has printed since it first started, over every resume.
    pub fn with_whole_output(self) -> Outcome {
        Outcome { stdout: self.regrow("attach job"), ..self }
    }

    /// A file in the directory where the job ran.
    pub fn file(&self, name: &str) -> std::path::PathBuf {
        self.workspace.directory.join(name)
    }

    /// Every line is as in `answer`, but for the yardstick's timings.
    #[track_caller]
    pub fn assert_same_as(&self, answer: &str) {
        let lines: Vec<_> = self.stdout.lines().filter(|line| !line.starts_with("TIMING ")).collect();
        assert_eq!(lines, answer.lines().collect::<Vec<_>>());
    }

    /// Each run of a [`repeated`](crate::Program::repeated) program printed `answer`.
    #[track_caller]
    pub fn assert_repeats(&self, answer: &str) {
        self.assert_same_as(&vec![answer; self.held_for()].join("\n"));
    }

    /// How many rounds a program did that was given a length such as `2000+`, or how often a repeated one ran.
    pub fn held_for(&self) -> usize {
        let rounds = self.stderr.lines().find_map(|line| line.strip_prefix("held for ")?.parse().ok());
        rounds.expect("the program says how far it got")
    }

    /// A program that checks itself said so, once, and as one job: ranks that had found another MPI
    /// would each have run alone, and each said so.
    #[track_caller]
    pub fn assert_passed(&self) {
        let verdicts = self.stdout.lines().filter(|line| line.starts_with("PASS")).count();
        assert_eq!(verdicts, 1, "the output was:\n{}", self.stdout);
    }

    /// What follows `rank N ` on each of that rank's lines of stdout.
    pub fn lines_of(&self, rank: usize) -> Vec<&str> {
        let start = format!("rank {rank} ");
        self.stdout.lines().filter_map(|line| line.strip_prefix(&start)).collect()
    }
}

/// `orphans.c` checks its messages. Its reader is a witness too: each line must go on from the last.
pub fn assert_no_orphans(outcome: &Outcome) {
    outcome.assert_passed();
    for rank in 0..outcome.status.ranks.len() {
        let mut seen = "0";
        for line in outcome.lines_of(rank) {
            let step = line.strip_prefix("went from ").and_then(|rest| rest.split_once(" to "));
            let (from, to) = step.unwrap_or_else(|| panic!("rank {rank} printed `{line}`"));
            assert_eq!(from, seen, "rank {rank} does not recall what it printed");
            seen = to;
        }
        assert_ne!(seen, "0", "rank {rank} printed nothing");
    }
}
