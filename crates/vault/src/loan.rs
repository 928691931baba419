//! A checkpoint's source, lent to one deposit. The deposits of one source share a [pass](crate::pass) over it.

use crate::block::Shape;
use crate::pass::{Pass, Seat};
use crate::preparer::Profile;
use crate::tails::{self, LEAST_SHARED, MOST_LISTED};
use crate::{Failure, Source, Tail};
use regrow_protocol::Share;
use std::sync::{Arc, Mutex};

/// It can be taken back at any moment, whatever its transfer is stuck in.
pub struct Loan {
    source: Mutex<Option<Arc<dyn Source>>>,
    /// Of all but the [`tails`](Self::tails).
    pub shape: Shape,
    pub profile: Arc<Profile>,
    pub seat: Seat,
    /// Empty for a share, and if they are so short or so many that they are sent and stored with the rest.
    pub tails: Vec<Tail>,
    /// The bytes of the tails that are, and of the head.
    pub unshared: u64,
}

impl Loan {
    /// `last` is of the rank's last source, and is replaced unless one of `others` has the same source.
    pub fn of<'a>(
        source: Arc<dyn Source>,
        share: Option<Share>,
        others: impl Iterator<Item = &'a Loan>,
        last: &mut Arc<Profile>,
    ) -> Loan {
        let bytes =
            tails::total(source.tails().iter().map(|tail| &tail.range)).expect("they are in the source");
        let tails_at =
            (bytes >= LEAST_SHARED && source.tails().len() <= MOST_LISTED).then(|| source.len() - bytes);
        let (shape, tails, unshared) = match tails_at {
            Some(length) if share.is_none() => (Shape::whole(length), source.tails().to_vec(), 0),
            _ => (Shape { length: source.len(), share }, Vec::new(), bytes),
        };
        let head_len = source.capture().map_or(0, |capture| capture.image.start);
        let unshared = (unshared + head_len) / shape.code().0 as u64;

        let is_sibling = |other: &&Loan| other.source().is_ok_and(|it| Arc::ptr_eq(&it, &source));
        let siblings: Vec<&Loan> = others.filter(is_sibling).collect();
        let new = || Arc::new(Profile::new(source.len(), tails_at, source.capture(), last));
        *last = siblings.first().map_or_else(new, |sibling| Arc::clone(&sibling.profile));
        let alike = siblings.iter().find(|sibling| sibling.shape.code() == shape.code());
        let seat = alike.map_or_else(Pass::first_seat, |sibling| sibling.seat.beside());
        Loan { source: Mutex::new(Some(source)), shape, profile: Arc::clone(last), seat, tails, unshared }
    }

    pub fn take_back(&self) -> Option<Arc<dyn Source>> {
        self.seat.give_up();
        self.source.lock().unwrap().take()
    }

    pub fn is_taken_back(&self) -> bool {
        self.source.lock().unwrap().is_none()
    }

    /// It holds the source only meanwhile.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<(), Failure> {
        if !buffer.is_empty() {
            self.source()?.read_at(buffer, offset).map_err(Failure::Read)?;
        }
        // Its owner may have begun to reuse the bytes as soon as it cancelled.
        self.source().map(drop)
    }

    fn source(&self) -> Result<Arc<dyn Source>, Failure> {
        self.source.lock().unwrap().clone().ok_or(Failure::Abandoned)
    }
}
