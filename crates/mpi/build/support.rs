//! Writes `docs/mpi-support.md`.

use crate::emit;
use crate::kinds::Width;
use crate::table::{Home, Section};

pub fn markdown(sections: &[Section]) -> String {
    let (mut supported, mut unsupported) = (String::new(), String::new());
    for Section { title, home, calls } in sections {
        let classic = calls.iter().filter(|call| call.width == Width::Classic);
        let names = classic.map(|call| format!("`{}`", call.name)).collect::<Vec<_>>().join(" ");
        match home {
            Home::Module(_) => emit!(supported, "| {title} | {names} |"),
            Home::Unsupported { why } => emit!(unsupported, "| {title} | {why} | {names} |"),
        }
    }
    include_str!("templates/mpi-support.md")
        .replace("@SUPPORTED@\n", &supported)
        .replace("@UNSUPPORTED@\n", &unsupported)
}
