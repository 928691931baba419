//! Checks the files that an image maps, and scripts the exchange of one address space for the other.

use std::collections::HashMap;
use std::collections::HashSet;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::{Duration, Instant};

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_GROWSDOWN, MAP_NORESERVE, MAP_PRIVATE, MAP_SHARED};
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::io::Errno;

use super::descriptors::{Descriptors, Numbers};
use super::script::Script;
use super::vdso::Vdso;
use super::{Locate, as_path, file_error};
use crate::RestoreError;
use crate::error::Doing;
use crate::image::{ADVICE, Backing, FileIdentity, Image, Mapping, Region, STAND_IN};
use crate::sys::USER_TOP;

/// Memory is filled in pieces, so that pages which the kernel has just zeroed are still in the cache.
const PIECE: u64 = 2 << 20;
/// The kernel refuses one request for more than the machine has, but joins any number of smaller ones.
const MOST_AT_ONCE: u64 = 1 << 30;
/// As long as a rank searches for a file that it had open.
const SEARCH: Duration = Duration::from_secs(10);
const PUNCH_HOLE: u64 = (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE) as u64;

pub struct AddressSpace<'a> {
    image: &'a Image<'a>,
    pub vdso: Vdso,
    /// By path, and whether it is open for writing.
    files: HashMap<(&'a [u8], bool), OwnedFd>,
    /// `None` if this machine has another, or none.
    of_machine: HashMap<&'a [u8], Option<OwnedFd>>,
    /// Where each unlinked file is for now, by the number that it is to have.
    unlinked: HashMap<RawFd, RawFd>,
    /// One file for all that need one, and where each begins in it, by its address.
    stand_in: OwnedFd,
    stand_in_offsets: HashMap<u64, u64>,
}

impl<'a> AddressSpace<'a> {
    pub fn prepare(
        image: &'a Image,
        numbers: &Numbers,
        locate: Locate,
        is_resumed: bool,
    ) -> Result<Self, RestoreError> {
        let (mut files, mut checked) = (HashMap::new(), HashSet::new());
        for region in &image.regions {
            let (path, identity, may_store, is_watched) = match region.mapping.backing {
                Backing::File { path, identity, .. } => (path, identity, false, false),
                Backing::Shared { path, identity, may_store, is_watched, .. } => {
                    (path, identity, may_store, is_watched)
                }
                _ => continue,
            };
            let (is_checked, is_open) = (!(is_resumed && is_watched), files.contains_key(&(path, may_store)));
            if !(is_checked && checked.insert((path, may_store))) && is_open {
                continue;
            }
            let open = |path: &[u8]| {
                let file = open_mapped(path, may_store)?;
                is_checked.then(|| check_mapped(&file, path, identity)).transpose().map(|_| file)
            };
            let last = locate(path).map_err(RestoreError::Missing)?;
            let file =
                open(&last).or_else(|error| find_moved(&last, region.mapping.inode, open).ok_or(error))?;
            files.insert((path, may_store), numbers.move_aside(file)?);
        }
        let (mut stand_in_offsets, mut len, mut of_machine) = (HashMap::new(), 0, HashMap::new());
        for Region { mapping, .. } in &image.regions {
            let needs_stand_in = match mapping.backing {
                Backing::OfMachine { path, identity, .. } => {
                    let open = || {
                        open_mapped(path, false).ok().filter(|file| FileIdentity::of(file) == Ok(identity))
                    };
                    of_machine.entry(path).or_insert_with(|| numbers.move_aside(open()?).ok()).is_none()
                }
                backing => matches!(backing, Backing::StandIn),
            };
            if !needs_stand_in {
                continue;
            }
            stand_in_offsets.insert(mapping.start, len);
            len += mapping.end - mapping.start;
        }
        let stand_in = rustix::fs::memfd_create(STAND_IN, MemfdFlags::empty())
            .and_then(|file| rustix::fs::ftruncate(&file, len).map(|()| file))
            .doing("create a stand-in")?;
        let (stand_in, vdso) = (numbers.move_aside(stand_in)?, Vdso::prepare(image, numbers)?);
        Ok(Self { image, vdso, files, of_machine, unlinked: HashMap::new(), stand_in, stand_in_offsets })
    }

    /// The file that the captured process was started from.
    pub fn program(&self) -> Option<&OwnedFd> {
        let [start_of_code, ..] = self.image.process.bounds;
        match self
            .image
            .regions
            .iter()
            .find(|it| (it.mapping.start..it.mapping.end).contains(&start_of_code))?
            .mapping
            .backing
        {
            Backing::File { path, .. } => self.files.get(&(path, false)),
            _ => None,
        }
    }

