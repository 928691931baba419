//! The Fortran modules `mpi` and `mpi_f08`, for the compiler in use.
//!
//! A module file can be read only by the compiler that wrote it. Those that are installed are for one compiler, and any
//! other gets its own the first time that it is used. They go in the user's cache, since an install may be read-only.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use xxhash_rust::xxh3::xxh3_64;

/// Beside the installed modules: what their compiler printed for `--version`. `scripts/stage` writes it.
const INSTALLED_FOR: &str = "mpi.mod.compiler";
const MODULES: [&str; 2] = ["mpi", "mpi_f08"];

/// The directories to search before `include`. An error names a module that could not be built, which a program may not need.
pub fn directories(compiler: &[String], include: &Path) -> Vec<Result<PathBuf, String>> {
    // A compiler that cannot be run is reported when it is to compile the program.
    let Ok(Output { stdout: version, .. }) =
        command(compiler).and_then(|mut it| it.arg("--version").output())
    else {
        return Vec::new();
    };
    if regrow_nfs::read(include.join(INSTALLED_FOR)).is_ok_and(|installed| installed == version) {
        return Vec::new();
    }
    let provide = |module: &&str| {
        provide(module, compiler, &version, include)
            .map_err(|cause| format!("cannot build the module {module} for {}: {cause}", compiler.join(" ")))
    };
    MODULES.iter().map(provide).collect()
}

fn command(compiler: &[String]) -> io::Result<Command> {
    // It may run in another directory.
    let program = if compiler[0].contains('/') {
        std::path::absolute(&compiler[0])?
    } else {
        compiler[0].clone().into()
    };
    let mut command = Command::new(program);
    command.args(&compiler[1..]).env("LC_ALL", "C");
    Ok(command)
}

fn provide(module: &str, compiler: &[String], version: &[u8], include: &Path) -> io::Result<PathBuf> {
    let (source, cache) = (include.join(module).with_extension("F90"), cache()?);
    let inputs = [
        compiler.join(" ").as_bytes(),
        version,
        &regrow_nfs::read(&source)?,
        &regrow_nfs::read(include.join("mpif.h"))?,
    ]
    .concat();
    let directory = cache.join(format!("{module}-{:016x}", xxh3_64(&inputs)));
    let last = Path::new(module).with_extension("mod");
    if regrow_nfs::exists(directory.join(&last)) {
        return Ok(directory);
    }
    let draft = tempfile::tempdir_in(cache)?;
    let built =
        command(compiler)?.arg("-c").arg("-I").args([include, &source]).current_dir(&draft).output()?;
    if !built.status.success() {
        let errors = String::from_utf8_lossy(&built.stderr);
        return Err(io::Error::other(format!(
            "{}\n{}",
            built.status,
            Vec::from_iter(errors.lines().take(8)).join("\n")
        )));
    }
    // A parallel build does this several times at once. Each file appears whole, and the module after those that it uses.
    fs::create_dir_all(&directory)?;
    let mut names = regrow_nfs::read_dir(&draft)?
        .map(|it| Ok(it?.file_name().into()))
        .collect::<io::Result<Vec<PathBuf>>>()?;
    names.retain(|name| name.extension() == last.extension() && *name != last);
    names
        .iter()
        .chain([&last])
        .try_for_each(|name| fs::rename(draft.path().join(name), directory.join(name)))?;
    Ok(directory)
}

/// A home is often read-only in a container, or on a compute node.
fn cache() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let own = |path: PathBuf| {
        DirBuilder::new().recursive(true).mode(0o700).create(&path).ok()?;
        let is_writable = rustix::fs::access(&path, rustix::fs::Access::WRITE_OK).is_ok();
        (is_writable && regrow_nfs::symlink_metadata(&path).ok()?.uid() == user)
            .then(|| std::path::absolute(path).ok())?
    };
    let named = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let usual = named.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    (usual.and_then(|it| own(it.join("regrow"))))
        .or_else(|| own(std::env::temp_dir().join(format!("regrow-modules-{user}"))))
        .ok_or_else(|| {
            io::Error::other("there is nowhere to put it. Set XDG_CACHE_HOME to a directory of your own")
        })
}
