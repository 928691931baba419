//! What a job's last words say of the bundles that it has left.

use regrow_control::View;
use regrow_job::JobDir;
use regrow_node::bundle::{Bundle, Fate, Index, Shelf, culprit};
use std::path::Path;

/// As it can be pasted into a shell here.
fn shown(path: &Path) -> String {
    let here = std::env::current_dir().unwrap_or_default();
    let path = path.strip_prefix(here).unwrap_or(path).to_string_lossy();
    shlex::try_quote(&path).map_or_else(|_| path.to_string(), Into::into)
}

/// Adds to the `report` of the job's end, and gives the lines to say before that.
pub fn tell(report: &mut String, view: &View, job: &JobDir) -> Vec<String> {
    let Some(culprit) = culprit(view) else { return Vec::new() };
    let shelf = Shelf::of(job);
    let (bundles, (failed, origins)) = (shelf.bundles(), shelf.nan_trace().unwrap_or_default());
    let line = |Bundle { path, index: Index { rank, standing, .. } }: &Bundle| match shown(path) {
        path if origins.contains(rank) => Some(format!(
            "a NaN that reached rank {failed} may have begun in rank {rank}. To see: regrow replay {path} --trap-nan"
        )),
        path => {
            (*rank != culprit).then(|| format!("rank {rank} {}, and has a bundle in {path}", standing.fate))
        }
    };
    let mut lines = Vec::from_iter(bundles.iter().filter_map(line));
    let Some(Bundle { path, index }) = bundles.iter().find(|it| it.index.rank == culprit) else {
        lines.extend(
            shelf.why_missing(culprit).map(|why| format!("rank {culprit} has no bundle to replay: {why}")),
        );
        return lines;
    };
    let (reach, hint) =
        (index.describe_reach(), format!("To watch it happen: regrow replay {} --gdb", shown(path)));
    // The report of a crash ends with a command of its own, for the core file.
    if matches!(index.standing.fate, Fate::Crashed(_) | Fate::Running) {
        lines.push(format!("the bundle of rank {culprit} reaches back {reach}. {hint}"));
    } else {
        lines.push(format!("the bundle of rank {culprit} reaches back {reach}"));
        *report += &format!(" {hint}");
    }
    lines
}
