//! A machine that is another computer, as far as a rank can tell.

use crate::{Job, repository, shared_library};
use std::process::Command;

impl Job {
    /// Like `resume`, as if this computer had been started again: it has another boot id.
    pub fn resume_after_reboot(&mut self) -> &mut Job {
        let mut command = self.workspace.command(repository().join("tests/programs/elsewhere.sh"));
        command.arg("0").arg(self.workspace.build.join("bin/regrow")).args(["resume", "job"]);
        self.resume_by(command)
    }

    /// Like `resume`, with another boot id and another name.
    pub fn resume_on_another_computer(&mut self, options: &str) -> &mut Job {
        let mut command = self.workspace.command(repository().join("tests/programs/elsewhere.sh"));
        command.args(["0", "unshare", "--uts", "sh", "-c", r#"hostname other$$ && exec "$@""#, "sh"]);
        command.arg(self.workspace.build.join("bin/regrow")).args(["resume", "job"]);
        command.args(options.split_whitespace());
        self.resume_by(command)
    }

    /// Like `resume`, as if the kernel had been upgraded: every process has a vdso that lacks this alias.
    pub fn resume_after_upgrade(&mut self, alias: &str) -> &mut Job {
        let mut command = self.workspace.regrow("resume job");
        command.env("LD_PRELOAD", shared_library("other_vdso.c")).env("VDSO_LACKS", alias);
        self.resume_by(command)
    }

    /// Like `resume`, on five machines and two spares. The `odd` ones are of another platform: they have no vdso for clocks.
    pub fn resume_on_two_kinds(&mut self, odd: &[&str]) -> &mut Job {
        assert_eq!(self.command("resume job --no-start --machines 5 --spares 2").0, 0);
        for name in (0..7).map(|number| format!("m{number}")) {
            let mut node = self.workspace.regrow(&format!("node job --name {name}"));
            if odd.contains(&name.as_str()) {
                node.env("LD_PRELOAD", shared_library("other_vdso.c"))
                    .env("VDSO_LACKS", "__vdso_clock_gettime");
            }
            self.nodes.push(self.workspace.spawn(&name, &mut node));
        }
        self.resume_by(self.workspace.regrow("attach job"))
    }

    /// Like `start_node`. The new machine has another boot id, and its monotonic clocks are `ahead` by
    /// so many seconds. A rank therefore takes this computer's disk for another's.
    pub fn start_node_elsewhere(&mut self, name: &str, ahead: i64) -> &mut Job {
        let node = self.workspace.regrow(&format!("node job --name {name}"));
        let mut command = Command::new(repository().join("tests/programs/elsewhere.sh"));
        command.arg(ahead.to_string()).arg(node.get_program()).args(node.get_args());
        command.envs(node.get_envs().filter_map(|(name, value)| Some((name, value?))));
        self.nodes.push(self.workspace.spawn(name, command.current_dir(self.path("."))));
        self
    }
}
