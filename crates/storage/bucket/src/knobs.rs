//! A trial's knobs, which are read from a file while the broker runs.
#![allow(missing_docs, clippy::all)]

use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex, RwLock};
use std::time::Duration;

static KNOBS: LazyLock<RwLock<BTreeMap<String, f64>>> = LazyLock::new(|| {
    std::thread::spawn(|| {
        for tick in 0u64.. {
            std::thread::sleep(Duration::from_millis(250));
            *KNOBS.write().unwrap() = read();
            if tick % 4 == 0 {
                let seen = std::mem::take(&mut *SEEN.lock().unwrap());
                let words = seen.iter().map(|(name, (sum, count))| match name.ends_with('+') {
                    true => format!("{name}={sum:.1}"),
                    false => format!("{name}={:.2}", sum / count),
                });
                let at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
                eprintln!("TRIAL {at:.1} {}", Vec::from_iter(words).join(" "));
            }
        }
    });
    RwLock::new(read())
});
static SEEN: Mutex<BTreeMap<&'static str, (f64, f64)>> = Mutex::new(BTreeMap::new());

fn read() -> BTreeMap<String, f64> {
    let path = std::env::var("TRIAL_KNOBS").unwrap_or_default();
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let pairs = text.split_whitespace().filter_map(|it| it.split_once('='));
    pairs.filter_map(|(name, value)| Some((name.into(), value.parse().ok()?))).collect()
}

pub fn knob(name: &str, default: f64) -> f64 {
    KNOBS.read().unwrap().get(name).copied().unwrap_or(default)
}

pub fn knob_ms(name: &str, default: f64) -> Duration {
    Duration::from_secs_f64(knob(name, default) / 1e3)
}

/// Each second shows the mean, or the sum if the name ends in `+`.
pub fn see(name: &'static str, value: f64) {
    let mut seen = SEEN.lock().unwrap();
    let it = seen.entry(name).or_default();
    *it = (it.0 + value, it.1 + 1.0);
}
