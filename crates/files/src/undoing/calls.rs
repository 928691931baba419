//! What each system call is about to do to files, in the recorder's terms.

use libc::*;
use regrow_sys::changes::NO_BYTES;
use regrow_sys::{Edited, Op, Place, Syscall, Target, borrow, opens_for_change};
use regrow_undo::{Access, At, Length, Move, UndoRecorder};
use rustix::fs::CWD;
use rustix::io::Result;
use std::ops::Range;
use std::os::fd::RawFd;

pub fn keep_for(recorder: &mut UndoRecorder, call: Syscall) -> Result<()> {
    let call = call.without_resolve();
    let at = |place: Place| At(regrow_sys::at(place.directory), call.path(place.argument));
    match call.op() {
        Op::Exec(_) => recorder.before_loading(borrow(STDERR_FILENO)),
        Op::Network | Op::Send => {
            super::servers::keep_for(recorder, call)?;
            let path = crate::sockets::bound_path(call);
            path.map_or(Ok(()), |path| recorder.before_making(At(CWD, path)))
        }
        Op::Open { place, flags, .. } if opens_for_change(flags) => {
            if flags & O_CREAT != 0 {
                recorder.before_creating(at(place))?;
            }
            let empties = flags & O_TRUNC != 0 && flags & (O_CREAT | O_EXCL) != O_CREAT | O_EXCL;
            if empties { recorder.before_writing_at(at(place), 0..u64::MAX) } else { Ok(()) }
        }
        Op::Make(place, _) => recorder.before_making(at(place)),
        Op::Link { from, to } => recorder.before_linking(at(from), at(to)),
        Op::Remove { place, .. } => recorder.before_removing(at(place)),
        Op::Move { from, to, flags } => {
            let how = match flags {
                RENAME_EXCHANGE => Move::Exchanging,
                RENAME_NOREPLACE => Move::NotReplacing,
                _ => Move::Replacing,
            };
            recorder.before_moving(at(from), at(to), how)
        }
        Op::Edit(Target::Name(place), edited) => {
            let follows = place.follows || at(place).1.is_empty();
            match (edited, access_changed_by(edited)) {
                (_, Some((access, value))) => recorder.before_granting(at(place), follows, access, value),
                (Edited::Length(len), _) => recorder.before_writing_at(at(place), len..u64::MAX),
                _ if follows => recorder.before_writing_at(at(place), NO_BYTES),
                _ => recorder.before_touching(at(place)),
            }
        }
        Op::Edit(Target::Open(fd @ 0..), edited) if let Some((access, value)) = access_changed_by(edited) => {
            recorder.before_granting(At(borrow(fd), b""), true, access, value)
        }
        _ => call.changed_bytes().map_or(Ok(()), |(fd, range)| {
            recorder.before_changing(borrow(fd), range.clone(), length_after(call, range))
        }),
    }
}

/// With the permission bits or the group that it asks for. Any extended attribute may be an access control list.
fn access_changed_by(edited: Edited) -> Option<(Access, Option<u32>)> {
    match edited {
        Edited::Owner { group, .. } => Some((Access::Owner, Some(group))),
        Edited::Mode(mode) => Some((Access::Mode, Some(mode & 0o777))),
        Edited::Attribute { .. } => Some((Access::Mode, None)),
        Edited::Length(_) | Edited::Space { .. } | Edited::Times => None,
    }
}

/// What the call does to the length of the file in which it changes `range`.
fn length_after(call: Syscall, range: Range<u64>) -> Length {
    match call.op() {
        Op::Write(_) if range.is_empty() => Length::Plus(call.total() as u64),
        Op::Copy { from, .. } => {
            Length::AtLeast(range.end.min(range.start.saturating_add(left_in(from.fd, from.at(call)))))
        }
        Op::Edit(_, Edited::Space { mode, start, len }) => match mode {
            _ if mode & FALLOC_FL_INSERT_RANGE != 0 => Length::Plus(len),
            _ if mode & (FALLOC_FL_KEEP_SIZE | FALLOC_FL_COLLAPSE_RANGE) != 0 => Length::Same,
            _ => Length::AtLeast(start.saturating_add(len)),
        },
        Op::Request { request: FICLONE, .. } => Length::AtLeast(left_in(call.int(2), Some(0))),
        Op::Request { request: FICLONERANGE, .. }
            if let Some([from, at, _, to]) = call.input::<[u64; 4]>(2) =>
        {
            Length::AtLeast(to.saturating_add(left_in(from as RawFd, Some(at))))
        }
        Op::Request { .. } | Op::Map { .. } => Length::Same,
        _ => Length::after(&range),
    }
}

/// The most that one call can copy from a descriptor. `cp` asks for all that there could ever be.
fn left_in(fd: RawFd, at: Option<u64>) -> u64 {
    let Some(file) = (fd >= 0).then(|| borrow(fd)) else { return 0 };
    let has_length = |status: &rustix::fs::Stat| {
        status.st_mode & S_IFMT == S_IFREG
            && rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type != PROC_SUPER_MAGIC)
    };
    match rustix::fs::fstat(file).ok().filter(has_length) {
        Some(status) => {
            (status.st_size as u64).saturating_sub(at.or(rustix::fs::tell(file).ok()).unwrap_or(0))
        }
        None => rustix::pipe::fcntl_getpipe_size(file).map_or(u64::MAX, |size| size as u64),
    }
}
