//! Moving data between memory and a file, through the view.

use std::ops::Range;

use super::{Disk, File};
use crate::constants::*;
use crate::datatype::{Data, external};
use crate::error::{Result, ensure};
use crate::scratch::Scratch;

/// What is read goes into a receipt, gaps and all, so only short ones are bridged.
const WIDEST_GAP: u64 = 1 << 10;
const LONGEST_GROUP: u64 = 1 << 20;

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
        let fill = |bytes: &mut [u8]| read_stretches(&file.disk, view.tiling.stretches(positions), bytes);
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

/// Fills `bytes` from each offset and length in turn, until the file ends, and returns how many it found.
fn read_stretches(
    disk: &Disk,
    stretches: impl Iterator<Item = (u64, usize)>,
    bytes: &mut [u8],
) -> Result<usize> {
    let (mut stretches, mut group, mut done) = (stretches.peekable(), Vec::new(), 0);
    while let Some((start, len)) = stretches.next() {
        let mut end = start + len as u64;
        group.clear();
        group.push((start, len));
        // With no cache to read ahead, short stretches that are close together share a round trip.
        while let Some((offset, len)) = stretches.next_if(|&(offset, len)| {
            disk.is_direct()
                && (end..end + WIDEST_GAP).contains(&offset)
                && offset + len as u64 - start <= LONGEST_GROUP
        }) {
            group.push((offset, len));
            end = offset + len as u64;
        }
        let span = (end - start) as usize;
        let found = if group.len() == 1 {
            disk.read(&mut bytes[done..][..span], start).inspect(|found| done += found)?
        } else {
            let mut all = Scratch::zeroed(span);
            let found = disk.read(&mut all, start)?;
            for &(offset, len) in &group {
                let rest = all[..found].get((offset - start) as usize..).unwrap_or_default();
                let own = &rest[..len.min(rest.len())];
                bytes[done..][..own.len()].copy_from_slice(own);
                done += own.len();
            }
            found
        };
        if found < span {
            break;
        }
    }
    Ok(done)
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
