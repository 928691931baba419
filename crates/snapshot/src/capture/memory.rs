//! Saves the address space: every mapping, and the pages that cannot be had from a file.

use std::ffi::CStr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrayvec::ArrayVec;
use rustix::fs::{FileType, OFlags, Stat};
use rustix::io::Result;

use super::descriptors::OpenFile;
use super::identities::Identities;
use super::pagemap::{Pagemap, Zeroes};
use super::writer::Writer;
use super::{Options, Origin};
use crate::image::{ADVICE, Backing, Mapping, Pages, Record, Settings, is_generated};
use crate::procfs::{self, Area, Lossy};
use crate::scratch::{LEFT_OUT, Table};
use crate::sys::{USER_TOP, syscall};

enum Treatment<'a> {
    /// Map it again, and copy the pages that the process has written to its own copy.
    Remap(Backing<'a>),
    /// Its file is gone or may go, so copy all of it.
    CopyWhole(Backing<'a>),
    Refuse(&'static str),
}

/// Only `smaps` shows the flags of a mapping. The kernel walks every page table for that, which can lengthen a capture
/// by half. So it is read at the first capture, and later only if there were flags, or there may be new ones.
static MAY_HAVE_FLAGS: AtomicBool = AtomicBool::new(true);
/// This is never taken back, since a thread may be parked just before its call.
static HAS_SET_FLAGS: AtomicBool = AtomicBool::new(false);

/// Call before any system call of the program's that [`capture`](crate::capture) should know of.
pub fn note_call(number: i64, arguments: &[usize; 6]) {
    let sets_flags = match number {
        libc::SYS_mlock | libc::SYS_mlock2 | libc::SYS_mlockall => true,
        libc::SYS_madvise => ADVICE.iter().any(|&(advice, _)| advice == arguments[2] as i32),
        // `malloc` reserves so much for each thread, and never resizes it.
        libc::SYS_mmap if matches!(arguments[1..3], [0x400_0000 | 0x800_0000, 0]) => false,
        libc::SYS_mmap => {
            arguments[3] as i32 & (libc::MAP_GROWSDOWN | libc::MAP_LOCKED | libc::MAP_NORESERVE) != 0
        }
        _ => false,
    };
    if sets_flags {
        HAS_SET_FLAGS.store(true, Relaxed);
    }
}

pub fn save(
    writer: &mut Writer,
    options: &Options,
    open: &[OpenFile],
    identities: &mut Identities,
    text: &mut Table<u8>,
) -> Result<()> {
    let pagemap = Pagemap::open()?;
    let reads_flags = MAY_HAVE_FLAGS.load(Relaxed) || HAS_SET_FLAGS.load(Relaxed);
    let path = if reads_flags { c"/proc/thread-self/smaps" } else { c"/proc/thread-self/maps" };
    let listing = procfs::read(path, text)?;
    let (stack, mut all_flags, mut has_flags) =
        (stack_in(listing)?, procfs::values(listing, "VmFlags:"), false);
    for area in areas(listing) {
        let (area, flags) = (area?, all_flags.next().unwrap_or_default());
        let has = |flag: &[u8]| procfs::words(flags).any(|word| word == flag);
        let advice: u8 = (0..).zip(ADVICE).map(|(bit, (_, flag))| u8::from(has(flag)) << bit).sum();
        let settings = Settings { is_locked: has(b"lo"), is_unreserved: has(b"nr"), advice };
        let of_the_kernel = area.start >= USER_TOP || area.is_vdso_part() || area.name == b"[uprobes]";
        let is_ignored = options.ignore_memory.is_some_and(|range| range().contains(&(area.start as usize)));
        if of_the_kernel || is_ignored || procfs::contains(area.name, LEFT_OUT) {
            continue;
        }
        let is_stack = stack.contains(&area.start);
        // The kernel itself gives the stacks of threads `nh`.
        has_flags |= advice.count_ones() > has(b"nh").into() || settings.is_locked || has(b"gd") && !is_stack;
        let mapping = |backing| {
            Record::Mapping(Mapping {
                start: area.start,
                end: area.end,
                protection: area.protection,
                settings,
                inode: area.inode,
                backing: if is_stack || has(b"gd") { Backing::Stack } else { backing },
            })
        };
        let overlaps = |range: &Range<u64>| range.start < area.end && area.start < range.end;
        let is_copied = area.name.starts_with(b"/") && options.copied_memory.iter().any(overlaps);
        let substitute =
            options.substitutes.iter().find(|it| it.inode == area.inode && overlaps(&it.addresses));
        let name = substitute.map_or(area.name, |it| &it.path);
        let otherwise = || match is_copied {
            true => Treatment::CopyWhole(Backing::StandIn),
            false => treatment(&Area { name, ..area }, (options.surroundings.origin)(name), open, identities),
        };
        match treatment_if_unlinked(&area, open).unwrap_or_else(otherwise) {
            Treatment::Refuse(what) => writer.refuse(format_args!("{what} ({})", Lossy(area.name)))?,
            _ if writer.has_refused() => {}
            Treatment::Remap(Backing::File { path, offset, shared: true, identity })
                if let Some(known) = options.shared_memory.iter().find(|it| overlaps(&it.addresses)) =>
            {
                let super::SharedMemory { may_store, is_watched, .. } = *known;
                writer.record(&mapping(Backing::Shared { path, offset, identity, may_store, is_watched }))?;
            }
            Treatment::Remap(backing) => {
                writer.record(&mapping(backing))?;
                if !area.shared {
                    copy_written(writer, &area, &pagemap)?;
                }
            }
            // A child of `fork` must still share it.
            Treatment::CopyWhole(_) if area.shared && i32::from(area.protection) & libc::PROT_WRITE != 0 => {
                writer.record(&mapping(Backing::SharedAnonymous))?;
                copy_readable(writer, &area, area.start..area.end, false)?;
            }
            Treatment::CopyWhole(backing) => {
                writer.record(&mapping(backing))?;
                let mut done = area.start;
                pagemap.for_each_run(area.start..area.end, Zeroes::Needed, &mut |run| {
                    let before = std::mem::replace(&mut done, run.end)..run.start;
                    copy_readable(writer, &area, before, true)?;
                    copy_readable(writer, &area, run, false)
                })?;
                copy_readable(writer, &area, done..area.end, true)?;
            }
        }
    }
    MAY_HAVE_FLAGS.fetch_and(has_flags || writer.has_refused(), Relaxed);
    Ok(())
}

fn areas(listing: &[u8]) -> impl DoubleEndedIterator<Item = Result<Area<'_>>> {
    listing
        .split(|&byte| byte == b'\n')
        .filter(|line| line.first().is_some_and(|first| !first.is_ascii_uppercase()))
        .map(Area::parse)
}

/// `mlock`, `mprotect` and the like split the main stack, and only one of its parts keeps the name.
fn stack_in(listing: &[u8]) -> Result<Range<u64>> {
    let mut stack = 0..0;
    for area in areas(listing).rev() {
        match area? {
            Area { name: b"[stack]", start, end, .. } => stack = start..end,
            _ if stack.is_empty() => {}
            Area { name: b"", start, end, .. } if end == stack.start => stack.start = start,
            _ => break,
        }
    }
    Ok(stack)
}

/// A file that the process has open can still change, so a copy of its mapping would go stale. Memory that may be meant
/// for other processes is left to [`treatment`], which refuses it.
fn treatment_if_unlinked<'a>(area: &Area, open: &[OpenFile]) -> Option<Treatment<'a>> {
    let Area { offset, shared, name, .. } = *area;
    let is_memory = name.starts_with(b"/memfd:") || name.starts_with(b"/dev/");
    if area.inode == 0 || shared && (is_memory || i32::from(area.protection) & libc::PROT_WRITE != 0) {
        return None;
    }
    let is_mapped = |file: &&OpenFile| {
        let mut buffer = [0; libc::PATH_MAX as usize];
        // Btrfs and overlays show another device in the list of mappings.
        file.status.st_ino == area.inode
            && file
                .name(&mut buffer)
                .is_ok_and(|own| file.is_unlinked(own) && (file.status.st_dev == area.device || own == name))
    };
    let access = |file: &&OpenFile| match file.flags & (OFlags::ACCMODE | OFlags::PATH) {
        OFlags::RDWR => 2,
        OFlags::RDONLY => 1,
        _ => 0,
    };
    let file = open.iter().filter(is_mapped).max_by_key(access)?;
    Some(match access(&file) {
        0 => Treatment::Refuse("a mapping of an unlinked file that it no longer has open for reading"),
        _ => Treatment::Remap(Backing::Unlinked { fd: file.fd, offset, shared }),
    })
}

fn treatment<'a>(
    area: &Area<'a>,
    origin: Origin,
    open: &[OpenFile],
    identities: &mut Identities,
) -> Treatment<'a> {
    let Area { name: path, offset, shared, .. } = *area;
    match path {
        b"[stack]" => return Treatment::Remap(Backing::Stack),
        b"" | b"[heap]" | b"/dev/zero" if !shared => return Treatment::Remap(Backing::Anonymous),
        _ if path.starts_with(b"[anon:") => return Treatment::Remap(Backing::Anonymous),
        _ if path.starts_with(b"/dev/zero") || path.starts_with(b"[anon_shmem:") => {
            return Treatment::Refuse("shared anonymous memory");
        }
        _ if !path.starts_with(b"/") => return Treatment::Refuse("memory shared with the kernel"),
        _ if shared && path.starts_with(b"/dev/shm/") => return Treatment::Refuse("shared memory"),
        _ => {}
    }
    let writes_file = shared && i32::from(area.protection) & libc::PROT_WRITE != 0;
    let is_of_machine = !writes_file && origin == Origin::Machine && !is_generated(path);
    let can_be_copied = !shared || is_of_machine;
    if !writes_file && let Some(identity) = identities.of_fixed(path) {
        return Treatment::Remap(Backing::File { path, offset, shared, identity });
    }
    let mut buffer = ArrayVec::new();
    let Some((c_path, status)) = look_up(path, &mut buffer) else {
        return if !can_be_copied {
            Treatment::Refuse("shared memory")
        } else {
            Treatment::CopyWhole(Backing::StandIn)
        };
    };
    if FileType::from_raw_mode(status.st_mode) != FileType::RegularFile {
        return Treatment::Refuse("the memory of a device or GPU");
    }
    if writes_file {
        return Treatment::Refuse("a shared, writable mapping of a file");
    }
    match identities.of(origin == Origin::Kept, c_path, &status, open) {
        Ok(identity) if is_of_machine => {
            Treatment::CopyWhole(Backing::OfMachine { path, offset, shared, identity })
        }
        Ok(identity) => Treatment::Remap(Backing::File { path, offset, shared, identity }),
        Err(_) if !can_be_copied => Treatment::Refuse("a shared mapping of a file that cannot be read"),
        Err(_) => Treatment::CopyWhole(Backing::StandIn),
    }
}

