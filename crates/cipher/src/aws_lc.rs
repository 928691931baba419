//! AWS-LC, kept off the C library's heap.
//!
//! In a rank that heap is the program's, and when a lane is made or fails must not move the program's blocks. So AWS-LC is given
//! Rust's allocator. Its AEAD interface, and with it the crate `aws-lc-rs`, would still call `malloc` to note a bad tag. This one notes nothing.

use crate::{Forged, TAG, Tag, Text};
use aws_lc_sys::*;
use std::alloc::{Layout, alloc, dealloc};
use std::ffi::{c_char, c_int, c_void};
use std::ptr::{NonNull, null, null_mut};
use std::sync::LazyLock;

/// Before each block, for its length.
const PREFIX: usize = 16;

fn layout(len: usize) -> Layout {
    Layout::from_size_align(PREFIX + len, PREFIX).expect("a context is small")
}

unsafe extern "C" fn allocate(len: usize, _: *const c_char, _: c_int) -> *mut c_void {
    // SAFETY: the block is never empty, and begins with room for a length.
    unsafe {
        let Some(block) = NonNull::new(alloc(layout(len))) else {
            std::alloc::handle_alloc_error(layout(len))
        };
        block.cast().write(len);
        block.add(PREFIX).as_ptr().cast()
    }
}

unsafe extern "C" fn free(block: *mut c_void, _: *const c_char, _: c_int) {
    // SAFETY: AWS-LC frees only what `allocate` gave it, and never null.
    unsafe {
        let block = block.cast::<u8>().sub(PREFIX);
        dealloc(block, layout(block.cast::<usize>().read()));
    }
}

/// Nothing that is used here grows a block.
unsafe extern "C" fn refuse_to_grow(_: *mut c_void, _: usize, _: *const c_char, _: c_int) -> *mut c_void {
    null_mut()
}

/// False if the program has hooks of its own for that.
static HAS_OUR_HEAP: LazyLock<bool> = LazyLock::new(|| {
    // SAFETY: this is the only user of this copy of AWS-LC, which has allocated nothing yet.
    unsafe {
        CRYPTO_library_init();
        CRYPTO_set_mem_functions(Some(allocate), Some(refuse_to_grow), Some(free)) == 1
    }
});

pub struct Context(NonNull<EVP_CIPHER_CTX>);

// SAFETY: a context belongs to no thread.
unsafe impl Send for Context {}
// SAFETY: a shared reference gives no access.
unsafe impl Sync for Context {}

fn check(result: c_int) {
    assert_eq!(result, 1, "AWS-LC refused a call that cannot fail");
}

impl Context {
    pub fn new(secret: &[u8; 32]) -> Option<Context> {
        // SAFETY: the context is new, and the secret has the length that the cipher reads.
        HAS_OUR_HEAP.then(|| unsafe {
            let context = NonNull::new(EVP_CIPHER_CTX_new()).expect("`allocate` never fails");
            check(EVP_EncryptInit_ex(
                context.as_ptr(),
                EVP_aes_256_gcm(),
                null_mut(),
                secret.as_ptr(),
                null(),
            ));
            Context(context)
        })
    }

    pub fn seal(&mut self, nonce: &[u8; 12], clear: &[u8], text: Text) -> Tag {
        let mut tag = [0; TAG];
        self.pass(true, nonce, clear, text);
        check(self.finish());
        self.exchange_tag(EVP_CTRL_GCM_GET_TAG, &mut tag);
        tag
    }

    pub fn open(&mut self, nonce: &[u8; 12], clear: &[u8], text: Text, tag: &Tag) -> Result<(), Forged> {
        self.pass(false, nonce, clear, text);
        self.exchange_tag(EVP_CTRL_GCM_SET_TAG, &mut { *tag });
        (self.finish() == 1).then_some(()).ok_or(Forged)
    }

    fn pass(&mut self, encrypts: bool, nonce: &[u8; 12], clear: &[u8], text: Text) {
        let (head, tail) = text.to.split_at_mut(text.to.len() - text.from.len());
        let start = head.as_mut_ptr();
        let parts = [
            (clear.as_ptr(), null_mut(), clear.len()),
            (start, start, head.len()),
            (text.from.as_ptr(), tail.as_mut_ptr(), tail.len()),
        ];
        let context = self.0.as_ptr();
        // SAFETY: the nonce has the default length. The cipher writes as many bytes as it reads, or none if it has nowhere to.
        unsafe {
            check(EVP_CipherInit_ex(context, null(), null_mut(), null(), nonce.as_ptr(), encrypts.into()));
            for (from, to, len) in parts {
                if len > 0 {
                    check(EVP_CipherUpdate(
                        context,
                        to,
                        &mut 0,
                        from,
                        len.try_into().expect("it is under 2 GiB"),
                    ));
                }
            }
        }
    }

    fn finish(&mut self) -> c_int {
        // SAFETY: this cipher writes nothing at its end.
        unsafe { EVP_CipherFinal_ex(self.0.as_ptr(), null_mut(), &mut 0) }
    }

    fn exchange_tag(&mut self, command: c_int, tag: &mut Tag) {
        // SAFETY: either command copies that many bytes.
        check(unsafe {
            EVP_CIPHER_CTX_ctrl(self.0.as_ptr(), command, TAG as c_int, tag.as_mut_ptr().cast())
        });
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: it is ours, and is not used again.
        unsafe { EVP_CIPHER_CTX_free(self.0.as_ptr()) }
    }
}
