//! The tags that tell one collective's messages from those of others in progress.
//!
//! All members make their collectives in the same order, so counting gives them the same tags. Blocking ones have the tag 0.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use crate::constants::ERR_OTHER;
use crate::error::{Result, ensure};

#[derive(Default)]
pub struct Tags {
    nonblocking: Cell<i32>,
    persistent: Cell<i32>,
    in_use: RefCell<Vec<Weak<i32>>>,
}

impl Tags {
    /// These are positive. Waiting for a later collective advances the earlier ones, so none is left when its tag comes again.
    pub fn next_nonblocking(&self) -> i32 {
        next(&self.nonblocking)
    }

    /// These are negative, and in use for as long as the result lives. One that comes again meanwhile cannot be skipped,
    /// since each member frees its requests when it likes.
    pub fn next_persistent(&self) -> Result<Rc<i32>> {
        let (tag, mut in_use) = (Rc::new(-next(&self.persistent)), self.in_use.borrow_mut());
        in_use.retain(|used| used.strong_count() > 0);
        ensure!(
            in_use.first().and_then(Weak::upgrade).is_none_or(|oldest| oldest != tag),
            ERR_OTHER,
            "A communicator can have only 2^31 further persistent collectives while one has not been freed."
        );
        in_use.push(Rc::downgrade(&tag));
        Ok(tag)
    }
}

fn next(count: &Cell<i32>) -> i32 {
    count.update(|count| count % i32::MAX + 1);
    count.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_collective_gets_the_tag_of_a_persistent_one_when_the_counts_wrap() {
        let tags = Tags::default();
        let kept = tags.next_persistent().unwrap();
        drop(tags.next_persistent().unwrap());
        tags.nonblocking.set(i32::MAX - 2);
        for _ in 0..5 {
            assert!(![0, *kept].contains(&tags.next_nonblocking()));
        }
        tags.persistent.set(i32::MAX - 1);
        assert_ne!(tags.next_persistent().unwrap(), kept);
        assert!(tags.next_persistent().is_err());
        assert!(tags.next_persistent().is_ok(), "a tag that was freed may come again");
    }
}
