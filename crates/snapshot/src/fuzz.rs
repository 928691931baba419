//! Feeds arbitrary bytes to the reader of process images. See `regrow-fuzz-targets`.

use crate::image::sample::{self, CONTENTS_END};
use crate::image::{Image, Pages, Region};

pub fn samples() -> Vec<Vec<u8>> {
    vec![sample::manifest()]
}

/// Starts behind the checksum, which would otherwise turn everything away.
pub fn manifest(bytes: &[u8]) {
    let Ok(image) = Image::parse(bytes, CONTENTS_END) else { return };
    assert!(image.regions.is_sorted_by(|a, b| a.mapping.end <= b.mapping.start));
    for Region { mapping, pages } in image.regions {
        for Pages { address, contents, .. } in pages {
            assert!(mapping.start <= address && address + contents.len <= mapping.end);
            assert!(contents.at + contents.len <= CONTENTS_END);
        }
    }
}
