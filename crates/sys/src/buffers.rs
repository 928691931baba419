//! The memory of a read or a write.

use crate::{Op, Syscall, Transfer, buffer};
use libc::{EFAULT, EINVAL, UIO_MAXIOV, iovec};

impl Syscall {
    /// The address and the length of each buffer.
    fn spans(self) -> impl Iterator<Item = [usize; 2]> {
        let [_, start, len, ..] = self.args;
        let (whole, count) = match self.op() {
            Op::Read(Transfer { is_vector: false, .. }) | Op::Write(Transfer { is_vector: false, .. }) => {
                (Some([start, len]), 0)
            }
            _ => (None, if start == 0 { 0 } else { len.min(UIO_MAXIOV as usize) }),
        };
        let vector = (0..count).filter_map(move |at| self.with(1, start + at * size_of::<iovec>()).input(1));
        whole.into_iter().chain(vector)
    }

    /// The buffers of a read, a write or a `vmsplice`. The kernel stops at a null one.
    pub fn parts<'call>(self) -> impl Iterator<Item = &'call mut [u8]> {
        let valid = self.spans().take_while(|&[address, len]| address != 0 || len == 0);
        // SAFETY: the kernel would use these buffers.
        valid.map(|[address, len]| unsafe { buffer(address, len) })
    }

    /// Their length.
    pub fn total(self) -> usize {
        self.spans().take_while(|&[address, len]| address != 0 || len == 0).map(|[_, len]| len).sum()
    }

    pub fn bytes_written(self) -> Vec<u8> {
        self.parts().collect::<Vec<_>>().concat()
    }

    /// The kernel's error for a read or write whose buffers it would refuse.
    pub fn flaw_of_buffers(self) -> Option<i32> {
        let (Op::Read(Transfer { is_vector, .. }) | Op::Write(Transfer { is_vector, .. })) = self.op() else {
            return None;
        };
        let (is_null, [_, start, len, ..]) =
            (|[address, len]: [usize; 2]| address == 0 && len > 0, self.args);
        if !is_vector {
            return (is_null([start, len]) || len > isize::MAX as usize).then_some(EFAULT);
        } else if len > UIO_MAXIOV as usize || self.spans().any(|[_, len]| len > isize::MAX as usize) {
            return Some(EINVAL);
        }
        let first = self.spans().find(|&[_, len]| len > 0);
        (is_null([start, len]) || first.is_some_and(is_null)).then_some(EFAULT)
    }
}
