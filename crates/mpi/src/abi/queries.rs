//! MPI 5.0's questions about the ABI. The program may have MPICH's, Open MPI's or the standard's own.

use super::{Buffer, Language, Out, Slot, foreign};
use crate::constants::{ERR_ABI, ERR_ARG};
use crate::error::{Result, bail, ensure};
use crate::handle::Handle;
use crate::info::Info;

/// The version of a library that lacks the standard's ABI.
const NO_VERSION: i32 = -1;
const LOGICAL_SIZES: [i32; 5] = [1, 2, 4, 8, 16];

pub fn abi_get_version(major: Out, minor: Out) -> Result<()> {
    let is_standard = foreign::of(Language::C).is_some_and(|it| it.abi == foreign::Abi::Standard);
    major.set(if is_standard { 1 } else { NO_VERSION })?;
    minor.set(if is_standard { 0 } else { NO_VERSION })
}

fn sizes(sizes: &[(&str, usize)]) -> Info {
    let info = Info::default();
    sizes.iter().for_each(|(name, size)| info.set(format!("mpi_{name}_size"), size.to_string()));
    info
}

pub fn abi_get_info(out: Slot<Info>) -> Result<()> {
    out.create(sizes(&[("aint", 8), ("count", 8), ("offset", 8)]))
}

pub fn abi_get_fortran_info(out: Slot<Info>) -> Result<()> {
    let info = sizes(&[("logical", 4), ("integer", 4), ("real", 4), ("double_precision", 8)]);
    // The last ones work too, but only MPICH 5's header has their handles. For most programs they are null.
    for (names, answer) in [
        ("integer1 integer2 integer4 integer8 real4 real8 real16", "true"),
        ("complex8 complex16 complex32 double_complex", "true"),
        ("logical1 logical2 logical4 logical8 logical16 integer16 real2 complex4", "false"),
    ] {
        names.split(' ').for_each(|name| info.set(format!("mpi_{name}_supported"), answer.into()));
    }
    out.create(info)
}

pub fn abi_get_fortran_booleans(size: i32, yes: Buffer, no: Buffer, is_set: Out) -> Result<()> {
    ensure!(LOGICAL_SIZES.contains(&size), ERR_ARG, "No LOGICAL has {size} bytes.");
    for (logical, value) in [(yes, 1_u128), (no, 0)] {
        ensure!(!logical.address().is_null(), ERR_ARG, "An argument is a null pointer.");
        // SAFETY: MPI demands room for a LOGICAL of that size, and none is larger than the value.
        unsafe { logical.address().copy_from(value.to_le_bytes().as_ptr(), size as usize) };
    }
    is_set.set(true)
}

pub fn abi_set_fortran_info(_: Handle<Info>) -> Result<()> {
    bail!(ERR_ABI, "Regrow has its own Fortran bindings, so the sizes of Fortran's types are set already.")
}

pub fn abi_set_fortran_booleans(_size: i32, _: Buffer, _: Buffer) -> Result<()> {
    bail!(ERR_ABI, "Regrow has its own Fortran bindings, so Fortran's truth values are set already.")
}
