//! The daemons of a job from `regrow init` start it by themselves. If its directory is put back to before that, nothing
//! in it shows that the program has run. So each first voter also leaves a mark where the program's files are.
//!
//! ```text
//! user.regrow.3.0   an extended attribute of the working directory. Jobs share a few names, so that those do not pile up
//! ```

use crate::JobDir;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

const NAMES: u64 = 4;

/// False if the machine `name` has taken up its vote before. A directory that takes no mark goes without.
pub(crate) fn claim(job: &JobDir, name: &str) -> bool {
    let description = job.description();
    let voters = regrow_control::first_voters(&description.hosts, description.k as usize);
    let vote = voters.iter().position(|voter| voter.name == name);
    // A launcher starts its job only once, and a resume has stamps of its own.
    let Some(vote) = vote.filter(|_| !description.has_launcher && job.leg() == 0) else { return true };
    let Ok(directory) = regrow_nfs::open(&description.programs[0].cwd) else { return true };

    let attribute = format!("user.regrow.{}.{vote}", description.id % NAMES);
    let (mark, mut found) = (job.key_digest().to_le_bytes(), [0; 4]);
    if fgetxattr(&directory, &attribute, &mut found) == Ok(mark.len()) && found == mark {
        return false;
    }
    if fsetxattr(&directory, &attribute, &mark, XattrFlags::empty()).is_ok() {
        let _ = directory.sync_all();
    }
    true
}
