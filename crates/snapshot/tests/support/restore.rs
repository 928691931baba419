//! `snapshot_restore IMAGE OFFSET` becomes the process in IMAGE, or says why not and exits with 1.

use std::fs::File;
use std::process::ExitCode;

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, image, offset] = &arguments[..] else { panic!("usage: snapshot_restore IMAGE OFFSET") };
    eprintln!(
        "{}",
        regrow_snapshot::restore(
            File::open(image).unwrap(),
            offset.parse().unwrap(),
            &|path| Ok(path.into())
        )
    );
    ExitCode::FAILURE
}
