//! Jobs over verbs, with the mock of an adapter in `programs/verbs`.

use crate::{Job, Status, repository, staged_build, succeed};
use std::path::PathBuf;
use std::process::Command;

/// With this variable set, every job of the tests goes over verbs.
pub(crate) fn is_for_all_jobs() -> bool {
    std::env::var_os("REGROW_TEST_VERBS").is_some()
}

pub(crate) fn home_of_mock() -> PathBuf {
    let home = staged_build().join("programs/mock-adapter");
    crate::program::built_once("mock-adapter/mock", |scratch| {
        let made = succeed(Command::new(repository().join("tests/programs/verbs/make-mock")).arg(&home));
        std::fs::rename(made.trim(), scratch.join("mock")).map(|()| scratch.join("mock")).unwrap()
    });
    home
}

/// The options of a job over the mock, which tears every write.
pub fn over_verbs() -> String {
    format!(
        "--network verbs --env REGROW_VERBS_LIBRARY={}/mock.out --env MOCK_TEARS=1",
        home_of_mock().display()
    )
}

impl Status {
    pub fn is_over_verbs(&self) -> bool {
        self.machines.iter().any(|machine| machine.verbs.is_some())
    }

    /// How many lanes between machines go over verbs, and how many over TCP.
    pub fn lanes_by_network(&self) -> (u32, u32) {
        let uses = self.machines.iter().filter(|it| it.state == "up").filter_map(|it| it.verbs.as_ref());
        uses.fold((0, 0), |(verbs, tcp), it| (verbs + it.lanes, tcp + it.lanes_on_tcp))
    }
}

impl Job {
    /// Waits until there are at least so many lanes between machines, and all go over verbs.
    pub fn wait_for_verbs(&mut self, least: u32) -> &mut Job {
        self.wait_until(
            "lanes to go over verbs",
            |now| matches!(now.lanes_by_network(), (lanes, 0) if lanes >= least),
        );
        self
    }
}
