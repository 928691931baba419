//! A receive into the program's memory.

use std::rc::Rc;

use regrow_rank::{Pattern, Request};

use crate::constants::ERR_TRUNCATE;
use crate::datatype::Data;
use crate::error::Error;

/// Must be kept until its request has completed, since the payload is written through a pointer until then.
#[must_use]
pub struct Incoming {
    pub request: Request,
    pub capacity: usize,
    /// The data, if it is not contiguous.
    scattered: Option<Rc<Data>>,
}

impl Incoming {
    #[inline]
    pub fn post(pattern: Pattern, data: &Data) -> Self {
        let capacity = data.len();
        let mut scattered = None;
        // SAFETY: the program's buffer is valid until the receive completes, and `scattered` is kept until then.
        let request = unsafe {
            match data.contiguous() {
                Some(start) => regrow_rank::receive(pattern, start, capacity),
                None => regrow_rank::receive_scattered(
                    pattern,
                    Rc::<Data>::as_ptr(scattered.insert(Rc::new(data.clone()))),
                ),
            }
        };
        Self { request, capacity, scattered }
    }

    pub fn is_scattered(&self) -> bool {
        self.scattered.is_some()
    }

    /// The error if a payload of `len` bytes ends inside an element. As in MPICH, contiguous data is not checked.
    #[inline]
    pub fn mismatch(&self, len: u64) -> Option<Error> {
        let data = self.scattered.as_ref().filter(|_| len < self.capacity as u64)?;
        data.datatype().shape.signature.elements_in(len).is_none().then(|| {
            Error::new(
                ERR_TRUNCATE,
                format!("{len} bytes were sent, which end inside an element of the datatype."),
            )
        })
    }
}

#[cold]
pub fn truncated(len: u64, capacity: usize) -> Error {
    Error::new(ERR_TRUNCATE, format!("{len} bytes were sent, and the receive has room for {capacity}."))
}
