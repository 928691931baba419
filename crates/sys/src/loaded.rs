//! Finds the C library's code in memory, and the functions in it.

use libc::{PF_R, PF_W, PT_LOAD};
use memchr::memmem;
use std::ffi::{CStr, c_int, c_void};
use std::ops::Range;

const PAGE: usize = 4096;

pub struct Library {
    pub base: usize,
    /// Whole pages.
    pub text: Range<usize>,
    pub clock_gettime: usize,
    /// The address of `.eh_frame_hdr`, which lists where every function starts, exported or not.
    unwind_table: usize,
}

impl Library {
    pub fn find() -> Option<Library> {
        // SAFETY: the names end with a NUL.
        let clock_gettime =
            unsafe { libc::dlvsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr(), c"GLIBC_2.17".as_ptr()) }
                as usize;
        let library = Library { clock_gettime, ..Library::named(b"/libc.so.6")? };
        library.text.contains(&clock_gettime).then_some(library)
    }

    /// The same for any library that the program is linked with, by the end of its path.
    pub fn named(name: &[u8]) -> Option<Library> {
        find_object(|path, base, segments| Library::of(base, segments).filter(|_| path.ends_with(name)))
    }

    pub fn of(base: usize, segments: &[libc::Elf64_Phdr]) -> Option<Library> {
        let code = segments.iter().find(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_X != 0)?;
        (code.p_flags == libc::PF_R | libc::PF_X).then_some(())?;
        let start = base + code.p_vaddr as usize;
        let text = start / PAGE * PAGE..(start + code.p_memsz as usize).next_multiple_of(PAGE);
        let unwind_table =
            base + segments.iter().find(|it| it.p_type == libc::PT_GNU_EH_FRAME)?.p_vaddr as usize;
        let library = Library { base, text, clock_gettime: 0, unwind_table };
        (!library.function_table().is_empty()).then_some(library)
    }

    pub fn code(&self, range: Range<usize>) -> &[u8] {
        assert!(self.text.start <= range.start && range.end <= self.text.end);
        // SAFETY: the text is mapped and readable.
        unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
    }

    /// Those that contain the bytes of a `syscall` instruction, be it only by chance.
    pub fn functions_with_syscalls(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = self.function_table().iter();
        let starts = starts.map(|&[offset, _]| self.unwind_table.wrapping_add_signed(offset as isize));
        let ends = starts.clone().skip(1).chain([self.text.end]);
        starts
            .zip(ends)
            .map(|(start, end)| start..end)
            .filter(move |range| has_syscall(self.code(range.clone())))
    }

    /// What is `around` each of these sequences, which may be there by chance, if `is_wanted` accepts the bytes before it.
    pub fn find_all(
        &self,
        sequences: &[&[u8]],
        is_wanted: impl Fn(&[u8]) -> bool,
        around: fn(&Library, usize) -> Option<Range<usize>>,
    ) -> Vec<Range<usize>> {
        let text = self.code(self.text.clone());
        let hits = sequences.iter().flat_map(|bytes| memmem::find_iter(text, bytes));
        let hits = hits.filter(|&at| is_wanted(&text[..at]));
        let mut functions = Vec::from_iter(hits.filter_map(|at| around(self, self.text.start + at)));
        functions.sort_by_key(|it| it.start);
        functions.dedup();
        functions
    }

    /// Whether one of these words is among its symbols or constants.
    pub fn mentions(&self, segments: &[libc::Elf64_Phdr], words: &[&[u8]]) -> bool {
        segments.iter().filter(|it| it.p_type == PT_LOAD && it.p_flags & (PF_R | PF_W) == PF_R).any(|it| {
            let start = (self.base + it.p_vaddr as usize) as *const u8;
            // SAFETY: the segment is mapped and readable.
            let bytes = unsafe { std::slice::from_raw_parts(start, it.p_filesz as usize) };
            words.iter().any(|word| memmem::find(bytes, word).is_some())
        })
    }

    /// By its unwinding rules, which leave out any data that lie between functions.
    pub fn function_around(&self, address: usize) -> Option<Range<usize>> {
        self.function_from(address).filter(|function| function.contains(&address))
    }

    /// Or else all that lies between two functions. flang gives the code of a parallel region no rules.
    pub fn code_around(&self, address: usize) -> Option<Range<usize>> {
        let before = self.function_from(address)?;
        let (table, at) =
            (self.function_table(), |offset| self.unwind_table.wrapping_add_signed(offset as isize));
        let next = table.get(table.partition_point(|it| at(it[0]) <= address)).map(|it| at(it[0]));
        if before.contains(&address) { Some(before) } else { Some(before.end..next?.min(self.text.end)) }
    }

    /// The last that begins no later than `address`.
    fn function_from(&self, address: usize) -> Option<Range<usize>> {
        let (table, at) =
            (self.function_table(), |offset| self.unwind_table.wrapping_add_signed(offset as isize));
        let [start, rules] = table[..table.partition_point(|it| at(it[0]) <= address)].last()?.map(at);
        // SAFETY: the rules begin with their length, the distance to their common part, and the function's extent.
        let [_, _, first, len] = unsafe { (rules as *const [i32; 4]).read_unaligned() };
        let function = start..start + len as u32 as usize;
        let is_usual = (rules + 8).wrapping_add_signed(first as isize) == start;
        let is_in_text = self.text.start <= start && function.end <= self.text.end;
        (is_usual && is_in_text).then_some(function)
    }

    /// Each function's offset from the table, and that of its unwinding rules.
    fn function_table(&self) -> &[[i32; 2]] {
        /// The version, and the encodings that every linker uses.
        const FORMAT: u32 = u32::from_le_bytes([1, 0x1b, 0x03, 0x3b]);
        // SAFETY: the section starts with three words, and in this format the table follows them.
        unsafe {
            let [format, _, count] = *(self.unwind_table as *const [u32; 3]);
            let count = if format == FORMAT { count as usize } else { 0 };
            std::slice::from_raw_parts((self.unwind_table + 12) as *const [i32; 2], count)
        }
    }
}

