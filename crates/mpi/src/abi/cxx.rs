//! The hooks by which MPICH's C++ bindings (`libmpichcxx`) have callbacks called through their own code.
//!
//! Any C++ program built with MPICH's `mpicxx` may load that library, which needs these symbols.

use crate::attribute::{CopyProxy, DeleteProxy, Keyval};
use crate::error::handler::{Errhandler, ErrhandlerProxy};
use crate::handle::Handle;
use crate::op::{Op, OpProxy};

#[unsafe(no_mangle)]
extern "C" fn MPII_Op_set_cxx(op: i32, proxy: OpProxy) {
    if let Ok(op) = Handle::<Op>::new(op).get() {
        op.call_through(proxy);
    }
}

#[unsafe(no_mangle)]
extern "C" fn MPII_Errhandler_set_cxx(errhandler: i32, proxy: ErrhandlerProxy) {
    if let Ok(errhandler) = Handle::<Errhandler>::new(errhandler).get() {
        errhandler.call_through(proxy);
    }
}

#[unsafe(no_mangle)]
extern "C" fn MPII_Keyval_set_proxy(keyval: i32, copy: CopyProxy, delete: DeleteProxy) {
    if let Ok(keyval) = Handle::<Keyval>::new(keyval).get() {
        keyval.call_through(copy, delete);
    }
}
