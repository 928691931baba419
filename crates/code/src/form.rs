//! How a kept file is made from its original. The same original always gives the same bytes.

use object::elf::{FileHeader64, PT_INTERP, PT_LOAD, ProgramHeader64};
use object::read::elf::FileHeader;
use object::{LittleEndian as LE, pod};
use regrow_shm::fd;
use serde::{Deserialize, Serialize};
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Form {
    /// As it is: a library, or a script.
    Plain,
    /// An executable, for which the kernel starts the loader at [`fd::LOADER`] in place of the system's.
    Program,
    /// The dynamic loader, with its calls diverted.
    Loader,
    /// The `regrow` command, without the debugging information that is most of it.
    Command,
    /// MPICH's bindings for C++, without their need for its network libraries. They are used and pinned as `Plain`.
    Bindings,
}

impl Form {
    pub(crate) const ALL: [Form; 5] =
        [Form::Plain, Form::Bindings, Form::Program, Form::Loader, Form::Command];

    pub(crate) fn word(self) -> &'static str {
        match self {
            Form::Plain => "file",
            Form::Program => "program",
            Form::Loader => "loader",
            Form::Command => "regrow",
            Form::Bindings => "bindings",
        }
    }

    pub fn contents(self, mut original: &File) -> io::Result<Box<dyn Read + '_>> {
        original.rewind()?;
        if self == Form::Plain {
            return Ok(Box::new(original));
        }
        let (mut bytes, len) = (Vec::new(), original.metadata()?.len());
        if self == Form::Bindings {
            original.read_to_end(&mut bytes)?;
            crate::bindings::drop_networks(&mut bytes);
            return Ok(Box::new(io::Cursor::new(bytes)));
        }
        original.take(if self == Form::Loader { len } else { HEAD }).read_to_end(&mut bytes)?;
        let (header, segments) = headers(&mut bytes).ok_or(ErrorKind::InvalidData)?;
        if self == Form::Loader {
            return Ok(Box::new(io::Cursor::new(crate::loader::divert(bytes)?)));
        }
        if self == Form::Command {
            let loaded = segments.iter().filter(|it| it.p_type.get(LE) == PT_LOAD);
            let end = loaded.map(|it| it.p_offset.get(LE) + it.p_filesz.get(LE)).max().unwrap_or(len);
            header.e_shoff.set(LE, 0);
            header.e_shnum.set(LE, 0);
            header.e_shstrndx.set(LE, 0);
            return Ok(Box::new(io::Cursor::new(bytes).chain(original).take(end)));
        }
        // A debugger refuses a program whose headers differ from those in a process or a core file. So only the loader's
        // path is replaced, and the old one goes at the end of the file.
        let request =
            *segments.iter().find(|it| it.p_type.get(LE) == PT_INTERP).ok_or(ErrorKind::InvalidData)?;
        let (at, room) = (request.p_offset.get(LE), request.p_filesz.get(LE));
        let Some(Interpreter::Loader(old)) = interpreter(original)? else {
            return Err(ErrorKind::InvalidData.into());
        };
        let padded =
            |path: PathBuf| io::Cursor::new(path.into_os_string().into_vec()).chain(io::repeat(0)).take(room);
        let (before, after) = (Part(original, 0..at), Part(original, at.saturating_add(room)..len));
        Ok(Box::new(before.chain(padded(kept_loader())).chain(after).chain(padded(old))))
    }
}

/// How a kept program differs from its original.
pub struct Alteration {
    /// The original has these `bytes` there.
    pub at: u64,
    pub bytes: Vec<u8>,
    pub original_len: u64,
}

impl Alteration {
    pub fn of(kept: &impl AsFd) -> Option<Alteration> {
        let mut bytes = vec![0; HEAD as usize];
        rustix::io::pread(kept, &mut bytes[..], 0).ok()?;
        let request = *headers(&mut bytes)?.1.iter().find(|it| it.p_type.get(LE) == PT_INTERP)?;
        bytes.truncate(request.p_filesz.get(LE) as usize);
        let original_len = (rustix::fs::fstat(kept).ok()?.st_size as u64).checked_sub(bytes.len() as u64)?;
        rustix::io::pread(kept, &mut bytes[..], original_len).ok()?;
        Some(Alteration { at: request.p_offset.get(LE), bytes, original_len })
    }
}

