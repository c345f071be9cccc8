//! Whether a shard's rate, its disks or its links call for compressing its entries.
//!
//! To compress a byte costs a leader's thread about as much as all else that it does with it. A quiet
//! shard can spare that. A busy one goes without, until a slow commit shows that its bytes queue somewhere.
//! Compression then hides whether they still would, so the shard tries without it at ever longer intervals.

use std::ops::RangeInclusive;
use std::time::Duration;

use weir_types::Moment;

/// In bytes a second. To compress them takes a twentieth of a core.
const BUSY_FROM: f64 = 16e6;
const RATE_OVER: Duration = Duration::from_millis(500);
const SLOW_COMMIT: Duration = Duration::from_millis(10);
/// For how long a slow commit brings compression back.
const SPELLS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(600);
/// A slow commit that comes so soon after a spell has the same cause, and the next spell is longer.
const RELAPSE_WITHIN: Duration = Duration::from_secs(1);
const LONGER_BY: u32 = 4;

#[derive(Default)]
pub struct CompressionNeed {
    counted_since: Moment,
    bytes: u64,
    busy_until: Moment,
    spell: Duration,
    spell_ends: Moment,
}

impl CompressionNeed {
    /// Of an entry that had so many `bytes` before it was compressed.
    pub fn proposed(&mut self, now: Moment, bytes: u64) {
        let counted_for = now - self.counted_since;
        if counted_for >= RATE_OVER {
            let is_busy = self.bytes as f64 >= BUSY_FROM * counted_for.as_secs_f64();
            self.busy_until = if is_busy { now + 2 * RATE_OVER } else { now };
            (self.counted_since, self.bytes) = (now, 0);
        }
        self.bytes += bytes;
    }

    /// The oldest entry in flight has `waited` so long.
    pub fn is_needed(&mut self, now: Moment, waited: Duration) -> bool {
        if now >= self.busy_until {
            return true;
        }
        if now >= self.spell_ends && waited > SLOW_COMMIT {
            let is_relapse = now - self.spell_ends < RELAPSE_WITHIN;
            let spell = if is_relapse { self.spell * LONGER_BY } else { self.spell / LONGER_BY };
            self.spell = spell.clamp(*SPELLS.start(), *SPELLS.end());
            self.spell_ends = now + self.spell;
        }
        now < self.spell_ends
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten minutes of records that shrink to a third, over a link that stalls for 30 ms each half minute. Rates are
    /// in MB/s. Returns the shares of the entries that were compressed, and that queued for over 2 ms.
    fn run(offered: f64, link: f64) -> (f64, f64) {
        const MILLIS: u64 = 600_000;
        let (mut need, mut queue_ms) = (CompressionNeed::default(), 0.0);
        let (mut compressed, mut queued) = (0, 0);
        for millis in 1..=MILLIS {
            let now = Moment::START + Duration::from_millis(millis);
            let compresses = need.is_needed(now, Duration::from_secs_f64(queue_ms / 1e3));
            need.proposed(now, (offered * 1e3) as u64);
            let stall = if millis.is_multiple_of(30_000) { 30.0 } else { 0.0 };
            let sent = if compresses { offered / 3.0 } else { offered };
            queue_ms = (queue_ms + stall + sent / link - 1.0).max(0.0);
            compressed += u32::from(compresses);
            queued += u32::from(queue_ms > 2.0);
        }
        (f64::from(compressed) / MILLIS as f64, f64::from(queued) / MILLIS as f64)
    }

    #[test]
    fn a_quiet_shard_always_compresses_and_a_busy_one_with_room_hardly_ever() {
        assert_eq!(run(10.0, 1000.0).0, 1.0);
        assert!(run(50.0, 1000.0).0 < 0.01);
    }

    #[test]
    fn a_link_that_carries_only_compressed_entries_keeps_its_p99() {
        for link in [22.0, 30.0, 45.0, 49.0] {
            let (compressed, queued) = run(50.0, link);
            assert!(compressed > 0.98 && queued < 0.01, "{link} MB/s: {compressed}, {queued}");
        }
    }
}
