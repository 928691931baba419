//! The three messages that open a connection. They have fixed sizes, so a stranger chooses nothing.
//!
//! ```text
//! greeting  -> | "regrow" | version: u16 | Noise: channel, encrypt, dialler's id, expected id or 0 |
//! reply     <- | "regrow" | version: u16 | Noise: encrypt, listener's id |   or a mark of the job, for a wrong key
//! proof     -> | HMAC of the transcript, under the new session's key |
//! ```
//!
//! The pattern is Noise's NNpsk0, with the job's key as the shared secret. Its first message can be
//! recorded and sent again, so the listener believes nothing until the proof, which depends on the
//! listener's own fresh key. Frames may follow the proof at once, so it costs no round trip.

use crate::frame::{Inbox, Outbox, Protection};
use crate::socket::moved;
use crate::{Channel, Credentials, Error, Key};
use regrow_protocol::MachineId;
use ring::hmac;
use snow::HandshakeState;
use std::io::Read;

/// Raise this when any message between daemons, or from clients, changes.
const VERSION: u16 = 6;

const MAGIC: &[u8; 6] = b"regrow";
const PATTERN: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
const PREAMBLE: usize = MAGIC.len() + 2;
/// An ephemeral public key and a tag.
const NOISE: usize = 32 + 16;
const REQUEST: usize = 1 + 1 + 8 + 8;
const RESPONSE: usize = 1 + 8;

pub(crate) const GREETING: usize = PREAMBLE + NOISE + REQUEST;
pub(crate) const REPLY: usize = PREAMBLE + NOISE + RESPONSE;
pub(crate) const PROOF: usize = 32;

/// What a finished handshake yields.
pub(crate) struct Session {
    pub peer: MachineId,
    pub channel: Channel,
    pub inbox: Inbox,
    pub outbox: Outbox,
    pub lane_secrets: Option<[[u8; 32]; 2]>,
}

/// A dialler that has made its greeting.
pub(crate) struct Dialler {
    noise: Box<HandshakeState>,
    channel: Channel,
    encrypt: bool,
    encrypts_lanes: bool,
    expect: Option<MachineId>,
    mark: hmac::Tag,
}

impl Dialler {
    pub fn greet(
        credentials: &Credentials,
        channel: Channel,
        expect: Option<MachineId>,
    ) -> (Dialler, [u8; GREETING]) {
        let mut noise = Box::new(noise(credentials, snow::Builder::build_initiator));
        let ids = [credentials.me.0, expect.map_or(0, |id| id.0)].map(u64::to_le_bytes);
        let request = [&[channel as u8, credentials.encrypt.into()], ids.as_flattened()].concat();
        let mut greeting = blank();
        noise.write_message(&request, &mut greeting[PREAMBLE..]).expect("the greeting fits");
        (
            Dialler {
                noise,
                channel,
                encrypt: credentials.encrypt,
                encrypts_lanes: credentials.encrypts_lanes,
                expect,
                mark: mark(credentials, &greeting),
            },
            greeting,
        )
    }

    /// The proof is left in the session's outbox. If it is never sent, the listener forgets the call.
    pub fn finish(&mut self, reply: &[u8; REPLY]) -> Result<Session, Error> {
        check_preamble(reply)?;
        let mut response = [0; RESPONSE];
        self.noise.read_message(&reply[PREAMBLE..], &mut response).map_err(|_| {
            if reply[PREAMBLE..].starts_with(self.mark.as_ref()) {
                Error::WrongKey
            } else {
                Error::AnotherJob
            }
        })?;
        let peer = id(&response[1..]);
        if let Some(expected) = self.expect.filter(|&expected| expected != peer) {
            return Err(Error::Replaced { expected, found: peer });
        }
        if response[0] != u8::from(self.encrypt) {
            return Err(Error::EncryptionDiffers);
        }
        let (ours, theirs) = self.noise.dangerously_get_raw_split();
        let proof = hmac::sign(&proof_key(&ours), self.noise.get_handshake_hash());
        Ok(session(peer, self.channel, [self.encrypt, self.encrypts_lanes], [ours, theirs], proof.as_ref()))
    }
}

