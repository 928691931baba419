//! Reads `/proc` without allocating.

use std::ffi::CStr;
use std::fmt::{self, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use arrayvec::ArrayString;
use rustix::fs::{Mode, OFlags, RawDir};
use rustix::io::{Errno, Result};

use crate::scratch::Table;

/// A short path, formatted on the stack.
pub struct ProcPath(ArrayString<64>);

impl ProcPath {
    pub fn new(path: fmt::Arguments) -> Self {
        let mut text = ArrayString::new();
        write!(text, "{path}\0").expect("paths in /proc are short");
        Self(text)
    }

    pub fn of_fd(fd: i32) -> Self {
        Self::new(format_args!("/proc/self/fd/{fd}"))
    }

    pub fn as_c_str(&self) -> &CStr {
        CStr::from_bytes_until_nul(self.0.as_bytes()).expect("`new` ends it with a NUL")
    }
}

pub fn open(path: &CStr) -> Result<OwnedFd> {
    rustix::fs::open(path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

/// Replaces the contents of `text` with those of a file.
pub fn read<'t>(path: &CStr, text: &'t mut Table<u8>) -> Result<&'t [u8]> {
    let file = open(path)?;
    let mut chunk = [0; 4096];
    text.clear();
    loop {
        match rustix::io::read(&file, &mut chunk)? {
            0 => return Ok(text),
            len => text.extend(&chunk[..len])?,
        }
    }
}

/// Visits the entries of a directory that are numbers: descriptors, or threads.
pub fn for_each_number(directory: &OwnedFd, mut visit: impl FnMut(i32) -> Result<()>) -> Result<()> {
    rustix::fs::seek(directory, rustix::fs::SeekFrom::Start(0))?;
    let mut buffer = [MaybeUninit::uninit(); 2048];
    let mut entries = RawDir::new(directory, &mut buffer);
    while let Some(entry) = entries.next() {
        if let Ok(number) = decimal(entry?.file_name().to_bytes()) {
            visit(number as i32)?;
        }
    }
    Ok(())
}

pub fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty())
}

pub fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}

/// What follows `key` on each line that starts with it.
pub fn values<'t>(text: &'t [u8], key: &str) -> impl Iterator<Item = &'t [u8]> {
    lines(text).filter_map(|line| Some(line.strip_prefix(key.as_bytes())?.trim_ascii()))
}

pub fn value<'t>(text: &'t [u8], key: &str) -> Result<&'t [u8]> {
    values(text, key).next().ok_or(Errno::BADMSG)
}

pub fn decimal(digits: &[u8]) -> Result<u64> {
    number(digits, 10)
}

pub fn hex(digits: &[u8]) -> Result<u64> {
    number(digits, 16)
}

fn number(digits: &[u8], radix: u32) -> Result<u64> {
    str::from_utf8(digits)
        .ok()
        .and_then(|digits| u64::from_str_radix(digits, radix).ok())
        .ok_or(Errno::BADMSG)
}

pub fn contains(text: &[u8], part: &[u8]) -> bool {
    text.windows(part.len()).any(|window| window == part)
}

/// A signal set from a thread's status, such as `SigBlk:`.
pub fn signal_set(tid: i32, key: &str, text: &mut Table<u8>) -> Result<u64> {
    let path = ProcPath::new(format_args!("/proc/self/task/{tid}/status"));
    hex(value(read(path.as_c_str(), text)?, key)?)
}

/// One line of `/proc/self/maps`.
#[derive(Clone, Copy)]
pub struct Area<'t> {
    pub start: u64,
    pub end: u64,
    pub protection: u8,
    pub shared: bool,
    pub offset: u64,
    pub device: u64,
    pub inode: u64,
    pub name: &'t [u8],
}

impl<'t> Area<'t> {
    pub fn parse(line: &'t [u8]) -> Result<Self> {
        let mut fields = line.splitn(6, |&byte| byte == b' ');
        let mut next = || fields.next().unwrap_or_default();
        let (range, access, offset, device, inode, name) = (next(), next(), next(), next(), next(), next());
        let dash = range.iter().position(|&byte| byte == b'-').ok_or(Errno::BADMSG)?;
        let colon = device.iter().position(|&byte| byte == b':').ok_or(Errno::BADMSG)?;
        let bit = |letter, bit: i32| if access.contains(&letter) { bit as u8 } else { 0 };
        Ok(Self {
            start: hex(&range[..dash])?,
            end: hex(&range[dash + 1..])?,
            protection: bit(b'r', libc::PROT_READ) | bit(b'w', libc::PROT_WRITE) | bit(b'x', libc::PROT_EXEC),
            shared: access.contains(&b's'),
            offset: hex(offset)?,
            device: rustix::fs::makedev(hex(&device[..colon])? as u32, hex(&device[colon + 1..])? as u32),
            inode: str::from_utf8(inode).ok().and_then(|it| it.parse().ok()).ok_or(Errno::BADMSG)?,
            name: name.trim_ascii_start(),
        })
    }

    /// The vdso and its data belong to the running kernel: they are moved, never copied.
    pub fn is_vdso_part(&self) -> bool {
        self.name == b"[vdso]" || self.name.starts_with(b"[vvar")
    }
}

/// Shows a name that need not be UTF-8.
pub struct Lossy<'t>(pub &'t [u8]);

impl fmt::Display for Lossy<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.utf8_chunks().try_for_each(|chunk| {
            write!(out, "{}{}", chunk.valid(), if chunk.invalid().is_empty() { "" } else { "?" })
        })
    }
}
