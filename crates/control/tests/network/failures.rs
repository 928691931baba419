//! Who is declared lost, who is not, and how soon.

use crate::cluster::{Cluster, MS, SECOND};
use crate::for_seeds;
use regrow_control::{JobState, Standing, What};
use regrow_protocol::IncarnationId;
use regrow_protocol::roster::{Circumstance, Proposal};
use std::time::Duration;

fn until_lost(cluster: &mut Cluster, victims: &[usize], limit: Duration) {
    let ids: Vec<_> = victims.iter().map(|&victim| cluster.id(victim)).collect();
    cluster.until(limit, |cluster| cluster.all(|view| ids.iter().all(|&id| view.roster.is_lost(id))));
}

#[test]
fn silent_machines_are_lost_within_five_seconds_even_if_one_led() {
    for_seeds(30, |seed| {
        let mut cluster = Cluster::new(seed, 16, 4, 3).started();
        let delay = cluster.random_time(2 * SECOND);
        cluster.run(delay);
        let victims = [if seed % 2 == 0 { cluster.leader() } else { cluster.any() }, cluster.any()];
        victims.iter().for_each(|&victim| cluster.power_off(victim));
        until_lost(&mut cluster, &victims, 5 * SECOND);
        cluster.until_whole();
        assert_eq!(cluster.lost(), victims.into());
    });
}

#[test]
fn silent_machines_are_lost_within_five_seconds_however_many_racks_there_are() {
    for_seeds(5, |seed| {
        for (machines, racks) in [(16, 1), (16, 2), (7, 3), (16, 3), (16, 16)] {
            let mut cluster = Cluster::new(seed, machines, racks, 3).started();
            let victim = if seed % 2 == 0 { cluster.leader() } else { cluster.any() };
            cluster.power_off(victim);
            until_lost(&mut cluster, &[victim], 5 * SECOND);
            cluster.until_whole();
            assert_eq!(cluster.lost(), [victim].into());
        }
    });
}

#[test]
fn a_cut_between_two_racks_of_four_loses_nobody_even_with_a_short_one_beside_it() {
    for_seeds(10, |seed| {
        let mut cluster = Cluster::new(seed, 16, 4, 3).started();
        cluster.cuts.extend((0..4).flat_map(|a| (4..8).flat_map(move |b| [(a, b), (b, a)])));
        cluster.run(10 * SECOND);
        let cuts = cluster.cuts.clone();
        cluster.isolate(&[5]);
        cluster.run(2 * SECOND);
        cluster.cuts = cuts;
        cluster.run(5 * SECOND);
        assert_eq!(cluster.lost(), [].into());
    });
}

#[test]
fn a_killed_daemon_is_lost_within_a_second_even_if_it_led() {
    for_seeds(30, |seed| {
        let mut cluster = Cluster::new(seed, 8, 1, 3).started();
        let delay = cluster.random_time(2 * SECOND);
        cluster.run(delay);
        let victim = if seed % 2 == 0 { cluster.leader() } else { cluster.any() };
        cluster.kill(victim);
        until_lost(&mut cluster, &[victim], SECOND);
        cluster.until_whole();
    });
}

/// A firewall rejects what `cut` cuts off from one machine, for most of the failure timeout and then for good.
fn rejected(cut: fn(&mut Cluster, &[usize])) {
    for_seeds(60, |seed| {
        let mut cluster = Cluster::new(seed, 8, 1, 3).started();
        let delay = cluster.random_time(2 * SECOND);
        cluster.run(delay);
        let victim = seed as usize % 8;
        let reject = |cluster: &mut Cluster| {
            cut(cluster, &[victim]);
            cluster.rejecting.insert(victim);
            cluster.break_connection((victim + 1) % 8, victim);
        };
        reject(&mut cluster);
        cluster.run(2 * SECOND);
        cluster.cuts.clear();
        cluster.rejecting.clear();
        cluster.run(5 * SECOND);
        assert!(cluster.lost().is_empty(), "a healthy machine was replaced");
        reject(&mut cluster);
        cluster.until(5 * SECOND, |cluster| cluster.lost() == [victim].into());
    });
}

#[test]
fn a_machine_whose_firewall_rejects_what_comes_in_gets_the_whole_failure_timeout() {
    rejected(Cluster::deafen);
}

