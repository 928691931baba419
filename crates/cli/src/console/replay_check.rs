//! `--check-replay`: replays a few ranks beside the running job, and says whether they repeat their sends.
//!
//! A program that cannot be replayed runs well until its first failure, which may be days away. Unlike a
//! [rehearsal](super::rehearsal), this restarts no rank, and so cannot halt the job.

use super::rehearsal::await_work;
use crate::launch::build;
use crate::launch::installation::Installation;
use crate::words::units::duration;
use crate::words::{HALTED, Result, refusal, say};
use regrow_job::JobDir;
use regrow_node::bundle::Collector;
use regrow_protocol::Rank;
use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

const MOST_RANKS: usize = 4;
/// Senders keep the pages that are being copied.
const COLLECT_WITHIN: Duration = Duration::from_secs(60);
const HABITS: &str = "The usual causes are sums of reals over threads, times that other threads have measured, \
    uninitialised memory, and plans that FFTW has chosen by timing. See docs/limits.md";

/// Call once the job is running. The thread ends with the console.
pub fn start(job: JobDir, after: Duration) {
    thread::spawn(move || {
        // Whatever is wrong by then is said for each rank.
        let _ = await_work(&job, 0);
        thread::sleep(after);
        // The first rank of a program has duties of its own, and the last does what most do.
        let ends = job.description().program_ranks().flat_map(|(_, ranks)| [ranks.start, ranks.end - 1]);
        // It stays, and tells other consoles that this has been done.
        let directory = job.path().join("replay-check");
        if std::fs::create_dir(&directory).is_err() {
            return;
        }
        for rank in BTreeSet::from_iter(ends.take(MOST_RANKS)) {
            let outcome = check(&job, rank, &directory);
            let _ = std::fs::remove_dir_all(directory.join(rank.to_string()));
            match outcome {
                Ok(verdict) => say(verdict),
                Err(_) if job.committed_end().is_some() => return,
                Err(refusal) => {
                    say(format_args!("the replay of rank {rank} could not be checked: {refusal}"))
                }
            }
        }
    });
}

fn check(job: &JobDir, rank: Rank, directory: &Path) -> Result<String> {
    let (survey, _) = await_work(job, rank)?;
    let collected =
        Collector::new(job, &survey.view.roster, Instant::now() + COLLECT_WITHIN).collect(rank, directory);
    let (bundle, began) = (collected.map_err(|cause| refusal!("{cause}."))?, Instant::now());

    let mut replay = build::command_to_run(&Installation::find()?.executable);
    replay.arg("replay").arg(&bundle.path).stdin(Stdio::null()).stdout(Stdio::null());
    // SAFETY: `give_way` only makes system calls.
    unsafe { replay.pre_exec(give_way) };
    let output = replay.output().map_err(|cause| refusal!("cannot run `regrow replay`: {cause}."))?;
    let last_words = crate::launch::network::last_words(&output);
    match output.status.code() {
        Some(0) => Ok(format!(
            "rank {rank} was replayed beside the job in {}, and repeated its sends exactly",
            duration(began.elapsed().as_millis() as u64)
        )),
        Some(HALTED) if last_words.contains("diverged") => Ok(format!(
            "warning: rank {rank} was replayed beside the job, and did not repeat its sends. The job will halt if this \
             rank fails. {HABITS}"
        )),
        _ => Err(refusal!("{last_words}.")),
    }
}

/// The replay ends with the console, and is the first to go if memory is short.
fn give_way() -> std::io::Result<()> {
    use rustix::fs::{Mode, OFlags};
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    let score =
        rustix::fs::open(c"/proc/self/oom_score_adj", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    let _ = score.and_then(|file| rustix::io::write(file, b"1000"));
    Ok(())
}
