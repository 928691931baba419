//! Jobs that code their checkpoints, and so have wider replica sets.

use crate::*;
use regrow_protocol::roster::Shortage;
use regrow_protocol::{Copies, Share};

fn coded(k: usize, sizes: &[u64]) -> Job {
    Job::of_racks(Ledger::new(k, true).storing(Copies::Coded), sizes)
}

#[test]
fn a_coded_jobs_sets_are_as_wide_as_lets_it_lose_any_rack() {
    for (k, sizes, width) in
        [(3, &[1; 5][..], 5), (3, &[1; 10], 9), (3, &[6; 3], 6), (2, &[4; 8], 5), (4, &[9, 9, 2, 1], 9)]
    {
        let job = coded(k, sizes);
        assert!(
            (0..job.0.roster().ranks.len() as Rank).all(|rank| job.set(rank).len() == width),
            "{sizes:?}"
        );
        let mut first = 0;
        for size in sizes {
            let mut trial = Job(job.0.clone());
            trial.decide(Command::Silence(Silence::overdue((first..first + size).map(MachineId))));
            assert_eq!((trial.lost().len() as u64, &trial.0.roster().end), (*size, &None), "{sizes:?}");
            first += size;
        }
    }
}

#[test]
fn wide_sets_load_machines_evenly_through_many_losses() {
    let mut job = coded(3, &[32; 16]);
    for loss in 0..84 {
        let (victim, spare) = (job.rank(loss * 74 % 1024).machine.0, 1000 + u64::from(loss));
        assert_eq!(job.join(spare, machine(spare, spare % 16)).silence([victim]).repair().can_lose(), 2);
        assert!(job.loads().values().all(|&load| load <= 11));
    }
}

#[test]
fn the_machines_of_tiny_racks_count_as_overloaded_and_no_others() {
    let job = coded(3, &[30, 2, 2]);
    for rank in 0..68 {
        let overloaded = job.0.roster().overloaded(&job.rank(rank).sets[0].members);
        assert_eq!(BTreeSet::from_iter(overloaded), ids([30, 31, 32, 33]));
    }
}

#[test]
fn a_silent_machine_is_waited_for_only_if_the_other_shares_are_too_few() {
    for (data, lost) in [(3, &[][..]), (2, &[4])] {
        let kept_on =
            [0, 3, 4].map(|index| (MachineId(index.into()), Some(Share { index, data, parity: 2 })));
        let shortage = Shortage { lacking: 2, lost_on: ids([1, 2]), kept_on: kept_on.into(), recounted: 0 };
        let mut job = coded(3, &[5]);
        job.propose(0, |incarnation_id| Proposal::Copies {
            incarnation_id,
            report: 1,
            shortage: shortage.clone(),
        });
        assert_eq!(job.silence([4]).lost(), lost);
    }
}
