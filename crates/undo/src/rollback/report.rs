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
    /// There was no room to set aside what the job had written to these.
    pub unsaved: BTreeSet<PathBuf>,
    /// What could not be taken back, which the user has accepted. Each continues "after the archive".
    pub doubts: BTreeSet<String>,
}

impl Report {
    /// There are none if the files were as at the archive already.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = Vec::new();
        if !self.put_back.is_empty() {
            lines.push(format!("put back as at the archive: {}", some_paths(&self.put_back)));
        }
        if let Some(directory) = self.set_aside_in.as_ref().map(|it| it.display()) {
            let what = match self.set_aside.is_empty() {
                true => "the later versions of small files, or the changed parts of large ones,".into(),
                false => format!("what was made after the archive ({})", some_paths(&self.set_aside)),
            };
            lines.push(format!("set aside {what} in {directory}, which you may delete"));
        }
        if !self.unsaved.is_empty() {
            lines.push(format!(
                "kept no copy of what the job had written to {} after the archive, for lack of room",
                some_paths(&self.unsaved)
            ));
        }
        if !self.doubts.is_empty() {
            lines.push(format!(
                "warning: after the archive {}. The job goes on regardless, as you have accepted. Check the files concerned",
                some_of(&self.doubts, "; ")
            ));
        }
        lines
    }
}

fn some_paths(paths: &BTreeSet<PathBuf>) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    let shown = |path: &PathBuf| path.strip_prefix(&here).unwrap_or(path).display().to_string();
    some_of(&paths.iter().map(shown).collect(), ", ")
}

pub fn some_of(all: &BTreeSet<String>, between: &str) -> String {
    let named = all.iter().take(NAMED).map(String::as_str).collect::<Vec<_>>().join(between);
    if all.len() > NAMED { format!("{named} and {} more", all.len() - NAMED) } else { named }
}
