//! Tells the job which of this computer's calls to a file server can no longer land (`regrow_nfs::Heard`).

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use regrow_job::Description;
use regrow_nfs::Heard;
use regrow_undo::outage::outlast;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

/// Those of the processes that are dead.
pub fn disown_calls(state: &DaemonState) -> Pending<()> {
    tell(state, |job, description| {
        // The job's files may have another server, to which the link is still cut. To ask it waits until that has healed.
        for directory in BTreeSet::from_iter(description.programs.iter().map(|it| &it.cwd)) {
            let _ = rustix::fs::statfs(directory);
        }
        Heard::now(crate::rank_process::this_host(), std::env::var("SLURMD_NODENAME").ok())?.write(job)
    })
}

/// All that are made `within` this time. The link to the file server stays up, and the ranks are about to be killed.
pub fn rehearse_reboot(state: &DaemonState, within: Duration) -> Pending<()> {
    let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + within;
    tell(state, move |job, _| regrow_nfs::note_switched_off(job, &regrow_nfs::this_computer(), time))
}

fn tell(
    state: &DaemonState,
    write: impl Fn(&[u8], &Description) -> rustix::io::Result<()> + Send + 'static,
) -> Pending<()> {
    let job = state.job.clone();
    state.workers.run("heard", move |blocking| {
        let (description, directory) = (job.description(), job.directory(blocking));
        // The successors of such a job's ranks see the processes themselves.
        let is_within_this_computer = description.hosts.iter().all(|it| it.address.ip().is_loopback())
            && rustix::fs::statfs(directory.path())
                .is_ok_and(|it| regrow_undo::identity::is_own_disk(it.f_type));
        if !description.protection || is_within_this_computer {
            return Ok(());
        }
        outlast(|| {
            directory.require_own()?;
            Ok(write(job.path().as_os_str().as_encoded_bytes(), description)?)
        })
    })
}
