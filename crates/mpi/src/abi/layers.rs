//! Shared libraries that wrap MPI's calls, and pass them on under their `PMPI_` names.
//!
//! This library is preloaded, so that it comes before an MPICH that the program's search path leads to. That puts it
//! before such a layer too. So each `MPI_` name goes on to the layer's wrapper, if there is one.

use libc::{Dl_info, RTLD_LAZY, RTLD_NEXT, RTLD_NOLOAD, c_int, c_void, dl_phdr_info};
use std::ffi::{CStr, CString};
use std::sync::OnceLock;

/// Where each layer is loaded. They are looked for at the program's first call.
static LAYERS: OnceLock<Vec<usize>> = OnceLock::new();

pub struct Wrapper {
    name: &'static CStr,
    address: OnceLock<Option<usize>>,
}

impl Wrapper {
    pub const fn of(name: &'static CStr) -> Self {
        Self { name, address: OnceLock::new() }
    }

    #[inline]
    pub fn address(&self) -> Option<usize> {
        if LAYERS.get().is_some_and(Vec::is_empty) { None } else { self.find() }
    }

    #[cold]
    #[inline(never)]
    fn find(&self) -> Option<usize> {
        let layers = Some(LAYERS.get_or_init(layers)).filter(|layers| !layers.is_empty())?;
        let in_a_layer = |(address, object)| layers.contains(&object).then_some(address);
        *self.address.get_or_init(|| look_up(RTLD_NEXT, self.name).and_then(in_a_layer))
    }
}

/// A symbol's address, and that of the object which defines it.
fn look_up(handle: *mut c_void, name: &CStr) -> Option<(usize, usize)> {
    // SAFETY: the handle is valid, and `dlerror` only clears an error that the program must not find.
    let address = unsafe { (libc::dlsym(handle, name.as_ptr()), libc::dlerror()).0 } as usize;
    Some((address, object_at(address)?))
}

fn object_at(address: usize) -> Option<usize> {
    // SAFETY: zeros are valid for this type, and the call only fills it.
    unsafe {
        let mut info: Dl_info = std::mem::zeroed();
        (libc::dladdr(address as *const c_void, &mut info) != 0).then_some(info.dli_fbase as usize)
    }
}

/// Those that name a `PMPI_` call, which a library of stubs for serial runs does not, and that are no MPI themselves.
fn layers() -> Vec<usize> {
    let mut naming: Vec<(CString, usize)> = Vec::new();
    // SAFETY: `note` takes its argument for what it is here.
    unsafe { libc::dl_iterate_phdr(Some(note), (&raw mut naming).cast()) };
    let layer = |(path, address): (CString, usize)| {
        let object =
            object_at(address).filter(|&object| Some(object) != object_at(&raw const LAYERS as usize))?;
        // SAFETY: this loads nothing, and runs no constructor.
        let handle = unsafe { libc::dlopen(path.as_ptr(), RTLD_LAZY | RTLD_NOLOAD) };
        let defines = |name| look_up(handle, name).is_some_and(|(_, owner)| owner == object);
        (!handle.is_null() && !defines(c"PMPI_Init") && !defines(c"pmpi_init_")).then_some(object)
    };
    naming.into_iter().filter_map(layer).collect()
}

/// Adds a shared library's path, and an address in it, if its table of names has that of a `PMPI_` call.
unsafe extern "C" fn note(info: *mut dl_phdr_info, _: usize, naming: *mut c_void) -> c_int {
    const STRTAB: usize = 5;
    const STRSZ: usize = 10;
    // SAFETY: the loader describes an object that it has mapped, whose dynamic section ends with a tag of zero.
    unsafe {
        let (info, path) = (&*info, CStr::from_ptr((*info).dlpi_name));
        let headers = std::slice::from_raw_parts(info.dlpi_phdr, info.dlpi_phnum.into());
        let dynamic = headers.iter().find(|it| it.p_type == libc::PT_DYNAMIC && !path.is_empty());
        let Some(dynamic) = dynamic.map(|it| (info.dlpi_addr + it.p_vaddr) as *const [usize; 2]) else {
            return 0;
        };
        let value =
            |tag| (0..).map(|at| *dynamic.add(at)).take_while(|it| it[0] != 0).find(|it| it[0] == tag);
        // The vdso's addresses have not been relocated.
        let table = value(STRTAB).filter(|it| it[1] >= info.dlpi_addr as usize);
        if let (Some([_, start]), Some([_, len])) = (table, value(STRSZ)) {
            let names = std::slice::from_raw_parts(start as *const u8, len).split(|&byte| byte == 0);
            if names.filter_map(|name| name.get(..4)).any(|start| start.eq_ignore_ascii_case(b"pmpi")) {
                (*naming.cast::<Vec<(CString, usize)>>()).push((path.into(), start));
            }
        }
    }
    0
}
