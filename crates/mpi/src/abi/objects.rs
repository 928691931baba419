//! What the executable and each loaded library have to do with MPI, by their tables of symbols.

use libc::{Elf64_Sym, c_char, c_int, c_void, dl_phdr_info};
use std::ffi::CStr;
use std::ops::Range;

pub const OWN_ABI: [&[u8]; 4] =
    [b"libmpi.so.12", b"libmpich.so.12", b"libmpifort.so.12", b"libmpichfort.so.12"];

/// Its strings are the loader's, and last for as long as it stays loaded.
#[derive(Default)]
pub struct Object {
    pub path: &'static CStr,
    soname: &'static [u8],
    pub place: Range<usize>,
    pub needed: Vec<&'static [u8]>,
    /// Those that it defines under one of MPI's names.
    pub functions: Vec<(&'static [u8], usize)>,
    /// It uses a `PMPI_` name or `dlsym`.
    pub passes_calls_on: bool,
    /// It calls `mpi_f08` with a buffer.
    pub passes_descriptors: bool,
    /// It defines what only an MPI's own library for C or Fortran does.
    pub is_mpi: bool,
}

impl Object {
    /// Whether it is named as the libraries for C and Fortran with MPICH's ABI are.
    pub fn has_own_abi(&self) -> bool {
        OWN_ABI.contains(&self.soname)
    }

    pub fn is_called(&self, name: &[u8]) -> bool {
        let last = |path: &[u8]| path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1);
        let (path, name) = (self.path.to_bytes(), &name[last(name)..]);
        !name.is_empty() && (name == self.soname || name == &path[last(path)..])
    }
}

/// In the order in which they were loaded.
pub fn loaded() -> Vec<Object> {
    let mut objects: Vec<Object> = Vec::new();
    // SAFETY: `note` takes its argument for what it is here.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut objects).cast()) };
    objects
}

/// It grows with each object that is loaded, and reads no table.
pub fn loads() -> u64 {
    unsafe extern "C" fn note(info: *mut dl_phdr_info, _: usize, loads: *mut c_void) -> c_int {
        // SAFETY: the loader has filled `info`, and the argument is the number below.
        unsafe { *loads.cast::<u64>() = (*info).dlpi_adds };
        1
    }
    let mut loads = 0u64;
    // SAFETY: `note` takes its argument for what it is here.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut loads).cast()) };
    loads
}

/// Whether the address is in this library.
pub fn is_own(address: usize) -> bool {
    unsafe extern "C" {
        static __ehdr_start: libc::Elf64_Ehdr;
    }
    let start = &raw const __ehdr_start;
    // SAFETY: the linker has put this library's header there, and its program headers are mapped with it.
    let headers = unsafe {
        std::slice::from_raw_parts(start.byte_add((*start).e_phoff as usize).cast(), (*start).e_phnum.into())
    };
    place(start.addr(), headers).contains(&address)
}

fn place(base: usize, headers: &[libc::Elf64_Phdr]) -> Range<usize> {
    let loaded = || headers.iter().filter(|it| it.p_type == libc::PT_LOAD);
    let (start, end) =
        (loaded().map(|it| it.p_vaddr).min(), loaded().map(|it| it.p_vaddr + it.p_memsz).max());
    base + start.unwrap_or(0) as usize..base + end.unwrap_or(0) as usize
}

/// Whether it begins with `MPI_`, `PMPI_` or `PMPIR_`, in either case.
///
/// # Safety
/// `name` is a C string.
pub unsafe fn is_of_mpi(name: *const c_char) -> bool {
    // SAFETY: the comparison ends at the NUL, if not before.
    let byte = |at| unsafe { *name.add(at) as u8 }.to_ascii_lowercase();
    let begins = |start: &[u8]| start.iter().enumerate().all(|(at, &it)| byte(at) == it);
    begins(b"mpi_") || begins(b"pmpi_") || begins(b"pmpir_")
}