/// The first answer of `ask`, which gets the path, the base and the segments of each object that is loaded.
pub fn find_object<T>(mut ask: impl FnMut(&[u8], usize, &[libc::Elf64_Phdr]) -> Option<T>) -> Option<T> {
    type Visitor<'a> = &'a mut dyn FnMut(&[u8], usize, &[libc::Elf64_Phdr]) -> bool;
    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, visitor: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it has loaded, and `visitor` is the one below.
        unsafe {
            let (info, visitor) = (&*info, &mut *visitor.cast::<Visitor>());
            let segments = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
            visitor(CStr::from_ptr(info.dlpi_name).to_bytes(), info.dlpi_addr as usize, segments).into()
        }
    }
    let mut found = None;
    let mut visitor: Visitor = &mut |path, base, segments| {
        found = ask(path, base, segments);
        found.is_some()
    };
    // SAFETY: `visit` matches its argument.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut visitor).cast()) };
    found
}

/// The tags and values of a loaded object's dynamic section.
pub fn dynamic_entries(base: usize, segments: &[libc::Elf64_Phdr]) -> Option<&[[usize; 2]]> {
    let dynamic = segments.iter().find(|it| it.p_type == libc::PT_DYNAMIC)?;
    let first = (base + dynamic.p_vaddr as usize) as *const [usize; 2];
    // SAFETY: the loader has mapped the section there.
    Some(unsafe { std::slice::from_raw_parts(first, dynamic.p_memsz as usize / size_of::<[usize; 2]>()) })
}

/// Whether the address is in the code of a library whose file's name begins so.
pub fn is_in_library(address: usize, name: &[u8]) -> bool {
    let found = find_object(|path, base, segments| {
        path.rsplit(|&byte| byte == b'/').next()?.starts_with(name).then_some(())?;
        Library::of(base, segments).filter(|library| library.text.contains(&address))
    });
    found.is_some()
}

/// All segments of whichever object has one at this address. Empty if none has.
pub fn extent_around(address: usize) -> Range<usize> {
    let extent = find_object(|_, base, segments| {
        let mut loaded = segments.iter().filter(|it| it.p_type == libc::PT_LOAD);
        let (first, last) = (loaded.clone().next()?, loaded.next_back()?);
        let extent = base + first.p_vaddr as usize..base + (last.p_vaddr + last.p_memsz) as usize;
        extent.contains(&address).then_some(extent)
    });
    extent.unwrap_or_default()
}

fn has_syscall(code: &[u8]) -> bool {
    // No early exit, so that the compiler can compare many bytes at once.
    code.iter().zip(code.iter().skip(1)).fold(false, |any, (&a, &b)| any | (a == 0x0f) & (b == 0x05))
}
