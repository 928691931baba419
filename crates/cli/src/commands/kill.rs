//! `regrow kill`: a failure on purpose. It returns once the job has agreed, and does not wait for the recovery.

use crate::args::KillArgs;
use crate::contact::orders::{self, Liaison};
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say, story};
use regrow_job::JobDir;
use regrow_protocol::roster::{Failure, Roster, Task, Victims};
use regrow_protocol::{IncarnationId, Rank};
use std::collections::BTreeSet;

pub fn kill(args: &KillArgs) -> Result<i32> {
    let job = JobDir::open(&args.job)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    let roster = &survey.view.roster;

    let (victims, listed, ranks) = if args.ranks.is_empty() {
        let names = orders::choose(roster, &args.machines, &args.racks)?;
        let machines = orders::daemons(roster, &names);
        if machines.is_empty() || machines.len() < names.len() {
            return Err(refusal!(
                "the job has lost a machine of those already. `regrow status` shows which are up."
            ));
        }
        let ranks = machines.iter().flat_map(|&id| roster.ranks.on(id)).collect();
        let failure = if args.silent { Failure::Silence } else { Failure::Crash };
        (
            Victims::Machines(machines, failure),
            story::names(names.iter().map(String::as_str).collect()),
            ranks,
        )
    } else {
        let ranks = BTreeSet::from_iter(args.ranks.iter().copied());
        let lives = ranks.iter().map(|&rank| incarnation_id(roster, rank)).collect::<Result<_>>()?;
        (Victims::Ranks(lives), story::ranks(&ranks), ranks)
    };
    for &rank in ranks.iter().filter(|_| !args.force) {
        if let Some(reason) =
            survey.reports.get(&incarnation_id(roster, rank)?).and_then(|it| it.rooted.as_ref())
        {
            return Err(refusal!(
                "will not kill {listed}: rank {rank} may not come back, because it {reason}. \
                 With --force it is done all the same."
            ));
        }
    }

    let decided = Liaison::new(&job, &survey)?.order(Task::Kill { victims, is_forced: args.force })?;
    decided.map_err(|reason| refusal!("will not kill {listed}: {reason}."))?;
    say(format_args!("killing {listed}. `regrow events {}` will tell of the recovery", args.job.display()));
    if args.ranks.is_empty() {
        say(
            "a machine that was killed stays out until the launcher or `regrow node` starts a daemon there again",
        );
    }
    Ok(0)
}

fn incarnation_id(roster: &Roster, rank: Rank) -> Result<IncarnationId> {
    let no_such = || refusal!("the job has no rank {rank}. Its ranks are 0 to {}.", roster.ranks.len() - 1);
    Ok(IncarnationId { rank, incarnation: roster.placement(rank).ok_or_else(no_such)?.incarnation })
}
