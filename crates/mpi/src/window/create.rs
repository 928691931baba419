//! Making and freeing windows.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use super::memory::{Extent, Memory};
use super::{Win, active, inspect, service};
use crate::abi::{Buffer, Out, Slot};
use crate::attribute::{self, Attributes};
use crate::collective::{self, Link};
use crate::comm::Comm;
use crate::comm::create::agree_on_context;
use crate::constants::*;
use crate::error::handler::Errhandler;
use crate::error::{Result, ensure};
use crate::handle::Handle;
use crate::info::Info;

fn address_of(buffer: Buffer) -> i64 {
    buffer.address().expose_provenance() as i64
}

fn create(memory: Memory, hints: Handle<Info>, comm: Handle<Comm>, out: Slot<Win>) -> Result<()> {
    let (comm, hints) = (Comm::intra(comm)?, inspect::first_hints(hints)?);
    let own = [memory.extent.len, memory.extent.unit].map(i64::to_le_bytes);
    let win = Rc::new(Win {
        comm: comm
            .child(agree_on_context(&comm)?, comm.group.clone())
            .expect("a member of its own communicator"),
        memory,
        extents: OnceCell::new(),
        active: RefCell::default(),
        passive: RefCell::default(),
        service: RefCell::default(),
        name: RefCell::default(),
        hints,
        errhandler: Rc::new(Errhandler::Unset).into(),
        attributes: Attributes::default(),
    });
    // No member can use the window until it has this rank's extent.
    service::open(&win);
    let gather = async |link: Link<'_>| collective::allgather_bytes(link, own.as_flattened()).await;
    let all = collective::run(&win.comm, gather)?;
    let extent =
        |&[len, unit]: &[[u8; 8]; 2]| Extent { len: i64::from_le_bytes(len), unit: i64::from_le_bytes(unit) };
    win.extents.get_or_init(|| all.as_chunks().0.as_chunks().0.iter().map(extent).collect());
    out.set(Handle::insert(win))
}

pub fn win_create(
    base: Buffer,
    size: i64,
    unit: i64,
    hints: Handle<Info>,
    comm: Handle<Comm>,
    win: Slot<Win>,
) -> Result<()> {
    let (base, extent) = (address_of(base), Extent::new(size, unit)?);
    ensure!(base != 0 || size == 0, ERR_BASE, "The base of a window of {size} bytes is a null pointer.");
    create(Memory::new(WIN_FLAVOR_CREATE, base, extent), hints, comm, win)
}

pub fn win_create_dynamic(hints: Handle<Info>, comm: Handle<Comm>, win: Slot<Win>) -> Result<()> {
    create(Memory::new(WIN_FLAVOR_DYNAMIC, 0, Extent::new(0, 1)?), hints, comm, win)
}

/// `MPI_Win_allocate` and `MPI_Win_allocate_shared`.
///
/// Memory that ranks shared would carry data past the sender log. So each rank is its own shared-memory domain.
pub fn allocate<const IS_SHARED: bool>(
    size: i64,
    unit: i64,
    hints: Handle<Info>,
    comm: Handle<Comm>,
    address: Out,
    win: Slot<Win>,
) -> Result<()> {
    ensure!(
        !IS_SHARED || comm.get()?.group.len() == 1,
        ERR_RMA_SHARED,
        "Ranks cannot share memory under Regrow, as it would bypass the sender log. \
         Use a communicator from MPI_Comm_split_type with MPI_COMM_TYPE_SHARED."
    );
    let flavor = if IS_SHARED { WIN_FLAVOR_SHARED } else { WIN_FLAVOR_ALLOCATE };
    let memory = Memory::allocate(flavor, Extent::new(size, unit)?)?;
    address.set(memory.base)?;
    create(memory, hints, comm, win)
}

pub fn win_attach(win: Handle<Win>, base: Buffer, size: i64) -> Result<()> {
    win.get()?.memory.attach(address_of(base), size)
}

pub fn win_detach(win: Handle<Win>, base: Buffer) -> Result<()> {
    win.get()?.memory.detach(address_of(base))
}

/// Others may use this rank's window until they have come here too.
pub fn win_free(slot: Slot<Win>) -> Result<()> {
    let win = slot.handle()?.get()?;
    active::check_may_fence(&win)?;
    active::fence(&win)?;
    attribute::delete_all(slot.handle()?)?;
    service::close(&win);
    slot.free()
}
