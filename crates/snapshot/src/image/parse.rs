//! Reads an image, trusting nothing in it. What passes can be planned without further bounds checks.

use std::collections::HashMap;
use std::fs::File;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64;

use super::{
    Backing, CONTENTS_AT, Descriptor, Extent, Header, Lock, MAGIC, Mapping, Pages, Process, Record, Source,
};
use crate::RestoreError::{self, Damaged};
use crate::sys::{PAGE, USER_TOP};

type Result<T> = std::result::Result<T, RestoreError>;

pub struct Image<'a> {
    pub process: Process<'a>,
    /// In order of address, and disjoint.
    pub regions: Vec<Region<'a>>,
    /// Each refers only to earlier ones.
    pub descriptors: Vec<Descriptor<'a>>,
    pub contents: Vec<(RawFd, u64, Extent)>,
    pub locks: Vec<Lock>,
}

pub struct Region<'a> {
    pub mapping: Mapping<'a>,
    pub pages: Vec<Pages>,
}

fn ensure(condition: bool, otherwise: &'static str) -> Result<()> {
    if condition { Ok(()) } else { Err(Damaged(otherwise)) }
}

impl Extent {
    fn lies_within(self, end: u64) -> bool {
        self.at >= CONTENTS_AT && self.at.checked_add(self.len).is_some_and(|own_end| own_end <= end)
    }
}

impl Header {
    /// Reads the header and the manifest of the image that starts at `offset`.
    pub fn read(file: &File, offset: u64) -> Result<(Header, Vec<u8>)> {
        const LONGEST_MANIFEST: u64 = 1 << 28;
        let unreadable = |source| RestoreError::System { doing: "read the checkpoint", source };
        let available = file.metadata().map_err(unreadable)?.len().saturating_sub(offset);
        ensure(available >= CONTENTS_AT, "it is cut short")?;

        let mut words = [[0; 8]; 4];
        file.read_exact_at(words.as_flattened_mut(), offset).map_err(unreadable)?;
        let [magic, at, len, hash] = words.map(u64::from_le_bytes);
        ensure(magic == MAGIC, "it is not a process image of this version")?;
        let header = Header { manifest: Extent { at, len }, hash };
        ensure(header.manifest.lies_within(available) && len <= LONGEST_MANIFEST, "it is cut short")?;

        let mut manifest = vec![0; len as usize];
        file.read_exact_at(&mut manifest, offset + at).map_err(unreadable)?;
        ensure(xxh3_64(&manifest) == hash, "its manifest fails its checksum")?;
        Ok((header, manifest))
    }
}

impl<'a> Image<'a> {
    /// `contents_end` is where the manifest starts.
    pub fn parse(manifest: &'a [u8], contents_end: u64) -> Result<Image<'a>> {
        let (mut process, mut unrestorable) = (None, Vec::new());
        let (mut regions, mut descriptors, mut contents, mut locks) = (vec![], vec![], vec![], vec![]);
        let mut sources = HashMap::new();
        for record in super::records(manifest) {
            match record.map_err(|_| Damaged("its manifest cannot be decoded"))? {
                Record::Unrestorable(name) => unrestorable.push(name.to_owned()),
                Record::Process(found) => ensure(process.replace(found).is_none(), "it holds two processes")?,
                Record::Mapping(mapping) => add_mapping(&mut regions, mapping)?,
                Record::Pages(pages) => add_pages(&mut regions, pages, contents_end)?,
                Record::Descriptor(descriptor) => {
                    check_descriptor(&descriptor, &sources)?;
                    sources.insert(descriptor.fd, descriptor.source);
                    descriptors.push(descriptor);
                }
                Record::Contents { fd, offset, contents: extent } => {
                    let room = match sources.get(&fd) {
                        Some(Source::Unlinked { size, .. }) => size.saturating_sub(offset),
                        Some(Source::OfMachine { .. }) => u64::MAX,
                        Some(Source::Pipe { capacity }) => u64::from(*capacity),
                        _ => return Err(Damaged("it has contents for no file")),
                    };
                    ensure(
                        extent.lies_within(contents_end) && extent.len <= room,
                        "a file's contents do not fit",
                    )?;
                    contents.push((fd, offset, extent));
                }
                Record::Lock(lock) => {
                    ensure(
                        matches!(sources.get(&lock.fd), Some(Source::Path { .. } | Source::OfMachine { .. })),
                        "it has a lock on no file",
                    )?;
                    locks.push(lock);
                }
            }
        }
        if unrestorable == [crate::TOO_LARGE] {
            return Err(RestoreError::NoImage);
        }
        if !unrestorable.is_empty() {
            return Err(RestoreError::Unrestorable(unrestorable));
        }
        let process = process.ok_or(Damaged("it holds no process"))?;
        let is_saved = |address: u64| {
            let mut pages = regions.iter().flat_map(|region| &region.pages);
            pages.any(|pages| (pages.address..pages.address + pages.contents.len).contains(&address))
        };
        ensure(
            is_saved(process.stack_pointer) && is_saved(process.thread_pointer),
            "its main thread is missing",
        )?;
        let crate::vdso::Place { start, code, end } = process.vdso;
        let is_whole =
            [start, code, end, USER_TOP].is_sorted() && end - code == process.vdso_code.len() as u64;
        let is_in_pages = is_whole && (start | code | end).is_multiple_of(PAGE) && end - start <= 256 * PAGE;
        ensure(is_in_pages, "its vdso is misplaced")?;
        Ok(Image { process, regions, descriptors, contents, locks })
    }

    /// Whether the captured process had nothing at these addresses.
    pub fn leaves_free(&self, range: &std::ops::Range<u64>) -> bool {
        let mappings = self.regions.iter().map(|region| (region.mapping.start, region.mapping.end));
        mappings
            .chain([(self.process.vdso.start, self.process.vdso.end)])
            .all(|(start, end)| end <= range.start || range.end <= start)
    }
}

fn add_mapping<'a>(regions: &mut Vec<Region<'a>>, mapping: Mapping<'a>) -> Result<()> {
    let Mapping { start, end, protection, .. } = mapping;
    let floor = regions.last().map_or(PAGE, |region| region.mapping.end);
    ensure(floor <= start && start < end && end <= USER_TOP, "its mappings are out of order")?;
    ensure((start | end).is_multiple_of(PAGE) && protection < 8, "a mapping is malformed")?;
    regions.push(Region { mapping, pages: Vec::new() });
    Ok(())
}

