//! Faults of the bucket: errors, slowness and outages.

use std::sync::atomic::Ordering;

use weir_bucket::Faults;

use super::Strike;
use crate::world::{World, healthy};

impl Strike<'_> {
    pub(super) fn refuse_the_archive(self) {
        self.world.bucket.refuses_the_archive.store(true, Ordering::Relaxed);
        self.world.after(self.lasts * 2, |world| world.bucket.heal());
    }

    pub(super) fn spoil_bucket(self, faults: Faults, times_as_long: u32) {
        self.world.note(format_args!("the bucket has {faults:?}"));
        self.world.bucket.store.set_faults(faults);
        let wait = self.lasts * times_as_long;
        self.world.after(wait, |world| world.bucket.heal());
    }
}

pub(super) fn bucket_errors(world: &World) -> Faults {
    let rate = || world.dice.pick(&[0.0, 0.05, 0.3]);
    Faults {
        error_rate: rate(),
        odd_answers: true,
        lost_reply_rate: rate(),
        late_put_rate: rate(),
        late_put_delay: Some(world.dice.millis(100..=8000)),
        corrupt_get_rate: rate(),
        ..healthy()
    }
}

pub(super) fn slow_bucket(world: &World) -> Faults {
    let dice = &world.dice;
    Faults {
        latency_p50: dice.millis(10..=300),
        latency_p99: dice.millis(300..=2000),
        put_bytes_per_s: dice.chance(0.3).then_some(50_000),
        requests_per_s: dice.chance(0.3).then_some(10),
        ..healthy()
    }
}

pub(super) fn dead_bucket(world: &World) -> Faults {
    let denied = world.dice.chance(0.3);
    Faults { down: !denied, denied, ..healthy() }
}
