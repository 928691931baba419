//! Carries the frames of one bad link through a third machine, so that neither end has to be replaced.
//!
//! After a failure a machine sends *hails* to its peer through others that it talks to. Whichever brings an answer becomes
//! the relay, until the link proves sound. Meanwhile its failures are kept from the [judge of links](crate::links).
//! That still hears of a second bad link, which points to this machine, and of one that lasts: a detour has no lanes.
//!
//! A change of route may lose or reorder frames, as a reset does.

use mio::event::Event;
use regrow_protocol::MachineId;
use regrow_transport::{Completion, Connection, DataNetwork, Frame, Haste};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::DerefMut;
use std::time::{Duration, Instant};

/// No message begins with this.
const MARK: u8 = 0xfd;
const HAIL_EVERY: Duration = Duration::from_millis(500);
/// A relay through which nothing has come for this long is given up.
const SILENCE: Duration = Duration::from_secs(3);
/// A peer that has died is lost by then, so that no relay is asked to call it.
const CALLS_AFTER: Duration = Duration::from_secs(4);
/// A link that is tried, and is bad, fails more often than this.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(15);
const MOST_RELAYS: usize = 4;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    Hail,
    Answer,
    Frame,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Label {
    kind: Kind,
    from: MachineId,
    to: MachineId,
    /// Without it, the relay uses only a connection that it has.
    address: Option<SocketAddr>,
}

impl Label {
    fn post(
        self,
        inner: &mut dyn DataNetwork,
        next: MachineId,
        address: Option<SocketAddr>,
        fill: &mut dyn FnMut(&mut Frame),
    ) -> bool {
        inner.post(next, address, Haste::Prompt, &mut |frame| {
            frame.bytes.push(MARK);
            postcard::to_io(&self, &mut *frame.bytes).expect("a vector takes any label");
            fill(frame);
        })
    }
}

struct Trouble {
    first: Instant,
    latest: Instant,
}

#[derive(Clone, Copy)]
struct Detour {
    peer: MachineId,
    relay: MachineId,
    heard: Instant,
}

pub struct Routes {
    me: MachineId,
    longest: Duration,
    /// Of the peers that this machine has had frames of its own for.
    addresses: BTreeMap<MachineId, SocketAddr>,
    troubles: BTreeMap<MachineId, Trouble>,
    detour: Option<Detour>,
    now: Instant,
    hailed: Instant,
}

/// A network with detours. It borrows its parts while it handles a completion, and otherwise owns them.
pub struct Detouring<N, R> {
    inner: N,
    routes: R,
}

/// A link's failures are hidden for no longer than `longest`.
pub fn with_detours(inner: Box<dyn DataNetwork>, me: MachineId, longest: Duration) -> impl DataNetwork {
    let (now, (addresses, troubles)) = (Instant::now(), Default::default());
    Detouring {
        inner,
        routes: Box::new(Routes { me, longest, addresses, troubles, detour: None, now, hailed: now }),
    }
}

impl Routes {
    fn relay_for(&self, peer: MachineId) -> Option<MachineId> {
        self.detour.filter(|detour| detour.peer == peer).map(|detour| detour.relay)
    }

    /// Says whether a detour makes up for it.
    fn note_failure(&mut self, peer: MachineId) -> bool {
        if !self.addresses.contains_key(&peer) {
            return false;
        }
        let trouble = self.troubles.entry(peer).or_insert(Trouble { first: self.now, latest: self.now });
        trouble.latest = self.now;
        self.now - trouble.first < self.longest && self.relay_for(peer).is_some()
    }

    /// Passes a frame on, or says whether it is for the caller.
    fn take(&mut self, inner: &mut dyn DataNetwork, relay: MachineId, label: Label, body: &[u8]) -> bool {
        let Label { kind, from, to, address } = label;
        if to != self.me {
            label.post(inner, to, address, &mut |frame| frame.bytes.extend_from_slice(body));
        } else if kind == Kind::Hail {
            Label { kind: Kind::Answer, from: to, to: from, address: None }.post(
                inner,
                relay,
                None,
                &mut |_| {},
            );
            // Its own end of the link may take longer to fail.
            if !self.troubles.contains_key(&from) {
                self.note_failure(from);
            }
        } else if kind == Kind::Answer
            && relay != from
            && self.troubles.contains_key(&from)
            && self.detour.is_none_or(|detour| (detour.peer, detour.relay) == (from, relay))
            && self.detour.replace(Detour { peer: from, relay, heard: self.now }).is_none()
        {
            tracing::info!("the link to {from:?} has failed, so its frames go through {relay:?}");
        }
        to == self.me && kind == Kind::Frame
    }

