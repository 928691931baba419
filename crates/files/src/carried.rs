//! A rank *carries* the small files that it has to itself on its computer's own disk, and puts them back after a move.
//!
//! Each capture reads them into the rank's memory. The rank makes each of its later changes to that copy too, live and in replay.
//! So the copy is the file if nobody else has changed that since, which the [lists](regrow_undo::own_disks::Author) prove.
//! A copy that may have missed a change is dropped, and its file is then lost like any other.

use super::inventory::{self, with_lists};
use super::location::{Location, open_path};
use super::own_disk::this_host;
use super::scratch::Attributes;
use super::table::{Found, Version, examine, version_of};
use crate::session::{Layer, Question, Session};
use regrow_shm::Board;
use regrow_sys::loan::has_descendants;
use regrow_sys::paths::{moved, parent, show};
use regrow_sys::{Edited, Op, Role, Syscall};
use regrow_undo::identity::FileId;
use regrow_undo::own_disks::{Author, Change, Standing, plain_name};
use rustix::fs::{self, CWD, Mode, OFlags};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

/// Of all the files of one rank.
const MOST_BYTES: u64 = 32 << 20;
const MOST_FILES: usize = 1024;

fn board() -> Board<BorrowedFd<'static>> {
    Role::Rank.board()
}

struct Copy {
    /// What the file has been on each computer.
    ids: Vec<FileId>,
    /// Where it was at the latest capture, or was made.
    host: u32,
    /// The latest change by a child or a script that this has.
    helped: u64,
    bytes: Vec<u8>,
    attributes: Attributes,
    /// That of the file, unless a receipt has yet to give it after a change.
    version: Option<Version>,
    /// Where it has been found or put, after a move.
    place: Option<Vec<u8>>,
}

/// By their paths.
#[derive(Default)]
pub struct Carried(BTreeMap<Vec<u8>, Copy>);

impl Carried {
    fn find(&mut self, file: &Location) -> Option<&mut Copy> {
        file.host?;
        self.0.get_mut(plain_name(&file.path)).filter(|it| it.ids.contains(&file.id))
    }

    pub fn note_restore(&mut self) {
        self.0.values_mut().for_each(|it| it.place = None);
    }

    pub fn forget(&mut self, path: &[u8]) {
        self.0.remove(plain_name(path));
    }

    /// Takes out the copies at these paths and below them, for a change that is in doubt. The lists may have that change, and
    /// these do not, so they must not be put back before it.
    pub fn withhold(&mut self, paths: &[&[u8]]) -> Carried {
        let is_meant = |it: &[u8]| paths.iter().any(|path| moved(it, plain_name(path), b"").is_some());
        Carried(self.0.extract_if(.., |it, _| is_meant(it)).collect())
    }

    /// The file or the directory `from` has taken the place of `to`, or has changed places with it.
    pub fn rename(&mut self, from: &[u8], to: &[u8], swaps: bool) {
        let (from, to) = (plain_name(from), plain_name(to));
        let follow = |(path, copy): (Vec<u8>, Copy)| match (moved(&path, from, to), moved(&path, to, from)) {
            (None, Some(other)) => swaps.then_some((other, copy)),
            (now, _) => Some((now.unwrap_or(path), copy)),
        };
        self.0 = std::mem::take(&mut self.0).into_iter().filter_map(follow).collect();
    }

    /// It may have been put back under another identity, or a program outside the job may have changed it.
    pub fn note_open(&mut self, found: &Found) {
        match found.at.host.and_then(|_| self.0.get_mut(plain_name(&found.at.path))) {
            Some(copy) if copy.bytes.len() as u64 != found.version.0 => self.forget(&found.at.path),
            Some(copy) if !copy.ids.contains(&found.at.id) => copy.ids.push(found.at.id),
            _ => {}
        }
    }

    pub fn note_read(&mut self, file: &Location, start: u64, read: &[u8]) {
        let differs = |it: &mut Copy| !it.bytes.get(start as usize..).unwrap_or_default().starts_with(read);
        if self.find(file).is_some_and(differs) {
            self.forget(&file.path);
        }
    }

    /// Opens with `O_PATH` what has been put in the place of a file on another computer.
    pub fn open(&mut self, file: &Location) -> Option<OwnedFd> {
        open_path(CWD, self.find(file)?.place.as_ref()?).ok()
    }

    /// The bytes of a file that has been changed, and now has at least `len`.
    fn change(&mut self, file: &Location, len: u64) -> Option<&mut Vec<u8>> {
        let added = len.saturating_sub(self.find(file)?.bytes.len() as u64);
        if added.saturating_add(self.0.values().map(|it| it.bytes.len() as u64).sum()) > MOST_BYTES {
            self.forget(&file.path);
        }
        let copy = self.find(file)?;
        copy.touch();
        copy.bytes.resize(copy.bytes.len() + added as usize, 0);
        Some(&mut copy.bytes)
    }

    pub fn note_write(&mut self, file: &Location, start: u64, written: &[u8]) {
        if let Some(bytes) = self.change(file, start + written.len() as u64) {
            bytes[start as usize..][..written.len()].copy_from_slice(written);
        }
    }

