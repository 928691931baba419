//! Feeds arbitrary bytes to the checkpoint reader and the sender log. See `regrow-fuzz-targets`.

use crate::blocking::{Blocking, Workers};
use crate::checkpoint::Fetched;
use crate::log::{LargeFile, Log, Spiller};
use regrow_protocol::{Destination, ORIGIN, Rank, Time};
use regrow_shm::{DaemonEnd, Span};
use regrow_vault::{Checksums, Source};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::Duration;

/// The first two bytes give the file's size, so that short inputs can match a manifest.
pub fn checkpoint(bytes: &[u8]) {
    let Some((size, contents)) = bytes.split_first_chunk() else { return };
    let file = rustix::fs::memfd_create("checkpoint", rustix::fs::MemfdFlags::CLOEXEC).map(File::from);
    let file = file.expect("there is memory");
    let size = u16::from_le_bytes(*size);
    file.write_all_at(contents, 0).and_then(|()| file.set_len(size.into())).expect("there is memory");

    let blocking = &Blocking::outside_the_loop();
    let (mut checksums, mut whole) = (Checksums::default(), contents.to_vec());
    whole.resize(size.into(), 0);
    checksums.update(&whole);
    let Ok(fetched) = Fetched::open(LargeFile::new(file), &checksums, Duration::MAX, blocking) else {
        return;
    };
    for (tail, (_, extents)) in fetched.manifest.tails.iter().zip(fetched.tails()) {
        extents
            .read_into(tail.base.position, &mut vec![0; tail.bytes() as usize], blocking)
            .expect("a tail is inside the file");
    }
    let pinned = fetched.pin();
    assert_eq!(pinned.len(), u64::from(size));
    pinned.read_at(&mut vec![0; size.into()], 0).expect("what is stored again is the file");
}

/// The bytes are a rank's claims about what it has appended. Whatever is believed can be read and freed.
pub fn sender_log(mut bytes: &[u8]) {
    static SPILLER: LazyLock<Spiller> = LazyLock::new(|| Spiller::spawn(|| {}).expect("there are threads"));
    let setup = regrow_shm::fuzz::setup();
    let (mut link, _file) = DaemonEnd::create(&setup).expect("there is memory");
    let budget = crate::log::Budget::fixed(u64::from(setup.pages) * u64::from(setup.page_size));
    let mut log = Log::new(&setup, &link, budget, "/nonexistent".into(), 0, &Workers::new(|| {}));
    let mut ends = [ORIGIN; 4];
    while let Ok(((to, span, frees), rest)) = postcard::take_from_bytes::<(u8, Span, bool)>(bytes) {
        bytes = rest;
        log.tend(&mut link, &SPILLER, Time::ZERO, || 0);
        let (end, to) = (&mut ends[usize::from(to % 4)], Rank::from(to % 4));
        if log.appended(to, span).is_err() {
            return;
        }
        let (start, to) = (std::mem::replace(end, *end + u64::from(span.len)), Destination::Rank(to));
        log.visit(to, start..*end, |_| {});
        if frees {
            log.free(to, *end);
            log.close_pages();
        }
    }
}