unsafe extern "C" fn note(info: *mut dl_phdr_info, _: usize, objects: *mut c_void) -> c_int {
    // SAFETY: the loader describes an object that it has mapped, and `loaded` has passed its list.
    unsafe { (*objects.cast::<Vec<Object>>()).extend(read(&*info)) };
    0
}

/// # Safety
/// The object is mapped, and its tables are as the linker made them.
unsafe fn read(info: &dl_phdr_info) -> Option<Object> {
    const NEEDED: usize = 1;
    const HASH: usize = 4;
    const STRINGS: usize = 5;
    const SYMBOLS: usize = 6;
    const SONAME: usize = 14;
    const GNU_HASH: usize = 0x6fff_fef5;
    const FUNCTION: u8 = 2;
    // SAFETY: the caller's promise. The dynamic section ends with a tag of zero.
    unsafe {
        let base = info.dlpi_addr as usize;
        let headers = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
        let dynamic = headers.iter().find(|it| it.p_type == libc::PT_DYNAMIC)?;
        let dynamic = (base + dynamic.p_vaddr as usize) as *const [usize; 2];
        let values = |tag| {
            let entries = (0..).map(move |at| *dynamic.add(at)).take_while(|it| it[0] != 0);
            entries.filter(move |it| it[0] == tag).map(|it| it[1])
        };
        // The loader relocates these addresses, unless the section is read-only.
        let table = |tag| values(tag).next().map(|it| if it < base { base + it } else { it });
        let (strings, symbols) = (table(STRINGS)? as *const c_char, table(SYMBOLS)? as *const Elf64_Sym);
        let string = |at| CStr::from_ptr(strings.add(at)).to_bytes();
        let count = match table(HASH) {
            Some(hash) => *(hash as *const u32).add(1),
            None => count_symbols(table(GNU_HASH)? as *const u32),
        };
        let mut object = Object {
            path: CStr::from_ptr(info.dlpi_name),
            soname: values(SONAME).next().map(string).unwrap_or_default(),
            place: place(base, headers),
            needed: values(NEEDED).map(string).collect(),
            ..Object::default()
        };
        if is_own(object.place.start) {
            return Some(object);
        }
        object.is_mpi = object.soname.starts_with(b"libmpi_mpifh.so");
        for symbol in std::slice::from_raw_parts(symbols, count as usize) {
            let (at, is_defined) = (symbol.st_name as usize, symbol.st_shndx != 0);
            if !is_of_mpi(strings.add(at)) {
                object.passes_calls_on |= !is_defined && string(at) == b"dlsym";
            } else if !is_defined {
                object.passes_calls_on |= string(at)[0].eq_ignore_ascii_case(&b'p');
                object.passes_descriptors |= string(at).windows(6).any(|part| part == b"_f08ts");
            } else {
                // An executable may have a copy of the variable.
                object.is_mpi |= !object.path.is_empty()
                    && matches!(string(at), b"MPI_F_STATUS_IGNORE" | b"mpi_conversion_fn_null_");
                if symbol.st_info & 0xf == FUNCTION {
                    object.functions.push((string(at), base + symbol.st_value as usize));
                }
            }
        }
        // An alias (`regrow_code::ALIASES`) asks for this library, and yet is no user of MPI.
        if object.has_own_abi() {
            object.needed.clear();
        }
        Some(object)
    }
}

/// # Safety
/// `hash` is a GNU hash table: four numbers, a filter, the buckets, and chains whose last entries are odd.
unsafe fn count_symbols(hash: *const u32) -> u32 {
    // SAFETY: the caller's promise.
    unsafe {
        let [buckets, first, filter] = *hash.cast::<[u32; 3]>();
        let buckets = std::slice::from_raw_parts(hash.add(4 + 2 * filter as usize), buckets as usize);
        let Some(&last) = buckets.iter().max().filter(|&&it| it >= first) else { return first };
        let is_end = |&symbol: &u32| *buckets.as_ptr_range().end.add((symbol - first) as usize) & 1 == 1;
        (last..u32::MAX).find(is_end).map_or(first, |symbol| symbol + 1)
    }
}