    /// `descriptors` must stay open until the script has run.
    pub fn find_unlinked(&mut self, descriptors: &Descriptors) -> Result<(), RestoreError> {
        for region in &self.image.regions {
            let Backing::Unlinked { fd, .. } = region.mapping.backing else { continue };
            let opened = descriptors.opened_for(fd).ok_or(Errno::BADF).doing("find a mapped file")?;
            self.unlinked.insert(fd, opened);
        }
        Ok(())
    }

    /// The image starts at `offset` in `file`.
    pub fn replace(&self, script: &mut Script, file: RawFd, offset: u64) {
        let own = script.own.clone();
        script.on_failure("the kernel would not move the vdso, or clear the address space");
        self.vdso.put_aside(script);
        script.call(libc::SYS_munmap, &[0, own.start]);
        script.call(libc::SYS_munmap, &[own.end, USER_TOP - own.end]);
        self.vdso.put_in_place(script);
        let refusal = self.image.process.refuses_huge_pages;
        script.attempt(libc::SYS_prctl, &[libc::PR_SET_THP_DISABLE as u64, refusal & 1, refusal & !1]);

        let mut places = self.image.regions.iter().flat_map(|it| &it.pages).map(|it| offset + it.contents.at);
        let first = places.clone().is_sorted().then(|| places.next()).flatten();
        let mut freed = first.map_or(u64::MAX, |first| first.next_multiple_of(PIECE));
        for region in &self.image.regions {
            self.map(script, region, file, offset, &mut freed);
        }
        self.set_bounds(script);
    }

    /// What has been read of the image is freed, from `freed` on, so that the process is never in memory twice.
    fn map(&self, script: &mut Script, region: &Region, image: RawFd, image_offset: u64, freed: &mut u64) {
        let Mapping { start, end, protection, settings, backing, .. } = region.mapping;
        let (flags, fd, offset, name) = match backing {
            Backing::Anonymous => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0, &b"memory"[..]),
            Backing::OfMachine { path, offset, shared, .. } if let Some(same) = &self.of_machine[path] => {
                (if shared { MAP_SHARED } else { MAP_PRIVATE }, same.as_raw_fd(), offset, path)
            }
            Backing::StandIn | Backing::OfMachine { .. } => {
                (MAP_PRIVATE, self.stand_in.as_raw_fd(), self.stand_in_offsets[&start], &b"a stand-in"[..])
            }
            Backing::SharedAnonymous => (MAP_SHARED | MAP_ANONYMOUS, -1, 0, &b"shared memory"[..]),
            Backing::Stack => (MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0, &b"the stack"[..]),
            Backing::File { path, offset, shared, .. } => (
                if shared { MAP_SHARED } else { MAP_PRIVATE },
                self.files[&(path, false)].as_raw_fd(),
                offset,
                path,
            ),
            Backing::Shared { path, offset, may_store, .. } => {
                (MAP_SHARED, self.files[&(path, may_store)].as_raw_fd(), offset, path)
            }
            Backing::Unlinked { fd, offset, shared } => (
                if shared { MAP_SHARED } else { MAP_PRIVATE },
                self.unlinked[&fd],
                offset,
                &b"an unlinked file"[..],
            ),
        };
        let (len, protection) = (end - start, u64::from(protection));
        let stands_in = self.stand_in_offsets.contains_key(&start);
        let needed = || region.pages.iter().filter(|it| stands_in || !it.are_of_file);
        let while_filling =
            if needed().next().is_none() { protection } else { (libc::PROT_READ | libc::PROT_WRITE) as u64 };

