//! Finds the C library's code in memory, and the functions in it.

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
        unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
            // SAFETY: the loader describes an object that it has loaded, and `found` is the one below.
            unsafe {
                if CStr::from_ptr((*info).dlpi_name).to_bytes().ends_with(b"/libc.so.6") {
                    *found.cast() = Some(*info);
                }
            }
            0
        }
        let mut found: Option<libc::dl_phdr_info> = None;
        // SAFETY: `visit` matches its argument, and the names end with a NUL.
        let clock_gettime = unsafe {
            libc::dl_iterate_phdr(Some(visit), (&raw mut found).cast());
            libc::dlvsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr(), c"GLIBC_2.17".as_ptr()) as usize
        };
        let info = found?;
        // SAFETY: the C library is never unloaded, so its headers stay.
        let segments = unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
        let library = Library { clock_gettime, ..Library::of(info.dlpi_addr as usize, segments)? };
        library.text.contains(&clock_gettime).then_some(library)
    }

    /// The same for the program itself. This takes no lock.
    pub fn program() -> Option<Library> {
        // SAFETY: the kernel or the loader has said where the program's headers are mapped, and they stay there.
        let segments: &[libc::Elf64_Phdr] = unsafe {
            let first = std::ptr::NonNull::new(libc::getauxval(libc::AT_PHDR) as *mut _)?;
            std::slice::from_raw_parts(first.as_ptr(), libc::getauxval(libc::AT_PHNUM) as usize)
        };
        let headers = segments.iter().find(|it| it.p_type == libc::PT_PHDR)?;
        Library::of(segments.as_ptr() as usize - headers.p_vaddr as usize, segments)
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

    /// The same, each as far as its unwinding rules reach. What lies between two functions may be data.
    pub fn whole_functions_with_syscalls(&self) -> impl Iterator<Item = Range<usize>> {
        let at = |offset: i32| self.unwind_table.wrapping_add_signed(offset as isize);
        let function = move |&[start, rules]: &[i32; 2]| {
            // SAFETY: the rules begin with their length and a link, and then give the function's start and its length.
            let [_, _, from, len] = unsafe { (at(rules) as *const [i32; 4]).read_unaligned() };
            let range = at(start)..at(start) + len.max(0) as usize;
            // Only the usual encoding gives the same start.
            let is_usual = (at(rules) + 8).wrapping_add_signed(from as isize) == range.start;
            (is_usual && self.text.start <= range.start && range.end <= self.text.end).then_some(range)
        };
        self.function_table()
            .iter()
            .filter_map(function)
            .filter(|range| has_syscall(self.code(range.clone())))
    }

    /// The code from which a short jump may reach `function`, with itself, in pieces that each begin with a function.
    pub fn functions_around(&self, function: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        const REACH: usize = 130;
        let (table, last) = (self.function_table(), (function.end + REACH).min(self.text.end));
        let start = |&[offset, _]: &[i32; 2]| self.unwind_table.wrapping_add_signed(offset as isize);
        let first = table.partition_point(|it| start(it) + REACH <= function.start).saturating_sub(1);
        let starts = table[first..].iter().map(start).take_while(move |&start| start < last);
        let ends = starts.clone().skip(1).chain([last]);
        starts
            .zip(ends)
            .map(|(start, end)| start..end)
            .filter(|it| self.text.start <= it.start && !it.is_empty())
    }

    /// Whether the loader writes to its code, which it may do after that has been changed.
    pub fn has_relocated_code(&self, segments: &[libc::Elf64_Phdr]) -> bool {
        const TEXT_RELOCATIONS: usize = 22;
        let Some(dynamic) = segments.iter().find(|it| it.p_type == libc::PT_DYNAMIC) else { return false };
        let first = (self.base + dynamic.p_vaddr as usize) as *const [usize; 2];
        // SAFETY: a dynamic section is a list of tags and values that ends with a zero tag.
        let tags = (0..).map(|index| unsafe { *first.add(index) }[0]);
        tags.take_while(|&tag| tag != 0).any(|tag| tag == TEXT_RELOCATIONS)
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

/// The code of whichever object has some at this address.
pub fn text_around(address: usize) -> Option<Range<usize>> {
    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, text: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it has loaded, and `text` is the one below.
        let (info, text) = unsafe { (&*info, &mut *text.cast::<Range<usize>>()) };
        // SAFETY: as above.
        let segments = unsafe { std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into()) };
        let library = Library::of(info.dlpi_addr as usize, segments);
        library.filter(|it| it.text.contains(&text.start)).map(|it| *text = it.text).is_some().into()
    }
    let mut text = address..address;
    // SAFETY: `visit` matches its argument.
    (unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut text).cast()) } != 0).then_some(text)
}

fn has_syscall(code: &[u8]) -> bool {
    // No early exit, so that the compiler can compare many bytes at once.
    code.iter().zip(code.iter().skip(1)).fold(false, |any, (&a, &b)| any | (a == 0x0f) & (b == 0x05))
}
