//! Keeps the log at the size that `space` wants, and says what fits in it.

use weir_log::Space;

use super::Log;
use crate::LogError;
use crate::format::live_range::LiveRange;
use crate::space::{LiveBytes, WORKING_SEGMENTS};

impl Log {
    /// Whoever writes must keep within this. It changes with every `write` and `tidy`.
    pub fn space(&self) -> Space {
        self.writer.segments().space(self.live(), self.writer.segments_kept)
    }

    /// Call a few times a second, to follow what others take and free, and then `tidy`.
    pub fn look_at_disk(&mut self) -> Result<(), LogError> {
        // Whoever still lacks room asks again.
        self.asked -= self.asked.div_ceil(8);
        self.unless_failed(|log| log.writer.look_at_disk())?;
        self.full_disk.count_a_look(&self.writer.segments());
        Ok(())
    }

    /// Makes one segment if the log should own more, and says whether it did.
    pub(super) fn resize(&mut self) -> Result<bool, LogError> {
        let (segments, live) = (self.writer.segments(), self.live());
        let asked = self.asked.max(self.kept_room.saturating_sub(live.entries));
        let wanted = segments.wanted(live, asked);
        self.writer.segments_kept = segments.kept(wanted).max(self.full_disk.floor(&segments));
        // What is given back on a short disk may not come again, and `kept` sees to that case.
        let is_short = segments.attainable() < segments.limit;
        self.overwriting.needed = if is_short { usize::MAX } else { wanted };
        let in_use = segments.owned - self.writer.volume.segment_map().empty().len();
        self.writer.has_spread = in_use > 3 * wanted;
        Ok(segments.owned < wanted && self.writer.grow()?)
    }

    /// Before anyone else can take the space.
    pub(super) fn claim_first_segments(&mut self) -> Result<(), LogError> {
        while self.resize()? {}
        if self.writer.segments().owned <= WORKING_SEGMENTS {
            return Err(self.writer.out_of_space());
        }
        self.writer.waits_for_space = true;
        Ok(())
    }

    fn live(&self) -> LiveBytes {
        let replicas = self.writer.replicas().values();
        let written = replicas.clone().filter_map(|metadata| metadata.checkpoint.as_ref());
        let checkpoints = written
            .chain(self.checkpoints.iter().map(|next| &next.live_range))
            .map(LiveRange::bytes);
        let checkpoints = checkpoints.chain(self.parts.values().map(|parts| parts.len));
        LiveBytes {
            entries: replicas
                .flat_map(|metadata| &metadata.live_ranges)
                .map(LiveRange::bytes)
                .sum(),
            checkpoints: checkpoints.clone().sum(),
            largest_checkpoint: checkpoints.max().unwrap_or(0),
        }
    }
}
