//! SWIM, from the `foca` crate, cut down to raising suspicions.
//!
//! Its members are one row of the tree, so that its probes keep to a few paths, and keep those warm.
//! It is never allowed to declare one down: gossip cannot tell
//! whether the job can do without a machine, and does not reach everybody for certain.

use crate::pace;
use foca::{Foca, Member, NoCustomBroadcast, Notification, PostcardCodec, State, Timer};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use regrow_protocol::MachineId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::num::NonZero;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Identity(MachineId);

impl foca::Identity for Identity {
    type Addr = MachineId;

    fn renew(&self) -> Option<Identity> {
        None
    }

    fn addr(&self) -> MachineId {
        self.0
    }

    fn win_addr_conflict(&self, _: &Identity) -> bool {
        false
    }
}

/// Foca's errors all concern one bad packet or one late timer, which it gets over, so they are ignored.
pub(crate) struct Swim {
    foca: Foca<Identity, PostcardCodec, Xoshiro256PlusPlus, NoCustomBroadcast>,
    members: BTreeSet<MachineId>,
    effects: Effects,
}

/// Foca's clock runs in ticks, which it knows as seconds.
#[derive(Default)]
struct Effects {
    now: u64,
    timers: Vec<(u64, Timer<Identity>)>,
    packets: VecDeque<(MachineId, Vec<u8>)>,
    unanswered: Vec<MachineId>,
}

impl foca::Runtime<Identity> for Effects {
    fn notify(&mut self, _: Notification<'_, Identity>) {}

    fn send_to(&mut self, to: Identity, data: &[u8]) {
        self.packets.push_back((to.0, data.to_vec()));
    }

    fn submit_after(&mut self, timer: Timer<Identity>, after: Duration) {
        match timer {
            Timer::ChangeSuspectToDown { member_id, .. } => self.unanswered.push(member_id.0),
            timer => self.timers.push((self.now + after.as_secs(), timer)),
        }
    }
}

impl Swim {
    pub fn new(me: MachineId, members: BTreeSet<MachineId>, seed: u64) -> Swim {
        let config = foca::Config {
            probe_period: Duration::from_secs(pace::PROBE),
            probe_rtt: Duration::from_secs(pace::PROBE / 2),
            remove_down_after: Some(Duration::from_secs(20 * pace::FAILURE)),
            // With our own header it must still fit in a datagram.
            max_packet_size: const { NonZero::new(1000).unwrap() },
            ..foca::Config::simple()
        };
        let mut foca =
            Foca::new(Identity(me), config, Xoshiro256PlusPlus::seed_from_u64(seed), PostcardCodec);
        let mut effects = Effects::default();
        let _ = foca.apply_many(members.iter().map(|&id| Member::alive(Identity(id))), false, &mut effects);
        Swim { foca, members, effects }
    }

    pub fn handle(&mut self, packet: &[u8]) {
        let _ = self.foca.handle_data(packet, &mut self.effects);
    }

    /// Returns the machines that have just failed this machine's own probe, direct and indirect.
    pub fn tick(&mut self) -> Vec<MachineId> {
        self.effects.now += 1;
        let now = self.effects.now;
        let mut due: Vec<_> = self.effects.timers.extract_if(.., |(at, _)| *at <= now).collect();
        due.sort();
        for (_, timer) in due {
            let _ = self.foca.handle_timer(timer, &mut self.effects);
        }
        let (members, strangers): (Vec<_>, Vec<_>) =
            self.effects.unanswered.drain(..).partition(|id| self.members.contains(id));
        // A rumour from a machine with another ledger can bring in one that is not of this row.
        let strangers = strangers.into_iter().map(|id| Member::down(Identity(id)));
        let _ = self.foca.apply_many(strangers, false, &mut self.effects);
        members
    }

    pub fn poll_packet(&mut self) -> Option<(MachineId, Vec<u8>)> {
        self.effects.packets.pop_front()
    }

    /// Those that somebody suspects, and that have not refuted it.
    pub fn suspects(&self) -> impl Iterator<Item = MachineId> {
        let suspects = self.foca.iter_members().filter(|member| member.state() == State::Suspect);
        suspects.map(|member| member.id().0).filter(|id| self.members.contains(id))
    }
}
