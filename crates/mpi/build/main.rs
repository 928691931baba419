//! Turns the tables in `../table` into the library's entry points, headers, modules and support list.
//!
//! Everything is written to `OUT_DIR`. The copies in `include/` and `docs/` are committed, and
//! `tests/generated.rs` keeps them up to date.

mod c_header;
mod constants;
mod exports;
mod fortran_modules;
mod fortran_symbols;
mod kinds;
mod support;
mod table;
mod twins;

use std::path::PathBuf;

/// Appends a formatted line to a `String`.
#[macro_export]
macro_rules! emit {
    ($text:expr, $($format:tt)*) => {{
        $text.push_str(&format!($($format)*));
        $text.push('\n');
    }};
}

fn main() {
    println!("cargo::rerun-if-changed=build");
    println!("cargo::rerun-if-changed=table");
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libmpi.so.12");
    // Other libraries' constructors read clocks and start threads, so ours has to run before them.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,initfirst");

    let sections = table::parse(include_str!("../table/calls.txt"));
    let calls: Vec<_> =
        sections.iter().flat_map(|section| &section.calls).filter(|call| call.is_declared).collect();
    let constants = constants::parse(include_str!("../table/constants.txt"));

    let directory = PathBuf::from(std::env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    for (name, text) in [
        ("constants.rs", constants::rust(&constants)),
        ("exports.rs", exports::rust(&sections) + &fortran_symbols::rust(&constants)),
        ("other_abis.rs", twins::rows(include_str!("../table/other_abis.txt"), &constants)),
        ("mpi.h", c_header::mpi_h(&calls, &constants)),
        ("mpif.h", fortran_modules::mpif_h(&constants)),
        ("mpi.F90", fortran_modules::mpi(&calls)),
        ("mpi_f08.F90", fortran_modules::mpi_f08(&calls, &constants)),
        ("mpi-support.md", support::markdown(&sections)),
    ] {
        std::fs::write(directory.join(name), text).expect("OUT_DIR is writable");
    }
}
