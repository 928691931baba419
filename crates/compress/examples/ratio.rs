//! How well files compress, and what that costs one core. Give it checkpoints that are not compressed yet.
//!
//!     cargo run --release -p regrow-compress --example ratio -- FILE...

use regrow_compress::Codec;
use std::io;
use std::time::{Duration, Instant};

fn main() -> io::Result<()> {
    let (mut writer, mut reader) = (Codec::default(), Codec::default());
    for path in std::env::args().skip(1) {
        let bytes = std::fs::read(&path)?;
        let is_worthwhile = writer.is_worthwhile(bytes.len() as u64, |page, at| {
            page.copy_from_slice(&bytes[at as usize..][..page.len()]);
            io::Result::Ok(())
        })?;
        let (mut total, mut compressing, mut expanding) = (0, Duration::ZERO, Duration::ZERO);
        // The vault has just read each block too, and so has it in the cache.
        for block in bytes.chunks(128 << 10).map(<[u8]>::to_vec) {
            let start = Instant::now();
            let stored = writer.compress(&block).unwrap_or(&block);
            let middle = Instant::now();
            let expanded = reader.expand(stored, block.len());
            (compressing, expanding) = (compressing + (middle - start), expanding + middle.elapsed());
            assert!(expanded == Ok(&block));
            total += stored.len();
        }
        let per_gib = |time: Duration| time.as_secs_f64() * f64::from(1 << 30) / bytes.len() as f64;
        println!(
            "{path}: {} MiB, worthwhile {is_worthwhile}, ratio {:.3}, s/GiB: compress {:.2}, expand {:.2}",
            bytes.len() >> 20,
            total as f64 / bytes.len() as f64,
            per_gib(compressing),
            per_gib(expanding)
        );
    }
    Ok(())
}
