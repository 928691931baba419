//! Lustre's request for a file's layout, which `llapi_file_create` makes. Its attribute `lustre.lov` takes the same bytes, and a
//! change to that is recorded like any other.

use libc::*;
use regrow_sys::{Op, Syscall};

/// `LL_IOC_LOV_SETSTRIPE`.
const SET_LAYOUT: Ioctl = 0x4008_669a;

/// The `fsetxattr` that does what `call` asks, if that is such a request with a known kind of layout.
pub(super) fn as_attribute(call: Syscall) -> Option<Syscall> {
    const WITH_POOL: usize = 48;
    const FOR_EACH_SERVER: usize = 24;
    let Op::Request { fd, request: SET_LAYOUT } = call.op() else { return None };
    let [magic, composite_len, .., count] = call.input::<[u32; 8]>(2)?;
    let len = match magic {
        0x0bd1_0bd0 => 32,
        0x0bd3_0bd0 => WITH_POOL,
        0x0bd5_0bd0 => WITH_POOL + FOR_EACH_SERVER * usize::from(count as u16),
        0x0bd6_0bd0 => composite_len as usize,
        _ => return None,
    };
    let args = [fd as usize, c"lustre.lov".as_ptr() as usize, call.args[2], len, 0, 0];
    Some(Syscall { number: SYS_fsetxattr, args })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_for_a_layout_sets_an_attribute_of_that_layouts_length() {
        let len = |request: Ioctl, magic: u32| {
            let layout = [magic, 200, 0, 0, 0, 0, 1 << 20, 0xffff_0002];
            let args = [3, request as usize, layout.as_ptr() as usize, 0, 0, 0];
            let call = as_attribute(Syscall { number: SYS_ioctl, args })?;
            assert_eq!((call.changed_descriptor(), call.path(1)), (Some(3), &b"lustre.lov"[..]));
            Some(call.args[3])
        };
        let lens = [1, 3, 5, 6, 7].map(|kind| len(SET_LAYOUT, 0x0bd0_0bd0 | kind << 16));
        assert_eq!(lens, [Some(32), Some(48), Some(96), Some(200), None]);
        assert_eq!(len(SET_LAYOUT + 1, 0x0bd1_0bd0), None);
    }
}
