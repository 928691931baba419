//! Says which names a rank's own calls have made, and which modes they have set (`own_calls`). Once somebody has
//! removed the name, or changed the mode, nothing else could tell a successor that it is about to undo that.
//!
//! ```text
//! claims/own/7.KEY    a number, which rank 7 also remembers. If it remembers a lower one, its checkpoint is older than the call
//! ```
//!
//! A mark follows its call, and goes before an own call removes the name. One that cannot be written or read counts as
//! missing, since a rank that changes no file through the C library can do without the job directory.

use super::claims::{Key, Log, key};
use super::{Name, Place, flags_of, second_place};
use crate::script::is_a_file;
use crate::syscall::{Syscall, borrow};
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::OFlags;
use std::collections::BTreeMap;

pub struct Marks {
    /// For a name, `captures` when it was last made or opened. For a mode, how often it has been set.
    numbers: BTreeMap<Key, u64>,
    captures: u64,
    /// `captures` as this incarnation began, unless it is the first.
    at_restart: Option<u64>,
}

/// What a call does, if it succeeds.
pub enum Deed {
    Make(Key),
    SetMode(Key),
}

/// Why a call must not be made: it would undo a later change to the file at this path.
pub struct Repeated(pub Vec<u8>);

fn log() -> Log {
    Log::of_rank(&Board(borrow(fd::BOARD)))
}

fn file_of(key: Key) -> Vec<u8> {
    format!("own/{}.{key:x}", log().rank).into()
}

fn read(key: Key) -> Option<u64> {
    Some(u64::from_le_bytes(log().read(&file_of(key), 8).ok()??.0.try_into().ok()?))
}

/// Those of the name and of its mode. Another computer's own disk has other names.
fn keys_of(name: &Name) -> [Key; 2] {
    [false, true].map(|is_mode| key(&(name.path(), name.directory.host, is_mode)))
}

pub fn sets_mode(number: i64) -> bool {
    matches!(number, SYS_chmod | SYS_fchmodat | SYS_fchmodat2)
}

/// Whether it only makes a name, or only removes that of a directory.
pub fn is_for_a_name(number: i64) -> bool {
    matches!(number, SYS_mkdir | SYS_mkdirat | SYS_mknod | SYS_mknodat | SYS_rmdir)
        || matches!(number, SYS_link | SYS_linkat | SYS_symlink | SYS_symlinkat)
}

impl Marks {
    pub const NONE: Marks = Marks { numbers: BTreeMap::new(), captures: 0, at_restart: None };

    pub fn note_capture(&mut self) {
        self.captures += 1;
    }

    pub fn note_restart(&mut self) {
        self.at_restart = Some(self.captures);
    }

    pub fn before(&mut self, call: Syscall, place: Place) -> Result<Option<Deed>, Repeated> {
        let name = |place: Place| {
            Name::of(place.directory, call.path(place.argument)).ok().filter(|it| is_a_file(&it.path()))
        };
        let (removed, made) = match call.number {
            _ if sets_mode(call.number) => {
                return name(place)
                    .map_or(Ok(None), |it| self.before_mode(&it, call.int(place.argument + 1)));
            }
            SYS_unlink | SYS_unlinkat | SYS_rmdir => (Some(place), None),
            SYS_rename | SYS_renameat | SYS_renameat2 => (Some(place), second_place(call)),
            _ if is_for_a_name(call.number) => (None, Some(place)),
            _ => (None, flags_of(call, place).filter(|it| it & (O_CREAT | O_PATH) == O_CREAT).map(|_| place)),
        };
        let removed = removed.map(|place| name(place).filter(|it| it.file.is_some()));
        if let Some(None) = removed {
            return Ok(None);
        }
        let deed = made.and_then(name).map(|it| self.before_making(&it)).transpose()?;
        for key in removed.flatten().iter().flat_map(keys_of) {
            self.numbers.remove(&key);
            let _ = super::require_own_directory().map(|()| rustix::fs::unlink(log().path(&file_of(key))));
        }
        Ok(deed)
    }

    fn before_making(&self, name: &Name) -> Result<Deed, Repeated> {
        let [key, _] = keys_of(name);
        let known = self.numbers.get(&key).copied();
        if name.file.is_none() && known < self.at_restart && known < read(key) {
            return Err(Repeated(name.path()));
        }
        Ok(Deed::Make(key))
    }

    fn before_mode(&mut self, name: &Name, mode: i32) -> Result<Option<Deed>, Repeated> {
        let ([_, key], Ok(status)) = (keys_of(name), rustix::fs::stat(name.path())) else { return Ok(None) };
        let known = self.numbers.get(&key).copied().unwrap_or(0);
        if read(key).is_none_or(|it| it <= known) {
            return Ok(Some(Deed::SetMode(key)));
        }
        self.numbers.insert(key, known + 1);
        if (status.st_mode ^ mode as u32) & 0o7777 == 0 { Ok(None) } else { Err(Repeated(name.path())) }
    }

    pub fn after(&mut self, deed: Deed) {
        let (key, number) = match deed {
            Deed::Make(key) => (key, self.captures),
            Deed::SetMode(key) => (key, self.numbers.get(&key).unwrap_or(&0) + 1),
        };
        if self.numbers.insert(key, number) != Some(number) {
            let log = log();
            let _ =
                log.open(&file_of(key), OFlags::empty()).map(|file| log.write(file, &number.to_le_bytes()));
        }
    }
}
