//! Running `regrow` on another machine through ssh.

use regrow_control::Founder;
use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

/// Nobody is there to type a password, and a terminal would turn the launcher's death into a hangup.
const OPTIONS: [&str; 4] = ["-T", "-x", "-oBatchMode=yes", "-oConnectTimeout=30"];

/// Runs `regrow ARGS` on `founder`, which must have it at the same path.
pub fn command(founder: &Founder, regrow: &Path, args: &[&OsStr]) -> Command {
    let mut ssh = Command::new("ssh");
    let words = super::build::words_to_run(regrow).into_iter().chain(args.iter().copied());
    ssh.args(OPTIONS).arg(host(founder)).args(words.map(quote));
    ssh
}

/// Daemons that share a host have their ports in their names.
pub fn host(founder: &Founder) -> &str {
    founder.name.strip_suffix(&format!(":{}", founder.address.port())).unwrap_or(&founder.name)
}

/// ssh hands its words to a shell.
fn quote(word: &OsStr) -> String {
    format!("'{}'", word.to_string_lossy().replace('\'', r"'\''"))
}
