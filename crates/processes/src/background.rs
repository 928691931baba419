//! Processes that run beside the rank, and that its checkpoint does not hold as companions. Nothing tells one that the job
//! can do without from one that has work left.
//!
//! A failure halts the job. An archive is made all the same, and a resume goes on without them and leaves a doubt. Those
//! that `--trust` names are left out of either in silence, unless they share a place in a file with the rank, which would go
//! back to its own last write, and write over theirs.

use crate::script::output_shared_with_rank;
use crate::{Processes, Session};
use regrow_code::unwatched::is_trusted;
use regrow_files::session::Layer;
use regrow_shm::Board;
use regrow_sys::family::beside;
use regrow_sys::procfs;
use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};

#[derive(Default)]
pub struct Background {
    /// What the latest capture has found.
    latest: Option<Process>,
    /// What a process of the script had beside the rank as it was captured. Its image goes on expecting that.
    of_script: Option<Process>,
    /// If the latest capture holds companions: what it has found besides those.
    besides_companions: Option<Option<Process>>,
}

struct Process {
    name: String,
    is_trusted: bool,
    /// The file in which it shares the rank's place, if that is why it is not trusted.
    shared_file: Option<String>,
}

impl Process {
    fn remedy(&self) -> String {
        match &self.shared_file {
            Some(file) => format!(
                "`--trust` does not cover it, since it shares the rank's place in {file}. Give it a log of its own, as \
                 with `>monitor.log 2>&1`, or open that file with `>>`"
            ),
            None => "Give `--trust` with that program if it only monitors".into(),
        }
    }
}

fn examine(&pid: &u32) -> Process {
    let board = Board::inherited().expect("only a protected rank is captured");
    let (name, line) = (procfs::name(pid), procfs::read(pid, "cmdline"));
    // The second word is the script of an interpreter.
    let has_trusted_word = line.split(|&byte| byte == 0).take(2).any(|it| is_trusted(&board, it));
    let is_relay =
        line == b"/bin/cat\0" && procfs::link(pid, &format!("fd/{}", regrow_shm::fd::BOARD)).is_empty();
    let is_trusted = is_relay || has_trusted_word || is_trusted(&board, name.as_bytes());
    Process { name, is_trusted, shared_file: None }
}

/// Whether this process, or one beside the rank that it descends from, is left out in silence.
pub fn is_trusted_to_go(pid: u32) -> bool {
    let line = |pid| std::iter::successors(pid, |&pid| procfs::parent(pid));
    let board = Board::inherited().expect("only a protected rank is captured");
    let above = Vec::from_iter(line(board.rank_process()).chain(line(board.first_process())));
    line(Some(pid)).take_while(|pid| !above.contains(pid)).any(|pid| examine(&pid).is_trusted)
}

/// One of these that is not trusted, if there is any. A trusted one answers for all that it has started.
fn worst(pids: &[u32]) -> Process {
    let unknown = Process { name: "a process".into(), is_trusted: false, shared_file: None };
    let worst = tops(pids).map(examine).min_by_key(|it| it.is_trusted).unwrap_or(unknown);
    let shared_file = pids.iter().filter(|_| worst.is_trusted).find_map(|&pid| output_shared_with_rank(pid));
    Process { is_trusted: worst.is_trusted && shared_file.is_none(), shared_file, ..worst }
}

/// Those that no other of them has started. One may have ended since it was listed, as a monitor's commands do all the time.
fn tops(pids: &[u32]) -> impl Iterator<Item = &u32> {
    let exists = |pid| Pid::from_raw(pid as i32).is_some_and(|it| test_kill_process(it) != Err(Errno::SRCH));
    pids.iter().filter(move |&&pid| procfs::parent(pid).map_or_else(|| exists(pid), |it| !pids.contains(&it)))
}

impl Background {
    fn worst(&self) -> Option<&Process> {
        match &self.besides_companions {
            Some(rest) => rest.as_ref(),
            None => self.of_script.iter().chain(&self.latest).min_by_key(|it| it.is_trusted),
        }
    }

    pub fn is_any(&self) -> bool {
        self.worst().is_some() || self.besides_companions.is_some()
    }

    /// Why the rank could not be restored after a failure. It continues a sentence that starts with the rank's name.
    pub fn hindrance(&self) -> Option<String> {
        let name = &self.worst().filter(|it| !it.is_trusted)?.name;
        Some(format!("has had `{name}` running in the background, which would not be started again"))
    }
}

impl Processes {
    /// Whether the rank's children are only such processes, which a script has started before it became the rank.
    pub fn has_background_children(&self) -> bool {
        self.detached.is_some() && !self.children.may_be_running()
    }
}

impl Session<'_> {
    /// The script has just been captured with these beside the rank.
    pub(crate) fn note_background_of_script(&mut self, pids: &[u32]) {
        self.processes.background.of_script = (!pids.is_empty()).then(|| worst(pids));
    }

    /// Comes last before a capture.
    pub(crate) fn look_at_background(&mut self) {
        let processes = &mut *self.processes;
        let is_any = processes.detached.is_some() || self.files.has_descendants;
        processes.background.latest = is_any.then(|| worst(&beside(!processes.children.may_be_running())));
        processes.background.besides_companions = processes.companions.are_kept().then(|| {
            let mut rest = beside(!processes.children.may_be_running());
            rest.retain(|&pid| !processes.companions.has(pid));
            (!rest.is_empty() || self.files.has_descendants).then(|| worst(&rest))
        });
        if let Some(hindrance) = processes.background.hindrance() {
            let why = processes.companions.refusal().map(|it| format!(", because {it}")).unwrap_or_default();
            let remedy = processes.background.worst().map(Process::remedy).unwrap_or_default();
            self.files().warn_once("background", || {
                format!(
                    "{hindrance}{why}. A failure of this rank will halt the job, and a resume will leave a doubt. {remedy}"
                )
            });
        }
    }

    /// In a restored rank. Whatever this leaves halts the job.
    pub(crate) fn go_on_without_background(&mut self, has_companions: bool) {
        let mut background = std::mem::take(&mut self.processes.background);
        match has_companions {
            true if background.worst().is_none() => self.processes.detached = None,
            true => {}
            false => background.besides_companions = None,
        }
        match background.worst() {
            None => return,
            Some(Process { is_trusted: true, .. }) => {}
            Some(process @ Process { name, .. }) if self.files.comes_from_archive() => {
                regrow_sys::doubt::note(&format!(
                    "was resumed without `{name}`, which had been running in the background and may have had work left. {}",
                    process.remedy()
                ));
            }
            Some(Process { name, .. }) if background.of_script.is_some() => {
                return self.processes.detached = Some(format!("it runs `{name}` beside the rank"));
            }
            Some(_) => return,
        }
        (self.processes.detached, self.files.has_descendants) = (None, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first process shows no parent, like one that `hidepid` hides.
    #[test]
    fn a_process_that_shows_no_parent_is_passed_over_only_if_it_has_ended() {
        assert_eq!(Vec::from_iter(tops(&[1, i32::MAX as u32])), [&1]);
    }
}
