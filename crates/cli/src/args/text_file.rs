//! Reading a file that the user has written, with any editor.

use crate::words::{Result, refusal};
use std::path::Path;

/// Its lines end with `\n`. `source` names it in a refusal.
pub fn read(file: &Path, source: &str) -> Result<String> {
    let bytes = regrow_nfs::read(file).map_err(|cause| refusal!("cannot read {source}: {cause}."))?;
    let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}
