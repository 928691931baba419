//! Shared-memory windows over one rank.
//!
//! Memory that ranks shared would carry data past the sender log. So each rank is its own shared-memory
//! domain, a window is plain memory, and there is nobody to synchronize with.

use std::cell::RefCell;
use std::rc::Rc;

use crate::abi::{Out, OutText, Slot};
use crate::attribute::{self, Attributes, HasAttributes, Value};
use crate::comm::Comm;
use crate::constants::*;
use crate::error::handler::{Errhandler, HasErrhandler};
use crate::error::{Result, ensure, natural};
use crate::group::Group;
use crate::handle::{Handle, object};
use crate::info::Info;

pub struct Win {
    len: usize,
    /// From the program's allocator, since the addresses in Regrow's own heap depend on timing.
    base: i64,
    unit: i64,
    group: Rc<Group>,
    name: RefCell<String>,
    hints: Info,
    errhandler: RefCell<Rc<Errhandler>>,
    attributes: Attributes,
}

object!(Win, "window", WIN_NULL, ERR_WIN, |_| None);

impl Drop for Win {
    fn drop(&mut self) {
        // SAFETY: it is null or came from `calloc`, and the program may not use it once the window is freed.
        unsafe { libc::free(std::ptr::with_exposed_provenance_mut(self.base as usize)) };
    }
}

impl HasErrhandler for Win {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R> {
        Ok(visit(&mut handle.get()?.errhandler.borrow_mut()))
    }
}

impl HasAttributes for Win {
    fn attributes(&self) -> &Attributes {
        &self.attributes
    }

    fn predefined_attribute(&self, key: i32) -> Option<Value> {
        Some(match key {
            WIN_BASE => Value::Pointer(self.base),
            WIN_SIZE => Value::integer(self.len as i64),
            WIN_DISP_UNIT => Value::integer(self.unit),
            WIN_CREATE_FLAVOR => Value::integer(WIN_FLAVOR_SHARED.into()),
            WIN_MODEL => Value::integer(WIN_UNIFIED.into()),
            _ => return None,
        })
    }
}

pub fn win_allocate_shared(
    size: i64,
    unit: i64,
    hints: Handle<Info>,
    comm: Handle<Comm>,
    address: Out,
    win: Slot<Win>,
) -> Result<()> {
    let group = comm.get()?.group.clone();
    ensure!(
        group.len() == 1,
        ERR_RMA_SHARED,
        "Ranks cannot share memory under Regrow, as it would bypass the sender log. \
         Use a communicator from MPI_Comm_split_type with MPI_COMM_TYPE_SHARED."
    );
    ensure!(unit > 0, ERR_DISP, "The displacement unit is {unit}, and must be positive.");
    let (len, hints) = (natural(size, ERR_SIZE, "The size")?, Info::hints(hints)?);
    // SAFETY: has no preconditions.
    let base = if len == 0 { 0 } else { unsafe { libc::calloc(len, 1) }.expose_provenance() as i64 };
    ensure!(base != 0 || len == 0, ERR_NO_MEM, "{len} bytes could not be allocated.");
    address.set(base)?;
    win.create(Win {
        len,
        base,
        unit,
        group,
        name: RefCell::default(),
        hints,
        errhandler: Rc::new(Errhandler::Unset).into(),
        attributes: Attributes::default(),
    })
}

pub fn win_shared_query(win: Handle<Win>, rank: i32, size: Out, unit: Out, address: Out) -> Result<()> {
    win_flush(rank, win)?;
    let win = win.get()?;
    size.set(win.len)?;
    unit.set(win.unit)?;
    address.set(win.base)
}

pub fn win_free(win: Slot<Win>) -> Result<()> {
    attribute::delete_all(win.handle()?)?;
    win.free()
}

pub fn win_get_group(win: Handle<Win>, group: Slot<Group>) -> Result<()> {
    group.set(Handle::insert(win.get()?.group.clone()))
}

pub fn win_get_info(win: Handle<Win>, hints: Slot<Info>) -> Result<()> {
    hints.create(win.get()?.hints.clone())
}

pub fn win_set_info(win: Handle<Win>, hints: Handle<Info>) -> Result<()> {
    win.get()?.hints.update(hints)
}

pub fn win_get_name(win: Handle<Win>, name: OutText, len: Out) -> Result<()> {
    name.set_with_len(&win.get()?.name.borrow(), MAX_OBJECT_NAME, len)
}

pub fn win_set_name(win: Handle<Win>, name: String) -> Result<()> {
    win.get()?.name.replace(name);
    Ok(())
}

pub fn synchronize(win: Handle<Win>) -> Result<()> {
    win.get().map(drop)
}

pub fn win_flush(rank: i32, win: Handle<Win>) -> Result<()> {
    ensure!(rank == 0 || rank == PROC_NULL, ERR_RANK, "The rank is {rank}, and the window has only rank 0.");
    synchronize(win)
}

pub fn win_fence(_assertions: i32, win: Handle<Win>) -> Result<()> {
    synchronize(win)
}

pub fn win_lock(lock: i32, rank: i32, _assertions: i32, win: Handle<Win>) -> Result<()> {
    ensure!(matches!(lock, LOCK_SHARED | LOCK_EXCLUSIVE), ERR_LOCKTYPE, "{lock} is not a type of lock.");
    win_flush(rank, win)
}

pub fn win_unlock(rank: i32, win: Handle<Win>) -> Result<()> {
    win_flush(rank, win)
}

pub fn win_lock_all(_assertions: i32, win: Handle<Win>) -> Result<()> {
    synchronize(win)
}
