//! What a roll-back did, and what it could not, for the user.

use std::collections::BTreeSet;
use std::path::PathBuf;

/// How many of each kind are named.
const NAMED: usize = 3;

#[derive(Debug, Default)]
pub struct Report {
    /// These had been changed, renamed or deleted.
    pub put_back: BTreeSet<PathBuf>,
    /// These held something that was not there at the cut.
    pub set_aside: BTreeSet<PathBuf>,
    pub set_aside_in: Option<PathBuf>,
    /// The job changed these after the cut, and something else has taken them away since.
    pub gone: BTreeSet<PathBuf>,
    /// What was done that cannot be taken back. Each continues "after the archive".
    pub unseen: BTreeSet<String>,
}

impl Report {
    /// There are none if the files were as at the archive already.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        if !self.put_back.is_empty() {
            lines.push(format!("put back as at the archive: {}", some_of(&self.put_back)));
        }
        if let Some(directory) = self.set_aside_in.as_ref().map(|it| it.display()) {
            let what = match self.set_aside.is_empty() {
                true => "the later versions of small files".into(),
                false => format!("what was made after the archive ({})", some_of(&self.set_aside)),
            };
            lines.push(format!("set aside {what} in {directory}, which you may delete"));
        }
        if !self.gone.is_empty() {
            lines.push(format!(
                "warning: the job changed {} after the archive, and something else has moved or deleted that \
                 since. It has not been put back, and the job will miss it if it needs it again",
                some_of(&self.gone)
            ));
        }
        lines.extend(self.unseen.iter().map(|what| {
            format!(
                "warning: after the archive {what}. That has NOT been taken back, and will be done again. Check \
                 the files concerned"
            )
        }));
        lines
    }
}

fn some_of(paths: &BTreeSet<PathBuf>) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    let named =
        paths.iter().take(NAMED).map(|path| path.strip_prefix(&here).unwrap_or(path).display().to_string());
    let named = named.collect::<Vec<_>>().join(", ");
    if paths.len() > NAMED { format!("{named} and {} more", paths.len() - NAMED) } else { named }
}
