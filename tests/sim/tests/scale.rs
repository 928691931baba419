//! Small versions of `regrow-sim scale`. Its figures at full size are in `journal/rack-loss.md`.

use regrow_sim::Layout;
use regrow_sim::scale::{Figures, Loss, Trial};

fn trial(spares: usize, lose: &[Loss]) -> Trial {
    Trial {
        machines: 32,
        ranks: 8,
        racks: 8,
        spares,
        layout: Layout::Blocks,
        lose: lose.to_vec(),
        calm_seconds: 12,
        seconds_a_loss: 20,
        state_mib: 16,
        shares: false,
        link_mib_s: 100,
        cold_ms: 0,
        readings: 0,
        calm_steps: 20,
        model_consensus: false,
        forget_safe: false,
        seed: 0,
    }
}

#[track_caller]
fn survive(trial: Trial) -> Figures {
    trial.run().unwrap_or_else(|why| panic!("{trial:?}: {why}"))
}

#[test]
fn a_rack_is_lost_in_one_verdict_and_its_ranks_are_spread_evenly() {
    for (spares, loss, most_ranks) in [(8, Loss::LeadersRack, 8), (0, Loss::RootsRack, 10)] {
        let repair = &survive(trial(spares, &[loss])).repairs[0];
        assert_eq!((repair.verdicts, repair.restarted, repair.load.ranks_hosted), (1, 32, most_ranks));
        assert!(repair.load.ranks_replicated <= 7 * most_ranks, "{repair}");
    }
}

#[test]
fn a_loss_during_a_racks_repair_and_then_another_rack_are_survived_over_cold_paths() {
    survive(Trial { cold_ms: 2000, ..trial(2, &[Loss::RackThenOne, Loss::Rack]) });
}

#[test]
fn the_busiest_machine_does_no_more_in_a_larger_job() {
    let [small, large] = [8, 64].map(|machines| survive(Trial { machines, racks: 4, ..trial(0, &[]) }).calm);
    assert!(large.protocol_bytes <= 1.2 * small.protocol_bytes, "{small}{large}");
    assert!(large.control_bytes <= 1.5 * small.control_bytes, "{small}{large}");
    assert!(large.peers <= 40 && large.ranks_replicated == small.ranks_replicated, "{large}");
}

#[test]
fn a_halo_that_carries_its_readings_survives_the_loss_of_a_rack() {
    let figures = survive(Trial { readings: 4, machines: 8, racks: 4, ..trial(4, &[Loss::Rack]) });
    assert!(figures.calm.carried_bytes[0] > 16.0 && figures.repairs[0].load.gathers.bytes > 0, "{figures}");
}

#[test]
fn coded_checkpoints_outlast_a_loss_during_a_racks_repair_and_then_another_rack() {
    survive(Trial { shares: true, racks: 16, ..trial(2, &[Loss::RackThenOne, Loss::Rack]) });
}

#[test]
fn machines_that_only_wait_for_a_silent_one_take_no_detours() {
    let carrying = Trial { readings: 1, machines: 128, ranks: 2, racks: 32, ..trial(1, &[Loss::One]) };
    let repair = &survive(Trial { model_consensus: true, ..carrying }).repairs[0];
    assert!((1..32).contains(&repair.load.on_detours), "{repair}");
}