/// It is shorter than the name of any loader that can be kept.
fn kept_loader() -> PathBuf {
    format!("/proc/self/fd/{}", fd::LOADER).into()
}

struct Part<'a>(&'a File, Range<u64>);

impl Read for Part<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let Part(file, rest) = self;
        let len = bytes.len().min(rest.end.saturating_sub(rest.start) as usize);
        file.read_at(&mut bytes[..len], rest.start).inspect(|&len| rest.start += len as u64)
    }
}

/// Linkers put the program headers within this many bytes of the start.
const HEAD: u64 = 1 << 16;

pub(crate) fn headers(bytes: &mut [u8]) -> Option<(&mut FileHeader64<LE>, &mut [ProgramHeader64<LE>])> {
    FileHeader64::<LE>::parse(&*bytes).ok()?;
    let (header, rest) = pod::from_bytes_mut::<FileHeader64<LE>>(bytes).ok()?;
    let gap = (header.e_phoff.get(LE) as usize).checked_sub(size_of::<FileHeader64<LE>>())?;
    let (segments, _) =
        pod::slice_from_bytes_mut(rest.get_mut(gap..)?, header.e_phnum.get(LE).into()).ok()?;
    Some((header, segments))
}

/// Go makes its system calls without the C library. Its linker leaves a note in the first page of a program.
pub fn is_go(head: &[u8]) -> bool {
    head.windows(8).any(|part| part == b"\x04\0\0\0Go\0\0")
}

/// What the kernel starts in order to run a file.
pub enum Interpreter {
    /// The GNU C library's dynamic loader.
    Loader(PathBuf),
    /// What follows `#!`: a program, and perhaps one argument.
    Script(PathBuf, Option<PathBuf>),
}

/// `None` for all else, such as a static program. A kept program gives the loader of its original.
pub fn interpreter(file: &impl AsFd) -> io::Result<Option<Interpreter>> {
    let mut failure = None;
    let found = interpreter_in(rustix::fs::fstat(file)?.st_size as u64, |bytes, at| {
        rustix::io::pread(file, bytes, at).map_err(|errno| failure = Some(errno.into())).ok()
    });
    failure.filter(regrow_undo::outage::may_pass).map_or(Ok(found), Err)
}

pub(crate) fn interpreter_in(
    file_len: u64,
    mut read: impl FnMut(&mut [u8], u64) -> Option<usize>,
) -> Option<Interpreter> {
    let path = |bytes: &[u8]| PathBuf::from(OsStr::from_bytes(bytes));
    let mut bytes = vec![0; HEAD as usize];
    let len = read(&mut bytes, 0)?;
    if let Some(text) = bytes[..len].strip_prefix(b"#!") {
        let is_blank = |byte: &u8| b" \t".contains(byte);
        let line = text.split(|&byte| byte == b'\n').next()?.trim_ascii_start();
        let line = &line[..=line.iter().rposition(|byte| !is_blank(byte))?];
        let mut words = line.splitn(2, is_blank).map(|word| path(word.trim_ascii_start()));
        return Some(Interpreter::Script(words.next()?, words.next()));
    }
    let (_, segments) = headers(&mut bytes[..len])?;
    let request = segments.iter().find(|it| it.p_type.get(LE) == PT_INTERP)?;
    let (at, room) = (request.p_offset.get(LE), request.p_filesz.get(LE));
    (room <= libc::PATH_MAX as u64).then_some(())?;
    let mut path_at = |at| {
        let len = read(&mut bytes[..libc::PATH_MAX as usize], at)?;
        bytes[..len].split(|&byte| byte == 0).next().map(path)
    };
    let named = path_at(at)?;
    let loader = if named == kept_loader() { path_at(file_len.checked_sub(room)?)? } else { named };
    loader.ends_with("ld-linux-x86-64.so.2").then_some(Interpreter::Loader(loader))
}