/// A known issue. If it rejects with resets, nothing tells this machine from one whose daemon has died.
#[test]
#[should_panic(expected = "a healthy machine was replaced")]
fn known_issue_a_machine_whose_firewall_rejects_and_lets_nothing_out_is_given_time() {
    rejected(Cluster::isolate);
}

#[test]
fn any_rack_may_be_lost() {
    for (machines, racks) in [(18, 3), (40, 4), (96, 8)] {
        for rack in 0..racks.min(4) {
            let mut cluster = Cluster::new(rack as u64, machines, racks, 3).started();
            let victims: Vec<usize> =
                (0..machines).filter(|&i| cluster.rack(i) == format!("r{rack}")).collect();
            victims.iter().for_each(|&victim| cluster.power_off(victim));
            until_lost(&mut cluster, &victims, 6 * SECOND);
            cluster.until_whole();
            assert_eq!(cluster.lost().len(), victims.len());
        }
    }
}

#[test]
fn loss_delay_and_short_pauses_lose_nobody() {
    for_seeds(5, |seed| {
        let mut cluster = Cluster::new(seed, 12, 3, 3).started();
        (cluster.loss, cluster.jitter) = (0.15, 100 * MS);
        for _ in 0..60 {
            let victim = cluster.any();
            cluster.pause(victim, 2 * SECOND);
            cluster.run(4 * SECOND);
        }
        cluster.until_whole();
        assert_eq!(cluster.lost().len(), 0, "{}", cluster.describe());
    });
}

#[test]
fn a_pause_of_the_whole_cluster_loses_nobody() {
    let mut cluster = Cluster::new(0, 12, 3, 3).started();
    for machine in 0..12 {
        let late = cluster.random_time(SECOND);
        cluster.pause(machine, 600 * SECOND + late);
    }
    cluster.run(610 * SECOND);
    assert!(cluster.is_whole() && cluster.lost().is_empty());
}

#[test]
fn a_bad_link_to_the_leader_loses_nobody_and_blocks_nothing() {
    for victim in 1..12 {
        let mut cluster = Cluster::new(victim as u64, 12, 3, 3).started();
        let leader = cluster.leader();
        cluster.cuts.extend([(leader, victim), (victim, leader)]);
        cluster.run(20 * SECOND);
        let incarnation_id = IncarnationId { rank: 4 * victim as u32, incarnation: 0 };
        cluster.propose(
            victim,
            Proposal::Crashed { incarnation_id, signal: 9, progress: 0, circumstance: Circumstance::Running },
        );
        cluster.until(5 * SECOND, |cluster| cluster.all(|view| view.roster.has_replaced(incarnation_id)));
        cluster.until_whole();
        assert!(cluster.lost().is_empty());
    }
}

#[test]
fn a_machine_that_is_cut_off_either_way_or_paused_is_replaced_alone_and_learns_it() {
    for_seeds(40, |seed| {
        let mut cluster = Cluster::new(seed, 10, 3, 3).started();
        let victim = if seed / 4 % 2 == 0 { cluster.leader() } else { cluster.any() };
        match seed % 4 {
            0 => cluster.mute(&[victim]),
            1 => cluster.deafen(&[victim]),
            2 => cluster.isolate(&[victim]),
            _ => cluster.pause(victim, 10 * SECOND),
        }
        cluster.run(10 * SECOND);
        assert_eq!(cluster.lost(), [victim].into());
        cluster.cuts.clear();
        cluster.until(2 * SECOND, |cluster| cluster.machines[victim].view.standing == Standing::Lost);
        cluster.until_whole();
        assert_eq!(cluster.lost(), [victim].into());
    });
}

#[test]
fn the_job_waits_for_machines_that_hold_the_only_copies() {
    for_seeds(20, |seed| {
        let mut cluster = Cluster::new(seed, 10, 1, 3).started();
        // The odd ones are one group, and the first five vote. Cutting off three of them takes the quorum too, from the rest.
        cluster.isolate(if seed % 2 == 0 { &[5, 7, 9] } else { &[0, 1, 2, 3] });
        let delay = cluster.random_time(SECOND);
        cluster.run(40 * SECOND + delay);
        assert_eq!(cluster.machines[0].view.state, JobState::Recovering);
        assert_eq!(cluster.machines[0].view.can_lose, 0);
        cluster.cuts.clear();
        cluster.until_whole();
        assert!(cluster.lost().is_empty(), "{}", cluster.describe());
        assert_eq!(cluster.view().events.last().unwrap().what, What::WaitOver);
    });
}

