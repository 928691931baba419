//! A lost machine's write, append or truncation names its file by a descriptor or a handle. So it can do nothing once a copy has taken that
//! file's place. That is safe only while no process of the job has the file open, and so is left to the last rank that ends.
//!
//! ```text
//! JOB/fences/n017.7.1f3a.5    what rank 5 knew of that call, of JOB/in-flight, as it ended
//! JOB/ended/2                 a byte for each rank, which is 1 once that and its script have ended in leg 2
//! JOB/ended/2.last            a link to the number of the rank that sets the fences
//! ```

use crate::attributes::Attributes;
use crate::identity::{FileId, refresh};
use crate::search::{MOST_ENTRIES, outwards};
use crate::{as_path, directory};
use regrow_nfs::OpenFresh;
use rustix::fs::{AtFlags, StatxFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};

pub const NOTES: &str = "fences";

/// How the file would be if the call landed, and was not when a rank last looked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sign {
    Length(u64),
    Byte(u64, u8),
    /// From that offset on, it would not have these bytes just so many times.
    OtherCount(u64, Vec<u8>, u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Note {
    pub file: FileId,
    pub path: Vec<u8>,
    /// The start of a doubt, which names the machine and the file.
    pub story: String,
    /// The rank may have read those bytes since the call was made.
    pub has_read: bool,
    /// Another has changed them than the rank that the call was of, and did not look for the call first.
    pub has_company: bool,
    /// Empty if the call can do no more harm.
    pub signs: Vec<Sign>,
}

pub fn doubt_about_future(story: &str) -> String {
    format!(
        "{story}. Switch that machine off before it reaches the file server again, and then check the file"
    )
}

pub fn doubt_about_past(story: &str) -> String {
    format!("{story}. That machine's change may have come last, or have been read. Check the file")
}

/// How many times `file` has the bytes `sought` from `start` on. Those that overlap count once.
pub fn copies_in(file: BorrowedFd, mut start: u64, sought: &[u8]) -> rustix::io::Result<u64> {
    let (mut window, mut copies) = (vec![0; (1 << 20) + sought.len()], 0);
    loop {
        let len = rustix::io::pread(file, &mut window[..], start)?;
        if len < sought.len() {
            return Ok(copies);
        }
        let mut passed = len + 1 - sought.len();
        for at in memchr::memmem::find_iter(&window[..len], sought) {
            (copies, passed) = (copies + 1, passed.max(at + sought.len()));
        }
        start += passed as u64;
    }
}

/// Says that `rank` has ended, and returns whether it is the last of them all.
pub fn end(job: &Path, leg: u32, rank: u32, have_exited: impl FnOnce() -> Vec<bool>) -> io::Result<bool> {
    directory::make(&job.join("ended"))?;
    let list = job.join(format!("ended/{leg}"));
    let file = File::options().write(true).create(true).open_fresh(&list)?;
    file.write_all_at(&[1], rank.into())?;
    refresh(&file)?;
    if !regrow_nfs::try_exists(job.join(NOTES))? {
        return Ok(false);
    }
    let ended = regrow_nfs::read(&list)?;
    if !have_exited().iter().enumerate().all(|(rank, &has_exited)| has_exited || ended.get(rank) == Some(&1))
    {
        return Ok(false);
    }
    let (own, last) = (PathBuf::from(rank.to_string()), list.with_extension("last"));
    match symlink(&own, &last) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(regrow_nfs::read_link(last)? == own),
        made => made.map(|()| true),
    }
}

/// Fences every call that could still do harm, unless the job `is_running`. Returns the doubts that are left.
pub fn set_all(job: &Path, is_running: bool) -> io::Result<Vec<String>> {
    let mut files = BTreeMap::<FileId, Vec<Note>>::new();
    regrow_nfs::refresh(job.join(NOTES));
    for name in directory::list(&job.join(NOTES))? {
        let (name, call) = (as_path(&name), as_path(&name).with_extension(""));
        if regrow_nfs::try_exists(job.join("in-flight").join(call))? {
            let note: Note = postcard::from_bytes(&regrow_nfs::read(job.join(NOTES).join(name))?)
                .map_err(io::Error::other)?;
            files.entry(note.file).or_default().push(note);
        }
    }
    let doubt = |notes: Vec<Note>| {
        let (story, signs) = (&notes[0].story, Vec::from_iter(notes.iter().flat_map(|it| it.signs.clone())));
        let may_be_read = notes.iter().any(|it| it.has_read) && notes.iter().any(|it| it.has_company);
        if signs.is_empty() {
            may_be_read.then(|| doubt_about_past(story))
        } else if may_be_read || is_running {
            Some(doubt_about_future(story))
        } else {
            let error = find(&notes[0]).and_then(|path| replace(&path, &signs)).err()?;
            Some(doubt_about_future(&format!("{story}. No copy could take its place: {error}")))
        }
    };
    Ok(files.into_values().filter_map(doubt).collect())
}

