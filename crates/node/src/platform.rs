//! What a machine must share with another to take over its ranks: the CPU, the program and its libraries.
//!
//! A restore checks the files again, those that were loaded later included. But a rank that replays from
//! the program's start has no image to check, and placement should know beforehand where a rank can go.

use crate::process::Launcher;
use regrow_job::{Description, Ingredients};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use xxhash_rust::xxh3::Xxh3Default;

const LOADER: &str = "/lib64/ld-linux-x86-64.so.2";

/// What cannot be read is left out, and so differs from a machine on which it can.
pub fn ingredients(job: &Description, launcher: &Launcher) -> Ingredients {
    let cpu = regrow_snapshot::platform();
    if !job.protection {
        // No rank outlives its machine.
        return Ingredients { cpu, ..Ingredients::default() };
    }
    let mut loader = launcher.command(job, Path::new(LOADER));
    let listing = loader.arg("--list").arg(&job.program).stdin(Stdio::null()).output();
    let listing = String::from_utf8_lossy(listing.as_ref().map_or(&[], |listing| &listing.stdout));
    let paths = listing.lines().filter_map(library).chain([&*job.program]).map(|path| job.cwd.join(path));
    let files =
        paths.filter_map(|path| Ingredients::digest_of(&path).ok().map(|digest| (path, digest))).collect();
    Ingredients { cpu, regrow: Ingredients::digest_of(&launcher.library()).unwrap_or_default(), files }
}

pub fn platform(ingredients: &Ingredients) -> u64 {
    let mut digest = Xxh3Default::new();
    digest.update(&ingredients.cpu.to_le_bytes());
    ingredients.files.iter().for_each(|(_, file)| digest.update(&file.to_le_bytes()));
    digest.digest()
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

/// For one who is no daemon. None of the program's code is run.
pub fn inspect(job: &Description) -> io::Result<(Ingredients, Linkage)> {
    let launcher = Launcher::new()?;
    let mut loader = launcher.command(job, Path::new(LOADER));
    loader.envs(["LD_TRACE_LOADED_OBJECTS", "LD_WARN", "LD_BIND_NOW"].map(|variable| (variable, "1")));
    let traced = loader.arg(&job.program).stdin(Stdio::null()).output()?;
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
            linkage.libraries.extend(library(line).map(|path| job.cwd.join(path)));
        }
    }
    Ok((ingredients(job, &launcher), linkage))
}

/// The path in `name => path (address)` or `path (address)`.
fn library(line: &str) -> Option<&Path> {
    let (path, _) = line.rsplit(" => ").next()?.trim_start().rsplit_once(" (")?;
    Some(Path::new(path))
}
