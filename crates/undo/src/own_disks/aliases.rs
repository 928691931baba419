//! Groups that have come to share a computer may want one name there, as when they name files by the local rank.
//! One of them then keeps its file under an *alias* in the same directory, and its calls are given that.
//!
//! A name that an earlier arrival has ever made here is left to that group, so the two do not race for it again.
//! The program must not see the alias or its absent name in any other way, so both count as another group's.

use super::{Kind, Lists, digest_of};

const MARK: &[u8] = b".regrow-";
/// Those of the group's number.
const DIGITS: usize = 8;

/// The name that the program uses for `path`.
pub fn plain_name(path: &[u8]) -> &[u8] {
    let (plain, suffix) = path.split_at(path.len().saturating_sub(MARK.len() + DIGITS));
    if suffix.strip_prefix(MARK).is_some_and(|it| it.iter().all(u8::is_ascii_hexdigit)) {
        plain
    } else {
        path
    }
}

impl Lists {
    pub(super) fn alias_of(&self, name: &[u8]) -> Vec<u8> {
        [name, MARK, format!("{:0DIGITS$x}", self.viewer.group).as_bytes()].concat()
    }

    /// If the group has a file under that, on any computer.
    pub(super) fn present_alias(&self, name: &[u8]) -> Option<Vec<u8>> {
        Some(self.alias_of(name)).filter(|it| self.own.get(it).is_some_and(|it| it.kind == Kind::File))
    }

    /// Whether another group has a new file of this name here, or is likely to have one again.
    pub(super) fn is_contested(&self, name: &[u8]) -> bool {
        let mut earlier = self.arrivals.iter().take_while(|&&(group, _)| group != self.viewer.group);
        match self.foreign.get(name) {
            Some(it) => it.kind == Kind::File && it.is_new,
            None => earlier.any(|&(group, leg)| {
                leg == self.viewer.leg && self.made_here.contains(&(group, digest_of(name)))
            }),
        }
    }

    /// The path that the group's calls use in the place of `name`.
    pub fn alias(&self, name: &[u8]) -> Option<Vec<u8>> {
        let is_absent = self.own.get(name).is_none_or(|it| it.kind == Kind::Removed);
        self.present_alias(name)
            .or_else(|| (is_absent && self.is_contested(name)).then(|| self.alias_of(name)))
    }
}
