//! Puts the numbers by which the program knows a file into the answers of `stat`. The table of files chooses them.

use libc::*;
use regrow_sys::{Returned, Syscall, buffer};
use std::collections::BTreeMap;
use std::mem::offset_of;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// For calls that are not recorded: each real number that is shown as another, above that other. A zero ends the list.
static RENUMBERED: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

/// `devices` says what each of this computer's numbers is shown as.
pub fn publish(devices: &BTreeMap<u64, u64>) {
    let mut pairs =
        devices.iter().filter(|(real, shown)| real != shown).map(|(real, shown)| real << 32 | shown);
    RENUMBERED.iter().for_each(|slot| slot.store(pairs.next().unwrap_or(0), Relaxed));
}

/// Replaces the device and inode in the `answer` to a successful call with this `number`, and returns the new ones.
pub fn renumber(
    number: i64,
    answer: &mut [u8],
    shown: impl FnOnce((u64, u64)) -> (u64, u64),
) -> Option<(u64, u64)> {
    // SAFETY: a successful call of each kind has filled `answer` with the structure that is read.
    unsafe {
        match number {
            _ if answer.is_empty() => None,
            SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat => {
                let mut it = answer.as_ptr().cast::<stat>().read_unaligned();
                (it.st_dev, it.st_ino) = shown((it.st_dev, it.st_ino));
                answer.as_mut_ptr().cast::<stat>().write_unaligned(it);
                Some((it.st_dev, it.st_ino))
            }
            SYS_statx => {
                let mut it = answer.as_ptr().cast::<statx>().read_unaligned();
                let (device, inode) = shown((makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino));
                (it.stx_dev_major, it.stx_dev_minor, it.stx_ino) = (major(device), minor(device), inode);
                answer.as_mut_ptr().cast::<statx>().write_unaligned(it);
                Some((device, inode))
            }
            _ => None,
        }
    }
}

/// Likewise replaces the count of links, given the numbers that are there and that count.
pub fn recount_links(number: i64, answer: &mut [u8], links: impl FnOnce((u64, u64), u32) -> u32) {
    let Some(shown) = renumber(number, answer, |shown| shown) else { return };
    // The count comes first within a wider field.
    let at = if number == SYS_statx { offset_of!(statx, stx_nlink) } else { offset_of!(stat, st_nlink) };
    let count = answer[at..].first_chunk_mut().expect("it is within the structure");
    *count = links(shown, u32::from_le_bytes(*count)).to_le_bytes();
}

/// For a call that has no receipt, by the rank or a fork of it. It has been made if there is a `result`. A file of the
/// operating system must have one number, whether or not the path to it is recorded.
#[inline(never)]
pub fn show_unrecorded(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    let Some((argument, len)) = call.status().filter(|_| RENUMBERED[0].load(Relaxed) != 0) else {
        return result;
    };
    let result = result.unwrap_or_else(|| call.execute());
    // SAFETY: the kernel has just filled this buffer.
    let answer = unsafe { buffer(call.args[argument], if result < 0 { 0 } else { len }) };
    renumber(call.number, answer, |(real, inode)| {
        let mut pairs = RENUMBERED.iter().map(|it| it.load(Relaxed)).take_while(|&it| it != 0);
        (pairs.find(|it| it >> 32 == real).map_or(real, |it| (it as u32).into()), inode)
    });
    Some(result)
}
