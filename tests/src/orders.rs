//! Commands that act on a running job.

use crate::commands::{start, wait_for_end};
use crate::process::Process;
use crate::{Job, Machine};
use std::process::{Child, Output};

/// A `regrow` command that is under way.
pub struct Order(Child);

impl Job {
    /// Starts `regrow ARGS`. The job's directory is called `job`.
    pub fn order(&self, args: &str) -> Order {
        Order(start(&mut self.workspace.regrow(args)))
    }

    /// Says that an order is about to end the present incarnations of `ranks`.
    pub fn expect_restart_of(&mut self, ranks: &[usize]) -> &mut Job {
        let status = self.status();
        self.victims.extend(ranks.iter().map(|&rank| (rank, status.ranks[rank].incarnation)));
        self
    }

    pub fn wait_for_exit_of(&mut self, machine: &Machine) -> &mut Job {
        if let Some(daemon) = machine.pid.and_then(Process::find) {
            self.wait("the daemon to exit", |_| (!daemon.is_alive()).then_some(()));
        }
        self
    }

    /// The `kind` of each of the job's events.
    pub fn event_kinds(&self) -> Vec<String> {
        self.all_events().iter().map(|event| event["kind"].as_str().unwrap().to_owned()).collect()
    }

    fn all_events(&self) -> Vec<serde_json::Value> {
        serde_json::from_str(&self.order("events job --json").ends_with(0)).unwrap()
    }
}

impl Order {
    /// Gives its stdout, and then its stderr.
    #[track_caller]
    pub fn ends_with(self, code: i32) -> String {
        let Output { status, stdout, stderr } = wait_for_end(self.0);
        let said = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        assert_eq!(status.code(), Some(code), "{said}");
        said
    }

    #[track_caller]
    pub fn is_refused_for(self, words: &str) {
        let said = self.ends_with(2);
        assert!(said.contains(words), "{said}");
    }
}
