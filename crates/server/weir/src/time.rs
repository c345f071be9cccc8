//! Times, as an operator writes and reads them.

use std::time::{SystemTime, UNIX_EPOCH};

use chrono::{DateTime, SecondsFormat};
use weir_types::Timestamp;

/// The end of the year 9999.
const LAST_PRINTABLE_MS: i64 = 253_402_300_799_999;

pub fn now() -> Timestamp {
    of(SystemTime::now())
}

/// A day, a time, or how long ago. A time that names no zone is in UTC.
pub fn parse(text: &str) -> Result<Timestamp, String> {
    let text = text.trim();
    // The library takes a bare 0 for a duration, but nobody writes that for the present.
    let age =
        weir_input::duration::parse(text).ok().filter(|_| text.ends_with(char::is_alphabetic));
    let ago = age.and_then(|it| SystemTime::now().checked_sub(it));
    let completed = |with| DateTime::parse_from_rfc3339(&format!("{text}{with}")).ok();
    let time = ["", "Z", "T00:00:00Z"].into_iter().find_map(completed);
    // To Kafka, a time just before 1970 means a partition's end.
    let time = ago.map(of).or(time.map(|it| Timestamp(it.timestamp_millis().max(0))));
    time.ok_or(
        "write a time as 2027-01-31, as 2027-01-31T08:00:00Z, or as how long ago: 30m, 2h, 7d"
            .into(),
    )
}

pub fn in_utc(time: Timestamp) -> String {
    let time = DateTime::from_timestamp_millis(time.0.clamp(0, LAST_PRINTABLE_MS));
    time.expect("it is in range").to_rfc3339_opts(SecondsFormat::Millis, true)
}

fn of(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_without_a_unit_is_no_time_and_space_around_a_time_is_ignored() {
        for text in ["0", "0\r", " 0", "5"] {
            assert!(parse(text).is_err(), "{text:?}");
        }
        assert_eq!(parse(" 2027-01-31\r").unwrap(), parse("2027-01-31").unwrap());
    }

    #[test]
    fn a_time_is_read_in_its_zone_or_refused() {
        for text in [
            "2027-01-31",
            "2027-01-31T00:00:00",
            "2027-01-31 00:00:00",
            "2027-01-31T00:00:00.000Z",
            "2027-01-31T02:00:00+02:00",
            "2027-01-31T05:30:00.000+05:30",
            "2027-01-30T16:00:00.000000-08:00",
        ] {
            assert_eq!(parse(text).map(in_utc).unwrap(), "2027-01-31T00:00:00.000Z", "{text}");
        }
        for zone in ["+0200", "+02", " CET", "+02:00[Europe/Athens]", "Z+02:00"] {
            assert!(parse(&format!("2027-01-31T02:00:00.000{zone}")).is_err(), "{zone}");
        }
        assert_eq!(parse("1969-12-31T23:59:59.999Z"), Ok(Timestamp(0)));
    }
}
