//! Durations, such as `500ms` and `1h 30m`. A field takes `#[serde(with = "duration")]`.

use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::BadInput;

pub fn parse(text: &str) -> Result<Duration, BadInput> {
    // To the library it is a month, and to most people a minute.
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err(BadInput("M could mean minutes or months; write m or months".into()));
    }
    humantime::parse_duration(text.trim()).map_err(|why| BadInput(why.to_string()))
}

pub fn show(duration: Duration) -> String {
    humantime::format_duration(duration).to_string()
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
}
