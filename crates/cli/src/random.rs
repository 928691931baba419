//! Numbers that tell one job, leg or order from every other.

use crate::words::{Result, refusal};

pub fn new_id() -> Result<u64> {
    getrandom::u64().map_err(|cause| refusal!("the system gives no random numbers: {cause}."))
}
