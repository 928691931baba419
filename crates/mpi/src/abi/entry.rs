//! What every entry point does around its implementation.

use crate::constants::{ERR_ARG, ERR_OTHER, SUCCESS};
use crate::environment::{self, Phase};
use crate::error::{self, Owner, Result, ensure};

#[inline(always)]
pub fn call<const EXCLUSIVE: bool, const LOCAL: bool>(
    name: &'static &'static str,
    owner: Owner,
    implementation: impl FnOnce() -> Result<()>,
    on_failure: impl FnOnce(),
) -> i32 {
    if environment::phase() != Phase::Running {
        out_of_phase(name);
    }
    anytime::<EXCLUSIVE, LOCAL>(name, owner, implementation, on_failure)
}

#[inline(always)]
pub fn anytime<const EXCLUSIVE: bool, const LOCAL: bool>(
    name: &'static &'static str,
    owner: Owner,
    implementation: impl FnOnce() -> Result<()>,
    on_failure: impl FnOnce(),
) -> i32 {
    regrow_rank::apart_for_call(|| {
        let _lock = if EXCLUSIVE { regrow_rank::threads::enter(LOCAL) } else { None };
        if EXCLUSIVE {
            regrow_rank::name_call(name);
        }
        let outcome = implementation();
        if EXCLUSIVE {
            regrow_rank::end_call();
        }
        match outcome {
            Ok(()) => SUCCESS,
            Err(error) => {
                on_failure();
                error::raise(name, owner, error)
            }
        }
    })
}

#[inline(always)]
pub fn require(parameter: &str, address: *mut u8) -> Result<()> {
    ensure!(!address.is_null(), ERR_ARG, "The argument `{parameter}` is a null pointer.");
    Ok(())
}

#[cold]
fn out_of_phase(name: &str) -> ! {
    let when =
        if environment::phase() == Phase::Unstarted { "before MPI_Init" } else { "after MPI_Finalize" };
    error::end_job(ERR_OTHER, &format!("{name} was called {when}, which MPI does not allow."))
}
