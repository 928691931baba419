//! Where the rest of Regrow is: `lib` and `include` lie beside the directory of this executable.

use crate::words::{Result, refusal};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

pub struct Installation {
    pub executable: PathBuf,
    pub lib: PathBuf,
    pub include: PathBuf,
}

impl Installation {
    pub fn find() -> Result<Installation> {
        // Asked once, since the kernel adds " (deleted)" when an upgrade has replaced the file.
        static EXECUTABLE: LazyLock<std::io::Result<PathBuf>> = LazyLock::new(std::env::current_exe);
        let executable = EXECUTABLE
            .as_ref()
            .cloned()
            .map_err(|cause| refusal!("cannot find the regrow executable: {cause}. Regrow needs /proc."))?;
        let prefix = executable.ancestors().nth(2).unwrap_or(Path::new("/"));
        let (lib, include) = (prefix.join("lib"), prefix.join("include"));
        Ok(Installation { executable, lib, include })
    }

    /// Without this check a program would load whatever other MPI the system has.
    pub fn check_library(&self) -> Result<()> {
        let library = self.lib.join("libmpi.so.12");
        if library.is_file() {
            return Ok(());
        }
        Err(refusal!(
            "Regrow's library is missing: there is no {}. Use the regrow that `make` or `make install` lays out.",
            library.display()
        ))
    }
}
