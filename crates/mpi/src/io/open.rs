//! Opening, closing and deleting.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;

use super::view::View;
use super::{Disk, File, SharedPointer, highest, once, together};
use crate::abi::Slot;
use crate::comm::Comm;
use crate::comm::create::agree_on_context;
use crate::constants::*;
use crate::error::handler::HasErrhandler;
use crate::error::{Result, ensure};
use crate::handle::Handle;
use crate::info::Info;

fn check_mode(mode: i32, comm: &Comm) -> Result<()> {
    let is_common = highest(comm, mode as u64)? == mode as u64;
    let has = |flags| mode & flags != 0;
    ensure!(
        (mode & (MODE_RDONLY | MODE_WRONLY | MODE_RDWR)).count_ones() == 1,
        ERR_AMODE,
        "The mode must have exactly one of MPI_MODE_RDONLY, MPI_MODE_WRONLY and MPI_MODE_RDWR."
    );
    ensure!(
        !(has(MODE_RDONLY) && has(MODE_CREATE | MODE_EXCL)),
        ERR_AMODE,
        "MPI_MODE_RDONLY does not go with MPI_MODE_CREATE or MPI_MODE_EXCL."
    );
    ensure!(
        !(has(MODE_RDWR) && has(MODE_SEQUENTIAL)),
        ERR_AMODE,
        "MPI_MODE_RDWR does not go with MPI_MODE_SEQUENTIAL."
    );
    ensure!(is_common, ERR_NOT_SAME, "The ranks gave different modes.");
    Ok(())
}

pub fn file_open(
    comm: Handle<Comm>,
    name: PathBuf,
    mode: i32,
    hints: Handle<Info>,
    out: Slot<File>,
) -> Result<()> {
    let parent = Comm::intra(comm)?;
    let comm = parent.child(agree_on_context(&parent)?, parent.group.clone());
    let comm = comm.expect("a member of its own communicator");
    let hints = together(&comm, check_mode(mode, &comm).and_then(|()| Info::hints(hints)))?;

    // One rank creates the file, or all the others would find that it exists.
    let first = together(&comm, (comm.rank == 0).then(|| Disk::create(&name, mode, &hints)).transpose())?;
    let disk = together(&comm, first.map_or_else(|| Disk::open(&name, mode & !MODE_CREATE), Ok))?;
    let start = match mode & MODE_APPEND {
        0 => 0,
        _ => highest(&comm, together(&comm, disk.size())?)?,
    };
    let shared_pointer = SharedPointer::new(&comm, &disk, start)?;
    out.create(File {
        disk,
        comm,
        mode,
        view: RefCell::new(View::of_bytes()),
        own_pointer: Cell::new(start),
        shared_pointer,
        is_atomic: Cell::new(false),
        split: Cell::new(None),
        hints,
        errhandler: File::with_errhandler(Handle::NULL, |default| default.clone())?.into(),
    })
}

pub fn file_close(slot: Slot<File>) -> Result<()> {
    let file = slot.handle()?.get()?;
    if file.mode & MODE_DELETE_ON_CLOSE == 0 {
        together(&file.comm, file.disk.sync())?;
    } else {
        file.disk.close();
        once(&file.comm, || Disk::delete(file.disk.path()))?;
    }
    file.shared_pointer.close(&file.comm)?;
    slot.free()
}

pub fn file_delete(name: PathBuf, _hints: Handle<Info>) -> Result<()> {
    Disk::delete(&name)
}
