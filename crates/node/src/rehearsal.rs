//! Carries out `regrow kill`. The daemon tells nobody, so the failure has to be detected like a real one.

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use crate::rank_process::RankProcess;
use regrow_control::View;
use regrow_protocol::Time;
use regrow_protocol::roster::Failure;
use rustix::process::{Signal, getpid, kill_process};
use std::time::Duration;

/// Lets the decision pass through this machine first, so that all of a rack fails at once.
const LAST_WORDS: Duration = Duration::from_millis(500);
/// How long the job directory may put the failure off.
const LONGEST_DISOWNING: Duration = Duration::from_secs(3);
/// A silent daemon lasts this many failure timeouts. Its end would be a hint to those who watch it.
const SILENT_TIMEOUTS: u32 = 5;

#[derive(Default)]
pub struct Rehearsal {
    doomed_since: Option<Time>,
    /// The link to the file server stays up, so no call of this machine's lands late.
    disowning: Option<Pending<()>>,
}

impl Rehearsal {
    /// Does not return if it is this machine's time to fail.
    pub fn tick(&mut self, state: &DaemonState, view: &View) {
        let (orders, now) = (&view.roster.orders, state.clock.now());
        if view.roster.end.is_some() {
            return;
        }
        state
            .rank_processes
            .values()
            .filter(|rank_process| orders.doomed_ranks.contains(&rank_process.incarnation_id))
            .for_each(RankProcess::strike);
        let Some(&failure) = orders.doomed_machines.get(&state.me) else { return };
        let since = *self.doomed_since.get_or_insert_with(|| {
            tracing::warn!("this machine fails now, in a rehearsal");
            self.disowning = Some(crate::life::disowning::rehearse_reboot(state, 2 * LONGEST_DISOWNING));
            now
        });
        self.disowning.take_if(|it| it.poll().is_some());
        if now < since + if self.disowning.is_some() { LONGEST_DISOWNING } else { LAST_WORDS } {
            return;
        }
        state.rank_processes.values().for_each(RankProcess::kill);
        if failure == Failure::Silence
            && kill_after(state.job.description().failure_timeout * SILENT_TIMEOUTS)
        {
            let _ = kill_process(getpid(), Signal::STOP);
        }
        let _ = kill_process(getpid(), Signal::KILL);
        std::process::abort();
    }
}

/// Leaves it to the kernel, since no thread runs in a process that is stopped. Says whether it could.
fn kill_after(delay: Duration) -> bool {
    let mut timer = std::ptr::null_mut();
    // SAFETY: zeros are valid for both of these C structures, and every pointer is to a local.
    unsafe {
        let (mut event, mut when): (libc::sigevent, libc::itimerspec) = std::mem::zeroed();
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        when.it_value.tv_sec = delay.as_secs() as libc::time_t + 1;
        libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0
            && libc::timer_settime(timer, 0, &when, std::ptr::null_mut()) == 0
    }
}
