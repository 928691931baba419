//! Running `regrow` on a host that is not Slurm's: as a child, through ssh, or through the user's `--launcher`.

use super::build;
use crate::args::MachineOptions;
use crate::contact::address;
use crate::words::{Result, refusal};
use regrow_control::Founder;
use regrow_job::Site;
use std::env;
use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

/// Nobody is there to type a password, and a terminal would turn the launcher's death into a hangup.
const SSH_OPTIONS: [&str; 4] = ["-T", "-x", "-oBatchMode=yes", "-oConnectTimeout=30"];
const HOST: &str = "{host}";

/// The launcher that `on` or a variable names, or else the one from `before`. `None` for plain ssh.
pub fn launcher(on: &MachineOptions, before: Option<Vec<String>>) -> Result<Option<Vec<String>>> {
    let variable = |name: &str| env::var(name).ok().filter(|value| !value.is_empty());
    // With any other kind of launcher, the program has arguments of that kind.
    let of_hydra = |kind: &str| {
        variable(&format!("{kind}_EXEC"))
            .filter(|_| variable(kind).is_none_or(|it| it == "ssh" || it == "rsh"))
    };
    let split = |line: &String| {
        shlex::split(line).filter(|words| !words.is_empty()).ok_or_else(|| {
            refusal!("`{line}` is no launcher. Name a program that takes a host and a command, and close any quotes.")
        })
    };
    let words = match (&on.launcher_exec, on.launcher.clone().or_else(|| variable("REGROW_LAUNCHER"))) {
        (Some(program), _) => Some(vec![program.clone()]),
        (None, Some(line)) => Some(split(&line)?),
        (None, None) => of_hydra("HYDRA_LAUNCHER")
            .or_else(|| of_hydra("I_MPI_HYDRA_BOOTSTRAP"))
            .map(|it| vec![it])
            .or(before),
    };
    // A resume may be given in another directory.
    let anchor = |mut words: Vec<String>| {
        if words[0].contains('/') {
            words[0] = super::describe::absolute(words[0].as_ref())?.display().to_string();
        }
        Ok(words)
    };
    words.filter(|words| words != &["ssh"]).map(anchor).transpose()
}

/// Whether the daemon of `founder` is a child of this process. A launcher of the user's may do more than to reach a
/// host, so that is passed over only for this computer's own name.
pub fn is_child(site: &Site, founder: &Founder) -> bool {
    let is_own_name = || {
        let (system, host) = (rustix::system::uname(), host(founder).to_lowercase());
        host == "localhost"
            || host.split('.').next() == system.nodename().to_string_lossy().to_lowercase().split('.').next()
    };
    address::is_local(founder.address.ip()) && (site.launcher.is_none() || is_own_name())
}

/// Runs `regrow ARGS` on `founder`, which must have it at the same path.
pub fn command(site: &Site, founder: &Founder, regrow: &Path, args: &[&OsStr]) -> Command {
    if is_child(site, founder) {
        let mut command = build::command_to_run(regrow);
        command.args(args);
        return command;
    }
    let ssh = ["ssh".to_owned()];
    let (program, own) = site.launcher.as_deref().and_then(<[_]>::split_first).unwrap_or((&ssh[0], &[]));
    let words =
        Vec::from_iter(build::words_to_run(regrow).into_iter().chain(args.iter().copied()).map(quote));
    let (mut command, is_ssh) = (Command::new(program), Path::new(program).ends_with("ssh"));
    command.args(SSH_OPTIONS.iter().filter(|_| is_ssh));
    command.args(own.iter().map(|word| word.replace(HOST, host(founder))));
    command.args((!own.iter().any(|word| word.contains(HOST))).then(|| host(founder)));
    if is_ssh {
        command.args(words);
    } else {
        // Some launchers run these three words as they are, and others join them for a shell. That then runs
        // `/bin/sh -c :`, and the rest itself.
        command.args(["/bin/sh", "-c", &format!(":;exec {}", words.join(" "))]);
    }
    command
}

/// What to tell a user for whom [`command`] has failed.
pub fn needs(site: &Site) -> &'static str {
    match site.launcher {
        None => "It needs a login without a password, and Regrow at the same path as here",
        Some(_) => "It must take a host and a command, and find Regrow at the same path as here",
    }
}

pub fn name(site: &Site) -> &str {
    site.launcher.as_ref().and_then(|words| words.first()).map_or("ssh", |program| program)
}

/// Daemons that share a host have their ports in their names.
pub fn host(founder: &Founder) -> &str {
    founder.name.strip_suffix(&format!(":{}", founder.address.port())).unwrap_or(&founder.name)
}

fn quote(word: &OsStr) -> String {
    format!("'{}'", word.to_string_lossy().replace('\'', r"'\''"))
}
