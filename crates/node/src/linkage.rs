//! Asks the dynamic loader what a program is linked with. None of the program's code is run.

use crate::process::Launcher;
use regrow_job::{Description, Program};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;

const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// The libraries of `executable` that can be found, by the paths at which the loader finds them.
pub fn libraries(
    job: &Description,
    program: &Program,
    launcher: &Launcher,
    executable: &Path,
) -> Vec<PathBuf> {
    let mut loader = launcher.command(job, program, Path::new(LOADER));
    let listing = loader.arg("--list").arg(executable).stdin(Stdio::null()).output();
    let listing = String::from_utf8_lossy(listing.as_ref().map_or(&[], |listing| &listing.stdout));
    let paths = listing.lines().filter_map(library).map(|path| program.cwd.join(path));
    paths.filter(|path| path.is_file()).collect()
}

/// How the loader would put a rank together on this machine. It is empty for a script.
#[derive(Default)]
pub struct Linkage {
    pub libraries: Vec<PathBuf>,
    /// Libraries that it cannot find.
    pub missing: Vec<String>,
    /// Symbols that nothing defines.
    pub undefined: Vec<String>,
}

/// For one who is no daemon.
pub fn inspect(job: &Description, program: &Program) -> io::Result<Linkage> {
    let launcher = Launcher::new(None)?;
    let mut loader = launcher.command(job, program, Path::new(LOADER));
    loader.envs(["LD_TRACE_LOADED_OBJECTS", "LD_WARN", "LD_BIND_NOW"].map(|variable| (variable, "1")));
    let traced = loader.arg(&program.path).stdin(Stdio::null()).output()?;
    let mut linkage = Linkage::default();
    for line in String::from_utf8_lossy(&[traced.stdout, traced.stderr].concat()).lines() {
        if let Some(name) = line.trim().strip_suffix(" => not found") {
            linkage.missing.push(name.to_owned());
        } else if let Some(rest) = line.strip_prefix("undefined symbol: ") {
            linkage.undefined.extend(rest.split(['\t', ',']).next().map(String::from));
        } else if let Some((_, version)) = line.split_once(": version ") {
            linkage
                .missing
                .extend(version.split_once(" not found").map(|(name, _)| format!("version {name}")));
        } else {
            linkage.libraries.extend(library(line).map(|path| program.cwd.join(path)));
        }
    }
    Ok(linkage)
}

/// The path in `name => path (address)` or `path (address)`.
fn library(line: &str) -> Option<&Path> {
    let (path, _) = line.rsplit(" => ").next()?.trim_start().rsplit_once(" (")?;
    Some(Path::new(path))
}
