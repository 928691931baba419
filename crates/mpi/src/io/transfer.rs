//! Moving data between memory and a file, through the view.

use std::ops::Range;

use super::File;
use crate::constants::*;
use crate::datatype::{Data, external};
use crate::error::{Result, ensure};
use crate::scratch::Scratch;

pub struct Reading;
pub struct Writing;

pub trait Direction {
    /// The lock that makes such a transfer atomic.
    const LOCK: i32;

    /// Whether the file's mode allows it.
    fn check(file: &File) -> Result<()>;

    /// Returns how many bytes were moved, which is all of them unless the file ends.
    fn copy(file: &File, positions: Range<u64>, data: &Data) -> Result<usize>;
}

impl Direction for Reading {
    const LOCK: i32 = libc::F_RDLCK;

    fn check(file: &File) -> Result<()> {
        let path = file.disk.path().display();
        ensure!(file.mode & MODE_WRONLY == 0, ERR_ACCESS, "{path} was opened with MPI_MODE_WRONLY.");
        Ok(())
    }

    fn copy(file: &File, positions: Range<u64>, data: &Data) -> Result<usize> {
        let view = file.view.borrow();
        let fill = |bytes: &mut [u8]| {
            let mut done = 0;
            for (offset, len) in view.tiling.stretches(positions) {
                let found = file.disk.read(&mut bytes[done..][..len], offset)?;
                done += found;
                if found < len {
                    break;
                }
            }
            Ok(done)
        };
        if data.contiguous().is_some() && !view.is_external() {
            return fill(&mut data.room());
        }
        let mut bytes = Scratch::zeroed(data.len());
        let done = fill(&mut bytes)?;
        if view.is_external() {
            external::decode(
                &data.datatype().shape.signature.repeated(data.count()),
                &bytes.clone(),
                &mut bytes,
            );
        }
        data.unpack(&bytes[..done]);
        Ok(done)
    }
}

impl Direction for Writing {
    const LOCK: i32 = libc::F_WRLCK;

    fn check(file: &File) -> Result<()> {
        let path = file.disk.path().display();
        ensure!(file.mode & MODE_RDONLY == 0, ERR_READ_ONLY, "{path} was opened with MPI_MODE_RDONLY.");
        Ok(())
    }

    fn copy(file: &File, positions: Range<u64>, data: &Data) -> Result<usize> {
        let (view, native) = (file.view.borrow(), data.packed());
        let external = view.is_external().then(|| {
            let mut bytes = Scratch::zeroed(data.len());
            external::encode(&data.datatype().shape.signature.repeated(data.count()), &native, &mut bytes);
            bytes
        });
        let bytes = external.as_deref().unwrap_or(&native);
        view.tiling.stretches(positions).try_fold(0, |done, (offset, len)| {
            file.disk.write(&bytes[done..][..len], offset)?;
            Ok(done + len)
        })
    }
}

/// Moves `data` at `offset` elementary types into the view, and returns how many bytes it moved.
pub fn transfer<D: Direction>(file: &File, offset: u64, data: &Data) -> Result<u64> {
    D::check(file)?;
    let view = file.view.borrow();
    if view.items_in(data)? == 0 || view.tiling.is_empty() {
        return Ok(0);
    }
    let first = view.position(offset)?;
    let positions = first..first + data.len() as u64;
    let copy = || D::copy(file, positions.clone(), data).map(|len| len as u64);
    if !file.is_atomic.get() || file.comm.group.len() == 1 {
        return copy();
    }
    let (start, last) = (view.tiling.locate(first).0, view.tiling.locate(positions.end - 1).0);
    file.disk.locked(D::LOCK, start..last.max(start).saturating_add(1), copy)
}
