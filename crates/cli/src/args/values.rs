//! How times, sizes and variables are written on the command line.

use std::time::Duration;

pub fn duration(text: &str) -> Result<Duration, &'static str> {
    match humantime::parse_duration(text) {
        Ok(Duration::ZERO) => Err("it must be longer than zero"),
        Ok(duration) => Ok(duration.min(regrow_job::LONGEST_TIME)),
        Err(_) => Err("write a time such as 500ms, 30s, 5m or 2h"),
    }
}

pub fn size(text: &str) -> Result<u64, &'static str> {
    // A bare K, M or G is a power of two, as it is to Slurm and to `ulimit`.
    let binary = text.ends_with(['K', 'M', 'G', 'T', 'k', 'm', 'g', 't']);
    let text = if binary { format!("{text}iB") } else { text.to_owned() };
    match text.parse::<bytesize::ByteSize>() {
        Ok(size) if size.as_u64() <= 1 << 50 => Ok(size.as_u64()),
        _ => Err("write a size such as 64MiB or 1GiB"),
    }
}

pub fn variable(text: &str) -> Result<(String, String), &'static str> {
    match text.split_once('=') {
        Some((name, value)) if !name.is_empty() => Ok((name.to_owned(), value.to_owned())),
        _ => Err("write NAME=VALUE"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_times_need_sensible_units() {
        assert_eq!(
            ["64MiB", "64M", "1.5GiB", "2MB", "4096"].map(size),
            [64 << 20, 64 << 20, 3 << 29, 2_000_000, 4096].map(Ok)
        );
        assert!(["", "-1", "lots", "1e30"].iter().all(|text| size(text).is_err()));
        assert_eq!(
            ["500ms", "0.5s", "5m"].map(duration),
            [500, 500, 300_000].map(|ms| Ok(Duration::from_millis(ms)))
        );
        assert!(["", "30", "0s", "-1s"].iter().all(|text| duration(text).is_err()));
    }
}