        script
            .on_failure(&format!("{} could not be mapped and filled at {start:#x}", as_path(name).display()));
        let flags = flags | MAP_FIXED | if settings.is_unreserved { MAP_NORESERVE } else { 0 };
        let is_counted = !settings.is_unreserved && while_filling & libc::PROT_WRITE as u64 != 0;
        let step = if is_counted { MOST_AT_ONCE } else { len };
        for done in (0..len).step_by(step as usize) {
            let len = step.min(len - done);
            script.call(
                libc::SYS_mmap,
                &[start + done, len, while_filling, flags as u64, fd as u64, offset + done],
            );
        }
        for (_, (advice, _)) in (0..).zip(ADVICE).filter(|(bit, _)| settings.advice >> bit & 1 == 1) {
            script.attempt(libc::SYS_madvise, &[start, len, advice as u64]);
        }
        for pages in needed() {
            for done in (0..pages.contents.len).step_by(PIECE as usize) {
                let (address, len) = (pages.address + done, PIECE.min(pages.contents.len - done));
                let at = image_offset + pages.contents.at + done;
                script.attempt(libc::SYS_madvise, &[address, len, libc::MADV_POPULATE_WRITE as u64]);
                script.call_expecting(libc::SYS_pread64, &[image as u64, address, len, at], len);
                if pages.are_of_file {
                    let to = offset + (address - start);
                    script.call_expecting(libc::SYS_pwrite64, &[fd as u64, address, len, to], len);
                    script.call(libc::SYS_madvise, &[address, len, libc::MADV_DONTNEED as u64]);
                }
                let used = ((at + len) / PIECE * PIECE).saturating_sub(*freed);
                if used > 0 {
                    script.attempt(libc::SYS_fallocate, &[image as u64, PUNCH_HOLE, *freed, used]);
                    *freed += used;
                }
            }
        }
        if while_filling != protection {
            script.call(libc::SYS_mprotect, &[start, len, protection]);
        }
        if stands_in {
            let ends = region.pages.iter().map(|it| it.address + it.contents.len);
            let starts = region.pages.iter().map(|it| it.address).chain([end]);
            for (from, to) in [start].into_iter().chain(ends).zip(starts).filter(|(from, to)| from < to) {
                script.call(libc::SYS_mprotect, &[from, to - from, libc::PROT_NONE as u64]);
            }
        }
        // A lower `ulimit -l` is no reason to refuse a restore.
        if settings.is_locked {
            script.attempt(libc::SYS_mlock2, &[start, len, libc::MLOCK_ONFAULT.into()]);
        }
    }

    /// Tells the kernel where the heap, the stack and the arguments are now. This needs no privilege.
    fn set_bounds(&self, script: &mut Script) {
        const KEEP_EXECUTABLE: u64 = (u32::MAX as u64) << 32;
        let process = &self.image.process;
        // Code that asks the kernel where the vdso is must get the old answer, which is true again.
        let auxiliary =
            [script.data(process.auxiliary_vector), process.auxiliary_vector.len() as u64 | KEEP_EXECUTABLE];
        let map: Vec<u8> =
            process.bounds.iter().chain(&auxiliary).flat_map(|word| word.to_ne_bytes()).collect();
        let address = script.data(&map);
        script.on_failure("the kernel refused the bounds of the heap and the stack");
        script.call(
            libc::SYS_prctl,
            &[libc::PR_SET_MM as u64, libc::PR_SET_MM_MAP as u64, address, map.len() as u64],
        );
    }
}

/// A file that has been write-protected since is opened for reading, which is all that most such mappings need.
fn open_mapped(path: &[u8], may_store: bool) -> Result<OwnedFd, RestoreError> {
    let open = |flags| rustix::fs::open(path, flags, Mode::empty());
    match may_store.then(|| open(OFlags::RDWR)) {
        None | Some(Err(Errno::ACCESS | Errno::ROFS | Errno::PERM)) => open(OFlags::RDONLY),
        Some(opened) => opened,
    }
    .map_err(file_error("open the mapped file", path))
}

/// The file that was `last` there, if it has another path now. The restored process makes sure that it is the same.
fn find_moved(
    last: &[u8],
    inode: u64,
    open: impl Fn(&[u8]) -> Result<OwnedFd, RestoreError>,
) -> Option<OwnedFd> {
    rustix::fs::stat(last)
        .map_or_else(|errno| errno == Errno::NOENT, |it| it.st_ino != inode)
        .then_some(())?;
    let began = Instant::now();
    let near = regrow_undo::search::outwards(as_path(last).parent().map(Into::into), []);
    let entries = near.take_while(|_| began.elapsed() < SEARCH).flatten();
    entries.filter(|it| it.inode == inode).find_map(|it| open(it.path.as_os_str().as_encoded_bytes()).ok())
}

fn check_mapped(file: &OwnedFd, path: &[u8], expected: FileIdentity) -> Result<(), RestoreError> {
    let found = FileIdentity::of(file).map_err(file_error("read the mapped file", path))?;
    let how = if found.size != expected.size {
        format!("it has {} bytes, not {}", found.size, expected.size)
    } else if found.hash != expected.hash {
        "its contents differ".to_owned()
    } else {
        return Ok(());
    };
    Err(RestoreError::FileChanged { path: as_path(path).into(), how })
}
