//! `regrow drain`: returns with 0 only when the machines can be switched off at no cost to the job.

use crate::args::DrainArgs;
use crate::contact::orders::{self, Liaison};
use crate::contact::survey::Survey;
use crate::words::{Result, count, refusal, say, story};
use regrow_control::{View, What};
use regrow_job::JobDir;
use regrow_protocol::MachineId;
use regrow_protocol::roster::Task;
use std::collections::BTreeSet;

pub fn drain(args: &DrainArgs) -> Result<i32> {
    let job = JobDir::open(&args.job)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    let names = orders::choose(&survey.view.roster, &args.machines, &args.racks)?;
    if names.is_empty() {
        say("no machine there is in the job any more");
        return Ok(0);
    }
    let listed = story::names(names.iter().map(String::as_str).collect());
    let mut liaison = Liaison::new(&job, &survey)?;

    // One that fails in the middle may be started again under its name, and is then drained in its turn.
    loop {
        let machines = orders::daemons(&liaison.view.roster, &names);
        if machines.is_empty() {
            break;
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

    say(format_args!(
        "{listed} can be switched off. The job can lose {} now",
        count(liaison.view.can_lose as usize, "machine")
    ));
    Ok(0)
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
