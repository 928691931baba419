//! Scripts the move of this process's vdso to where the image can use it.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, PROT_EXEC, PROT_READ, PROT_WRITE};
use rustix::fs::MemfdFlags;
use rustix::io::Errno;

use super::descriptors::Numbers;
use super::script::{STRIDE, Script};
use crate::RestoreError;
use crate::error::Doing;
use crate::image::Image;
use crate::sys::USER_TOP;
use crate::vdso::{self, Place};

pub struct Vdso {
    /// The kernel's mappings, and the code among them, as they are now.
    parts: Vec<Range<u64>>,
    code: u64,
    /// Where it is to be.
    pub place: Place,
    /// If the image had another: where that was, and a file with what stands in for it.
    stand_in: Option<(Place, OwnedFd)>,
}

impl Vdso {
    pub fn prepare(image: &Image, numbers: &Numbers) -> Result<Vdso, RestoreError> {
        let (own, parts) = vdso::find().doing("examine the vdso")?;
        let (old, old_code) = (image.process.vdso, image.process.vdso_code);
        if own.len() == old.len() && own.bytes() == old_code {
            return Ok(Vdso { parts, code: own.code, place: old, stand_in: None });
        }
        // It keeps clear of the script, and of where the kernel will put the program's next mappings.
        let mut places = (1..USER_TOP / STRIDE).map(|index| own.moved_to(index * STRIDE + STRIDE / 2));
        let place = places.find(|it| image.leaves_free(&(it.start..it.end)));
        let place = place.ok_or(Errno::NOMEM).doing("find room for the vdso")?;
        let bytes = vdso::stand_in(old, old_code, place, own.bytes());
        let bytes = bytes.ok_or(RestoreError::Damaged("its vdso is malformed"))?;
        let doing = "stand in for another kernel's vdso";
        let mut file = File::from(rustix::fs::memfd_create("vdso", MemfdFlags::CLOEXEC).doing(doing)?);
        file.write_all(&bytes).map_err(|source| RestoreError::System { doing, source })?;
        Ok(Vdso { parts, code: own.code, place, stand_in: Some((old, numbers.move_aside(file.into())?)) })
    }

    /// Where its code is now, and how many steps [`Vdso::put_aside`] takes.
    pub fn code_and_steps(&self) -> (u64, u64) {
        (self.code, self.parts.len() as u64)
    }

    /// It goes by way of the script's own room, since its old and new places may overlap.
    pub fn put_aside(&self, script: &mut Script) {
        self.shift(script, self.parts.first().map_or(0, |part| part.start), script.spare());
    }

    /// All else must have been unmapped.
    pub fn put_in_place(&self, script: &mut Script) {
        self.shift(script, script.spare(), self.place.start);
        if let Some((old, file)) = &self.stand_in {
            let (start, len, flags) =
                (old.start, old.len(), (MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED) as u64);
            script.call(libc::SYS_mmap, &[start, len, (PROT_READ | PROT_WRITE) as u64, flags, u64::MAX, 0]);
            script.call_expecting(libc::SYS_pread64, &[file.as_raw_fd() as u64, start, len, 0], len);
            script.call(libc::SYS_mprotect, &[start, len, (PROT_READ | PROT_EXEC) as u64]);
        }
    }

    fn shift(&self, script: &mut Script, from: u64, to: u64) {
        const FIXED: u64 = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64;
        for part in &self.parts {
            let (within, len) = (part.start - self.parts[0].start, part.end - part.start);
            script.call(libc::SYS_mremap, &[from + within, len, len, FIXED, to + within]);
        }
    }
}
