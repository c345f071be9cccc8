//! A trial: every broker takes the variants of `$TRIAL` in turn, half a second each, and notes its acknowledgements' times.

use std::io::Write;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

pub static VARIANT: AtomicUsize = AtomicUsize::new(0);
static ACKS: [AtomicU32; 1000] = [const { AtomicU32::new(0) }; 1000];

/// `$TRIAL` is like "-;PACE=1;PACE=1,NAP=0.3".
pub fn values(name: &str) -> Vec<Option<f64>> {
    let value = |it: &str| it.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    std::env::var("TRIAL").unwrap_or_default().split(';').map(value).collect()
}

#[macro_export]
macro_rules! knob {
    ($name:ident) => {{
        static IT: std::sync::LazyLock<Vec<Option<f64>>> = std::sync::LazyLock::new(|| $crate::trial::values(stringify!($name)));
        IT[$crate::trial::VARIANT.load(std::sync::atomic::Ordering::Relaxed)]
    }};
}

static STATS: [[AtomicUsize; 2]; 6] = [const { [const { AtomicUsize::new(0) }; 2] }; 6];
pub fn stat(which: usize, value: f64) {
    STATS[which][0].fetch_add((value * 1e3) as usize, Relaxed);
    STATS[which][1].fetch_add(1, Relaxed);
}

pub fn note(took: Duration) {
    ACKS[(took.as_micros() as usize / 50).min(999)].fetch_add(1, Relaxed);
}

pub fn start() {
    let Ok(folder) = std::env::var("TRIAL_IN") else { return };
    let mut file = std::fs::File::create(format!("{folder}/{}", std::process::id())).unwrap();
    let ran = || -> u64 {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        tasks.filter_map(|it| std::fs::read_to_string(it.path().join("schedstat")).ok()?.split(' ').next()?.parse::<u64>().ok()).sum()
    };
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let sleep_until = move |at: u64| std::thread::sleep(Duration::from_millis(at.saturating_sub(now())));
    let spell: u64 = std::env::var("SPELL").map_or(500, |it| it.parse().unwrap());
    let count = values("").len() as u64;
    std::thread::spawn(move || loop {
        let window = (now() + 50) / spell;
        // Each round has another order.
        let variant = (window + window / count) % count;
        VARIANT.store(variant as usize, Relaxed);
        sleep_until(window * spell + if spell > 500 { 450 } else { 100 });
        let (before, began) = (ran(), now());
        ACKS.iter().for_each(|it| it.store(0, Relaxed));
        STATS.iter().flatten().for_each(|it| it.store(0, Relaxed));
        sleep_until(window * spell + spell);
        let stats = Vec::from_iter(STATS.iter().flatten().map(|it| it.load(Relaxed)));
        let acks = Vec::from_iter(ACKS.iter().map(|it| it.load(Relaxed)));
        let cores = ran().saturating_sub(before) as f64 / 1e6 / (now() - began).max(1) as f64;
        file.write_all(format!("[{window},{variant},{cores},{acks:?},{stats:?}]\n").as_bytes()).unwrap();
    });
}
