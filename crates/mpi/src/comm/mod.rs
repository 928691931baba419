//! Communicators.

mod context;
pub mod create;
mod hints;
pub mod inspect;
pub mod inter;
mod places;
mod tags;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

pub use context::Context;
use hints::Hints;
use tags::Tags;

use crate::abi::Slot;
use crate::attribute::{Attributes, HasAttributes, Value};
use crate::collective::Hierarchy;
use crate::constants::*;
use crate::environment;
use crate::error::handler::{Errhandler, HasErrhandler};
use crate::error::{Result, codes, ensure};
use crate::group::Group;
use crate::handle::{Handle, object};
use crate::point::buffers::Attached;
use crate::topology::Topology;

pub struct Comm {
    /// For the program's error handler.
    pub handle: Cell<Handle<Comm>>,
    /// Set late only by `MPI_Comm_idup`.
    pub context: Cell<Context>,
    pub group: Rc<Group>,
    /// The other group of an intercommunicator.
    pub remote: Option<Rc<Group>>,
    pub rank: usize,
    pub topology: Option<Rc<Topology>>,
    /// Worked out by the first collective that needs it.
    pub hierarchy: OnceCell<Hierarchy>,
    pub errhandler: RefCell<Rc<Errhandler>>,
    pub tags: Tags,
    pub attached: Attached,
    name: RefCell<String>,
    hints: Hints,
    attributes: Attributes,
}

object!(Comm, "communicator", COMM_NULL, ERR_COMM, Comm::named);

impl Comm {
    fn named(raw: i32) -> Option<Self> {
        if environment::phase() == environment::Phase::Unstarted {
            return None;
        }
        let (name, context, first, len) = match raw {
            COMM_WORLD => ("MPI_COMM_WORLD", Context::WORLD, 0, environment::world_size()),
            COMM_SELF => ("MPI_COMM_SELF", Context::SELF, environment::world_rank(), 1),
            _ => return None,
        };
        let group = Rc::new(Group::Strided { first, stride: 1, len });
        let comm = Self::new(context, group, Rc::new(Errhandler::Unset))?;
        Some(Self { handle: Cell::new(Handle::new(raw)), name: RefCell::new(name.into()), ..comm })
    }

    fn new(context: Context, group: Rc<Group>, errhandler: Rc<Errhandler>) -> Option<Self> {
        Some(Self {
            handle: Cell::new(Handle::NULL),
            context: Cell::new(context),
            rank: group.rank_of(environment::world_rank())?,
            group,
            remote: None,
            topology: None,
            hierarchy: OnceCell::new(),
            errhandler: RefCell::new(errhandler),
            tags: Tags::default(),
            attached: Attached::default(),
            name: RefCell::default(),
            hints: Hints::default(),
            attributes: Attributes::default(),
        })
    }

    /// A communicator over `group` that inherits the error handler, or `None` if this rank is not a member.
    pub fn child(&self, context: Context, group: Rc<Group>) -> Option<Self> {
        Self::new(context, group, self.errhandler.borrow().clone())
    }

    /// Like a child, but made from a group alone.
    fn orphan(group: Handle<Group>, errhandler: Handle<Errhandler>) -> Result<Option<Self>> {
        let errhandler =
            if errhandler.is_null() { Errhandler::named(ERRORS_ARE_FATAL) } else { errhandler.get()? };
        Ok(Self::new(Context::ORPHANS, group.get()?, errhandler))
    }

    pub fn with_topology(self, topology: Topology) -> Self {
        Self { topology: Some(Rc::new(topology)), ..self }
    }

    /// Gives the program a new communicator, or `MPI_COMM_NULL`.
    pub fn give(comm: Option<impl Into<Rc<Self>>>, out: Slot<Self>) -> Result<()> {
        let Some(comm) = comm.map(Into::into) else { return out.set(Handle::NULL) };
        comm.handle.set(Handle::insert(comm.clone()));
        places::set(comm.handle.get(), Some(&comm));
        out.set(comm.handle.get())
    }

    /// The communicator, for a call that does not take an intercommunicator.
    pub fn intra(handle: Handle<Self>) -> Result<Rc<Self>> {
        let comm = handle.get()?;
        ensure!(comm.remote.is_none(), ERR_COMM, "This call does not take an intercommunicator.");
        Ok(comm)
    }

    /// The group that sources and destinations are ranks of.
    #[inline]
    pub fn peers(&self) -> &Rc<Group> {
        self.remote.as_ref().unwrap_or(&self.group)
    }
}

impl HasErrhandler for Comm {
    fn with_errhandler<R>(handle: Handle<Self>, visit: impl FnOnce(&mut Rc<Errhandler>) -> R) -> Result<R> {
        Ok(visit(&mut handle.get()?.errhandler.borrow_mut()))
    }
}

impl HasAttributes for Comm {
    fn attributes(&self) -> &Attributes {
        &self.attributes
    }

    fn predefined_attribute(&self, key: i32) -> Option<Value> {
        let value = match key {
            TAG_UB => i32::MAX,
            HOST => PROC_NULL,
            IO => ANY_SOURCE,
            WTIME_IS_GLOBAL => 0,
            APPNUM => regrow_rank::appnum() as i32,
            UNIVERSE_SIZE => environment::world_size() as i32,
            LASTUSEDCODE => codes::last_used(),
            _ => return None,
        };
        Some(Value::integer(value.into()))
    }
}