    pub fn note_append(&mut self, file: &Location, start: u64, written: &[u8]) {
        if self.find(file).is_some_and(|it| it.bytes.len() as u64 != start) {
            self.forget(&file.path);
        }
        self.note_write(file, start, written);
    }

    /// `call` has changed the file's length or attributes.
    pub fn note_edit(&mut self, file: &Location, call: Syscall) {
        match call.op() {
            Op::Edit(_, Edited::Length(len)) => {
                self.change(file, len).into_iter().for_each(|it| it.truncate(len as usize))
            }
            _ => self.forget(&file.path),
        }
    }

    /// Whether a change that is replayed may be missing from a file that has been put back.
    pub fn has_moved(&self) -> bool {
        self.0.values().any(|it| it.host != this_host())
    }
}

impl super::Files {
    pub(super) fn take_back_copies(&mut self, withheld: Carried) {
        self.is_detached |= withheld.0.values().any(|it| it.place.is_none() && it.host != this_host());
        self.carried.0.extend(withheld.0);
    }
}

fn read_all(file: BorrowedFd, len: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    (super::lending::read_at(file.as_raw_fd(), &mut bytes, 0) == Ok(bytes.len())).then_some(bytes)
}

fn version_at(path: &[u8]) -> Option<Version> {
    examine(CWD, path).ok().as_ref().map(version_of)
}

impl Copy {
    /// This time stands only if the rank fails before the receipt of the true one.
    fn touch(&mut self) {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse);
        self.attributes.set_modified(now.tv_sec, now.tv_nsec);
        self.version = None;
    }

    /// Makes the file at `path` the same as this, and leaves it alone if it is.
    fn write(&self, path: &[u8]) -> Result<FileId> {
        let (len, mode) = (self.bytes.len() as u64, Mode::RUSR | Mode::WUSR);
        let is_same = |file: &OwnedFd| {
            fs::fstat(file).is_ok_and(|it| it.st_size as u64 == len)
                && read_all(file.as_fd(), len).as_ref() == Some(&self.bytes)
        };
        if let Some(file) = open_path(CWD, path).ok().filter(is_same) {
            self.attributes.apply(file.as_raw_fd());
            return FileId::of(file.as_fd());
        }
        crate::undoing::unsynced::note(&board(), path, false);
        // An earlier stay may have left one that is protected.
        let _ = fs::chmod(path, mode);
        let file =
            fs::open(path, OFlags::CREATE | OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC, mode)?;
        if rustix::io::pwrite(&file, &self.bytes, 0)? != self.bytes.len() {
            return Err(Errno::NOSPC);
        }
        fs::ftruncate(&file, len)?;
        self.attributes.apply(file.as_raw_fd());
        FileId::of(file.as_fd())
    }
}