/// A listener that has replied, and waits for the proof.
pub(crate) struct Answerer {
    session: Session,
    key: hmac::Key,
    transcript: Vec<u8>,
}

impl Answerer {
    /// The reply, and what waits for the proof if the call is welcome. A dialler that is not
    /// welcome can tell why from the reply.
    pub fn reply(credentials: &Credentials, greeting: &[u8; GREETING]) -> ([u8; REPLY], Option<Answerer>) {
        let mut reply = blank();
        let mut request = [0; REQUEST];
        let mut noise = noise(credentials, snow::Builder::build_responder);
        if check_preamble(greeting).is_err()
            || noise.read_message(&greeting[PREAMBLE..], &mut request).is_err()
        {
            let mark = mark(credentials, greeting);
            reply[PREAMBLE..][..mark.as_ref().len()].copy_from_slice(mark.as_ref());
            return (reply, None);
        }
        let encrypt = u8::from(credentials.encrypt);
        let response = [&[encrypt][..], &credentials.me.0.to_le_bytes()].concat();
        if noise.write_message(&response, &mut reply[PREAMBLE..]).is_err() {
            return (blank(), None);
        }
        let welcome = request[1] == encrypt && [MachineId(0), credentials.me].contains(&id(&request[10..]));
        let answerer = Channel::ALL.get(usize::from(request[0])).filter(|_| welcome).map(|&channel| {
            let (theirs, ours) = noise.dangerously_get_raw_split();
            Answerer {
                session: session(
                    id(&request[2..]),
                    channel,
                    [credentials.encrypt, credentials.encrypts_lanes],
                    [ours, theirs],
                    &[],
                ),
                key: proof_key(&theirs),
                transcript: noise.get_handshake_hash().to_vec(),
            }
        });
        (reply, answerer)
    }

    pub fn finish(self, proof: &[u8; PROOF]) -> Option<Session> {
        hmac::verify(&self.key, &self.transcript, proof).ok().map(|()| self.session)
    }
}

/// A message that is arriving. It never reads past its end, where frames begin.
pub(crate) struct Arriving<const N: usize> {
    bytes: [u8; N],
    count: usize,
}

impl<const N: usize> Arriving<N> {
    pub fn new() -> Self {
        Arriving { bytes: [0; N], count: 0 }
    }

    pub fn read_from(&mut self, mut source: impl Read) -> Result<Option<&[u8; N]>, Error> {
        while self.count < N {
            let Some(count) = moved(source.read(&mut self.bytes[self.count..]))? else { return Ok(None) };
            self.count += count;
        }
        Ok(Some(&self.bytes))
    }

    /// Judges what has come so far, because another version's message may be shorter than ours.
    pub fn check_preamble(&self) -> Result<(), Error> {
        if self.count < PREAMBLE { Ok(()) } else { check_preamble(&self.bytes) }
    }
}

/// A message with only its preamble filled in. As a reply, it turns the dialler away.
pub(crate) fn blank<const N: usize>() -> [u8; N] {
    let mut message = [0; N];
    message[..MAGIC.len()].copy_from_slice(MAGIC);
    message[MAGIC.len()..PREAMBLE].copy_from_slice(&VERSION.to_le_bytes());
    message
}

/// Lets a dialler that knows the job's id tell another leg of that job from another job.
/// Anybody else learns only which daemons belong together.
fn mark(credentials: &Credentials, greeting: &[u8; GREETING]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &credentials.job.to_le_bytes()), greeting)
}

fn check_preamble(message: &[u8]) -> Result<(), Error> {
    let version = message.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk).ok_or(Error::NotRegrow)?;
    match u16::from_le_bytes(*version) {
        VERSION => Ok(()),
        theirs => Err(Error::Version { ours: VERSION, theirs }),
    }
}

