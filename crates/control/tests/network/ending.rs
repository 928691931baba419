//! Every machine hears of the end, though each leaves as soon as it may.

use crate::cluster::{Cluster, SECOND};
use crate::for_seeds;
use regrow_control::Standing;
use regrow_protocol::IncarnationId;
use regrow_protocol::roster::{End, Finish, Proposal};

fn end(cluster: &mut Cluster, seconds: u32) -> End {
    let running = cluster.running();
    cluster.until(seconds * SECOND, |cluster| cluster.running().is_empty());
    let views = running.iter().map(|&machine| &cluster.machines[machine].view);
    assert!(views.into_iter().all(|view| view.standing == Standing::MayLeave), "{}", cluster.describe());
    cluster.view().roster.end.clone().unwrap()
}

#[test]
fn all_hear_of_the_finish_despite_loss_and_a_death_that_nobody_has_noticed() {
    for_seeds(10, |seed| {
        let mut cluster = Cluster::new(seed, 90, 6, 3).started();
        cluster.loss = 0.05;
        cluster.power_off(seed as usize % 10);
        for rank in 0..cluster.ranks {
            let machine = cluster.any();
            cluster.propose(
                machine,
                Proposal::Exited {
                    incarnation_id: IncarnationId { rank, incarnation: 0 },
                    code: 0,
                    finish: Finish::default(),
                },
            );
        }
        cluster.until(3 * SECOND, |cluster| cluster.view().roster.end.is_some());
        assert_eq!(end(&mut cluster, 5).code, 0);
    });
}

#[test]
fn losing_every_copy_halts_with_their_names() {
    let mut cluster = Cluster::new(0, 10, 1, 3).started();
    [5, 7, 9].into_iter().for_each(|victim| cluster.kill(victim));
    let end = end(&mut cluster, 65);
    assert!(end.halted && end.code == 70 && end.report.contains("(m5, m7, m9)"), "{}", end.report);
}

#[test]
fn losing_the_quorum_makes_each_machine_halt_by_itself() {
    let mut cluster = Cluster::new(0, 8, 1, 3).started();
    [0, 1, 2].into_iter().for_each(|victim| cluster.power_off(victim));
    cluster.until(65 * SECOND, |cluster| cluster.running().is_empty());
    for slot in &cluster.machines[3..] {
        let Standing::CutOff(end) = &slot.view.standing else { panic!("{}", cluster.describe()) };
        assert!(end.halted && end.code == 70 && end.report.contains("(m0, m1, m2"), "{}", end.report);
    }
}

#[test]
fn without_protection_a_lost_machine_halts_the_job() {
    let mut cluster = Cluster::new(0, 4, 1, 1);
    cluster.protected = false;
    let mut cluster = cluster.started();
    cluster.kill(0);
    assert!(end(&mut cluster, 5).report.contains("machine m0 was lost"));
}
