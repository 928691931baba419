//! A receive into the program's memory.

use regrow_rank::{Pattern, Request, Status};

use crate::constants::ERR_TRUNCATE;
use crate::datatype::Data;
use crate::error::Error;
use crate::scratch::Scratch;

/// Must be finished, since the payload is written through a pointer until then.
#[must_use]
pub struct Incoming {
    pub request: Request,
    pub capacity: usize,
    /// Where the payload waits to be unpacked, if the data is not contiguous.
    staged: Option<Box<(Scratch, Data)>>,
}

impl Incoming {
    #[inline]
    pub fn post(pattern: Pattern, data: &Data) -> Self {
        let capacity = data.len();
        let mut staged = None;
        let start = data.contiguous().unwrap_or_else(|| {
            staged.insert(Box::new((Scratch::zeroed(capacity), data.clone()))).0.as_mut_ptr()
        });
        // SAFETY: the program's buffer is valid until the receive completes, and `staged` lives until `finish`.
        let request = unsafe { regrow_rank::receive(pattern, start, capacity) };
        Self { request, capacity, staged }
    }

    pub fn is_staged(&self) -> bool {
        self.staged.is_some()
    }

    /// The error if a payload of `len` bytes ends inside an element. As in MPICH, contiguous data is not checked.
    #[inline]
    pub fn mismatch(&self, len: u64) -> Option<Error> {
        let data = &self.staged.as_ref().filter(|_| len < self.capacity as u64)?.1;
        data.datatype().shape.signature.elements_in(len).is_none().then(|| {
            Error::new(
                ERR_TRUNCATE,
                format!("{len} bytes were sent, which end inside an element of the datatype."),
            )
        })
    }

    /// Takes what waiting for the request returned.
    #[inline]
    pub fn finish(self, matched: Status) {
        if let Some(staged) = self.staged.filter(|_| !matched.cancelled) {
            staged.1.unpack(&staged.0[..self.capacity.min(matched.len as usize)]);
        }
    }
}

#[cold]
pub fn truncated(len: u64, capacity: usize) -> Error {
    Error::new(ERR_TRUNCATE, format!("{len} bytes were sent, and the receive has room for {capacity}."))
}
