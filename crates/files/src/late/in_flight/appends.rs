//! An append that lands late does so wherever the file ends by then. It shows as one more copy of its bytes than the rank has
//! appended, and always does harm.

use super::{Fate, Watch};
use crate::location::THOROUGH;
use crate::reopening::with_own;
use crate::session::Session;
use regrow_sys::doubt;
use regrow_undo::fence::{Sign, copies_in, doubt_about_future, doubt_about_past};
use regrow_undo::identity::refresh;
use rustix::fs::OFlags;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

/// How much of an append is looked for.
pub const MOST_SOUGHT: usize = 4096;

/// What the rank has appended, from where the file ended as the call was announced.
pub struct Tally {
    start: u64,
    sought: Vec<u8>,
    end: u64,
    /// Nobody else has appended in between.
    is_unbroken: bool,
    copies: u64,
    /// The file has been cut short or written over, which may have hidden the call.
    is_spoilt: bool,
}

impl Tally {
    pub fn new(start: u64, sought: &[u8]) -> Tally {
        Tally { start, sought: sought.into(), end: start, is_unbroken: true, copies: 0, is_spoilt: false }
    }

    /// Replay may begin before the call, or after what has been counted.
    pub fn follow_append(&mut self, start: u64, bytes: &[u8]) {
        if start >= self.end {
            self.is_unbroken &= start == self.end;
            self.copies += memchr::memmem::find_iter(bytes, &self.sought).count() as u64;
            self.end = start + bytes.len() as u64;
        }
    }

    pub fn is_spoilt(&self) -> bool {
        self.is_spoilt
    }

    pub fn follow_other_change(&mut self) {
        self.is_spoilt |= self.end > self.start;
    }

    /// How the call would show in `file`, if it is proved that it does not now.
    fn sign_in(&self, file: &OwnedFd) -> Option<Sign> {
        // The length vouches for the count, so it is read last. The call may land in between.
        let look = |file: &OwnedFd| {
            refresh(file)?;
            Ok((copies_in(file.as_fd(), self.start, &self.sought)?, refresh(file)?))
        };
        let (copies, len) = with_own(file.as_raw_fd(), OFlags::RDONLY, look).ok()?;
        let is_unharmed = self.is_unbroken && len == self.end || copies == self.copies;
        (is_unharmed && !self.is_spoilt).then(|| Sign::OtherCount(self.start, self.sought.clone(), copies))
    }
}

impl Session<'_> {
    /// Says whether the call may yet land. The look reads all that has been appended since, so it is made only once.
    pub(super) fn review_append(&mut self, watch: &mut Watch, fate: Fate, is_ending: bool) -> bool {
        if fate == Fate::Unheard && !is_ending {
            return true;
        }
        let Some(file) = watch.follow(THOROUGH) else { return self.review_missing(watch, fate, is_ending) };
        let tally = watch.appended.as_mut().expect("it is an append's");
        watch.has_company.then(|| tally.follow_other_change());
        match tally.sign_in(&file) {
            None if tally.is_spoilt && fate == Fate::Gone => {}
            None if fate == Fate::Landed => self.halt_for_late_call(&watch.path()),
            None => doubt::note(&doubt_about_past(&watch.story())),
            Some(_) if fate != Fate::Unheard => {}
            Some(sign) if self.can_fence(watch) => self.leave_note(watch, vec![sign]),
            Some(_) => doubt::note(&doubt_about_future(&watch.story())),
        }
        fate == Fate::Unheard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_unharmed(contents: &str, own: &[(u64, &str)]) -> bool {
        let (file, mut tally) = (OwnedFd::from(tempfile::tempfile().unwrap()), Tally::new(2, b"b\n"));
        rustix::io::write(&file, contents.as_bytes()).unwrap();
        own.iter().for_each(|(start, bytes)| tally.follow_append(*start, bytes.as_bytes()));
        tally.sign_in(&file).is_some()
    }

    #[test]
    fn a_late_append_shows_among_the_ranks_own_lines_and_those_of_others() {
        assert!(is_unharmed("b\nb\nb\n", &[(0, "b\n"), (2, "b\n"), (4, "b\n"), (2, "b\n")]));
        assert!(!is_unharmed("a\nb\nb\n", &[(2, "b\n")]));
        assert!(is_unharmed("a\nb\nx\nab\nx\n", &[(2, "b\n"), (6, "ab\n")]));
        assert!(!is_unharmed("a\nb\nb\nc\n", &[(2, "b\n"), (6, "c\n")]));
    }
}
