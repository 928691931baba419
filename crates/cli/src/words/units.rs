//! Times and numbers as a person would write them. Times of day are in this machine's zone, like a batch log's others.

use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, Zoned};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

pub fn local(unix_ms: u64) -> Zoned {
    let time = i64::try_from(unix_ms).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
    time.unwrap_or(Timestamp::MAX).to_zoned(TimeZone::system())
}

/// "2027-01-04 14:03:22".
pub fn date_and_time(unix_ms: u64) -> String {
    local(unix_ms).strftime("%F %T").to_string()
}

/// "2027-01-04 14:03:22.518".
pub fn date_and_exact_time(unix_ms: u64) -> String {
    local(unix_ms).strftime("%F %T%.3f").to_string()
}

/// "40 ms", "4.2 s", "12 min 3 s", "5 h 20 min" or "21 d 4 h".
pub fn duration(ms: u64) -> String {
    let (seconds, minutes, hours) = (ms / 1000, ms / 60_000, ms / 3_600_000);
    let both = |large, unit: &str, small, small_unit: &str| match small {
        0 => format!("{large} {unit}"),
        _ => format!("{large} {unit} {small} {small_unit}"),
    };
    match seconds {
        0 if (1..100).contains(&ms) => format!("{ms} ms"),
        ..60 => format!("{:.1} s", ms as f64 / 1000.0),
        60..3600 => both(minutes, "min", seconds % 60, "s"),
        3600..172_800 => both(hours, "h", minutes % 60, "min"),
        _ => both(hours / 24, "d", hours % 24, "h"),
    }
}

/// "500ms" or "1h 30m": as an option would give it.
pub fn as_option(time: Duration) -> String {
    format!("{:#}", SignedDuration::try_from(time).unwrap_or(SignedDuration::MAX))
}

/// "940", "40.2k" or "164M".
pub fn quantity(number: f64) -> String {
    let prefixes = [(1e9, "G"), (1e6, "M"), (1e3, "k")];
    match prefixes.into_iter().find(|(size, _)| number >= size * 0.9995) {
        Some((size, prefix)) if number < 99.95 * size => format!("{:.1}{prefix}", number / size),
        Some((size, prefix)) => format!("{:.0}{prefix}", number / size),
        None => format!("{number:.0}"),
    }
}

/// With as many decimals as it takes for a small share not to look like none.
pub fn percent(share: f64) -> String {
    match 100.0 * share {
        ..=0.0 => "0%".to_owned(),
        ..0.01 => "under 0.01%".to_owned(),
        percent @ ..1.0 => format!("{percent:.2}%"),
        percent @ ..10.0 => format!("{percent:.1}%"),
        percent => format!("{percent:.0}%"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_two_or_three_figures() {
        assert_eq!(
            [40, 4200, 60_000, 723_000, 19_200_000, 1_828_800_000].map(duration),
            ["40 ms", "4.2 s", "1 min", "12 min 3 s", "5 h 20 min", "21 d 4 h"]
        );
        assert_eq!([940.0, 40_240.0, 999_900.0, 163.8e6].map(quantity), ["940", "40.2k", "1.0M", "164M"]);
        assert_eq!(
            [0.0, 1e-6, 0.0004, 0.052, 0.5].map(percent),
            ["0%", "under 0.01%", "0.04%", "5.2%", "50%"]
        );
    }
}