impl Session<'_> {
    /// The rank has changed these files, and their copies. A receipt gives those their times, by which a program may choose one.
    pub(super) fn stamp_copies(&mut self, mut changed: Vec<Location>) {
        // Which of them have copies depends on the checkpoint, so that must not decide whether there is a receipt.
        changed.retain(|it| it.host.is_some() && self.files.own_disk.spans_hosts);
        if changed.is_empty() {
            return;
        }
        let versions = self.remember(Question::about(libc::SYS_statx, 0), |session| {
            let look = |it: &Location| {
                let copy = session.files.carried.0.get(plain_name(&it.path));
                let place = copy
                    .and_then(|it| it.place.as_ref())
                    .filter(|place| plain_name(place) == plain_name(&it.path));
                version_at(place.unwrap_or(&it.path))
            };
            Vec::from_iter(changed.iter().map(look))
        });
        let carried = &mut self.files.carried;
        for (file, version) in changed.iter().zip(versions) {
            let Some(copy) = carried.0.get_mut(plain_name(&file.path)) else { continue };
            match version.filter(|it| it.0 == copy.bytes.len() as u64) {
                Some((_, seconds, nanoseconds)) => {
                    copy.attributes.set_modified(seconds, nanoseconds.into());
                    copy.version = version;
                }
                None => carried.forget(&file.path),
            }
        }
    }

    /// Live, before the rank uses these files or lists these directories. A program outside the job lists no change. So the rank
    /// does that for any which it might now learn of, or hide by one of its own.
    pub(super) fn drop_outdated_copies(&mut self, paths: impl FnOnce() -> Vec<Vec<u8>>) {
        let copies = &mut self.files.carried.0;
        let mut outdated = Vec::new();
        for path in if copies.is_empty() { Vec::new() } else { paths() } {
            let differs = |at: &[u8], copy: &Copy| copy.version.is_some() && version_at(at) != copy.version;
            if copies.get(plain_name(&path)).is_some_and(|copy| differs(&path, copy)) {
                copies.remove(plain_name(&path));
                outdated.push(path);
                continue;
            }
            let place = |name: &Vec<u8>, copy: &Copy| {
                copy.place.clone().filter(|it| plain_name(it) == name).unwrap_or_else(|| name.clone())
            };
            let inside = [&path[..], b"/"].concat()..[&path[..], b"0"].concat();
            let found = copies
                .extract_if(inside, |name, copy| parent(name) == path && differs(&place(name, copy), copy));
            outdated.extend(found.map(|(name, copy)| place(&name, &copy)));
        }
        let cut = self.recorder.cut();
        for path in outdated {
            self.in_job_directory(|_| {
                with_lists(&board(), |lists| {
                    lists.follow()?;
                    lists.author = Author::Rank { rank: board().rank(), helped: inventory::new_helped() };
                    lists.list(&path, Change::Noticed, cut)
                })
            });
        }
    }

    /// The rank has created the file, or else emptied it.
    pub(super) fn carry_from_start(&mut self, found: &Found, is_new: bool) {
        let (files, at) = (&mut self.files, &found.at);
        if let Some(copy) = files.carried.0.get_mut(plain_name(&at.path)).filter(|_| !is_new) {
            copy.bytes.clear();
            copy.touch();
        } else if let Some(host) = at.host.filter(|_| files.own_disk.spans_hosts) {
            files.carried.forget(&at.path);
            // A description that is open already may know it as it was on another computer.
            let is_open =
                files.table.files().any(|it| it.found.at.path == at.path && it.found.at.id != at.id);
            if files.carried.0.len() < MOST_FILES
                && (is_new || !is_open)
                && inventory::counts(&at.path)
                && inventory::viewer(&board()).is_private(&at.path)
            {
                let (bytes, attributes) = (Vec::new(), Attributes::of_new_file(found.mode.into()));
                let copy =
                    Copy { ids: vec![at.id], host, helped: 0, bytes, attributes, version: None, place: None };
                files.carried.0.insert(plain_name(&at.path).into(), copy);
            }
        }
    }

    /// Live, before a capture, once the lists have been followed. It makes no receipt.
    pub(super) fn read_carried_files(&mut self) {
        let files = &self.files;
        if !files.own_disk.spans_hosts || !board().is_own_disk_in_use() || files.run.is_in_doubt {
            return;
        }
        // One that is running may have listed a change that it has yet to make.
        let is_alone = !has_descendants() && !regrow_sys::family::has_detached();
        let Ok(names) = with_lists(&board(), |lists| lists.follow().map(|()| lists.files_of(board().rank())))
        else {
            return;
        };
        let examine = |(path, helped): (Vec<u8>, u64)| {
            let status = fs::lstat(&path[..]).ok()?;
            (status.st_mode & libc::S_IFMT == libc::S_IFREG && status.st_nlink == 1).then_some((
                status.st_size as u64,
                path,
                helped,
            ))
        };
        let mut smallest_first = Vec::from_iter(names.into_iter().filter_map(examine));
        smallest_first.sort_unstable();
        let (mut earlier, mut room) = (std::mem::take(&mut self.files.carried.0), MOST_BYTES);
        for (len, path, helped) in smallest_first.into_iter().take(MOST_FILES) {
            let known = earlier.remove(plain_name(&path)).map_or(0, |it| it.helped);
            if len <= room
                && (is_alone || helped == known)
                && let version @ Some(_) = version_at(&path)
                && let Ok(file) = open_path(CWD, &path)
                && let Some((id, bytes)) = FileId::of(file.as_fd()).ok().zip(read_all(file.as_fd(), len))
            {
                let attributes = Attributes::of(file.as_raw_fd());
                let copy = Copy {
                    ids: vec![id],
                    host: this_host(),
                    helped,
                    bytes,
                    attributes,
                    version,
                    place: Some(path.clone()),
                };
                self.files.carried.0.insert(plain_name(&path).into(), copy);
                room -= len;
            }
        }
    }

    /// Replay has ended, perhaps on another computer.
    pub(super) fn put_back_carried_files(&mut self) {
        self.files.table.numbers.find_again();
        if self.files.carried.0.is_empty() || board().ranks_here() == 0 {
            return;
        }
        let (mut copies, cut) = (std::mem::take(&mut self.files.carried.0), self.recorder.cut());
        for (name, copy) in &mut copies {
            copy.place = self.wait_out(&format!("put {} back", show(name)), |session| {
                session.recorder.await_lease();
                with_lists(&board(), |lists| {
                    lists.follow()?;
                    let (path, is_lost) = match lists.standing(name, board().rank(), copy.helped) {
                        Standing::Changed => return Ok(None),
                        Standing::Here(path) if copy.host == this_host() => return Ok(Some(path)),
                        Standing::Here(path) => (path, false),
                        Standing::Lost(last) => match lists.make_room_for(&last, cut)? {
                            Some(path) => (path, true),
                            None => return Ok(None),
                        },
                    };
                    let id = copy.write(&path)?;
                    copy.ids.retain(|&it| it != id);
                    copy.ids.push(id);
                    is_lost.then(|| lists.list(&path, Change::PutBack, cut)).transpose()?;
                    Ok(Some(path))
                })
            });
        }
        copies.retain(|_, copy| copy.place.is_some());
        let names = Vec::from_iter(copies.keys().cloned());
        self.files.carried.0 = copies;
        // The user may have edited one since the last leg.
        if self.is_first_of_resumed_leg() {
            self.drop_outdated_copies(|| names);
        }
    }
}
