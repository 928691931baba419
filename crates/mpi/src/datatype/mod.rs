//! Datatypes. A payload is always packed: the bytes of the elements, in order, with no gaps.

pub mod array;
pub mod construct;
mod data;
mod element;
pub mod external;
pub mod inspect;
mod layout;
pub mod pack;
pub mod portable;
pub mod predefined;
mod shape;
mod signature;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

pub use data::Data;
pub use element::Element;
pub use layout::Run;
pub use shape::{Shape, product};

use crate::attribute::{self, Attributes, HasAttributes};
use crate::constants::*;
use crate::error::{Result, ensure};
use crate::handle::{Handle, object};

pub struct Datatype {
    pub shape: Shape,
    recipe: Recipe,
    committed: Cell<bool>,
    name: RefCell<String>,
    attributes: Attributes,
}

/// How a datatype was made, for `MPI_Type_get_contents`.
struct Recipe {
    combiner: i32,
    /// In the order of the constructor's parameters.
    arguments: Vec<Argument>,
    datatypes: Vec<Rc<Datatype>>,
}

#[derive(Clone, Copy)]
enum Argument {
    Int(i64),
    Count(i64),
    Address(i64),
}

object!(Datatype, "datatype", DATATYPE_NULL, ERR_TYPE, predefined::named);

impl HasAttributes for Datatype {
    fn attributes(&self) -> &Attributes {
        &self.attributes
    }
}

impl Datatype {
    fn new(shape: Shape, combiner: i32, arguments: Vec<Argument>, datatypes: Vec<Rc<Self>>) -> Self {
        Self {
            shape,
            recipe: Recipe { combiner, arguments, datatypes },
            committed: Cell::new(false),
            name: RefCell::default(),
            attributes: Attributes::default(),
        }
    }

    /// One that describes another rank's datatype, and gets no handle.
    pub fn unnamed(shape: Shape) -> Self {
        Self::new(shape, COMBINER_NAMED, Vec::new(), Vec::new())
    }

    pub fn is_predefined(&self) -> bool {
        matches!(
            self.recipe.combiner,
            COMBINER_NAMED | COMBINER_F90_INTEGER | COMBINER_F90_REAL | COMBINER_F90_COMPLEX
        )
    }

    /// The datatype of `count` items. MPICH does not look at that of an empty message, so programs leave it null.
    #[inline(always)]
    pub fn of_items(count: usize, handle: Handle<Self>) -> Result<Rc<Self>> {
        Self::committed(handle).or_else(|error| if count == 0 { Handle::new(BYTE).get() } else { Err(error) })
    }

    /// Frees one copy of the handle, and the attributes with the last.
    pub fn release(handle: Handle<Self>) -> Result<()> {
        if !handle.is_predefined() && handle.is_last_copy() {
            attribute::delete_all(handle)?;
        }
        handle.release()
    }

    /// The datatype, if it is ready to describe data.
    #[inline]
    pub fn committed(handle: Handle<Self>) -> Result<Rc<Self>> {
        let datatype = handle.get()?;
        ensure!(
            datatype.committed.get(),
            ERR_TYPE,
            "The datatype is not committed. Call MPI_Type_commit on it."
        );
        Ok(datatype)
    }
}
