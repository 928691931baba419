//! Notices a store by a child of `vfork` in the rank's variables or its heap. Replay has no such child, and would lack it.

use rustix::fs::{Mode, OFlags};
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, AtomicU64, AtomicUsize, Ordering::SeqCst};

/// A longer place is not looked at, since every command would wait for that.
const LONGEST: usize = 256 << 20;

/// What is being watched, and by which thread, for a signal handler that interrupts that thread.
static WATCHED: AtomicPtr<Variables> = AtomicPtr::new(std::ptr::null_mut());
static WATCHER: AtomicUsize = AtomicUsize::new(0);
const UNKNOWN: u64 = u64::MAX;

pub struct Variables {
    places: Vec<Range<usize>>,
    digest: u32,
    /// The digest after the child, by whoever has first finished taking it.
    later: AtomicU64,
    /// Whether the rank has no other thread.
    pub is_alone: bool,
}

impl Variables {
    pub fn watch(Places { mut variables, heap }: Places) -> Box<Variables> {
        let is_alone = is_alone();
        // Even the idle threads of OpenMP write to the heap.
        variables.extend(heap.filter(|_| is_alone));
        variables.retain(|place| (1..=LONGEST).contains(&place.len()));
        let later = AtomicU64::new(UNKNOWN);
        let watched = Box::new(Variables { digest: digest(&variables), later, places: variables, is_alone });
        WATCHER.store(crate::threads::thread(), SeqCst);
        WATCHED.store((&raw const *watched).cast_mut(), SeqCst);
        watched
    }

    pub fn have_changed(&self) -> bool {
        if self.later.load(SeqCst) == UNKNOWN {
            let _ = self.later.compare_exchange(UNKNOWN, digest(&self.places).into(), SeqCst, SeqCst);
        }
        self.later.load(SeqCst) != self.digest.into()
    }
}

impl Drop for Variables {
    fn drop(&mut self) {
        WATCHED.store(std::ptr::null_mut(), SeqCst);
    }
}

/// In a signal handler, before the program's part of it can store anything.
pub fn compare_now() {
    if WATCHER.load(SeqCst) == crate::threads::thread() {
        // SAFETY: the thread that this has interrupted is the one that drops them, and it first clears the pointer.
        unsafe { WATCHED.load(SeqCst).as_ref() }.map(Variables::have_changed);
    }
}

#[derive(Clone)]
pub struct Places {
    variables: Vec<Range<usize>>,
    heap: Option<Range<usize>>,
}

pub fn is_alone() -> bool {
    rustix::fs::stat(c"/proc/self/task").is_ok_and(|tasks| tasks.st_nlink == 3)
}

/// The kernel reads them, since another thread may have unmapped one.
fn digest(places: &[Range<usize>]) -> u32 {
    let memory = rustix::fs::open(c"/proc/thread-self/mem", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
    let (mut hasher, mut piece) = (crc32fast::Hasher::new(), vec![0; 64 << 10]);
    for (memory, place) in memory.iter().flat_map(|memory| places.iter().map(move |place| (memory, place))) {
        for at in place.clone().step_by(piece.len()) {
            let room = piece.len().min(place.end - at);
            let len = rustix::io::pread(memory, &mut piece[..room], at as u64).unwrap_or(0);
            hasher.update(&piece[..len]);
        }
    }
    hasher.finalize()
}

/// The heap, and the variables of the program and its libraries. What any call may change is left out: the variables of
/// the C library, the loader and Regrow, and the tables that the loader fills at a function's first call.
pub fn places() -> Places {
    const TABLE_SIZE: usize = 2;
    const TABLE: usize = 3;

    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, places: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it has loaded, and `places` is the one below. A dynamic section
        // is a list of tags and values that ends with a zero tag.
        unsafe {
            let (base, places) = ((*info).dlpi_addr as usize, &mut *places.cast::<Vec<Range<usize>>>());
            let segments = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
            let range =
                |it: &libc::Elf64_Phdr| base + it.p_vaddr as usize..base + (it.p_vaddr + it.p_memsz) as usize;
            let loaded = || segments.iter().filter(|it| it.p_type == libc::PT_LOAD);
            let is_ours = loaded().any(|it| range(it).contains(&(digest as *const () as usize)));
            if is_ours
                || base == _r_debug[LOADERS_BASE]
                || CStr::from_ptr((*info).dlpi_name).to_bytes().ends_with(b"/libc.so.6")
            {
                return 0;
            }
            let dynamic = segments.iter().find(|it| it.p_type == libc::PT_DYNAMIC).map(|it| range(it).start);
            let value = |wanted| {
                let entries = (0..).map_while(|index| Some(*(dynamic? as *const [usize; 2]).add(index)));
                entries
                    .take_while(|&[tag, _]| tag != 0)
                    .find(|&[tag, _]| tag == wanted)
                    .map_or(0, |[_, value]| value)
            };
            // It has three words, and one for each relocation, of which each takes three.
            let table = value(TABLE)..value(TABLE) + 24 + value(TABLE_SIZE) / 3;
            for whole in loaded().filter(|it| it.p_flags & libc::PF_W != 0).map(range) {
                places
                    .extend([whole.start..whole.end.min(table.start), whole.start.max(table.end)..whole.end]);
            }
        }
        0
    }
    const LOADERS_BASE: usize = 4;
    unsafe extern "C" {
        static _r_debug: [usize; 5];
    }

    let mut places = Vec::new();
    // SAFETY: `visit` matches its argument, and this `sbrk` only asks.
    let end_of_heap = unsafe {
        libc::dl_iterate_phdr(Some(visit), (&raw mut places).cast());
        libc::sbrk(0) as usize
    };
    let status = crate::script::read(crate::threads::real_pid() as u32, "stat");
    // The start of the heap is the 47th field, and the second is a name in brackets.
    let fields = String::from_utf8_lossy(&status);
    let start = fields.rsplit(')').next().and_then(|rest| rest.split_whitespace().nth(44)?.parse().ok());
    Places { variables: places, heap: start.map(|start| start..end_of_heap) }
}