fn add_pages(regions: &mut [Region], pages: Pages, contents_end: u64) -> Result<()> {
    let region = regions.last_mut().ok_or(Damaged("it has pages in no mapping"))?;
    let Mapping { start, end, backing, .. } = region.mapping;
    let floor = region.pages.last().map_or(start, |last| last.address + last.contents.len);
    let fits = (floor..end).contains(&pages.address) && pages.contents.len <= end - pages.address;
    ensure(
        fits && (pages.address | pages.contents.len).is_multiple_of(PAGE),
        "pages lie outside their mapping",
    )?;
    ensure(pages.contents.lies_within(contents_end), "pages lie outside the image")?;
    let shared = matches!(
        backing,
        Backing::File { shared: true, .. } | Backing::Unlinked { shared: true, .. } | Backing::Shared { .. }
    );
    ensure(!shared, "it has pages in a shared mapping")?;
    ensure(
        !pages.are_of_file || matches!(backing, Backing::StandIn | Backing::OfMachine { .. }),
        "it has pages for no file",
    )?;
    region.pages.push(pages);
    Ok(())
}

fn check_descriptor(descriptor: &Descriptor, earlier: &HashMap<RawFd, Source>) -> Result<()> {
    let well_founded = match descriptor.source {
        Source::Launcher(stream) => stream < 3,
        Source::Duplicate(of) => {
            !matches!(earlier.get(&of), None | Some(Source::Inherited | Source::Launcher(_)))
        }
        Source::Sibling(of) => {
            matches!(earlier.get(&of), Some(Source::Unlinked { .. } | Source::Pipe { .. }))
        }
        _ => true,
    };
    ensure(
        well_founded && descriptor.fd >= 0 && !earlier.contains_key(&descriptor.fd),
        "a descriptor is malformed",
    )
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::image::sample::{CONTENTS_END, manifest};

    fn file_with(manifest: &[u8]) -> File {
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(Header::new(CONTENTS_END, manifest).encode().as_flattened()).unwrap();
        file.write_all_at(manifest, CONTENTS_END).unwrap();
        file
    }

    #[test]
    fn a_sound_image_is_accepted() {
        let (header, manifest) = Header::read(&file_with(&manifest()), 0).unwrap();
        let image = Image::parse(&manifest, header.manifest.at).unwrap();
        assert_eq!((image.regions[0].pages.len(), image.descriptors.len()), (2, 3));
    }

    #[test]
    fn any_changed_byte_of_header_or_manifest_is_noticed() {
        let manifest = manifest();
        for at in (0..Header::LEN as u64).chain(CONTENTS_END..CONTENTS_END + manifest.len() as u64) {
            let (file, mut byte) = (file_with(&manifest), [0]);
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[!byte[0]], at).unwrap();
            assert!(matches!(Header::read(&file, 0), Err(Damaged(_))), "byte {at}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]

        #[test]
        fn garbage_is_rejected(garbage in vec(any::<u8>(), 0..300), offset: u64) {
            prop_assert!(Image::parse(&garbage, CONTENTS_END).is_err());
            prop_assert!(Header::read(&file_with(&garbage), offset.max(1)).is_err());
        }

        #[test]
        fn a_mutated_manifest_is_rejected_or_stays_in_bounds(edits in vec(any::<(Index, u8, bool)>(), 1..5)) {
            let mut manifest = manifest();
            for (index, byte, insert) in edits {
                let at = index.index(manifest.len());
                if insert { manifest.insert(at, byte) } else { manifest[at] = byte }
            }
            for Region { mapping, pages } in Image::parse(&manifest, CONTENTS_END).map_or(vec![], |it| it.regions) {
                for Pages { address, contents, .. } in pages {
                    prop_assert!(mapping.start <= address && address + contents.len <= mapping.end);
                    prop_assert!(contents.at + contents.len <= CONTENTS_END);
                }
            }
        }
    }
}