/// `None` if the file is gone: the kernel then adds " (deleted)" to its name.
fn look_up<'b>(path: &[u8], buffer: &'b mut ArrayVec<u8, 4096>) -> Option<(&'b CStr, Stat)> {
    buffer.try_extend_from_slice(path).ok()?;
    buffer.try_push(0).ok()?;
    let path = CStr::from_bytes_with_nul(buffer).ok()?;
    Some((path, rustix::fs::stat(path).ok()?))
}

fn copy_written(writer: &mut Writer, area: &Area, pagemap: &Pagemap) -> Result<()> {
    let zeroes = match (area.inode, i32::from(area.protection) & libc::PROT_READ) {
        (0, 0) => Zeroes::Needless,
        (0, _) => Zeroes::Visible,
        _ => Zeroes::Needed,
    };
    pagemap.for_each_run(area.start..area.end, zeroes, &mut |run| {
        let (start, end) = (run.start, run.end);
        // SAFETY: the pages exist and are readable, and no thread is running that could unmap them.
        let copy = || unsafe { writer.pages(start, end - start) };
        let contents = while_readable(start..end, area.protection.into(), copy)?;
        writer.record(&Record::Pages(Pages { address: start, contents, are_of_file: false }))
    })
}

/// Pages beyond the end of a file cannot be read, by us or by the program.
fn copy_readable(writer: &mut Writer, area: &Area, part: Range<u64>, are_of_file: bool) -> Result<()> {
    if part.is_empty() {
        return Ok(());
    }
    let copy = || writer.readable_pages(part.start, part.end - part.start);
    let contents = while_readable(part.clone(), area.protection.into(), copy)?;
    writer.record(&Record::Pages(Pages { address: part.start, contents, are_of_file }))
}

