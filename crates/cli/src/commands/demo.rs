//! `regrow demo`: runs `examples/heat.c`, kills a machine, and compares the output with that of an undisturbed run.
//!
//! It uses only commands that a user could type, and shows each.

use crate::launch::installation::Installation;
use crate::words::{Result, answer, refusal, say};
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

/// Within the directory of Regrow's library. `scripts/stage` builds it.
const PROGRAM: &str = "regrow/heat";
const RUN: &str = "run -n 10 --machines 5 --spares 1 --checkpoint-every 1s";
const ROUNDS_BEFORE_KILL: usize = 8;

pub fn demo() -> Result<i32> {
    let installation = Installation::find()?;
    installation.check_library()?;
    let directory = tempfile::Builder::new().prefix("regrow-demo-").tempdir();
    let directory = directory.map_err(|cause| refusal!("cannot make a directory for the demo: {cause}."))?;
    match (Demo { installation, directory: directory.path() }).show() {
        Ok(()) => Ok(0),
        Err(cause) => {
            say(format_args!("the demo failed: {cause}. Its jobs are in {}", directory.keep().display()));
            Ok(1)
        }
    }
}

struct Demo<'a> {
    installation: Installation,
    directory: &'a Path,
}

impl Demo<'_> {
    fn show(&self) -> io::Result<()> {
        std::os::unix::fs::symlink(self.installation.lib.join(PROGRAM), self.directory.join("heat"))?;
        answer(
            "Ten ranks run on five machines, which are simulated on this computer. One machine is killed.",
        );
        let broken = self.run_and_kill()?;
        answer("\nThe same again, with no failure.");
        let unbroken = self.shown(&format!("{RUN} --job unbroken -- ./heat {}", broken.len())).output()?;
        if !unbroken.status.success() || !String::from_utf8_lossy(&unbroken.stdout).lines().eq(&broken) {
            return Err(io::Error::other("the two runs differ"));
        }
        answer(format_args!(
            "\nThe job survived, and all {} lines of the two runs are identical.",
            broken.len()
        ));
        Ok(())
    }

    /// Returns what the job printed. It goes on until it is told to end, so it cannot be over before the kill.
    fn run_and_kill(&self) -> io::Result<Vec<String>> {
        let run = format!("{RUN} --job broken -- ./heat 1000000 enough");
        let mut job = self.shown(&run).stdout(Stdio::piped()).spawn()?;
        let (mut lines, mut was_killed) = (Vec::new(), false);
        for line in BufReader::new(job.stdout.take().expect("it is piped")).lines() {
            lines.push(line.inspect(|line| answer(line))?);
            if lines.len() == ROUNDS_BEFORE_KILL {
                was_killed = self.shown("kill broken --machine m2").status()?.success();
            }
            if lines.len() > ROUNDS_BEFORE_KILL && (!was_killed || self.has_restarted_ranks()?) {
                std::fs::write(self.directory.join("enough"), "")?;
            }
        }
        match job.wait()? {
            status if !status.success() => Err(io::Error::other(format!("the job ended with {status}"))),
            _ if !was_killed => Err(io::Error::other("the machine was not killed")),
            _ => Ok(lines),
        }
    }

    fn has_restarted_ranks(&self) -> io::Result<bool> {
        let printed = self.regrow("status broken --json").output()?.stdout;
        let status: serde_json::Value = serde_json::from_slice(&printed).unwrap_or_default();
        Ok(status["ranks"].as_array().is_some_and(|ranks| ranks.iter().any(|rank| rank["incarnation"] != 0)))
    }

    fn shown(&self, words: &str) -> Command {
        answer(format_args!("$ regrow {words}"));
        self.regrow(words)
    }

    fn regrow(&self, words: &str) -> Command {
        let mut command = Command::new(&self.installation.executable);
        command
            .args(words.split(' '))
            .current_dir(self.directory)
            .stdin(Stdio::null())
            .stderr(Stdio::inherit());
        command
    }
}
