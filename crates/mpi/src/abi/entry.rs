//! What every entry point does around its implementation.

use crate::constants::{ERR_OTHER, ERR_UNSUPPORTED_OPERATION, SUCCESS, T_ERR_CANNOT_INIT};
use crate::environment::{self, Phase};
use crate::error::{self, Error, Owner, Result};

#[inline(always)]
pub fn call(name: &'static str, owner: Owner, implementation: impl FnOnce() -> Result<()>) -> i32 {
    if environment::phase() != Phase::Running {
        out_of_phase(name);
    }
    anytime(name, owner, implementation)
}

#[inline(always)]
pub fn anytime(name: &'static str, owner: Owner, implementation: impl FnOnce() -> Result<()>) -> i32 {
    regrow_rank::apart(|| match implementation() {
        Ok(()) => SUCCESS,
        Err(error) => error::raise(name, owner, error),
    })
}

#[cold]
pub fn unsupported(name: &'static str, owner: Owner, why: &str) -> i32 {
    match owner {
        // The standard has the tool interface return its own codes and call no handler.
        Owner::Tool => T_ERR_CANNOT_INIT,
        _ => {
            let detail = format!("Regrow does not support this call. {why}");
            error::raise(name, owner, Error::new(ERR_UNSUPPORTED_OPERATION, detail))
        }
    }
}

#[cold]
fn out_of_phase(name: &str) -> ! {
    let when =
        if environment::phase() == Phase::Unstarted { "before MPI_Init" } else { "after MPI_Finalize" };
    error::end_job(ERR_OTHER, &format!("{name} was called {when}, which MPI does not allow."))
}