/// Pages keep their contents under `PROT_NONE`.
pub fn while_readable<T>(pages: Range<u64>, protection: i32, copy: impl FnOnce() -> Result<T>) -> Result<T> {
    if protection & libc::PROT_READ != 0 {
        return copy();
    }
    // SAFETY: this adds an access, then takes away only that, while nothing else runs.
    let protect =
        |protection| unsafe { syscall!(SYS_mprotect, pages.start, pages.end - pages.start, protection) };
    protect(protection | libc::PROT_READ)?;
    let copied = copy();
    protect(protection)?;
    copied
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_kept_file_is_looked_up_once_and_any_other_every_time() {
        let (home, mut identities) = (tempfile::tempdir().unwrap(), Identities::new().unwrap());
        for (mode, origin) in [(0o555, Origin::Kept), (0o444, Origin::Job), (0o755, Origin::Job)] {
            let path = home.path().join(format!("{mode:o}"));
            fs::write(&path, "code").unwrap();
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            let line = format!("1000-2000 r-xp 00000000 00:2a {mode}   {}", path.display());
            let mut is_remapped = |line: &str| {
                let area = Area::parse(line.as_bytes()).unwrap();
                matches!(
                    treatment(&area, origin, &[], &mut identities),
                    Treatment::Remap(Backing::File { .. })
                )
            };
            assert!(is_remapped(&line));
            fs::remove_file(&path).unwrap();
            assert_eq!(is_remapped(&line), origin == Origin::Kept);
            assert!(!is_remapped(&format!("{line} (deleted)")));
        }
    }
}
