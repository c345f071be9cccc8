//! Times, as an operator writes and reads them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use weir_types::Timestamp;

/// The end of the year 9999.
const LAST_PRINTABLE_MS: i64 = 253_402_300_799_999;

pub fn now() -> Timestamp {
    of(SystemTime::now())
}

/// A day or a time in UTC, or how long ago.
pub fn parse(text: &str) -> Result<Timestamp, String> {
    let ago = humantime::parse_duration(text).ok().and_then(|it| SystemTime::now().checked_sub(it));
    let in_utc = |text: &str| humantime::parse_rfc3339_weak(text).ok();
    let time = ago.or_else(|| in_utc(text)).or_else(|| in_utc(&format!("{text}T00:00:00")));
    time.map(of)
        .ok_or("write a time as 2027-01-31, as 2027-01-31T08:00:00Z, or as 2h ago: 2h".into())
}

pub fn in_utc(time: Timestamp) -> String {
    let since_1970 = Duration::from_millis(time.0.clamp(0, LAST_PRINTABLE_MS) as u64);
    humantime::format_rfc3339_millis(UNIX_EPOCH + since_1970).to_string()
}

fn of(time: SystemTime) -> Timestamp {
    Timestamp(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64)
}
