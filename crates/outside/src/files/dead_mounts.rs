//! Tells an outage from a mount that has been dead all along, such as one in a search path, which programs just pass over.
//!
//! The errors are the same. But a mount on which the rank has never had an answer is waited for only briefly, and once.

use super::paths::{Place, is_within};
use super::{join, parent, path_of, show};
use crate::Session;
use crate::outage::{outage_of, patiently};
use crate::syscall::{Returned, Syscall};
use std::collections::BTreeSet;
use std::time::Duration;

const FIRST_WAIT: Duration = Duration::from_secs(20);
/// With this many, every mount counts as having answered.
const MOST_DIRECTORIES: usize = 4096;

#[derive(Default)]
pub struct Mounts {
    /// The directories in which a look has had an answer, if only that there is no such file.
    answered: BTreeSet<Vec<u8>>,
    dead: BTreeSet<Vec<u8>>,
}

fn whole_path(call: Syscall, place: Place) -> Vec<u8> {
    let path = call.path(place.argument);
    if path.starts_with(b"/") { path.to_vec() } else { join(&path_of(place.directory), path) }
}

/// It goes by the spelling, so a link to a dead mount counts for the mount that holds the link.
fn mount_of(path: &[u8]) -> Option<Vec<u8>> {
    let mounts = crate::script::read(crate::threads::real_pid() as u32, "mounts");
    let points =
        mounts.split(|&byte| byte == b'\n').filter_map(|line| line.split(|&byte| byte == b' ').nth(1));
    points.filter(|&point| is_within(path, &[point])).max_by_key(|point| point.len()).map(<[u8]>::to_vec)
}

impl Session<'_> {
    /// Call in replay too, so that a successor knows as much.
    pub(super) fn note_look(&mut self, call: Syscall, place: Place, result: Returned) {
        let answered = &mut self.outside.files.mounts.answered;
        // The path of a call that has failed otherwise may not be readable.
        if (result >= 0 || result == -Returned::from(libc::ENOENT)) && answered.len() < MOST_DIRECTORIES {
            answered.insert(parent(&whole_path(call, place)).to_vec());
        }
    }

    /// [`Session::look_for_program`] for a call that has a path.
    pub(super) fn look_by_path(
        &mut self,
        call: Syscall,
        place: Place,
        mut look: impl FnMut() -> Returned,
    ) -> Returned {
        let result = look();
        if outage_of(result).is_none() {
            return result;
        }
        let (answered, used) =
            (&self.outside.files.mounts.answered, [libc::AT_FDCWD, place.directory].map(path_of));
        let is_new = |mount: &Vec<u8>| {
            answered.len() < MOST_DIRECTORIES
                && !answered.iter().chain(&used).any(|it| is_within(it, &[mount]))
        };
        let Some(mount) = mount_of(&whole_path(call, place)).filter(is_new) else {
            return self.look_for_program(look);
        };
        if self.outside.files.mounts.dead.contains(&mount) {
            return result;
        }
        let waited_out = patiently(|waited| {
            let result = look();
            outage_of(result).filter(|_| waited < FIRST_WAIT).map_or(Ok(result), Err)
        });
        let result = waited_out.unwrap_or(result);
        if let Some(errno) = outage_of(result) {
            self.warn_once("dead mount", || {
                format!(
                    "has never had an answer from {}, so the program is given the error: {errno}",
                    show(&mount)
                )
            });
            self.outside.files.mounts.dead.insert(mount);
        }
        result
    }
}
