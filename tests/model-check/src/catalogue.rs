//! The scenarios. The small ones run with the tests, and `regrow-model-check` runs any of them.

use crate::Fault::*;
use crate::Scenario;
use crate::Step::{self, *};
use crate::Victim::*;
use regrow_protocol::Copies::*;

/// Names each scenario after its constant.
macro_rules! catalogue {
    ($($(#[$doc:meta])* $name:ident = $scenario:expr;)*) => {
        $($(#[$doc])* pub const $name: Scenario = $scenario;)*
        pub const ALL: &[(&str, Scenario)] = &[$((stringify!($name), $name)),*];
    };
}

const ANSWERER: &[Step] = &[Foretell, Post(None), Wait, SendTo(1), Finish];
const ASKER: &[Step] = &[SendTo(0), Post(Some(0)), Wait, Finish];
const BOTH_FORETELL: &[&[Step]] = &[ANSWERER, &[Foretell, SendTo(0), Post(Some(0)), Wait, Finish]];
const RELAY: &[&[Step]] = &[&[Send, Observe, Send], &[Tell(2), Await(0), Await(0), Tell(2)], &[]];

catalogue! {
    /// A rank that was wrongly given up goes on making receipts, over a network that misbehaves.
    ZOMBIE = Scenario::new(&[&[Choose, Choose]], &[Replace(HomeOf(0))]).mishaps(2);
    /// Recoveries that overlap, read different quorums, and leave inherited logs partly copied.
    TWO_RECOVERIES = Scenario::new(&[&[Choose, Choose]], &[Move(0), Die(HomeOf(0))]);
    THREE_RECOVERIES = Scenario::new(&[&[Choose]], &[Move(0), Move(0), Die(HomeOf(0))]);
    /// A zombie finishes a checkpoint while its successor looks for one.
    ZOMBIE_CHECKPOINT = Scenario::new(&[&[Choose, Checkpoint]], &[Replace(HomeOf(0))]).mishaps(1);
    /// One recovery may see a checkpoint that is on fewer than k vaults, and the next may not.
    STRAY_CHECKPOINT = Scenario::new(&[&[Choose, Checkpoint]], &[Crash(0), Die(HomeOf(0))]).mishaps(1);
    /// The second checkpoint trims the receipts and deletes the first.
    TRIMMED_RECEIPTS =
        Scenario::new(&[&[Choose, Checkpoint, Choose, Checkpoint, Choose]], &[Die(HomeOf(0))]).calm(2);
    DAMAGE = Scenario::new(&[&[Choose, Checkpoint]], &[Damage, Move(0)]).mishaps(1);
    /// That is two failures, so the job may halt.
    DAMAGE_AND_LOSS =
        Scenario::new(&[&[Choose, Checkpoint]], &[Damage, Die(HomeOf(0))]).mishaps(1).may_halt();
    /// A partner dies, the rank settles on a new set, and then its own machine dies.
    NEW_SET = Scenario::new(&[&[Choose, Checkpoint]], &[Die(Bystander), Die(HomeOf(0))]).mishaps(1);
    /// A machine leaves the rank's sets and enters them again, and hears of both late.
    STALE_ROSTERS =
        Scenario::new(&[&[Choose]], &[Move(0), Die(Bystander), Die(HomeOf(0))]).bystanders_learn();
    RECEIVER_LOST = Scenario::new(&[&[Send], &[Receive, Checkpoint]], &[Replace(HomeOf(1))]).calm(1);
    SENDER_LOST = Scenario::new(&[&[Send, Choose, Send], &[Receive]], &[Replace(HomeOf(0))]).calm(1);
    /// The sender's checkpoint has to hold what the receiver has not yet covered.
    BOTH_LOST =
        Scenario::new(&[&[Choose, Send, Checkpoint], &[Receive]], &[Crash(1), Crash(0)])
            .calm(3).replicas(2, 2);
    BOTH_LOST_WHILE_TRIMMING =
        Scenario::new(&[&[Send], &[Receive, Checkpoint]], &[Crash(1), Crash(0)]).calm(1).replicas(2, 2);
    THREE_REPLICAS = Scenario::new(&[&[Choose, Choose]], &[Die(HomeOf(0)), Die(HomeOf(0))]).replicas(3, 5);
    /// The sender leaves out what the receiver has captured, and both crash, before or after their certificates.
    LEANING =
        Scenario::new(&[&[Choose, Send, Checkpoint], &[Choose, Receive, Checkpoint]], &[Crash(1), Crash(0)])
            .calm(2).replicas(1, 2).leaning();
    /// The sender stops waiting for the announcement or the notice, which may come all the same.
    IMPATIENT_LEANING = Scenario { faults: &[Impatience(0), Crash(0)], ..LEANING };
    /// The sender outwaits the receiver's crash, and may be certified on the strength of a successor's checkpoint.
    HEAVY_LEANING = Scenario {
        programs: &[&[Choose, Send, CheckpointIfAsked, CheckpointIfAsked], &[Choose, Receive, CheckpointIfAsked]],
        faults: &[Crash(1), Impatience(0), Crash(0)],
        has_heavy_tails: true,
        ..LEANING
    };
    /// Each leaves out what the other has captured.
    CYCLE =
        Scenario::new(&[&[Send, Receive, Checkpoint], &[Send, Receive, Checkpoint]], &[Crash(0)])
            .calm(2).replicas(1, 2).leaning();

    /// A zombie stores shares, or whole copies in place of one that fails, while its successor looks for them.
    ZOMBIE_SHARES = ZOMBIE_CHECKPOINT.calm(1).replicas(2, 3).storing(Coded);
    /// One recovery may find enough shares of a checkpoint that is not durable, and the next may not.
    STRAY_SHARES = Scenario { faults: &[Crash(0), Die(HomeOf(0))], ..ZOMBIE_SHARES }.mishaps(0);
    /// The second checkpoint deletes the first one's shares, of which a stale one may still arrive.
    STALE_SHARES = Scenario { programs: &[&[Choose, Checkpoint, Choose, Checkpoint]], faults: &[Die(HomeOf(0))], ..ZOMBIE_SHARES }.calm(3);
    /// Shares are late, and come all the same.
    SLOW_SHARES = Scenario { faults: &[Impatience(0), Die(HomeOf(0))], ..STRAY_SHARES };
    DAMAGED_SHARE = Scenario { faults: &[Damage, Crash(0)], ..STRAY_SHARES };
    /// That is two failures, so the job may halt.
    DAMAGED_SHARE_AND_LOSS = Scenario { faults: &[Damage, Die(HomeOf(0))], ..ZOMBIE_SHARES }.may_halt();
    /// A partner dies, another member stands in for it, and then the rank's own machine dies.
    SHARE_REBUILT = Scenario { faults: &[Die(Bystander), Die(HomeOf(0))], ..ZOMBIE_SHARES }.calm(2).replicas(2, 4);
    /// Two partners die, and leave the set too small for the shares.
    SHARES_MADE_WHOLE =
        Scenario { faults: &[Die(Bystander), Die(Bystander), Die(HomeOf(0))], ..SHARE_REBUILT }.mishaps(0).replicas(2, 5);
    SHARES_AND_WHOLE_COPY = ZOMBIE_SHARES.storing(WholeAtHome);

    /// A rank dies before or after its forecast, or the correction, is saved.
    FORECAST_LOST = Scenario::new(&[ANSWERER, ASKER], &[Die(HomeOf(0))]).replicas(2, 3).brisk();
    /// A zombie runs on by its forecast, fed by a source that has not heard of its successor.
    FORECAST_ZOMBIE = Scenario { faults: &[Replace(HomeOf(0))], ..FORECAST_LOST }.calm(1);
    /// Both replay at once, and their forecasts may wait for each other.
    FORECAST_CYCLE = Scenario::new(BOTH_FORETELL, &[Crash(0), Crash(1)]).calm(1).replicas(1, 2).brisk();
    /// The first rank's message to itself sets them going, but it may forecast the one that the second sends last.
    FORECAST_FALSE_CYCLE = Scenario {
        programs: &[
            &[Foretell, SendTo(0), Post(None), Wait, SendTo(1), Post(Some(1)), Wait, Finish],
            &[Foretell, Post(Some(0)), Wait, SendTo(0), Finish],
        ],
        ..FORECAST_CYCLE
    };
    /// Tags are out of order, and what the last receive gets depends on a wildcard that is waited for later.
    FORECAST_OVERTAKEN = Scenario {
        programs: &[
            &[Foretell, PostTagged(1), Post(None), Post(Some(1)), Wait, SendTo(1), Wait, Wait, SendTo(1), Finish],
            &[SendTo(0), SendTagged(0), SendTo(0), Finish],
        ],
        ..FORECAST_LOST
    }.calm_by_rank(0, 1);
    /// A poll is forecast to succeed. If it misses, the next is not a choice.
    FORECAST_POLLS = Scenario {
        programs: &[&[Foretell, Post(Some(1)), Poll, Poll, SendTo(1), Wait, Finish], &[SendTo(0), Finish]],
        ..FORECAST_LOST
    }.calm_by_rank(1, 0);
    /// What a probe finds depends on the wildcard before it.
    FORECAST_PROBE = Scenario {
        programs: &[&[Foretell, Post(None), Probe(1), SendTo(1), Wait, Finish], &[SendTo(0), SendTagged(0), Finish]],
        ..FORECAST_LOST
    }.calm(1);

    /// A one-sided message is served in the first wait or in the second, and the rank dies before or after that is saved.
    SERVED = Scenario {
        programs: &[
            &[Expose, Foretell, Post(Some(1)), Wait, SendTo(1), Post(Some(1)), Wait, SendTo(1), Finish],
            &[Put(0), SendTo(0), SendTo(0), Finish],
        ],
        ..FORECAST_LOST
    }.calm(0);
    /// A zombie may serve what its successor does not.
    SERVED_BY_ZOMBIE = Scenario {
        programs: &[&[Expose, Foretell, Post(Some(1)), Wait, SendTo(1), Finish], &[Put(0), SendTo(0), Finish]],
        ..FORECAST_ZOMBIE
    };
    /// The origin replays too, and the target waits for what it served.
    SERVED_AND_BOTH_LOST = Scenario { programs: SERVED_BY_ZOMBIE.programs, ..FORECAST_CYCLE };

    /// With no fault, a lane is closed and opened, loses pieces, and is overtaken by the daemons.
    LANE = Scenario::new(&[&[Send, Send, Send], &[Receive, Receive, Receive]], &[])
        .calm(1).replicas(1, 2).lanes(&[(0, 1)]).whims(2);
    /// The sender becomes a zombie that keeps its lane. One send needs a clearance, and one does not.
    LANE_SENDER_LOST = Scenario::new(&[&[Send, Send, Choose, Send], &[Receive]], &[Replace(HomeOf(0))])
        .calm(1).replicas(2, 3).lanes(&[(0, 1)]).brisk();
    /// The receiver becomes a zombie that keeps its lane, and may checkpoint what came on it.
    LANE_RECEIVER_LOST = Scenario::new(&[&[Send, Send], &[Receive, Checkpoint]], &[Replace(HomeOf(1))])
        .calm(1).replicas(2, 3).lanes(&[(0, 1)]).brisk();
    /// A restarted sender breaks new ground and gets a lane of its own, while its predecessor's may still bring pieces.
    LANE_REOPENED = Scenario::new(&[&[Send, Send, Choose, Send], &[Receive]], &[Crash(0)])
        .calm(1).replicas(1, 2).lanes(&[(0, 1)]).whims(2).brisk();
    /// The same for a restarted receiver.
    LANE_RECEIVER_REOPENED =
        Scenario { programs: &[&[Send, Send, Send], &[Receive, Receive]], faults: &[Crash(1)], ..LANE_REOPENED };
    /// The sender checkpoints what its daemon has only just heard of, the receiver what came on a lane, and both crash.
    LANE_BOTH_LOST = Scenario {
        programs: &[&[Send, Choose, Send, Checkpoint], &[Receive, Receive, Checkpoint]],
        faults: &[Crash(1), Crash(0)],
        ..LANE
    }.whims(0);
    /// A zombie runs on by its forecast, fed on a lane by a source whose daemon has yet to hear of that send.
    LANE_FENCE = Scenario::new(
        &[&[Post(Some(1)), Wait, Foretell, Post(None), Wait, SendTo(1), Finish], &[SendTo(0), SendTo(0), Finish]],
        &[Move(0)],
    ).calm_by_rank(3, 1).replicas(1, 3).lanes(&[(1, 0)]).brisk();
    /// A rank answers on a lane by its forecast, and dies before or after that is saved.
    LANE_FORECAST = Scenario::new(
        &[&[SendTo(1), Foretell, Post(None), Wait, SendTo(1), Finish], &[SendTo(0), Finish]],
        &[Die(HomeOf(0))],
    ).calm(1).replicas(2, 3).lanes(&[(0, 1)]).brisk();

    /// A reading rides to its receiver, and its rank's machine dies.
    CARRIED = Scenario::new(&[&[Send, Observe, Send], &[Await(0), Await(0)]], &[Die(HomeOf(0))])
        .calm(1).replicas(2, 3).lanes(&[(0, 1)]).carrying().brisk();
    /// The rank goes on as a zombie, and its receiver may hear of that late.
    CARRIED_ZOMBIE = Scenario { faults: &[Replace(HomeOf(0))], ..CARRIED };
    /// The holders free the reading as soon as sweeps let them.
    CARRIED_SWEPT = CARRIED.sweeping();
    /// The receiver's machine is no logger, so only its name leads there.
    CARRIED_TO_A_PEER = CARRIED.replicas(2, 6).laggard(1);
    /// The receiver passes the news on and crashes, and then the reading's machine dies.
    CARRIED_ON = Scenario::new(RELAY, &[Crash(1), Die(HomeOf(0))])
        .calm(1).replicas(2, 3).lanes(&[(0, 1), (1, 2)]).carrying().laggard(2);
    /// A rank has its logger clear a send, and becomes a zombie.
    ASKED = Scenario::new(&[&[Send, Choose, Send], &[Await(0), Await(0)]], &[Replace(HomeOf(0))])
        .calm(1).replicas(2, 3).lanes(&[(0, 1)]).asking(2).brisk();

    // These take up to a few minutes each.
    LARGE_RECEIPTS = Scenario::new(&[&[Choose, Choose]], &[Move(0), Move(0), Replace(HomeOf(0))]);
    LARGE_CHECKPOINTS =
        Scenario::new(&[&[Choose, Checkpoint, Choose, Checkpoint]], &[Move(0), Replace(HomeOf(0))]).calm(2);
    LARGE_STALE_ROSTERS =
        Scenario::new(&[&[Choose, Checkpoint]], &[Move(0), Die(Bystander), Die(HomeOf(0))])
            .bystanders_learn().calm(1);
    LARGE_THREE_REPLICAS =
        Scenario::new(&[&[Choose, Checkpoint]], &[Replace(HomeOf(0)), Die(HomeOf(0))]).replicas(3, 6);
    LARGE_BOTH_LOST =
        Scenario::new(&[&[Choose, Send, Checkpoint], &[Receive]], &[Die(HomeOf(1)), Crash(0)]).calm(3);
    /// A 3+2 code loses two machines, at any stage.
    LARGE_FIVE_SHARES = SHARE_REBUILT.mishaps(0).calm(1).replicas(3, 5);
    LARGE_STRAY_SHARES = STRAY_SHARES.mishaps(1);
    LARGE_TRIMMING = Scenario::new(&[&[Send], &[Receive, Checkpoint]], &[Die(HomeOf(1)), Crash(0)]).calm(1);
    LARGE_BOTH_CHECKPOINT =
        Scenario::new(&[&[Choose, Send, Checkpoint], &[Receive, Checkpoint]], &[Crash(1), Crash(0)])
            .calm(2).replicas(2, 2);
    LARGE_LEANING = Scenario { faults: &[Crash(0)], ..LEANING }.replicas(2, 2);
    LARGE_CYCLE = Scenario { faults: &[Crash(1), Crash(0)], ..CYCLE };
    LARGE_IMPATIENT_LEANING = Scenario { faults: &[Impatience(0), Crash(1), Crash(0)], ..LEANING };
    LARGE_LEANING_ON_NEW_SET = Scenario { faults: &[Die(Bystander), Crash(0)], ..LEANING }.replicas(2, 3);
    LARGE_LEANING_WITH_ZOMBIE = Scenario { faults: &[Replace(HomeOf(0))], ..LEANING }.replicas(2, 3);
    LARGE_BOTH_MACHINES_LOST =
        Scenario::new(&[&[Choose, Send], &[Receive]], &[Die(HomeOf(1)), Die(HomeOf(0))])
        .calm(2)
        .replicas(3, 5);
    LARGE_FORECAST_ZOMBIE = FORECAST_ZOMBIE.calm(0).mishaps(1);
    LARGE_FORECAST_UNHURRIED = Scenario::new(&[ANSWERER, ASKER], &[Die(HomeOf(0))]).replicas(2, 3);
    LARGE_FORECAST_TWICE = Scenario { faults: &[Move(0), Crash(0)], ..FORECAST_ZOMBIE };
    LARGE_FORECAST_CYCLE = FORECAST_CYCLE.replicas(2, 2);
    LARGE_FORECAST_FALSE_CYCLE = FORECAST_FALSE_CYCLE.replicas(2, 2);
    LARGE_FORECAST_BOTH_LOST = Scenario { faults: &[Die(HomeOf(0)), Crash(1)], ..FORECAST_CYCLE }.replicas(2, 3);
    LARGE_FORECAST_TWO_ZOMBIES = Scenario { faults: &[Move(0), Move(1)], ..FORECAST_CYCLE }.replicas(2, 2);
    LARGE_FORECAST_CHECKPOINT = Scenario {
        programs: &[&[Foretell, Post(None), Checkpoint, Wait, SendTo(1), Checkpoint, Finish], ASKER],
        faults: &[Crash(0), Crash(0)],
        ..FORECAST_CYCLE
    };
    LARGE_FORECAST_POLL =
        Scenario { programs: &[&[Foretell, Post(None), Poll, SendTo(1), Wait, Finish], ASKER], ..FORECAST_LOST };
    /// Two sources race for wildcards that `Waitany` drains.
    LARGE_FORECAST_RACE = Scenario::new(
        &[
            &[Foretell, Post(None), Post(Some(1)), WaitAny, SendTo(2), WaitAny, Finish],
            &[SendTo(0), SendTo(0), Finish],
            &[SendTo(0), Finish],
        ],
        &[Die(HomeOf(0))],
    ).calm(1).replicas(2, 3).brisk();
    /// A question goes round three ranks. The first has a zombie, of which the second may not have heard.
    LARGE_FORECAST_CIRCLE = Scenario::new(
        &[
            &[Foretell, SendTo(1), Post(Some(1)), Wait, SendTo(1), SendTo(2), Finish],
            &[Foretell, Post(None), Wait, SendTo(0), Finish],
            &[Foretell, Post(Some(0)), Wait, Finish],
        ],
        &[Crash(1), Crash(2), Move(0)],
    ).calm(1).replicas(1, 4).laggard(1);
    LARGE_CARRIED_UNHURRIED = Scenario { is_brisk: false, ..CARRIED_ZOMBIE };
    LARGE_CARRIED_TO_A_PEER = Scenario { faults: &[Replace(HomeOf(0))], ..CARRIED_TO_A_PEER };
    LARGE_CARRIED_SWEPT = CARRIED_ZOMBIE.sweeping();
    /// The successor crashes too, before or after it has saved what was gathered.
    LARGE_CARRIED_TWICE = Scenario { faults: &[Die(HomeOf(0)), Crash(0)], ..CARRIED };
    /// The first two of a reading's three holders die.
    LARGE_CARRIED_BY_THREE = Scenario { faults: &[Die(HomeOf(1)), Die(HomeOf(0))], ..CARRIED_ON }.replicas(3, 5);
    /// The second holder's message goes by its daemon.
    LARGE_CARRIED_AND_LOGGED = LARGE_CARRIED_BY_THREE.lanes(&[(0, 1)]);
    LARGE_ASKED_SWEPT = ASKED.sweeping();
    LARGE_LANE = LANE.whims(4).mishaps(1);
    LARGE_LANE_IMPATIENT = Scenario { faults: &[Impatience(0), Impatience(0)], ..LANE };
    /// The sender's daemon may free bytes that the rank has claimed.
    LARGE_LANE_TRIMMING =
        Scenario { programs: &[&[Send, Send, Send], &[Receive, Receive, Checkpoint]], ..LANE }.whims(4);
    LARGE_LANE_SENDER_LOST = LANE_SENDER_LOST.whims(2);
    LARGE_LANE_SENDER_UNHURRIED = Scenario { is_brisk: false, ..LANE_SENDER_LOST };
    LARGE_LANE_RECEIVER_UNHURRIED = Scenario { is_brisk: false, ..LANE_RECEIVER_LOST }.whims(1);
    LARGE_LANE_REOPENED = Scenario { is_brisk: false, ..LANE_REOPENED }.whims(3);
    LARGE_LANE_LEANING = LANE_BOTH_LOST.leaning();
    LARGE_LANE_FENCE = Scenario { is_brisk: false, ..LANE_FENCE }.whims(1);
    /// The successor has a checkpoint, so its ack may reach the source before its question or the roster does.
    LARGE_LANE_FENCE_AFTER_ACK = Scenario {
        programs: &[
            &[Post(Some(1)), Wait, Checkpoint, Foretell, Post(None), Wait, SendTo(1), Finish],
            &[SendTo(0), SendTo(0), Finish],
        ],
        ..LANE_FENCE
    }.calm_by_rank(4, 1).replicas(2, 3);
    /// Each has a lane to the other, both forecast, and both restart.
    LARGE_LANE_CYCLE = Scenario::new(
        &[
            &[SendTo(1), Post(Some(1)), Wait, Foretell, Post(None), Wait, SendTo(1), Finish],
            &[SendTo(0), Post(Some(0)), Wait, Foretell, SendTo(0), Post(Some(0)), Wait, Finish],
        ],
        &[Crash(0), Crash(1)],
    ).calm(4).replicas(1, 2).lanes(&[(0, 1), (1, 0)]).brisk();
}
