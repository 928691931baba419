//! The list from `getifaddrs` has a receipt. The C library asks for it through a socket, which has none.

use crate::Session;
use libc::{AF_INET, AF_INET6, ifaddrs, sockaddr};
use regrow_files::session::{Layer, Question};
use regrow_sys::{buffer, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;

/// The C library's room for an address of a link, which is the longest kind.
const OF_LINK: usize = 36;
/// A link's counters, as every kernel has them.
const COUNTERS: usize = 96;

#[derive(Serialize, Deserialize)]
struct Interface {
    flags: u32,
    /// The name, the address, the mask, the other end and the counters. An empty one stands for a null pointer.
    parts: [Vec<u8>; 5],
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getifaddrs(list: *mut *mut ifaddrs) -> i32 {
    static HIDDEN: AtomicUsize = AtomicUsize::new(0);
    type Call = unsafe extern "C" fn(*mut *mut ifaddrs) -> i32;
    // SAFETY: that is the function's type. It fills `list` with one that `freeifaddrs` takes, as is the one that replaces it.
    unsafe {
        let hidden = regrow_snapshot::owners::hidden_definition(c"getifaddrs", &HIDDEN);
        let result = threads::lookups::with(true, || std::mem::transmute::<usize, Call>(hidden)(list));
        let remember = |it: &mut Session| it.remember(Question::about(libc::SYS_socket, 0), |_| read(*list));
        if result == 0
            && role::is_rank()
            && threads::is_recorded_thread()
            && let Some(recorded) = Session::enter(Patience::Endless, remember).and_then(|all| build(&all))
        {
            libc::freeifaddrs(list.replace(recorded));
        }
        result
    }
}

/// # Safety
/// `first` is from the C library's `getifaddrs`.
unsafe fn read(first: *mut ifaddrs) -> Vec<Interface> {
    // SAFETY: the caller's promise. Each part is as long as its kind says.
    unsafe {
        let bytes = |at: *const u8, len| buffer(at as usize, len).to_vec();
        let address = |at: *mut sockaddr| match at.as_ref().map(|it| it.sa_family.into()) {
            Some(AF_INET) => bytes(at.cast(), size_of::<libc::sockaddr_in>()),
            Some(AF_INET6) => bytes(at.cast(), size_of::<libc::sockaddr_in6>()),
            _ => bytes(at.cast(), OF_LINK),
        };
        let interface = |it: &ifaddrs| {
            let [own, mask, other] = [it.ifa_addr, it.ifa_netmask, it.ifa_ifu].map(address);
            let name = CStr::from_ptr(it.ifa_name).to_bytes_with_nul().into();
            Interface {
                flags: it.ifa_flags,
                parts: [name, own, mask, other, bytes(it.ifa_data.cast(), COUNTERS)],
            }
        };
        std::iter::successors(first.as_ref(), |it| it.ifa_next.as_ref()).map(interface).collect()
    }
}

/// As the C library's, the list is one block of the program's heap.
fn build(all: &[Interface]) -> Option<*mut ifaddrs> {
    #[repr(C)]
    struct Entry(ifaddrs, [[u8; 128]; 5]);
    // SAFETY: the block has room for every entry, and zeroes are a valid one.
    let entries = unsafe {
        let block = (!all.is_empty()).then(|| libc::calloc(all.len(), size_of::<Entry>()))?;
        std::slice::from_raw_parts_mut(std::ptr::NonNull::new(block)?.cast::<Entry>().as_ptr(), all.len())
    };
    let mut next = std::ptr::null_mut();
    for (Entry(entry, rooms), Interface { flags, parts }) in entries.iter_mut().zip(all).rev() {
        let [name, own, mask, other, counters] = std::array::from_fn(|at| {
            rooms[at].iter_mut().zip(&parts[at]).for_each(|(room, byte)| *room = *byte);
            if parts[at].is_empty() { std::ptr::null_mut() } else { rooms[at].as_mut_ptr() }
        });
        *entry = ifaddrs {
            ifa_next: next,
            ifa_name: name.cast(),
            ifa_flags: *flags,
            ifa_addr: own.cast(),
            ifa_netmask: mask.cast(),
            ifa_ifu: other.cast(),
            ifa_data: counters.cast(),
        };
        next = entry;
    }
    Some(next)
}