    fn hail(&mut self, inner: &mut dyn DataNetwork) {
        let now = self.now;
        self.troubles.retain(|&peer, it| now < it.latest + FORGOTTEN_AFTER && !inner.proves_sound(peer));
        self.detour.take_if(|it| now >= it.heard + SILENCE || !self.troubles.contains_key(&it.peer));
        for (&to, trouble) in &self.troubles {
            let address = Some(self.addresses[&to]);
            let label = Label {
                kind: Kind::Hail,
                from: self.me,
                to,
                address: address.filter(|_| now >= trouble.first + CALLS_AFTER),
            };
            // This keeps the link itself being tried.
            Label { kind: Kind::Answer, ..label }.post(inner, to, address, &mut |_| {});
            if now < trouble.first + HAIL_EVERY {
                continue;
            }
            let chosen = self.relay_for(to);
            let is_fit = |relay: &&MachineId| {
                !self.troubles.contains_key(relay) && chosen.is_none_or(|it| it == **relay)
            };
            let relays = self.addresses.keys().filter(is_fit);
            relays
                .filter(|&&relay| label.post(inner, relay, None, &mut |_| {}))
                .take(MOST_RELAYS)
                .for_each(drop);
        }
    }
}

impl<'a, N: DerefMut<Target = dyn DataNetwork + 'a>, R: DerefMut<Target = Routes>> DataNetwork
    for Detouring<N, R>
{
    fn post(
        &mut self,
        to: MachineId,
        address: Option<SocketAddr>,
        haste: Haste,
        fill: &mut dyn FnMut(&mut Frame),
    ) -> bool {
        self.routes.addresses.extend(address.map(|address| (to, address)));
        match self.routes.relay_for(to) {
            Some(relay) => Label { kind: Kind::Frame, from: self.routes.me, to, address: None }.post(
                &mut *self.inner,
                relay,
                None,
                fill,
            ),
            None => self.inner.post(to, address, haste, fill),
        }
    }

    fn complete(&mut self, handle: &mut dyn FnMut(&mut dyn DataNetwork, Completion)) {
        let routes = &mut *self.routes;
        self.inner.complete(&mut |inner, completion| {
            let completion = match completion {
                Completion::Received { from, frame: [MARK, rest @ ..] } => {
                    match postcard::take_from_bytes(rest) {
                        Ok((label, frame)) if routes.take(inner, from, label, frame) => {
                            Completion::Received { from: label.from, frame }
                        }
                        _ => return,
                    }
                }
                Completion::Failed(failure) if failure.peer.is_some_and(|peer| routes.note_failure(peer)) => {
                    return;
                }
                other => other,
            };
            handle(&mut Detouring { inner, routes: &mut *routes }, completion);
        });
    }

    fn queued(&self, peer: MachineId) -> usize {
        self.inner.queued(self.routes.relay_for(peer).unwrap_or(peer))
    }

    fn is_direct(&self, peer: MachineId) -> bool {
        self.routes.relay_for(peer).is_none()
    }

    fn forget(&mut self, peer: MachineId) {
        self.routes.addresses.remove(&peer);
        self.routes.troubles.remove(&peer);
        self.routes.detour.take_if(|it| it.peer == peer || it.relay == peer);
        self.inner.forget(peer);
    }

    fn tick(&mut self, now: Instant) {
        self.routes.now = now;
        if now >= self.routes.hailed + HAIL_EVERY {
            self.routes.hailed = now;
            self.routes.hail(&mut *self.inner);
        }
        self.inner.tick(now);
    }

    fn submit(&mut self, haste: Haste) {
        self.inner.submit(haste);
    }

    fn has_lingering(&self) -> bool {
        self.inner.has_lingering()
    }

    fn proves_sound(&mut self, peer: MachineId) -> bool {
        self.inner.proves_sound(peer)
    }

    fn ready(&mut self, event: &Event) -> bool {
        self.inner.ready(event)
    }

    fn has_completions(&self) -> bool {
        self.inner.has_completions()
    }

    fn adopt(&mut self, connection: Connection) {
        self.inner.adopt(connection);
    }
}
