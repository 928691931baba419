//! The committed headers, module sources and support list are what the tables generate.
//!
//! After changing a table: `REGROW_BLESS=1 cargo test -p regrow-mpi --test generated`.

use std::fs;
use std::path::Path;

#[test]
fn committed_copies_are_up_to_date() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    for copy in
        ["include/mpi.h", "include/mpif.h", "include/mpi.F90", "include/mpi_f08.F90", "docs/mpi-support.md"]
    {
        let generated = Path::new(env!("OUT_DIR")).join(Path::new(copy).file_name().unwrap());
        if std::env::var_os("REGROW_BLESS").is_some() {
            fs::copy(&generated, repository.join(copy)).unwrap();
        }
        assert!(
            fs::read(generated).unwrap() == fs::read(repository.join(copy)).unwrap(),
            "{copy} differs from what the tables generate. Run this test again with REGROW_BLESS=1."
        );
    }
}
