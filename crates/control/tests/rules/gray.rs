//! Machines that are alive, and serve others badly.

use super::*;
use regrow_protocol::roster::{Ailment, Gray};

fn report(machine: u64, report: u64, is_lasting: Option<bool>) -> Command {
    let gray = is_lasting.map(|is_lasting| Gray { ailment: Ailment::Lag, is_lasting });
    Command::Propose(Proposal::Gray { machine: MachineId(machine), report, gray })
}

#[test]
fn a_gray_machine_is_named_at_once_and_leaves_the_sets_of_others_only_if_that_lasts() {
    let mut job = Job::on(14);
    let before = job.0.roster().ranks.clone();
    assert!(job.decide(report(1, 1, Some(false))).0.roster().ranks == before);
    job.decide(report(1, 2, Some(true)));
    assert!((0..28).all(|rank| job.rank(rank).incarnation == 0 && !job.set(rank)[1..].contains(&1)));
    assert_eq!((job.can_lose(), job.rank(2).machine), (2, MachineId(1)));
    assert!(job.decide(report(1, 4, None)).0.is_void(&report(1, 3, Some(true))));
    let events = Vec::from_iter(job.0.events()[1..].iter().map(|event| event.what.clone()));
    let machine = || "m1".to_owned();
    assert_eq!(
        events,
        [
            What::MachineGray { machine: machine(), ailment: Ailment::Lag },
            What::MachineWell { machine: machine() }
        ]
    );
}

#[test]
fn a_gray_machine_stays_where_a_rack_could_not_be_lost_without_it() {
    let mut job = Job::in_racks(3, &[4, 4, 1]);
    job.decide(report(8, 1, Some(true)));
    assert!((0..18).all(|rank| job.set(rank).contains(&8)));
}