#[test]
fn eighty_four_losses_wear_nothing_away() {
    for k in 2..=4 {
        let mut cluster = Cluster::new(k as u64, 16, 4, k).started();
        cluster.loss = 0.01;
        for loss in 0..84 {
            let victim = if loss % 3 == 0 { cluster.leader() } else { cluster.any() };
            if loss % 2 == 0 {
                cluster.kill(victim);
            } else {
                cluster.power_off(victim);
            }
            cluster.until_whole();
            assert_eq!(cluster.view().can_lose as usize, k - 1);
            cluster.boot(victim);
            cluster.until_whole();
        }
        assert_eq!(cluster.view().roster.machines.values().filter(|machine| machine.lost).count(), 84);
    }
}

#[test]
fn a_cut_that_heals_one_machine_at_a_time_loses_none_of_them() {
    for_seeds(10, |seed| {
        let mut cluster = Cluster::new(seed, 10, 1, 3).started();
        cluster.isolate(&[5, 7, 9]);
        cluster.run(10 * SECOND);
        for still_cut in [&[7, 9][..], &[9], &[]] {
            cluster.cuts.clear();
            cluster.isolate(still_cut);
            cluster.run(400 * MS);
        }
        cluster.until_whole();
        assert!(cluster.lost().is_empty(), "{}", cluster.describe());
    });
}

#[test]
fn time_goes_on_in_the_history_after_a_leader_whose_clock_was_ahead() {
    let mut cluster = Cluster::new(0, 8, 1, 3);
    cluster.skew = 86_400 * SECOND;
    cluster.boot(0);
    cluster.skew = Duration::ZERO;
    cluster.boot_all(1..8);
    cluster.until_whole();
    assert_eq!(cluster.leader(), 0);
    for victim in [0, 7] {
        cluster.kill(victim);
        cluster.run(20 * SECOND);
    }
    let losses = cluster.view().events.iter().filter(|event| matches!(event.what, What::MachineLost { .. }));
    let times = Vec::from_iter(losses.map(|event| event.unix_ms));
    assert!((19_000..21_000).contains(&(times[1] - times[0])), "{times:?}");
}

#[test]
fn a_machine_that_has_answered_now_and_then_is_still_lost_within_five_seconds_of_its_end() {
    for_seeds(5, |seed| {
        for racks in [1, 2, 4, 16] {
            let mut cluster = Cluster::new(seed, 16, racks, 3).started();
            let victim = cluster.any();
            for _ in 0..4 {
                cluster.isolate(&[victim]);
                cluster.run(2 * SECOND);
                cluster.cuts.clear();
                cluster.run(SECOND / 2);
            }
            cluster.power_off(victim);
            until_lost(&mut cluster, &[victim], 5 * SECOND);
            cluster.until_whole();
            assert_eq!(cluster.lost(), [victim].into());
        }
    });
}

#[test]
fn voters_stay_spread_along_the_list_as_they_are_replaced() {
    for_seeds(5, |seed| {
        let mut cluster = Cluster::new(seed, 40, 40, 3).started();
        for _ in 0..10 {
            let victim = cluster.leader();
            cluster.kill(victim);
            cluster.until_whole();
            cluster.boot(victim);
            cluster.until_whole();
            let mut voters = cluster.voters();
            voters.sort_unstable();
            assert!(voters.windows(3).all(|three| three[2] - three[0] >= 8), "{voters:?}");
        }
    });
}

/// A tick is a thirtieth of the failure timeout, which a user may have made minutes.
#[test]
fn a_leader_whose_port_a_new_daemon_has_taken_is_replaced_within_a_tick() {
    for_seeds(40, |seed| {
        let mut cluster = Cluster::new(seed, if seed % 2 == 0 { 7 } else { 40 }, 1, 3).started();
        let delay = cluster.random_time(SECOND);
        cluster.run(SECOND + delay);
        let (leader, voter) = (cluster.leader(), cluster.voters().into_iter().max().unwrap());
        let dead = cluster.id(leader);
        cluster.power_off(leader);
        cluster.boot(leader);
        cluster.until(100 * MS, |cluster| cluster.machines[voter].view.roster.is_lost(dead));
        cluster.until_whole();
    });
}
