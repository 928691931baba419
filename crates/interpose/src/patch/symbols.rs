//! Some functions are replaced by name, since they make no system call that is diverted. A caller may look those up in the
//! C library itself, as `ctypes` and `RTLD_DEEPBIND` do. So the library's own table of symbols is made to name ours.

use libc::{Elf64_Sym, PF_W, PF_X, PT_LOAD};
use regrow_clocks as time;
use regrow_processes::identity;
use regrow_sys::loaded::{Library, dynamic_entries, find_object};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::CStr;

pub const STRING_TABLE: usize = 5;
pub const SYMBOL_TABLE: usize = 6;
const FUNCTION: u8 = 2;

fn replacement(name: &[u8]) -> Option<*const ()> {
    Some(match name {
        b"getpid" | b"__getpid" => identity::getpid as _,
        b"gettid" => identity::gettid as _,
        b"time" => time::time as _,
        b"gettimeofday" | b"__gettimeofday" => time::gettimeofday as _,
        b"clock_getres" => time::clock_getres as _,
        _ => return None,
    })
}

/// The process must have one thread.
pub fn replace(library: &Library) -> rustix::io::Result<()> {
    let Some((symbols, strings, access)) = tables(library.base) else { return Ok(()) };
    let start = symbols & !0xfff;
    // SAFETY: these are the library's tables, which no other thread can be reading. Each name is in the second.
    unsafe {
        mprotect(start as *mut _, strings - start, access | MprotectFlags::WRITE)?;
        let count = (strings - symbols) / size_of::<Elf64_Sym>();
        for symbol in std::slice::from_raw_parts_mut(symbols as *mut Elf64_Sym, count) {
            if let Some(ours) =
                replacement(CStr::from_ptr((strings + symbol.st_name as usize) as _).to_bytes())
            {
                symbol.st_value = (ours as usize).wrapping_sub(library.base) as u64;
                // Some were functions that only choose the one to call.
                symbol.st_info = symbol.st_info & 0xf0 | FUNCTION;
            }
        }
        mprotect(start as *mut _, strings - start, access)
    }
}

/// Where its symbols begin, where their names do, and how they are mapped. GNU's linker puts the names straight after them.
fn tables(library: usize) -> Option<(usize, usize, MprotectFlags)> {
    find_object(|_, base, segments| {
        let entries = dynamic_entries(base, segments).filter(|_| base == library)?;
        let address = |tag| entries.iter().find(|it| it[0] == tag).map(|it| it[1]);
        let (symbols, strings) = (address(SYMBOL_TABLE)?, address(STRING_TABLE)?);
        let are_adjacent =
            symbols < strings && !entries.iter().any(|it| (symbols + 1..strings).contains(&it[1]));
        let holds_them = |it: &&libc::Elf64_Phdr| {
            it.p_type == PT_LOAD
                && (it.p_vaddr..it.p_vaddr + it.p_memsz).contains(&(symbols.wrapping_sub(base) as u64))
        };
        let flags = segments.iter().find(holds_them).filter(|_| are_adjacent)?.p_flags;
        let mut access = MprotectFlags::READ;
        access.set(MprotectFlags::WRITE, flags & PF_W != 0);
        access.set(MprotectFlags::EXEC, flags & PF_X != 0);
        Some((symbols, strings, access))
    })
}
