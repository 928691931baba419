//! Overwrites a link as a rank with a wild pointer might. See `regrow-fuzz-targets`.

use crate::layout::{Header, OUTBOX_START};
use crate::ring::Positions;
use crate::{DaemonEnd, Setup};
use regrow_protocol::Mark;
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub fn setup() -> Setup {
    Setup { ranks: 4, protected: true, page_size: 64, pages: 32, ..Setup::default() }
}

/// The first word goes over the whole header, and then the next claims how much is in the outbox.
pub fn link(bytes: &[u8]) {
    let Some((word, rest)) = bytes.split_first_chunk::<8>() else { return };
    let Some((written, records)) = rest.split_first_chunk::<8>() else { return };
    let (mut daemon, file) = DaemonEnd::create(&setup()).expect("there is memory");
    let overwrite =
        |bytes: &[u8], at: usize| file.link.write_all_at(bytes, at as u64).expect("there is memory");
    overwrite(&word.repeat(size_of::<Header>() / 8), 0);
    overwrite(written, std::mem::offset_of!(Header, rings) + 2 * size_of::<Positions>());
    overwrite(records, OUTBOX_START);
    overwrite(&bytes[..bytes.len().min(512)], setup().ring_start() as usize);

    let kept = daemon.ring.state();
    daemon.ring.read(kept.safe..kept.end, |_| {});
    daemon.ring.seal(false);
    daemon.look();
    while let Ok(Some(_)) = daemon.next_record(&mut Default::default()) {}
    daemon.deliver(0, records, Mark::START);
    daemon.inbox_has_emptied();
    daemon.give_page(0);
    daemon.want_capture();
    daemon.hear_pause();
    daemon.permit_effect(Duration::ZERO, 0);
    daemon.wake_rank();
}
