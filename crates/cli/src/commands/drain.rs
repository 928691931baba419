//! `regrow drain`: returns with 0 only when the machines can be switched off at no cost to the job.

use crate::args::DrainArgs;
use crate::contact::orders::{self, Liaison};
use crate::contact::survey::Survey;
use crate::words::{Result, count, refusal, say, story};
use regrow_control::{View, What};
use regrow_job::{JobDir, Launcher};
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Roster, Task};
use std::collections::BTreeSet;

pub fn drain(args: &DrainArgs) -> Result<i32> {
    let job = JobDir::open(&args.job)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    let mut names = orders::choose(&survey.view.roster, &args.machines, &args.racks)?;
    let roster = &survey.view.roster;
    let in_racks = roster.machines.values().filter(|machine| args.racks.contains(&machine.rack));
    names.extend(
        in_racks
            .map(|it| it.name.clone())
            .filter(|name| orders::live(roster).all(|(_, it)| it.name != *name)),
    );
    let listed = story::names(names.iter().map(String::as_str).collect());
    let (caveat, advice) = names.iter().find_map(|name| harm_of_shutdown(&job, roster, name, &names)).unzip();
    if let Some((caveat, advice)) = caveat.as_ref().zip(advice).filter(|_| !args.force) {
        return Err(refusal!(
            "cannot drain {listed}: {caveat}. Nothing has been changed. {advice}, or give --force to move only its ranks."
        ));
    }
    let mut liaison = Liaison::new(&job, &survey)?;

    // One that fails in the middle may be started again under its name, and is then drained in its turn.
    loop {
        let machines = orders::daemons(&liaison.view.roster, &names);
        if machines.is_empty() {
            let machines = may_return(&liaison.view.roster, &names);
            if machines.is_empty() {
                break;
            }
            // It is refused only if the job has forgotten one of them meanwhile.
            let _ = liaison.order(Task::Drain { machines, is_forced: false })?;
            continue;
        }
        let told = liaison.view.events.last().map_or(0, |event| event.number);
        match liaison.order(Task::Drain { machines: machines.clone(), is_forced: args.force })? {
            Ok(()) => {
                say(format_args!("draining {listed}. That goes on even if this command is interrupted"))
            }
            Err(_) if machines.iter().any(|&id| liaison.view.roster.is_lost(id)) => continue,
            Err(reason) => {
                return Err(refusal!("cannot drain {listed}: {reason}. Nothing has been changed."));
            }
        }
        while !have_left(&liaison.view, &machines, told)? {
            liaison.follow(None)?;
        }
    }

    let caveat = caveat.map(|it| format!(", except that {it}")).unwrap_or_default();
    let is_rooted = Survey::take(&job).as_ref().unwrap_or(&survey).has_rooted_rank();
    let can_lose = if is_rooted { 0 } else { liaison.view.can_lose };
    say(format_args!(
        "{listed} can be switched off{caveat}. The job can lose {} now",
        count(can_lose as usize, "machine")
    ));
    Ok(0)
}

/// What else would end if `name`, which is one of the `drained`, were shut down, and how to avoid that.
fn harm_of_shutdown(
    job: &JobDir,
    roster: &Roster,
    name: &str,
    drained: &BTreeSet<String>,
) -> Option<(String, &'static str)> {
    match job.launcher_on(name)? {
        Launcher::Command => Some((
            format!(
                "the job was launched on {name}, and a shutdown there ends it if that command is still running"
            ),
            "Stop the job and resume it from another machine",
        )),
        Launcher::Batch => Some((
            format!("{name} is Slurm's batch host, and to shut it down ends the allocation"),
            "Stop the job and submit it again",
        )),
        Launcher::Lender(lent) => {
            let mut others = orders::live(roster).filter(|(_, it)| !drained.contains(&it.name));
            others.any(|(_, it)| lent.contains(&it.name)).then(|| {
                (
                    format!(
                        "{name} is the batch host of nodes that are lent, and to shut it down ends them all"
                    ),
                    "Drain those with it",
                )
            })
        }
    }
}

/// The daemons of these names that were lost, and would join again if they woke.
fn may_return(roster: &Roster, names: &BTreeSet<String>) -> BTreeSet<MachineId> {
    let named = roster.departed.iter().copied().filter(|&id| names.contains(roster.name(id)));
    named.filter(|id| !roster.orders.drains.contains_key(id)).collect()
}

/// `told` is the last event from before the order.
fn have_left(view: &View, machines: &BTreeSet<MachineId>, told: u64) -> Result<bool> {
    let roster = &view.roster;
    let Some(&staying) = machines.iter().find(|&&id| !roster.is_lost(id) && !roster.is_draining(id)) else {
        return Ok(machines.iter().all(|&id| roster.is_lost(id)));
    };
    let mut events = view.events.iter().rev().take_while(|event| event.number > told);
    let name = roster.name(staying);
    let called_off = events.find(|event| {
        matches!(&event.what, What::DrainCalledOff { machines, .. } if machines.iter().any(|it| it == name))
    });
    let what = called_off.map_or("the drain is called off".into(), |event| event.what.to_string());
    Err(refusal!("{what}.\nThe job goes on, and still needs {name}. Do not switch it off."))
}
