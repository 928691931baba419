//! The code that the kernel lends each process for reading clocks, and its data.
//!
//! An image holds pointers to its functions, and only the running kernel's will work. If that is the same code, a restore
//! moves it to the old address. Otherwise it goes elsewhere, and the old address gets a *stand-in*:
//!
//! ```text
//!   | zeroes in place of the data | a far jump to each new function | the old code, each function led to its far jump |
//!   ^ start                                                         ^ code                                        end ^
//! ```
//!
//! A function that the new kernel lacks is left alone. Its data then says that it has to make a system call.

use std::ops::Range;
use std::slice;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSymbol, SymbolKind};
use rustix::io::Result;
use serde::{Deserialize, Serialize};

use crate::procfs::{self, Area};
use crate::scratch::Table;

/// `jmp [rip]`, which the address follows.
pub const FAR_JUMP: [u8; 6] = [0xff, 0x25, 0, 0, 0, 0];
const FAR_JUMP_LEN: usize = FAR_JUMP.len() + size_of::<u64>();
const JUMP: u8 = 0xe9;
const JUMP_LEN: usize = 5;

/// The fields of this process's [`Place`], or zeroes until somebody has asked.
static CURRENT: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];

/// Its data comes first. All are zero if there is no vdso.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Place {
    pub start: u64,
    pub code: u64,
    pub end: u64,
}

impl Place {
    /// The first call allocates, so it must come before any thread is parked.
    pub fn current() -> Result<Place> {
        match CURRENT.each_ref().map(|it| it.load(SeqCst)) {
            [.., 0] => find().map(|(place, _)| place).inspect(|place| place.make_current()),
            [start, code, end] => Ok(Place { start, code, end }),
        }
    }

    pub fn make_current(self) {
        CURRENT.iter().zip([self.start, self.code, self.end]).for_each(|(it, value)| it.store(value, SeqCst));
    }

    pub fn moved_to(self, start: u64) -> Place {
        Place { start, code: start + (self.code - self.start), end: start + self.len() }
    }

    pub fn len(self) -> u64 {
        self.end - self.start
    }

    /// This must be where the process has its vdso.
    pub fn bytes(self) -> &'static [u8] {
        match self.code {
            0 => &[],
            // SAFETY: the code is readable, constant, and mapped for as long as the process lives.
            code => unsafe { slice::from_raw_parts(code as *const u8, (self.end - code) as usize) },
        }
    }
}

/// Where this process has it, and the kernel's mappings there, in order of address.
pub(crate) fn find() -> Result<(Place, Vec<Range<u64>>)> {
    let (mut place, mut parts) = (Place::default(), Vec::new());
    for line in procfs::lines(procfs::read(c"/proc/thread-self/maps", &mut Table::new()?)?) {
        let area = Area::parse(line)?;
        if area.is_vdso_part() {
            parts.push(area.start..area.end);
        }
        if area.name == b"[vdso]" {
            place = Place { start: parts[0].start, code: area.start, end: area.end };
        }
    }
    Ok((place, parts))
}

/// Whether that is in its code. Known only once the process has been captured or restored.
pub fn contains(address: u64) -> bool {
    (CURRENT[1].load(SeqCst)..CURRENT[2].load(SeqCst)).contains(&address)
}

/// The address at which the C library has found the function of this name.
pub fn function(name: &[u8]) -> Option<u64> {
    // SAFETY: the kernel says where the file is. It is mapped whole, and ends with the headers of its sections.
    let (base, code) = unsafe {
        let base = libc::getauxval(libc::AT_SYSINFO_EHDR);
        let header = (base as *const libc::Elf64_Ehdr).as_ref()?;
        let len = header.e_shoff as usize + usize::from(header.e_shnum) * usize::from(header.e_shentsize);
        (base, slice::from_raw_parts(base as *const u8, len))
    };
    functions(code)?.into_iter().find(|it| it.0 == name).map(|(_, offset)| base + offset as u64)
}

/// The name and the offset of each.
fn functions(code: &[u8]) -> Option<Vec<(&[u8], usize)>> {
    let file = ElfFile64::<LittleEndian>::parse(code).ok()?;
    let all =
        file.dynamic_symbols().filter(|it| it.kind() == SymbolKind::Text && it.size() >= JUMP_LEN as u64);
    all.map(|it| Some((it.name_bytes().ok()?, it.address() as usize))).collect()
}

/// What belongs at `old`, which had `old_code`, once `new_code` is at `new`. `None` if either is malformed.
pub(crate) fn stand_in(old: Place, old_code: &[u8], new: Place, new_code: &[u8]) -> Option<Vec<u8>> {
    let (data_len, targets) = ((old.code - old.start) as usize, functions(new_code)?);
    let mut bytes = [&vec![0; data_len], old_code].concat();
    let mut far_jump = data_len;
    for (name, offset) in functions(old_code)? {
        let Some(&(_, target)) = targets.iter().find(|it| it.0 == name) else { continue };
        far_jump = far_jump.checked_sub(FAR_JUMP_LEN)?;
        let jump = [&FAR_JUMP[..], &(new.code + target as u64).to_le_bytes()].concat();
        bytes[far_jump..][..FAR_JUMP_LEN].copy_from_slice(&jump);
        let entry = data_len.checked_add(offset)?;
        let room = bytes.get_mut(entry..)?.get_mut(..JUMP_LEN)?;
        let distance = far_jump as i32 - (entry + JUMP_LEN) as i32;
        room.copy_from_slice(&[&[JUMP][..], &distance.to_le_bytes()].concat());
    }
    Some(bytes)
}
