//! Files in memory that are mapped in the place of real ones: in replay, and for good if a restore finds no file.
//!
//! A restored one has only what the capture could see. It lacks the file's bytes beneath pages that the program had stored
//! into, and those beyond the mapping. A call that would uncover either halts the job.

use libc::{MAP_FIXED, MAP_PRIVATE, MAP_SHARED, MREMAP_DONTUNMAP, SYS_madvise, SYS_mmap, SYS_mremap};
use regrow_snapshot::{STAND_IN, has_private_pages};
use regrow_sys::Syscall;
use regrow_sys::paths::show;
use regrow_sys::process::real_pid;
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};

/// Where the restore has put them. Some may have gone since. `malloc` looks here in any thread, so no list is ever freed.
static RESTORED: AtomicPtr<Vec<Range<usize>>> = AtomicPtr::new(std::ptr::null_mut());

/// A mapping of a file, as the kernel has it.
pub struct Area {
    /// The call that would make it again, but for its descriptor.
    pub call: Syscall,
    pub inode: u64,
    pub name: Vec<u8>,
}

impl Area {
    pub fn addresses(&self) -> Range<usize> {
        super::mapping::addresses(self.call)
    }

    pub fn is_stand_in(&self) -> bool {
        show(&self.name) == format!("/memfd:{STAND_IN} (deleted)")
    }
}

pub fn areas_in(range: Range<usize>) -> Vec<Area> {
    let describe = |it: regrow_snapshot::Area| {
        let flags = MAP_FIXED | if it.shared { MAP_SHARED } else { MAP_PRIVATE };
        let args = [it.start, it.end - it.start, it.protection.into(), flags as u64, 0, it.offset];
        Area {
            call: Syscall { number: SYS_mmap, args: args.map(|it| it as usize) },
            inode: it.inode,
            name: it.name.into(),
        }
    };
    let is_within = |it: &regrow_snapshot::Area| overlap(&(it.start as usize..it.end as usize), &range);
    crate::areas::select(real_pid(), |it| (it.inode != 0 && is_within(&it)).then(|| describe(it)))
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> bool {
    one.start < other.end && other.start < one.end
}

/// Call after a restore, and after one of them may have been moved.
pub fn list() {
    let all = areas_in(0..usize::MAX).into_iter().filter(Area::is_stand_in).map(|it| it.addresses());
    RESTORED.store(Box::into_raw(Box::new(all.collect())), SeqCst);
}

pub fn may_be_in(range: &Range<usize>) -> bool {
    // SAFETY: it is null, or a list that is never changed or freed.
    unsafe { RESTORED.load(SeqCst).as_ref() }.is_some_and(|all| all.iter().any(|it| overlap(it, range)))
}

/// Whether a call that drops or moves the pages in `range` would show the program bytes that a stand-in lacks.
pub fn would_uncover(call: Syscall, range: Range<usize>) -> bool {
    let grows = call.number == SYS_mremap && call.args[2] > range.len();
    let drops =
        call.number == SYS_madvise || call.number == SYS_mremap && call.int(3) & MREMAP_DONTUNMAP != 0;
    let covers = |own: Range<usize>| {
        has_private_pages(own.start.max(range.start) as u64..own.end.min(range.end) as u64) != Ok(false)
    };
    (grows || drops)
        && may_be_in(&range)
        && areas_in(range.clone()).iter().any(|it| it.is_stand_in() && (grows || covers(it.addresses())))
}
