//! The hosts that PBS or LSF has given the batch job that this command runs in.

use crate::args::text_file;
use crate::words::Result;
use std::env;

/// How the names of their variables begin.
pub const PREFIXES: [&str; 2] = ["PBS_", "LSB_"];

/// Where they are listed, in words for a refusal, and the lines of a hosts file.
pub fn read() -> Result<Option<(String, String)>> {
    // LSF leaves out the last of these if it would be long.
    for name in ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE", "LSB_MCPU_HOSTS", "LSB_HOSTS"] {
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
