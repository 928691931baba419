//! The hosts that PBS or LSF has given the batch job that this command runs in, or that a variable for another MPI names.

use crate::args::text_file;
use crate::words::Result;
use std::env;

/// The first that is set counts. LSF leaves out the last if it would be long.
pub const VARIABLES: [&str; 6] = [
    "HYDRA_HOST_FILE",
    "I_MPI_HYDRA_HOST_FILE",
    "PBS_NODEFILE",
    "LSB_DJOB_HOSTFILE",
    "LSB_MCPU_HOSTS",
    "LSB_HOSTS",
];

/// Where they are listed, in words for a refusal, and the lines of a hosts file.
pub fn read() -> Result<Option<(String, String)>> {
    for name in VARIABLES {
        let Some(value) = env::var(name).ok().filter(|value| !value.is_empty()) else { continue };
        let (mut source, words) = (format!("${name}"), Vec::from_iter(value.split_whitespace()));
        let text = match name {
            "LSB_MCPU_HOSTS" => Vec::from_iter(words.chunks(2).map(|pair| pair.join(" slots="))).join("\n"),
            "LSB_HOSTS" => words.join("\n"),
            _ => {
                source = format!("the file {value}, which {source} names,");
                text_file::read(value.as_ref(), source.trim_end_matches(','))?
            }
        };
        return Ok(Some((source, text)));
    }
    Ok(None)
}
