//! The decoders that are public, and samples for some that are not.

use crate::encode;
use regrow_control::View;
use regrow_job::{Arrival, RankReport, Reply, Request, Route, ViewSummary};
use regrow_protocol::machine::{Manifest, Tail};
use regrow_protocol::message::{Message, ReceiptLog, Wait};
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, ORIGIN};
use regrow_shm::Record;
use regrow_transport::{Credentials, Datagrams, Key, Opened};

const INCARNATION_ID: IncarnationId = IncarnationId { rank: 1, incarnation: 2 };

/// Without the key nothing opens, and with it anything comes back.
pub fn datagram(bytes: &[u8]) {
    for encrypt in [false, true] {
        let credentials = Credentials::fresh(Key::generate(), encrypt);
        let (me, address) = (credentials.me, ([127, 0, 0, 1], 1).into());
        let mut end = Datagrams::new(credentials);
        assert_eq!(end.open(address, bytes), None);
        let packet = end.protect(Some(me), address, bytes);
        assert_eq!(end.open(address, &packet), Some(Opened::Payload(bytes.into())));
    }
}

pub fn message(bytes: &[u8]) {
    if let Some((message, body)) = Message::decode(bytes) {
        let mut frame = Vec::new();
        message.encode(&mut frame);
        frame.extend(body);
        assert_eq!(Message::decode(&frame), Some((message, body)));
    }
}

pub fn message_samples() -> Vec<Vec<u8>> {
    let receipts = Some(ReceiptLog { writer: 1, end: ORIGIN, base: ORIGIN, own: Default::default() });
    let payload = Message::Payload { from: INCARNATION_ID, to: Destination::Stdout, at: ORIGIN };
    let wait = Wait { by: INCARNATION_ID, source: 0, taken: ORIGIN };
    vec![
        encode(&Message::Awaited { first: wait, last: wait, of: 1, hops: 2 }),
        encode(&Message::InVain(wait)),
        encode(&(payload, "tide")),
        encode(&Message::Sealed {
            by: INCARNATION_ID,
            receipts,
            copies: Vec::new(),
            durable: None,
            pledge: None,
        }),
        vec![0; 40],
    ]
}

pub fn client(bytes: &[u8]) {
    if let Some((request, rest)) = Request::decode(bytes) {
        assert_eq!(Request::decode(&encode(&request)), Some((request, &[][..])));
        message(rest);
    }
    let _ = Reply::decode(bytes);
    if let Some(Arrival::Delivered(route, rest)) = Route::follow(bytes, MachineId(1), MachineId(2)) {
        assert!(route.reversed().first_hop() == MachineId(1) && bytes.ends_with(rest));
    }
}

pub fn client_samples() -> Vec<Vec<u8>> {
    let mut routed = Vec::new();
    Route::new([3, 1, 2].map(MachineId).into()).encode(&mut routed);
    vec![
        routed,
        encode(&Reply::View(View::default())),
        encode(&Request::Propose(Proposal::Halt { incarnation_id: INCARNATION_ID, reason: "ebb".into() })),
        encode(&Reply::Status {
            ranks: vec![RankReport::default()],
            costs: Default::default(),
            view_summary: ViewSummary::of(&View::default()),
        }),
    ]
}

pub fn checkpoint_samples() -> Vec<Vec<u8>> {
    let tails = vec![Tail { stream: Destination::Rank(1), base: Mark::START, end: ORIGIN + 30 }];
    let taken = vec![(1, Mark::START)];
    let manifest = encode(&Manifest {
        receipts: ORIGIN,
        deliveries: 0,
        taken,
        tails,
        printed: Mark::START,
        unrepeated: Default::default(),
        image_len: 70,
        verdict: Default::default(),
        exit: None,
    });
    vec![[&4196u16.to_le_bytes()[..], &(manifest.len() as u64).to_le_bytes(), &manifest].concat()]
}

pub fn link_samples() -> Vec<Vec<u8>> {
    let record = encode(&Record::Warn("flood!".into()));
    vec![[[0, 16, record.len() as u64].map(u64::to_le_bytes).as_flattened(), &record].concat()]
}
