//! The arguments of `regrow bundle` and `regrow replay`.

use clap::Args;
use std::ffi::OsString;
use std::path::PathBuf;

#[derive(Debug, Args)]
pub struct BundleArgs {
    pub job: PathBuf,
    /// The ranks to bundle
    #[arg(long = "rank", value_name = "RANK", value_delimiter = ',', required = true)]
    pub ranks: Vec<u32>,
    /// Each rank's bundle goes in DIR/RANK
    #[arg(short, long, value_name = "DIR")]
    pub output: PathBuf,
}

#[derive(Debug, Args)]
pub struct ReplayArgs {
    /// A bundle, such as JOB/bundles/RANK
    pub bundle: PathBuf,
    /// Stop at the bundle's checkpoint, in gdb
    #[arg(long)]
    pub gdb: bool,
    /// Stop at the first invalid floating-point operation. Without --gdb, print the stack there and exit with 136
    #[arg(long)]
    pub trap_nan: bool,
    /// Only say which ranks sent this number to the bundle's, and in which messages. Exits with 1 if none did
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true, conflicts_with_all = ["gdb", "trap_nan"])]
    pub find: Option<f64>,
    /// Arguments for gdb
    #[arg(last = true, value_name = "GDB_ARGUMENTS", requires = "gdb")]
    pub gdb_arguments: Vec<OsString>,
}