fn find(note: &Note) -> io::Result<PathBuf> {
    let last = as_path(&note.path);
    let near = outwards(last.parent().map(Into::into), []).flatten().take(MOST_ENTRIES);
    let mut paths =
        [last.into()].into_iter().chain(near.filter(|it| it.inode == note.file.inode).map(|it| it.path));
    let is_it =
        |path: &PathBuf| regrow_nfs::open(path).is_ok_and(|it| FileId::of(it.as_fd()) == Ok(note.file));
    paths.find(is_it).ok_or(io::Error::other("it cannot be found"))?.canonicalize()
}

fn replace(path: &Path, signs: &[Sign]) -> io::Result<()> {
    let old = regrow_nfs::open(path)?;
    refresh(&old)?;
    let look = || {
        rustix::fs::statx(&old, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)
    };
    let status = look()?;
    let attributes = Attributes::of(old.as_fd(), &status)?;
    let require = |holds: bool, why: &str| holds.then_some(()).ok_or_else(|| io::Error::other(why));
    require(status.stx_nlink == 1, "it has another name")?;
    let draft = path.with_file_name(format!(".regrow-{}", status.stx_ino));
    crate::unless_gone(fs::remove_file(&draft))?;
    let mut new = File::options().read(true).write(true).create_new(true).mode(0o600).open_fresh(&draft)?;
    let mut copy = || {
        io::copy(&mut BufReader::with_capacity(8 << 20, Box::new(&old) as Box<dyn io::Read>), &mut new)?;
        attributes.restore(&draft)?;
        new.sync_all()?;
        let made = new.metadata()?;
        require((made.uid(), made.gid()) == attributes.owner, "it has another owner")?;
        for sign in signs {
            let mut found = [0];
            let shows = match *sign {
                Sign::Length(len) => made.len() == len,
                Sign::Byte(at, byte) => new.read_at(&mut found, at)? == 1 && found == [byte],
                Sign::OtherCount(start, ref sought, copies) => {
                    copies_in(new.as_fd(), start, sought)? != copies
                }
            };
            require(!shows, "that machine's change may have come last")?;
        }
        require(Attributes::of(old.as_fd(), &look()?)? == attributes, "it is being changed")?;
        fs::rename(&draft, path)
    };
    copy().inspect_err(|_| _ = fs::remove_file(&draft))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::PermissionsExt;

    /// Returns the doubts, and what the file holds once a write has come through its old handle.
    fn fence(prepare: impl FnOnce(&Path, &mut Note)) -> (String, String) {
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        fs::write(at("state"), "new").unwrap();
        let late = File::options().write(true).open(at("state")).unwrap();
        late.set_permissions(fs::Permissions::from_mode(0o440)).unwrap();
        let mut note = Note {
            file: FileId::of(late.as_fd()).unwrap(),
            path: at("earlier-name").into_os_string().into_encoded_bytes(),
            story: String::new(),
            has_read: true,
            has_company: false,
            signs: vec![Sign::Byte(0, b'o'), Sign::Length(0)],
        };
        prepare(&at("state"), &mut note);
        ["in-flight", NOTES].map(at).iter().try_for_each(fs::create_dir).unwrap();
        fs::write(at("in-flight/m1.1.ab"), "").unwrap();
        fs::write(at("fences/m1.1.ab.1"), postcard::to_stdvec(&note).unwrap()).unwrap();
        let look = || fs::metadata(at("state")).map(|it| (it.mode(), it.modified().unwrap())).unwrap();
        let (before, doubts) = (look(), set_all(home.path(), false).unwrap());
        assert_eq!(look(), before);
        assert!(directory::list(home.path()).unwrap().iter().all(|name| !name.starts_with(b".")));
        late.write_all_at(b"old", 0).unwrap();
        (doubts.concat(), fs::read_to_string(at("state")).unwrap())
    }

    #[test]
    fn a_late_write_misses_a_fenced_file_which_keeps_its_mode_and_its_time() {
        assert_eq!(fence(|_, _| ()), ("".into(), "new".into()));
    }

    #[test]
    fn a_doubt_is_left_where_a_copy_would_not_do() {
        assert!(
            fence(|path, _| fs::hard_link(path, path.with_extension("2")).unwrap())
                .0
                .contains("another name")
        );
        assert!(fence(|_, note| note.signs.push(Sign::Byte(1, b'e'))).0.contains("may have come last"));
        let appended =
            |copies| fence(|_, note| note.signs = vec![Sign::OtherCount(1, b"ew".into(), copies)]).0;
        assert_eq!([0, 1].map(|copies| appended(copies).contains("may have come last")), [true, false]);
        assert!(fence(|_, note| note.has_company = true).0.contains("Switch that machine off"));
    }
}
