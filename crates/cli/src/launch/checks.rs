//! What can be found wrong on this machine before any daemon has started.

use crate::contact::address;
use crate::launch::{describe, program};
use crate::words::{Result, refusal};
use regrow_job::Description;
use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Is part of what is said of a machine whose kernel or C library is too old.
pub const UNSUPPORTED: &str = "a job cannot be protected on this computer";

/// Call on a computer that is to run ranks.
pub fn system(description: &Description) -> Result<()> {
    match description.protection.then(regrow_snapshot::missing_feature).flatten() {
        Some(reason) => {
            Err(refusal!("{UNSUPPORTED}, because {reason}. Use a newer system, or --protection off."))
        }
        None => Ok(()),
    }
}

/// The same on one that starts the job.
pub fn system_if_used(description: &Description) -> Result<()> {
    if is_used_here(description) { system(description) } else { Ok(()) }
}

fn is_used_here(description: &Description) -> bool {
    description.hosts.iter().any(|host| address::is_local(host.address.ip()))
}

/// The daemons would find this out too, but only after some of them had started.
pub fn ports(description: &Description) -> Result<()> {
    for host in description.hosts.iter().filter(|host| address::is_local(host.address.ip())) {
        address::check_free(host.address).map_err(|cause| {
            let (name, address) = (&host.name, host.address);
            match cause.kind() {
                ErrorKind::AddrInUse => refusal!(
                    "the port of machine {name}, {address}, is in use, perhaps by another job. End that program, or choose another with `port=`."
                ),
                _ => refusal!("machine {name} cannot listen on {address}: {cause}. Choose another port with `port=`."),
            }
        })?;
    }
    Ok(())
}

/// What rules out a new job as a whole. Nothing is changed.
pub fn new_job(description: &Description) -> Result<()> {
    let (home, store) = (description.home.as_ref(), describe::home_of(&description.store));
    let is_inside = home.zip(store).is_some_and(|(home, store)| store.starts_with(home));
    if is_inside && !description.has_own_store && is_used_here(description) {
        return Err(refusal!(
            "the store {} lies in the job directory, which must be empty. Choose another with --store.",
            description.store.display()
        ));
    }
    Ok(())
}

/// Call on a computer that is to run ranks.
pub fn interpreters(description: &Description) -> Result<()> {
    description.distinct_programs().try_for_each(|it| program::check_interpreter(description, it))
}

/// The same on one that starts the job.
pub fn interpreters_if_used(description: &Description) -> Result<()> {
    if is_used_here(description) { interpreters(description) } else { Ok(()) }
}

pub fn store(description: &Description) -> Result<()> {
    if is_used_here(description) { writable(&description.store) } else { Ok(()) }
}

/// Makes `store` if need be, and checks that this user can write in it.
pub fn writable(store: &Path) -> Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(store);
    regrow_job::claim_store(store)?;
    made.and_then(|()| tempfile::tempfile_in(store)).map(drop).map_err(|cause| {
        refusal!(
            "cannot write to the store {}: {cause}. Checkpoints are kept there; choose another with --store.",
            store.display()
        )
    })
}
