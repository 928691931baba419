//! A small sound manifest, for tests and fuzzers to damage.

use super::{
    Backing, CONTENTS_AT, Descriptor, Extent, Lock, LockKind, Mapping, Pages, Process, Record, Source,
};
use crate::layout::Layout;
use crate::platform::Platform;
use crate::sys::PAGE;

pub const CONTENTS_END: u64 = CONTENTS_AT + 3 * PAGE;

pub fn manifest() -> Vec<u8> {
    let start = 0x7000_0000_0000;
    let page = |index| Extent { at: CONTENTS_AT + index * PAGE, len: PAGE };
    let open =
        |fd, source| Record::Descriptor(Descriptor { fd, close_on_exec: false, flags: 2, offset: 0, source });
    let records = [
        open(3, Source::Path(b"/tide")),
        Record::Lock(Lock { fd: 3, kind: LockKind::Posix, exclusive: true, start: 0, len: 0 }),
        open(4, Source::Duplicate(3)),
        open(5, Source::Unlinked { directory: b"/tmp", size: PAGE }),
        Record::Contents { fd: 5, offset: 0, contents: page(0) },
        Record::Mapping(Mapping {
            start,
            end: start + 4 * PAGE,
            protection: 3,
            inode: 0,
            settings: Default::default(),
            backing: Backing::Stack,
        }),
        Record::Pages(Pages { address: start, contents: page(1), are_of_file: false }),
        Record::Pages(Pages { address: start + 2 * PAGE, contents: page(2), are_of_file: false }),
        Record::Process(Process {
            platform: Platform::get(),
            layout: Layout::own(),
            vdso: crate::vdso::Place::current().unwrap().moved_to(start - 64 * PAGE),
            vdso_code: crate::vdso::Place::current().unwrap().bytes(),
            bounds: [start; 11],
            auxiliary_vector: &[0; 16],
            directory: b"/",
            refuses_huge_pages: 0,
            stack_pointer: start + 8,
            thread_pointer: start + 2 * PAGE,
        }),
    ];
    records.iter().flat_map(|record| postcard::to_stdvec(record).unwrap()).collect()
}
