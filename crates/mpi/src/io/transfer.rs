//! Moving data between memory and a file, through the view.

use std::ops::Range;

use super::aggregation::Aggregation;
use super::two_phase::TwoPhase;
use super::{Disk, File, together};
use crate::collective;
use crate::constants::*;
use crate::datatype::{Data, external};
use crate::error::{Result, ensure};
use crate::scratch::Scratch;

/// What is read goes into a receipt, gaps and all, so only short ones are bridged.
pub const WIDEST_GAP: u64 = 1 << 10;
const LONGEST_GROUP: u64 = 1 << 20;

pub struct Reading;
pub struct Writing;

pub trait Direction {
    /// The lock that makes such a transfer atomic.
    const LOCK: i32;
    /// MPICH's hint that turns collective buffering on or off for it.
    const SWITCH: &str;

    /// Whether the file's mode allows it.
    fn check(file: &File) -> Result<()>;

    /// Returns how many bytes of `data` were moved, which is all of them unless the file ends. With an `aggregation` it is collective.
    fn copy(
        file: &File,
        positions: Range<u64>,
        data: &Data,
        aggregation: Option<Aggregation>,
    ) -> Result<usize>;
}

impl Direction for Reading {
    const LOCK: i32 = libc::F_RDLCK;
    const SWITCH: &str = "romio_cb_read";

    fn check(file: &File) -> Result<()> {
        let path = file.disk.path().display();
        ensure!(file.mode & MODE_WRONLY == 0, ERR_ACCESS, "{path} was opened with MPI_MODE_WRONLY.");
        Ok(())
    }

    fn copy(
        file: &File,
        positions: Range<u64>,
        data: &Data,
        aggregation: Option<Aggregation>,
    ) -> Result<usize> {
        let view = file.view.borrow();
        let fill = |bytes: &mut [u8]| match aggregation {
            None => read_stretches(&file.disk, view.tiling.stretches(positions), bytes),
            Some(aggregation) => collective::run(&file.comm, async |link| {
                TwoPhase::new(link, aggregation, &view.tiling, positions).read(&file.disk, bytes).await
            })?,
        };
        if data.contiguous().is_some() && !view.is_external() {
            return fill(&mut data.room());
        }
        let mut bytes = Scratch::zeroed(data.len());
        let found = fill(&mut bytes[..view.len_in_file(data, data.len() as u64) as usize])?;
        let done = view.len_in_memory(data, found as u64) as usize;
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
    const SWITCH: &str = "romio_cb_write";

    fn check(file: &File) -> Result<()> {
        let path = file.disk.path().display();
        ensure!(file.mode & MODE_RDONLY == 0, ERR_READ_ONLY, "{path} was opened with MPI_MODE_RDONLY.");
        Ok(())
    }

    fn copy(
        file: &File,
        positions: Range<u64>,
        data: &Data,
        aggregation: Option<Aggregation>,
    ) -> Result<usize> {
        let (view, native) = (file.view.borrow(), data.packed());
        let external = view.is_external().then(|| {
            let mut bytes = Scratch::zeroed(view.len_in_file(data, data.len() as u64) as usize);
            external::encode(&data.datatype().shape.signature.repeated(data.count()), &native, &mut bytes);
            bytes
        });
        let bytes = external.as_deref().unwrap_or(&native);
        let Some(aggregation) = aggregation else {
            let write =
                |done, (offset, len)| file.disk.write(&bytes[done..][..len], offset).map(|_| done + len);
            return view.tiling.stretches(positions).try_fold(0, write).map(|_| data.len());
        };
        collective::run(&file.comm, async |link| {
            TwoPhase::new(link, aggregation, &view.tiling, positions).write(&file.disk, bytes).await
        })?
        .map(|()| data.len())
    }
}

/// The positions in the view that `data` has, if it is `offset` elementary types into it.
fn positions<D: Direction>(file: &File, offset: u64, data: &Data) -> Result<Range<u64>> {
    D::check(file)?;
    let view = file.view.borrow();
    if view.items_in(data)? == 0 || view.tiling.is_empty() {
        return Ok(0..0);
    }
    view.position(offset).map(|first| first..first + view.len_in_file(data, data.len() as u64))
}

/// Where in the view a call wants its data moved, or what was wrong with its arguments.
pub type Access = Result<(u64, Data)>;

/// Moves this rank's data by itself, and returns how many bytes it moved.
pub fn alone<D: Direction>(file: &File, access: Access) -> Result<u64> {
    let (offset, data) = access?;
    copy_own::<D>(file, positions::<D>(file, offset, &data)?, &data)
}

fn copy_own<D: Direction>(file: &File, positions: Range<u64>, data: &Data) -> Result<u64> {
    if positions.is_empty() {
        return Ok(0);
    }
    let copy = || D::copy(file, positions.clone(), data, None).map(|len| len as u64);
    if !file.is_atomic.get() || file.comm.group.len() == 1 {
        return copy();
    }
    let [start, last] = [positions.start, positions.end - 1].map(|it| file.view.borrow().tiling.locate(it));
    file.disk.locked(D::LOCK, start..last.max(start).saturating_add(1), copy)
}

/// Moves all ranks' data, and returns how many bytes of this one's were moved.
///
/// MPI does not promise that a collective access comes after all that any rank did before it, and
/// before all that any does next. Programs count on it nonetheless, since MPICH mostly behaves so.
/// That also makes aggregators atomic with no lock, since each puts the ranks in the same order.
pub fn collectively<D: Direction>(file: &File, access: Access) -> Result<u64> {
    let own = access.and_then(|(offset, data)| Ok((positions::<D>(file, offset, &data)?, data)));
    let outline = own.clone().map(|(positions, _)| file.view.borrow().tiling.outline(positions));
    let aggregation = collective::run(&file.comm, async |link| {
        Aggregation::agree(link, outline, &file.hints, D::SWITCH).await
    })?;
    let moved = own.and_then(|(positions, data)| match aggregation {
        None => copy_own::<D>(file, positions, &data),
        Some(_) => D::copy(file, positions.clone(), &data, aggregation)
            .map(|len| if positions.is_empty() { 0 } else { len as u64 }),
    });
    together(&file.comm, moved)
}
