//! What can go wrong, and when. A seed draws a list of these, and [`Nemesis`] works through it.

mod budget;
mod nemesis;

pub(crate) use nemesis::{Event, Nemesis};

use crate::Cut;
use crate::rng::Rng;
use regrow_protocol::Rank;
use std::time::Duration;

/// Faults that take machines away take only as many as the job says that it can lose, unless noted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Machines die at once, with their disks.
    LoseMachines,
    /// Every machine of a rack dies, if there are three racks and the job is whole.
    LoseRack,
    /// A machine dies, and a new daemon starts on it at once.
    Restart,
    Pause,
    CutOff(Cut),
    /// More machines than the job can lose are cut off, and healed before it gives up on them.
    Partition,
    /// SIGKILL for any one rank.
    CrashAnyRank,
    CrashRank(Rank),
    /// SIGKILL for most ranks at once, which then recover together.
    CrashMany,
    /// A rank stands still for a while, and its daemon does not.
    FreezeRank,
    /// The next rank to be started cannot be, on that machine.
    FailStart,
    ResetLinks,
    /// Batches of receipts from some machines are lost for a while, and nothing else is.
    LoseBatches,
    /// So are their certificates.
    LoseCertificates,
    DamageCopies,
    FillDisks,
    SlowDisks,
    KillConsole,
    /// The user orders a machine or a rack drained, whatever state the job is in. It costs no budget.
    Drain,
    /// One machine reports that it is slow, and all others that they are not.
    SlowDown,
    /// Beyond the limits: k or more machines die at once.
    Massacre,
    /// Beyond the limits: a rank crashes, and no copy of its checkpoints is intact.
    DamageEveryCopy,
    /// Beyond the limits: the only machine of its platform dies.
    LoseOddMachine,
}

/// A point in the protocol at which a fault is most likely to hurt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Launch,
    Ship,
    /// A rank has claimed bytes for a lane, and has yet to ship them.
    Claim,
    /// Something has come for a rank on a socket that it shares with a neighbour, and it is about to read that.
    Arrive,
    /// A rank has kept receipts that another made. The fault aims at that other.
    Keep,
    Sweep,
    Lease,
    Exit,
    // The stages of a checkpoint.
    Capture,
    Pin,
    Announcement,
    Shorten,
    Deposit,
    Stored,
    Certificate,
    /// A checkpoint that leans has become durable.
    Certified,
    FallBack,
    Durable,
    // The stages of a recovery, and of the repair after it.
    Gather,
    Seal,
    Fetch,
    Read,
    Restart,
    Jump,
    CatchUp,
    Await,
    Verdict,
    NewGround,
    Forward,
    Settle,
    /// A rank is ready to leave its machine.
    Movable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    After(Duration),
    /// At this moment, after letting some like it pass. If it does not come soon, the fault strikes anyway.
    At(Moment, usize),
    /// As soon as the job can lose a machine.
    Repaired,
}

impl Fault {
    pub fn name(self) -> &'static str {
        match self {
            Fault::LoseMachines => "fault: machines lost",
            Fault::LoseRack => "fault: rack lost",
            Fault::Restart => "fault: machine restarted",
            Fault::Pause => "fault: machines paused",
            Fault::CutOff(Cut::Both) => "fault: machines cut off",
            Fault::CutOff(Cut::Deaf | Cut::Mute) => "fault: machines cut off one way",
            Fault::CutOff(Cut::Control) => "fault: machines cut off from the control plane",
            Fault::Partition => "fault: too many cut off, then healed",
            Fault::CrashAnyRank | Fault::CrashRank(_) => "fault: rank crashed",
            Fault::CrashMany => "fault: many ranks crashed",
            Fault::FreezeRank => "fault: rank frozen",
            Fault::FailStart => "fault: rank could not start",
            Fault::ResetLinks => "fault: links reset",
            Fault::LoseBatches => "fault: batches of receipts lost",
            Fault::LoseCertificates => "fault: certificates lost",
            Fault::DamageCopies => "fault: copies damaged",
            Fault::FillDisks => "fault: disks full",
            Fault::SlowDisks => "fault: disks slow",
            Fault::KillConsole => "fault: console killed",
            Fault::Drain => "drains ordered",
            Fault::SlowDown => "fault: machine slow",
            Fault::Massacre => "fault: too many lost",
            Fault::DamageEveryCopy => "fault: every copy damaged",
            Fault::LoseOddMachine => "fault: no matching machine left",
        }
    }
}

