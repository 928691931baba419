//! How times, sizes and variables are written on the command line.

use std::time::Duration;

const TIMES: &str = "write a time such as 500ms, 30s, 5m or 2h";
const SIZES: &str = "write a size such as 64MiB or 1GiB";

/// Case is ignored, so `30M` is minutes. Months have to be spelled out.
pub fn duration(text: &str) -> Result<Duration, String> {
    // Slurm would take it for minutes, and `sleep` for seconds.
    if text.parse::<u64>().is_ok_and(|number| number > 0) {
        return Err(format!("it needs a unit. Write {text}s for seconds, or {text}m for minutes"));
    }
    let text = text.trim().to_ascii_lowercase();
    // The parser would take `p30m` for 30 months, as ISO 8601 does, and `1,500ms` for 1.5 ms.
    if !text.starts_with(|first: char| first.is_ascii_digit()) || text.contains(',') {
        return Err(TIMES.into());
    }
    let length = text.parse::<jiff::Span>().and_then(|span| span.to_duration(jiff::civil::Date::ZERO));
    match length.and_then(Duration::try_from) {
        Ok(Duration::ZERO) => Err("it must be longer than zero".into()),
        Ok(duration) => Ok(duration.min(regrow_job::LONGEST_TIME)),
        Err(_) => Err(TIMES.into()),
    }
}

/// Under this name, clap does not take it for an option that may be left out.
pub type TimeOrNever = Option<Duration>;

pub fn time_or_never(text: &str) -> Result<TimeOrNever, String> {
    (text != "never").then(|| duration(text)).transpose()
}

pub fn spares(text: &str) -> Result<super::Spares, &'static str> {
    match (text, text.parse()) {
        ("auto", _) => Ok(super::Spares::Auto),
        (_, Ok(count @ ..=1000)) => Ok(super::Spares::Count(count)),
        _ => Err("write a number from 0 to 1000, or `auto`"),
    }
}

pub fn size(text: &str) -> Result<u64, String> {
    let text = text.trim();
    // A bare K, M or G is a power of two, as it is to Slurm and to `ulimit`.
    let binary = text.ends_with(['K', 'M', 'G', 'T', 'k', 'm', 'g', 't']);
    let spelled = if binary { format!("{text}iB") } else { text.to_owned() };
    match (spelled.parse::<bytesize::ByteSize>(), text.parse::<f64>()) {
        // Nobody means so few bytes. Slurm would take it for mebibytes.
        (Ok(size), Ok(number)) if number > 0.0 && size.as_u64() < 1 << 20 => {
            Err(format!("it needs a unit. Write {text}MiB or {text}GiB"))
        }
        (Ok(size), _) if size.as_u64() <= 1 << 50 => Ok(size.as_u64()),
        _ => Err(SIZES.into()),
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
    fn times_are_read_in_either_case_and_a_capital_m_is_minutes() {
        let seconds = [
            ("500ms", 0.5),
            ("0.5s", 0.5),
            ("90S", 90.0),
            ("5m", 300.0),
            ("30M", 1800.0),
            ("30 min", 1800.0),
            ("1H30M", 5400.0),
            ("1.5h", 5400.0),
            ("01:30:00", 5400.0),
            ("2d", 172_800.0),
            ("3weeks", 1_814_400.0),
        ];
        for (text, seconds) in seconds {
            assert_eq!(duration(text), Ok(Duration::from_secs_f64(seconds)), "{text}");
        }
        assert_eq!(duration("100years"), Ok(regrow_job::LONGEST_TIME));
    }

    #[test]
    fn a_time_that_could_mean_two_things_is_refused() {
        for text in ["", "0", "0s", "-1s", "5m ago", "1.5", "1h30", "1:30", "1-00:00:00", "P30M", "1,500ms"] {
            assert!(duration(text).is_err(), "{text}");
        }
        assert!(duration("30").unwrap_err().contains("30s for seconds, or 30m for minutes"));
    }

    #[test]
    fn a_size_needs_a_unit_unless_it_can_only_be_bytes() {
        assert_eq!(
            ["64MiB", "64M", "64m ", "1.5GiB", "2MB", "4096B", "67108864", "0"].map(size),
            [64 << 20, 64 << 20, 64 << 20, 3 << 29, 2_000_000, 4096, 64 << 20, 0].map(Ok)
        );
        for text in ["", "-1", "lots", "1e30", "0.5", "1,5G", "1G512M", "50%"] {
            assert!(size(text).is_err(), "{text}");
        }
        assert!(size("4096").unwrap_err().contains("4096MiB"));
    }
}
