//! `regrow init`: writes a job's description and key, and starts nothing.

use crate::args::JobOptions;
use crate::contact::address;
use crate::launch::describe::{create, describe, warn_of_layout};
use crate::launch::{checks, input};
use crate::random;
use crate::words::Result;
use std::path::Path;

pub fn init(path: &Path, options: &JobOptions) -> Result<i32> {
    let description = describe(options, &options.programs()?, random::new_id()?, path)?;
    if options.store.is_some() && description.hosts.iter().all(|host| address::is_local(host.address.ip())) {
        checks::new_job(&description)?;
        checks::writable(&description.store)?;
    }
    let input = input::read()?;
    let job = create(path, description, &input)?;
    input.give_up_rest(&job)?;
    warn_of_layout(job.description());
    Ok(0)
}
