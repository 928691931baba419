//! Where a roll-back puts what is in its way. It deletes nothing, since it cannot be sure that the job made it.
//!
//! Each roll-back has a numbered directory in `JOB/set-aside`, with a list of where each thing came from.

use crate::record::BLOCK;
use crate::undo_log::read_at;
use crate::{Error, step, sync};
use rustix::fs::SeekFrom;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

pub const TOP: &str = "set-aside";
const LIST: &str = "where-from.txt";
const LONGEST_NAME: usize = 255;

pub struct Aside {
    top: PathBuf,
    /// Made when first needed, with its list.
    opened: Option<(PathBuf, File)>,
    /// How many things have had each name.
    names: BTreeMap<OsString, u32>,
}

impl Aside {
    pub fn new(job: &Path) -> Aside {
        Aside { top: job.join(TOP), opened: None, names: BTreeMap::new() }
    }

    pub fn take(&mut self, path: &Path) -> Result<(), Error> {
        self.place_for(path).and_then(|place| carry(path, &place)).map_err(Error::io("set aside", path))
    }

    /// Like the next two, it says whether there was room.
    pub fn copy(&mut self, path: &Path) -> Result<bool, Error> {
        self.save(path, "", |place| regrow_nfs::copy(path, place).map(drop))
    }

    /// Copies what the file has from `start` on. Holes stay holes.
    pub fn copy_end(&mut self, path: &Path, start: u64) -> Result<bool, Error> {
        self.save(path, &format!(".from-byte-{start}"), |place| {
            let (from, to) = (regrow_nfs::open(path)?, File::create_new(place)?);
            let (mut at, len) = (start, from.metadata()?.len());
            while at < len {
                at = match rustix::fs::seek(&from, SeekFrom::Data(at)) {
                    Err(Errno::NXIO) => break,
                    data => data.unwrap_or(at),
                };
                to.write_all_at(&read_at(&from, at, BLOCK)?, at - start)?;
                at += BLOCK;
            }
            to.set_len(len.saturating_sub(start))
        })
    }

    /// Copies these blocks to the same places in a file that has holes elsewhere.
    pub fn copy_blocks(&mut self, path: &Path, blocks: &[u64]) -> Result<bool, Error> {
        if blocks.is_empty() {
            return Ok(true);
        }
        self.save(path, ".changed-parts", |place| {
            let (from, to) = (regrow_nfs::open(path)?, File::create_new(place)?);
            blocks.iter().try_for_each(|it| to.write_all_at(&read_at(&from, it * BLOCK, BLOCK)?, it * BLOCK))
        })
    }

    fn save(
        &mut self,
        path: &Path,
        ending: &str,
        copy: impl Fn(&Path) -> io::Result<()>,
    ) -> Result<bool, Error> {
        let mut name = path.as_os_str().to_owned();
        name.push(ending);
        let saved = self.place_for(name.as_ref()).and_then(|place| {
            copy(&place).and_then(|()| sync(&place)).inspect_err(|_| _ = fs::remove_file(&place))
        });
        match saved {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(true),
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                Ok(false)
            }
            saved => saved.map(|()| true).map_err(Error::io("set aside a copy of", path)),
        }
    }

    /// Says where things are, if there are any.
    pub fn finish(self) -> Result<Option<PathBuf>, Error> {
        let Some((directory, list)) = self.opened else { return Ok(None) };
        list.sync_all().and_then(|()| sync(&directory)).map_err(Error::io("sync", &directory))?;
        Ok(Some(directory))
    }

    fn place_for(&mut self, path: &Path) -> io::Result<PathBuf> {
        let (directory, list) = match &mut self.opened {
            Some(opened) => opened,
            none => none.insert(open(&self.top)?),
        };
        let name = path.file_name().unwrap_or_default();
        let count = self.names.entry(name.into()).or_default();
        let place = loop {
            *count += 1;
            let place = directory.join(if *count == 1 && name.len() <= LONGEST_NAME {
                name.into()
            } else {
                numbered(name.into(), *count)
            });
            if regrow_nfs::symlink_metadata(&place).is_err() {
                break place;
            }
        };
        writeln!(list, "{}\t{}", place.file_name().unwrap_or_default().display(), path.display())?;
        step()?;
        Ok(place)
    }
}

/// The name is shortened, in case it was as long as a name may be.
fn numbered(name: OsString, count: u32) -> OsString {
    format!("{count}-{}", name.to_string_lossy().chars().take(60).collect::<String>()).into()
}

fn open(top: &Path) -> io::Result<(PathBuf, File)> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(top)?;
    let numbers =
        regrow_nfs::read_dir(top)?.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let directory = top.join((numbers.max().unwrap_or(0u64) + 1).to_string());
    fs::create_dir(&directory)?;
    top.ancestors().take(2).try_for_each(sync)?;
    let list = File::create_new(directory.join(LIST))?;
    Ok((directory, list))
}

pub fn unprotect(directory: &Path) -> io::Result<()> {
    match regrow_nfs::metadata(directory)?.permissions().mode() {
        mode if mode & 0o700 == 0o700 => Ok(()),
        mode => fs::set_permissions(directory, Permissions::from_mode(mode | 0o700)),
    }
}

/// A directory is made anew, or a resumed rank that looks for its own by its id could find it here. What has to be
/// copied is removed only once the copy will last.
fn carry(from: &Path, to: &Path) -> io::Result<()> {
    let kind = regrow_nfs::symlink_metadata(from)?.file_type();
    step()?;
    if kind.is_dir() {
        unprotect(from)?;
        fs::create_dir(to)?;
        sync(to.parent().unwrap_or(to))?;
        for entry in regrow_nfs::read_dir(from)?.collect::<io::Result<Vec<_>>>()? {
            carry(&entry.path(), &to.join(entry.file_name()))?;
        }
        return sync(to).and_then(|()| fs::remove_dir(from));
    }
    match fs::rename(from, to) {
        Err(error) if error.kind() == ErrorKind::CrossesDevices => {}
        renamed => return renamed,
    }
    if kind.is_symlink() {
        symlink(regrow_nfs::read_link(from)?, to)?;
    } else if kind.is_file() {
        regrow_nfs::copy(from, to).and_then(|_| sync(to))?;
    }
    sync(to.parent().unwrap_or(to)).and_then(|()| fs::remove_file(from))
}
