//! What can be found wrong on this machine before any daemon has started.

use crate::contact::address;
use crate::launch::fabric::{self, Verdict};
use crate::words::{Result, refusal, say};
use regrow_job::Description;
use std::fs::DirBuilder;
use std::io::ErrorKind;
use std::net::IpAddr;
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

/// The same on one that starts the job, which also tries the fabric.
pub fn system_if_used(description: &Description) -> Result<()> {
    let Some(address) = address_here(description) else { return Ok(()) };
    system(description)?;
    if let Some(Verdict::FallsBack(text)) = fabric::check(description, address)? {
        say(text);
    }
    Ok(())
}

fn address_here(description: &Description) -> Option<IpAddr> {
    description.hosts.iter().map(|host| host.address.ip()).find(|&ip| address::is_local(ip))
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

pub fn store(description: &Description) -> Result<()> {
    if address_here(description).is_some() { writable(&description.store) } else { Ok(()) }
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
