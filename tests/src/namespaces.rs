//! A network and a set of mounts that belong to one test, so that it can break both without privilege.

use crate::succeed;
use std::ffi::OsStr;
use std::io::Read;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// The namespaces last as long as this process, which ends with its stdin.
pub struct Namespaces(Child);

impl Namespaces {
    pub fn new() -> Namespaces {
        let mut holder = Command::new("unshare")
            .args(["--map-root-user", "--net", "--mount", "sh", "-c", "echo && exec cat"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .expect("unshare, from util-linux, is installed");
        let ready = holder.stdout.take().unwrap().read_exact(&mut [0]);
        ready.expect("this test needs user namespaces. Allow them, or leave it out with `--skip faults::`");
        let namespaces = Namespaces(holder);
        succeed(namespaces.command(Path::new("/"), "ip").args(["link", "set", "lo", "up"]));
        namespaces
    }

    /// The process that this starts becomes `program`, and keeps its pid.
    pub fn command(&self, directory: &Path, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--user", "--net", "--mount", "--preserve-credentials", "--target"]);
        command.arg(self.0.id().to_string()).args(["env", "--chdir"]).arg(directory).arg(program);
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()));
        command
    }
}

impl Drop for Namespaces {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