fn noise(
    credentials: &Credentials,
    build: impl FnOnce(snow::Builder<'static>) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    static PROLOGUE: std::sync::LazyLock<[u8; PREAMBLE]> = std::sync::LazyLock::new(blank);
    let made = PATTERN.parse().and_then(|pattern| {
        let mut noise = build(snow::Builder::new(pattern).prologue(&*PROLOGUE)?)?;
        noise.set_psk(0, &credentials.key.derive("handshake"))?;
        Ok(noise)
    });
    made.expect("the pattern's algorithms are compiled in")
}

fn proof_key(secret: &[u8; 32]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, secret)
}

fn session(
    peer: MachineId,
    channel: Channel,
    [encrypt, encrypts_lanes]: [bool; 2],
    secrets: [[u8; 32]; 2],
    preface: &[u8],
) -> Session {
    // A command calls whichever daemon is at an address. A stranger who has that address could pass the handshake on to a
    // live daemon, and then keep the connection. All other callers name the daemon, which no other will stand in for.
    let encrypt = encrypt || channel == Channel::Client || encrypts_lanes && channel == Channel::Lane;
    let [ours, theirs] = secrets.map(|secret| Protection::new(encrypt, &secret));
    let limit = channel.max_frame();
    let lane_secrets =
        (encrypt && channel == Channel::Lane).then(|| secrets.map(|it| Key(it).derive("lane")));
    Session {
        peer,
        channel,
        lane_secrets,
        inbox: Inbox::new(theirs, limit),
        outbox: Outbox::new(ours, limit, preface),
    }
}

fn id(bytes: &[u8]) -> MachineId {
    MachineId(u64::from_le_bytes(*bytes.first_chunk().expect("messages have fixed sizes")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::sample::Index;

    /// Whether the listener accepts a call whose bytes, counted across all three messages, pass
    /// through `meddle`.
    fn accepted(mut meddle: impl FnMut(usize, &mut u8)) -> bool {
        let key = Key::generate();
        let [dialler, listener] = [(); 2].map(|()| Credentials::fresh(key.clone(), false));
        let mut position = 0..;
        let mut carry =
            |bytes: &mut [u8]| bytes.iter_mut().zip(&mut position).for_each(|(b, at)| meddle(at, b));

        let (mut dialler, mut greeting) = Dialler::greet(&dialler, Channel::Data, Some(listener.me));
        carry(&mut greeting);
        let (mut reply, answerer) = Answerer::reply(&listener, &greeting);
        carry(&mut reply);
        let Ok(mut session) = dialler.finish(&reply) else { return false };
        let mut proof = [0; PROOF];
        assert!(session.outbox.write_to(&mut proof[..]).unwrap());
        carry(&mut proof);
        answerer.and_then(|answerer| answerer.finish(&proof)).is_some()
    }

    #[test]
    fn an_untouched_handshake_is_accepted() {
        assert!(accepted(|_, _| {}));
    }

    #[test]
    fn channels_are_numbered_as_they_are_listed() {
        assert!(Channel::ALL.into_iter().enumerate().all(|(number, channel)| channel as usize == number));
    }

    proptest! {
        #[test]
        fn every_byte_of_a_handshake_counts(at: Index, change in 1..=u8::MAX) {
            let target = at.index(GREETING + REPLY + PROOF);
            let accepted = accepted(|at, byte| *byte ^= if at == target { change } else { 0 });
            prop_assert!(!accepted);
        }

        #[test]
        fn garbage_behind_a_good_preamble_is_refused(mut greeting: [u8; GREETING], mut reply: [u8; REPLY]) {
            let credentials = Credentials::fresh(Key::generate(), false);
            greeting[..PREAMBLE].copy_from_slice(&blank::<PREAMBLE>());
            reply[..PREAMBLE].copy_from_slice(&blank::<PREAMBLE>());
            let refusal = [&blank::<PREAMBLE>()[..], mark(&credentials, &greeting).as_ref(), &[0; REPLY]].concat();
            prop_assert!(matches!(Answerer::reply(&credentials, &greeting), (reply, None) if refusal.starts_with(&reply)));
            prop_assert!(Dialler::greet(&credentials, Channel::Data, None).0.finish(&reply).is_err());
        }
    }
}
