//! The libraries of the annex, as they lie in memory.

use libc::{Elf64_Ehdr, Elf64_Phdr, PF_W, PF_X, PT_GNU_RELRO, PT_LOAD};
use rustix::mm::{MprotectFlags, mprotect};
use std::ffi::c_void;
use std::ops::Range;

const PAGE: usize = 4096;

/// The public start of the loader's `link_map`.
#[repr(C)]
struct LinkMap {
    base: usize,
    _name_and_dynamic: [usize; 2],
    next: *const LinkMap,
}

#[repr(C)]
struct LoaderState {
    _before: [usize; 4],
    base: usize,
}

unsafe extern "C" {
    static _r_debug: LoaderState;
}

#[derive(Clone, Copy)]
pub struct Object {
    base: usize,
    segments: &'static [Elf64_Phdr],
}

impl Object {
    /// All in the namespace that began with this handle, but the loader, which every namespace shares.
    pub fn all(handle: *mut c_void) -> impl Iterator<Item = Object> {
        let mut first = std::ptr::null::<LinkMap>();
        // SAFETY: the loader describes libraries that are never unloaded. Each has its headers at its start.
        unsafe {
            libc::dlinfo(handle, libc::RTLD_DI_LINKMAP, (&raw mut first).cast());
            let bases = std::iter::successors(first.as_ref(), |it| it.next.as_ref()).map(|it| it.base);
            bases.filter(|&base| base != _r_debug.base).map(|base| {
                let header = &*(base as *const Elf64_Ehdr);
                let segments = (base + header.e_phoff as usize) as *const Elf64_Phdr;
                Object { base, segments: std::slice::from_raw_parts(segments, header.e_phnum.into()) }
            })
        }
    }

    fn extents(self, kind: u32, has_flags: fn(u32) -> bool) -> impl Iterator<Item = Range<usize>> {
        let chosen = self.segments.iter().filter(move |it| it.p_type == kind && has_flags(it.p_flags));
        chosen.map(move |it| self.base + it.p_vaddr as usize..self.base + (it.p_vaddr + it.p_memsz) as usize)
    }

    fn data(self) -> impl Iterator<Item = Range<usize>> {
        self.extents(PT_LOAD, |flags| flags & PF_W != 0)
    }

    /// The pages of its data that the loader has protected.
    fn constants(self) -> Range<usize> {
        self.extents(PT_GNU_RELRO, |_| true)
            .next()
            .map_or(0..0, |it| it.start / PAGE * PAGE..it.end / PAGE * PAGE)
    }

    pub fn code(self) -> impl Iterator<Item = Range<usize>> {
        self.extents(PT_LOAD, |flags| flags & PF_X != 0)
    }

    pub fn copy_variables(self) -> impl Iterator<Item = (usize, Vec<u8>)> {
        let variables = self.data().map(move |it| it.start.max(self.constants().end)..it.end);
        variables.filter(|it| !it.is_empty()).map(|it| (it.start, bytes(it).to_vec()))
    }

    /// If this is libibverbs, the path at which it would look for a driver, with `%s` for the name. It has no call that tells.
    pub fn pattern_of_drivers(self) -> Option<String> {
        const MARK: &[u8] = b"lib%s-rdmav";
        let strings = self
            .extents(PT_LOAD, |flags| flags & PF_W == 0)
            .flat_map(|it| bytes(it).split(|&byte| byte == 0));
        // A string may follow other data with no zero between them.
        let patterns = strings.filter(|it| it.ends_with(b".so")).filter_map(|string| {
            let name = string.windows(MARK.len()).position(|part| part == MARK)?;
            let text = string.rsplit(|byte| !byte.is_ascii_graphic()).next()?;
            Some(text.iter().position(|&byte| byte == b'/').map_or(&string[name..], |root| &text[root..]))
        });
        String::from_utf8(patterns.max_by_key(|it| it.len())?.into()).ok()
    }

    /// Wherever its data has the first of a pair, as its tables of imports do, puts the second.
    pub fn replace_addresses(self, pairs: &[(usize, usize)]) -> Result<(), String> {
        let constants = self.constants();
        // SAFETY: the pages stay readable.
        let protect = |access| unsafe { mprotect(constants.start as *mut _, constants.len(), access) };
        protect(MprotectFlags::READ | MprotectFlags::WRITE).map_err(|errno| errno.to_string())?;
        for address in self.data().flat_map(|it| (it.start.next_multiple_of(8)..it.end / 8 * 8).step_by(8)) {
            // SAFETY: it is an aligned word of writable data, which nothing is using yet.
            let word = unsafe { &mut *(address as *mut usize) };
            if let Some(&(_, new)) = pairs.iter().find(|(old, _)| old == word) {
                *word = new;
            }
        }
        protect(MprotectFlags::READ).map_err(|errno| errno.to_string())
    }
}

fn bytes(extent: Range<usize>) -> &'static [u8] {
    // SAFETY: every caller gives part of a loaded segment.
    unsafe { std::slice::from_raw_parts(extent.start as *const u8, extent.len()) }
}
