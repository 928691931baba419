//! Listings of processes or threads in `/proc`, with other ids.

use super::procfs::id_in;
use regrow_sys::{Returned, Syscall, buffer};

/// Each entry has its length at byte 16, and its name from this one.
const NAME_AT: usize = 19;

/// Makes a `getdents64`. Each id is replaced as `show` says, or left out.
#[inline(never)]
pub fn renumber(call: Syscall, show: impl Fn(i32) -> Option<i32>) -> Option<Returned> {
    // An entry may grow from 24 bytes to 32.
    let (room, mut shown) = (call.args[2] as u32 as usize / 4 * 3, Vec::new());
    while shown.is_empty() {
        let result = call.with(2, room).execute();
        if result <= 0 {
            return Some(result);
        }
        // SAFETY: the kernel has just filled this.
        let mut rest = &*unsafe { buffer(call.args[1], result as usize) };
        while let Some(head) = rest.first_chunk::<NAME_AT>() {
            let entry = rest.split_off(..usize::from(u16::from_ne_bytes([head[16], head[17]])))?;
            match id_in(entry[NAME_AT..].split(|&byte| byte == 0).next()?, b"").map(|(id, _)| show(id)) {
                None => shown.extend(entry),
                Some(None) => {}
                Some(Some(id)) => {
                    let mut entry = [&head[..], id.to_string().as_bytes()].concat();
                    let len = (entry.len() + 1).next_multiple_of(8);
                    entry.resize(len, 0);
                    entry[16..18].copy_from_slice(&(len as u16).to_ne_bytes());
                    shown.extend(entry);
                }
            }
        }
    }
    // SAFETY: the kernel would have been free to fill this much.
    unsafe { buffer(call.args[1], shown.len()) }.copy_from_slice(&shown);
    Some(shown.len() as Returned)
}