const SURVIVABLE: [Fault; 26] = {
    use Fault::*;
    [
        LoseMachines,
        LoseMachines,
        LoseMachines,
        LoseMachines,
        LoseRack,
        Restart,
        Pause,
        Pause,
        CutOff(Cut::Both),
        CutOff(Cut::Deaf),
        CutOff(Cut::Mute),
        CutOff(Cut::Control),
        CutOff(Cut::Control),
        Partition,
        CrashAnyRank,
        CrashAnyRank,
        CrashAnyRank,
        CrashMany,
        CrashMany,
        CutOff(Cut::Control),
        ResetLinks,
        DamageCopies,
        FillDisks,
        SlowDisks,
        KillConsole,
        FailStart,
    ]
};

const IN_ANY_RUN: [Moment; 13] = {
    use Moment::*;
    [
        Launch,
        Ship,
        Lease,
        Exit,
        Capture,
        Pin,
        Announcement,
        Shorten,
        Deposit,
        Stored,
        Certificate,
        FallBack,
        Durable,
    ]
};

const AFTER_A_FAULT: [Moment; 10] = {
    use Moment::*;
    [Seal, Fetch, Read, Restart, CatchUp, Await, Verdict, NewGround, Forward, Settle]
};

pub(crate) fn trigger(rng: &mut Rng) -> Trigger {
    match rng.below(3) {
        0 => Trigger::After(rng.millis(1, 1000)),
        _ => Trigger::At(rng.pick(&IN_ANY_RUN), rng.scale(1, 16) - 1),
    }
}

/// A few faults of any kind, often aimed at the recovery from the one before.
pub(crate) fn assortment(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    let count = rng.scale(1, 7) + rng.below(4);
    let draw = |index| {
        let in_recovery = index > 0 && rng.one_in(2);
        let when =
            if in_recovery { Trigger::At(rng.pick(&AFTER_A_FAULT), rng.below(3)) } else { trigger(rng) };
        (when, rng.pick(&SURVIVABLE))
    };
    (0..count).map(draw).collect()
}

/// Restarts and zombies in quick succession, aimed at ranks that are replaying their steps.
pub(crate) fn in_mid_forecast(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Fault::*;
    let kinds =
        [CrashMany, CrashMany, CrashAnyRank, LoseMachines, Pause, CutOff(Cut::Control), CutOff(Cut::Control)];
    let moments = [Moment::Restart, Moment::CatchUp, Moment::Await, Moment::Verdict, Moment::NewGround];
    let count = rng.between(2, 8);
    let draw = |index| {
        let when = match index == 0 || rng.one_in(2) {
            true => Trigger::At(Moment::Ship, rng.scale(1, 64) - 1),
            false => Trigger::At(rng.pick(&moments), rng.below(2)),
        };
        (when, rng.pick(&kinds))
    };
    (0..count).map(draw).collect()
}

/// A fault for a rank that is about to put bytes on a lane, or is reading one. An unprotected job survives only a freeze.
pub(crate) fn on_a_lane(is_protected: bool, rng: &mut Rng) -> (Trigger, Fault) {
    use Fault::*;
    let kinds = [FreezeRank, FreezeRank, CrashAnyRank, CrashAnyRank, Pause, CutOff(Cut::Control)];
    let fault = if is_protected { rng.pick(&kinds) } else { FreezeRank };
    (Trigger::At(rng.pick(&[Moment::Claim, Moment::Arrive]), rng.scale(1, 16) - 1), fault)
}

/// Losses of those who have unsaved receipts, often in the midst of the recovery from the one before, or just after it.
pub(crate) fn among_holders(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Fault::*;
    let kinds =
        [LoseMachines, LoseMachines, LoseMachines, LoseRack, CrashAnyRank, CrashMany, CutOff(Cut::Control)];
    let moments =
        [Moment::Gather, Moment::Gather, Moment::Seal, Moment::Restart, Moment::Settle, Moment::Sweep];
    let mut faults = Vec::new();
    for index in 0..rng.between(1, 6) {
        let while_carrying = Trigger::At(Moment::Keep, rng.scale(1, 32) - 1);
        let when = match rng.below(if index == 0 { 1 } else { 5 }) {
            0 | 1 if rng.one_in(2) => {
                faults.push((while_carrying, LoseBatches));
                Trigger::At(Moment::Keep, rng.scale(1, 32) - 1)
            }
            0 | 1 => while_carrying,
            2 => Trigger::Repaired,
            _ => Trigger::At(rng.pick(&moments), rng.scale(1, 8) - 1),
        };
        let rarer = [Pause, FreezeRank, rng.pick(&SURVIVABLE)];
        faults.push((when, if rng.one_in(4) { rng.pick(&rarer) } else { rng.pick(&kinds) }));
    }
    faults
}

