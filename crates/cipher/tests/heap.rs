//! In a rank the C library's heap is the program's. This test has a process to itself, and a Rust heap apart from that one.

use regrow_cipher::{Forged, Key};
use std::alloc::{GlobalAlloc, Layout};

struct Mappings;

// SAFETY: each block is a fresh mapping, which no layout here needs aligned beyond a page.
unsafe impl GlobalAlloc for Mappings {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        // SAFETY: this overwrites nothing.
        unsafe { libc::mmap(std::ptr::null_mut(), layout.size(), access, flags, -1, 0).cast() }
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

#[global_allocator]
static HEAP: Mappings = Mappings;

#[test]
fn making_a_key_and_refusing_a_tag_leave_the_c_heap_alone() {
    // SAFETY: it only reads.
    let in_use = || unsafe { libc::mallinfo2() }.uordblks;
    // The harness's own thread may still be allocating.
    std::thread::sleep(std::time::Duration::from_millis(100));
    let before = in_use();
    let (mut key, mut text) = (Key::new(&[1; 32]), [2; 100]);
    let tag = key.seal_in_place(0, &[], &mut text);
    assert_eq!(key.open_in_place(1, &[], &mut text, &tag), Err(Forged));
    assert_eq!(in_use(), before);
}
