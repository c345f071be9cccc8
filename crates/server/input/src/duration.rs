//! Durations, such as `500ms` and `1h 30m`. A field takes `#[serde(with = "duration")]`.
//!
//! Not jiff's, which refuses what settings files have always been able to say, such as `1.5d` and `100000y`.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::BadInput;

const SECOND: u128 = 1_000_000_000;
const DAY: u128 = 86_400 * SECOND;
/// In nanoseconds. The first name is the one that is shown.
const UNITS: [(u128, &[&str]); 10] = [
    (DAY * 36_525 / 100, &["year", "years", "yr", "yrs", "y"]),
    (DAY * 3_044 / 100, &["month", "months"]),
    (DAY, &["day", "days", "d"]),
    // After days, so that none is left to show.
    (7 * DAY, &["week", "weeks", "wk", "wks", "w"]),
    (3_600 * SECOND, &["h", "hr", "hrs", "hour", "hours"]),
    (60 * SECOND, &["m", "min", "mins", "minute", "minutes"]),
    (SECOND, &["s", "sec", "secs", "second", "seconds"]),
    (1_000_000, &["ms", "msec", "millis"]),
    (1_000, &["us", "µs", "usec"]),
    (1, &["ns", "nsec", "nanos"]),
];

pub fn parse(text: &str) -> Result<Duration, BadInput> {
    let bad = |why: &str| BadInput(why.into());
    let unreadable = || bad("write a number and its unit (ms, s, m, h or d), as in 30s or 1h 30m");
    let too_long = || bad("that time is too long");
    let (mut rest, mut nanos) = (if text.trim() == "0" { "0s" } else { text.trim() }, 0u128);
    loop {
        let (number, after) = rest.split_at(rest.find(char::is_alphabetic).ok_or_else(unreadable)?);
        rest = after.trim_start_matches(char::is_alphabetic);
        let name = &after[..after.len() - rest.len()];
        if name == "M" {
            return Err(bad("M could mean minutes or months; write m or months"));
        }
        let (unit, _) = UNITS.iter().find(|(_, it)| it.contains(&name)).ok_or_else(unreadable)?;
        let number = number.replace(char::is_whitespace, "");
        let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
        let digits: u128 = format!("{whole}{fraction}").parse().map_err(|_| unreadable())?;
        let scale = 10u128.checked_pow(fraction.len() as u32).ok_or_else(unreadable)?;
        let sum = digits.checked_mul(*unit).and_then(|it| nanos.checked_add(it / scale));
        nanos = sum.filter(|&it| it <= Duration::MAX.as_nanos()).ok_or_else(too_long)?;
        if rest.is_empty() {
            return Ok(Duration::from_nanos_u128(nanos));
        }
    }
}

pub fn show(duration: Duration) -> String {
    let mut nanos = duration.as_nanos();
    let parts = UNITS.iter().filter_map(|&(unit, names)| {
        let count = nanos / unit;
        nanos %= unit;
        let is_plural = count > 1 && unit >= DAY;
        (count > 0).then(|| format!("{count}{}", names[usize::from(is_plural)]))
    });
    parts.reduce(|all, part| format!("{all} {part}")).unwrap_or("0s".into())
}

/// For a `Duration` or an `Option<Duration>`.
pub fn deserialize<'a, D: Deserializer<'a>, T: From<Duration>>(from: D) -> Result<T, D::Error> {
    let advice = |_| Error::custom(r#"write a time with its unit, in quotes, such as "30s""#);
    parse(&String::deserialize(from).map_err(advice)?).map(T::from).map_err(Error::custom)
}

/// For a `Duration` or an `Option<Duration>`.
pub fn serialize<S: Serializer>(
    duration: &(impl Into<Option<Duration>> + Copy),
    to: S,
) -> Result<S::Ok, S::Error> {
    (*duration).into().map(show).serialize(to)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_refused_and_minutes_and_months_are_read() {
        for text in ["1M", "1 M", "1h30M", "5M 10s"] {
            assert!(parse(text).unwrap_err().0.contains("minutes or months"), "{text}");
        }
        assert_eq!(parse(" 1h 30m\r\n"), Ok(Duration::from_secs(5400)));
        assert_eq!(parse("1month"), Ok(Duration::from_secs(2_630_016)));
    }

    #[test]
    fn fractions_any_order_and_ages_are_read_and_nonsense_is_refused() {
        for (text, shown) in [
            ("0", "0s"),
            ("1.5d", "1day 12h"),
            ("30m1h", "1h 30m"),
            ("2 weeks", "14days"),
            ("0.0015s", "1ms 500us"),
            ("100000y", "100000years"),
        ] {
            assert_eq!(parse(text).map(show).unwrap(), shown);
        }
        for text in ["", "60", "s", "-1s", "1h 30", "1,5s", "1.2.3s", "1e3s", "999999999999y"] {
            assert!(parse(text).is_err(), "{text}");
        }
    }

    #[test]
    fn whatever_is_shown_is_read_back() {
        let shrinking = std::iter::successors(Some(Duration::MAX), |it| Some(*it / 11 * 10));
        shrinking.take(700).for_each(|it| assert_eq!(parse(&show(it)), Ok(it)));
    }
}
