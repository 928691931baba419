//! Loads the site's libfabric, and asks it for a provider.

use crate::abi::{self, Fabric, FabricAttr, Info, Opaque};
use std::ffi::{CStr, CString, c_char, c_int};
use std::net::IpAddr;
use std::ptr::{null, null_mut};

/// These run over the kernel's network, and so are given the daemon's address. An adapter has an address of its own.
const OVER_SOCKETS: [&str; 4] = ["tcp", "net", "sockets", "udp"];

pub struct Library {
    getinfo:
        unsafe extern "C" fn(u32, *const c_char, *const c_char, u64, *const Info, *mut *mut Info) -> c_int,
    dupinfo: unsafe extern "C" fn(*const Info) -> *mut Info,
    strerror: unsafe extern "C" fn(c_int) -> *const c_char,
    pub fabric: unsafe extern "C" fn(*mut FabricAttr, *mut *mut Fabric, Opaque) -> c_int,
}

/// # Safety
/// It must be null, or a C string.
pub unsafe fn text(string: *const c_char) -> String {
    // SAFETY: the caller's promise.
    if string.is_null() { String::new() } else { unsafe { CStr::from_ptr(string) }.to_string_lossy().into() }
}

/// # Safety
/// `F` must be the type of that function.
unsafe fn function<F>(library: Opaque, name: &CStr) -> Result<F, String> {
    // SAFETY: the caller's promise.
    unsafe {
        let address = libc::dlsym(library, name.as_ptr());
        if address.is_null() { Err(text(libc::dlerror())) } else { Ok(std::mem::transmute_copy(&address)) }
    }
}

impl Library {
    pub fn load() -> Result<Library, String> {
        // SAFETY: the types are those of libfabric's header, and the library is never unloaded.
        unsafe {
            let library = libc::dlopen(c"libfabric.so.1".as_ptr(), libc::RTLD_NOW);
            if library.is_null() {
                return Err(text(libc::dlerror()));
            }
            Ok(Library {
                getinfo: function(library, c"fi_getinfo")?,
                dupinfo: function(library, c"fi_dupinfo")?,
                strerror: function(library, c"fi_strerror")?,
                fabric: function(library, c"fi_fabric")?,
            })
        }
    }

    pub fn check(&self, call: &str, code: c_int) -> Result<(), String> {
        // SAFETY: it gives a string for any number.
        if code < 0 { Err(format!("{call}: {}", unsafe { text((self.strerror)(-code)) })) } else { Ok(()) }
    }

    /// The library's first choice for reliable datagrams, which `FI_PROVIDER` narrows. It is never freed.
    pub fn choose(&self, own: IpAddr) -> Result<*mut Info, String> {
        // SAFETY: with no original, `fi_dupinfo` allocates an empty description with all its parts. So does `fi_getinfo`.
        unsafe {
            let (hints, mut info) = ((self.dupinfo)(null()).as_mut().ok_or("out of memory")?, null_mut());
            (hints.caps, hints.mode) = (abi::MSG, abi::CONTEXT | abi::CONTEXT2);
            (*hints.ep_attr).kind = abi::EP_RDM;
            let domain = &mut *hints.domain_attr;
            domain.threading = abi::THREAD_DOMAIN;
            domain.data_progress = abi::PROGRESS_MANUAL;
            domain.resource_mgmt = abi::RM_ENABLED;
            domain.mr_mode =
                abi::MR_LOCAL | abi::MR_VIRT_ADDR | abi::MR_ALLOCATED | abi::MR_PROV_KEY | abi::MR_ENDPOINT;
            let code = (self.getinfo)(abi::VERSION, null(), null(), 0, hints, &mut info);
            self.check("it has no provider of reliable datagrams", code)?;
            let provider = text((*(*info).fabric_attr).prov_name);
            if provider.split(';').any(|layer| OVER_SOCKETS.contains(&layer)) {
                let node = CString::new(own.to_string()).expect("an address has no zero byte");
                let code = (self.getinfo)(abi::VERSION, node.as_ptr(), null(), abi::SOURCE, hints, &mut info);
                self.check(&format!("{provider} cannot use {own}"), code)?;
            }
            Ok(info)
        }
    }
}
