//! Machines that get no answer from a file system.

use super::*;
use regrow_protocol::roster::Outage;

fn report(machine: u64, report: u64, paths: &[&str]) -> Command {
    let outage = Outage { report, paths: paths.iter().map(|&it| it.into()).collect(), is_in_the_way: true };
    Command::Propose(Proposal::Outage { machine: MachineId(machine), outage })
}

fn witness(machine: u64, report: u64) -> Command {
    Command::Propose(Proposal::OutageIsOwn { machine: MachineId(machine), report })
}

#[test]
fn a_machine_is_lost_for_the_outage_that_was_witnessed_and_for_no_later_one() {
    let mut job = Job::on(8);
    job.decide(report(1, 1, &["/scratch"])).decide(report(1, 2, &[])).decide(report(1, 3, &["/scratch"]));
    assert!(job.decide(witness(1, 1)).lost().is_empty());
    assert_eq!(job.decide(witness(1, 3)).lost(), [1]);
    assert!(job.0.roster().outages.is_empty());
}

#[test]
fn an_outage_that_half_of_the_machines_have_is_waited_for() {
    let mut job = Job::on(8);
    (0..4).for_each(|machine| _ = job.decide(report(machine, 1, &["/scratch"])));
    assert!(job.decide(witness(1, 1)).lost().is_empty());
}

#[test]
fn a_machine_that_the_job_cannot_do_without_stays_in_spite_of_its_outage() {
    let mut job = Job::in_racks(1, &[3]);
    assert!(job.decide(report(1, 1, &["/scratch"])).decide(witness(1, 1)).lost().is_empty());
}
