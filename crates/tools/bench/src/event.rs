//! A parcel's scan, as the JSON that a carrier would send:
//!
//! ```text
//! {"parcel":"QM4827395610GB","event":"SORTED","hub":"H042","lane":17,"grams":1096,
//!  "at":1798810441123,"lat":51.47021,"lon":-0.45429,"device":"S0731"}
//! ```
//!
//! Invariant: every field but the time is drawn evenly over its whole range, afresh for each record.
//! So events compress by their shape alone, and never because they repeat.

/// The mean length. Events are a few bytes longer or shorter, and rates count each as this.
pub const MEAN_BYTES: usize = 148;

const KINDS: [&str; 6] = ["COLLECTED", "ARRIVED", "SORTED", "LOADED", "DELIVERED", "RETURNED"];
const HUBS: u64 = 300;
const LANES: u64 = 64;
const MOST_GRAMS: u64 = 30_000;
const DEVICES: u64 = 10_000;
/// The box around Britain, in hundred-thousandths of a degree.
const SOUTH: i64 = 4_990_000;
const NORTH: i64 = 6_090_000;
const WEST: i64 = -820_000;
const EAST: i64 = 180_000;
const PAIRS: [[u8; 2]; 100] = {
    let (mut pairs, mut number) = ([[0; 2]; 100], 0);
    while number < 100 {
        pairs[number as usize] = [b'0' + number / 10, b'0' + number % 10];
        number += 1;
    }
    pairs
};

/// Written by hand, on the stack: readers make millions again each second, to check them.
pub struct Event {
    text: [u8; 176],
    length: usize,
}

impl Event {
    #[inline]
    pub fn new(seed: u64, millis: u64) -> Event {
        let mut drawn = 0u64;
        let mut below = |bound: u64| {
            drawn += 1;
            let bits = mix(seed.wrapping_add(drawn.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
            ((u128::from(bits) * u128::from(bound)) >> 64) as u64
        };
        let mut event = Event { text: [0; _], length: 0 };
        event.text(r#"{"parcel":"QM"#).digits(below(10_000_000_000), 10);
        event.text(r#"GB","event":""#).text(KINDS[below(KINDS.len() as u64) as usize]);
        event.text(r#"","hub":"H"#).digits(below(HUBS), 3);
        event.text(r#"","lane":"#).number(1 + below(LANES));
        event.text(r#","grams":"#).number(1 + below(MOST_GRAMS));
        event.text(r#","at":"#).number(millis);
        event.text(r#","lat":"#).degrees(SOUTH + below(NORTH.abs_diff(SOUTH)) as i64);
        event.text(r#","lon":"#).degrees(WEST + below(EAST.abs_diff(WEST)) as i64);
        event.text(r#","device":"S"#).digits(below(DEVICES), 4).text(r#""}"#);
        event
    }

    pub fn bytes(&self) -> &[u8] {
        &self.text[..self.length]
    }

    #[inline(always)]
    fn text(&mut self, text: &str) -> &mut Self {
        self.extend(text.len()).copy_from_slice(text.as_bytes());
        self
    }

    /// The last `count` digits of `number`.
    #[inline(always)]
    fn digits(&mut self, mut number: u64, count: usize) -> &mut Self {
        let (odd, pairs) = self.extend(count).as_rchunks_mut();
        for pair in pairs.iter_mut().rev() {
            *pair = PAIRS[(number % 100) as usize];
            number /= 100;
        }
        if let [digit] = odd {
            *digit = b'0' + (number % 10) as u8;
        }
        self
    }

    #[inline(always)]
    fn number(&mut self, number: u64) -> &mut Self {
        self.digits(number, number.max(1).ilog10() as usize + 1)
    }

    #[inline(always)]
    fn degrees(&mut self, units: i64) -> &mut Self {
        if units < 0 {
            self.text("-");
        }
        self.number(units.unsigned_abs() / 100_000).text(".").digits(units.unsigned_abs(), 5)
    }

    #[inline(always)]
    fn extend(&mut self, bytes: usize) -> &mut [u8] {
        self.length += bytes;
        &mut self.text[self.length - bytes..self.length]
    }
}

/// Scatters the bits of a number by folding a 128-bit product.
pub fn mix(bits: u64) -> u64 {
    let product =
        u128::from(bits ^ 0x243f_6a88_85a3_08d3) * u128::from(bits ^ 0xb7e1_5162_8aed_2a6b);
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn events() -> impl Iterator<Item = Event> {
        (0..20_000).map(|n| Event::new(mix(n), 1_798_810_441_123 + n))
    }

    #[test]
    fn events_are_json_whose_fields_cover_their_ranges() {
        let mut values: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
        for event in events() {
            let fields: serde_json::Map<_, _> = serde_json::from_slice(event.bytes()).unwrap();
            for (name, value) in fields {
                values.entry(name).or_default().insert(value.to_string());
            }
        }
        let distinct = |name: &str| values[name].len();
        assert_eq!(["event", "hub", "lane", "parcel"].map(distinct), [6, 300, 64, 20_000]);
        assert!(["lat", "lon"].map(distinct).iter().all(|&count| count > 19_500));
        assert!(distinct("device") > 8_000 && distinct("grams") > 14_000);
    }

    #[test]
    fn the_mean_length_is_as_rates_count_it() {
        let mean = events().map(|event| event.bytes().len()).sum::<usize>() as f64 / 20_000.0;
        assert!((mean - MEAN_BYTES as f64).abs() < 0.3, "{mean}");
    }

    #[test]
    fn any_time_fits() {
        assert!((0..1000).all(|seed| Event::new(seed, u64::MAX).bytes().ends_with(b"}")));
    }
}
