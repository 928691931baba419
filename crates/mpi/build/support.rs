//! Writes `docs/mpi-support.md`.

use crate::emit;
use crate::kinds::Width;
use crate::table::{Call, Home, Section};

pub fn markdown(sections: &[Section]) -> String {
    let (mut supported, mut unsupported) = (String::new(), String::new());
    for Section { title, home, calls } in sections {
        let classic = calls.iter().filter(|call| call.width == Width::Classic);
        let name =
            |call: &Call| format!("`{}{}`", if call.prefix == "MPI" { "" } else { "MPIX_" }, call.name);
        let names = classic.map(name).collect::<Vec<_>>().join(" ");
        match home {
            Home::Module(_) => emit!(supported, "| {title} | {names} |"),
            Home::Unsupported { why } => emit!(unsupported, "| {title} | {why} | {names} |"),
        }
    }
    include_str!("templates/mpi-support.md")
        .replace("@SUPPORTED@\n", &supported)
        .replace("@UNSUPPORTED@\n", &unsupported)
}