/// Disks go wrong at some stage of a checkpoint, machines are lost, and either happens again in the recovery or the repair.
pub(crate) fn among_shares(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Fault::*;
    let (disks, losses) =
        ([DamageCopies, DamageCopies, SlowDisks, FillDisks], [LoseMachines, LoseRack, CrashAnyRank, Pause]);
    let storing = [Moment::Deposit, Moment::Stored, Moment::Certificate, Moment::FallBack, Moment::Durable];
    let repairing = [Moment::Seal, Moment::Fetch, Moment::Restart, Moment::Forward, Moment::Settle];
    let last = rng.pick(&[disks, losses]);
    let stages = [(storing, disks), (storing, losses), (repairing, last)].into_iter().skip(rng.below(2));
    stages
        .map(|(moments, kinds)| (Trigger::At(rng.pick(&moments), rng.scale(1, 8) - 1), rng.pick(&kinds)))
        .collect()
}

/// Some checkpoints become durable while those that they lean on cannot, both kinds of rank are restarted, and more befalls the jumps.
pub(crate) fn towards_jumps(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Fault::*;
    let mut faults = vec![
        (Trigger::At(Moment::Shorten, rng.below(4)), LoseCertificates),
        (
            Trigger::At(Moment::Certified, 0),
            rng.pick(&[LoseMachines, LoseMachines, LoseMachines, LoseRack, CrashMany]),
        ),
        (Trigger::After(rng.millis(1, 20)), rng.pick(&[CrashMany, CrashMany, LoseMachines])),
    ];
    let moments = [Moment::Jump, Moment::Jump, Moment::Restart, Moment::Pin, Moment::Settle];
    for _ in 0..rng.below(4) {
        let when =
            if rng.one_in(4) { Trigger::Repaired } else { Trigger::At(rng.pick(&moments), rng.below(2)) };
        let kinds = [LoseMachines, CrashAnyRank, CrashMany, rng.pick(&SURVIVABLE)];
        faults.push((when, rng.pick(&kinds)));
    }
    faults
}

/// One loss after another, each as soon as the job claims that it can take it.
pub(crate) fn succession(rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    let kinds = [Fault::LoseMachines, Fault::LoseMachines, Fault::Restart, Fault::CutOff(Cut::Control)];
    (0..rng.scale(10, 84)).map(|_| (Trigger::Repaired, rng.pick(&kinds))).collect()
}

/// The same faults, many of them aimed at a drain that has just been ordered.
pub(crate) fn amid_drains(faults: &[(Trigger, Fault)], rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Moment::*;
    let moments = [Capture, Deposit, Durable, Movable, Movable, Seal, Fetch, Restart, Forward, Settle];
    let mut all = Vec::new();
    for &(when, fault) in faults {
        if rng.one_in(3) {
            all.push((when, fault));
        } else {
            all.extend([(when, Fault::Drain), (Trigger::At(rng.pick(&moments), rng.below(2)), fault)]);
        }
    }
    all
}

/// The same faults, each after a reason for ranks to move by themselves, and many aimed at that move.
pub(crate) fn amid_moves(faults: &[(Trigger, Fault)], rng: &mut Rng) -> Vec<(Trigger, Fault)> {
    use Moment::*;
    let mut all = Vec::new();
    for &(when, fault) in faults {
        all.push((Trigger::Repaired, rng.pick(&[Fault::LoseMachines, Fault::LoseMachines, Fault::SlowDown])));
        let triggers = [when, Trigger::At(rng.pick(&[Capture, Deposit, Seal, Fetch, Restart, Settle]), 0)];
        match rng.below(3) {
            0 => all.extend([(Trigger::Repaired, Fault::ResetLinks), (Trigger::At(Movable, 0), fault)]),
            _ => all.extend([(Trigger::At(Movable, 0), Fault::ResetLinks), (rng.pick(&triggers), fault)]),
        }
    }
    all
}
