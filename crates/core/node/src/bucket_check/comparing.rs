//! A broker's standing is not settled for good: it goes on comparing its bucket with the others'.

use weir_catalog::Catalog;
use weir_machine::interface::bucket_check::CheckJob;
use weir_machine::interface::job::BucketJob;
use weir_machine::output::Output;
use weir_types::{BootId, Moment};

use super::{BucketCheck, RETRY_WRONG_AFTER, Stage};
use crate::peer_table::PeerTable;
use crate::{BucketReport, BucketStanding};

impl BucketCheck {
    /// Whether it may upload, offer a seal or run maintenance (I13).
    pub fn may_write(&self, peer_table: &PeerTable) -> bool {
        self.is(BucketStanding::Confirmed)
            && self.markers_of_the_confirmed(peer_table).all(|found| found == Some(true))
    }

    /// Whether each is in this broker's bucket. An older build withdraws its question, and is left out.
    fn markers_of_the_confirmed(&self, peers: &PeerTable) -> impl Iterator<Item = Option<bool>> {
        let others = peers.brokers.iter().filter(|&(&id, _)| id != self.me);
        let confirmed = others.filter(|(_, it)| it.bucket.standing == BucketStanding::Confirmed);
        confirmed.filter_map(|(_, it)| Some(self.answering.found(it.bucket.question?)))
    }

    /// It has not had the bucket since it started, and others have.
    pub fn has_yet_to_reach_it(&self) -> bool {
        self.is(BucketStanding::Unconfirmed) && self.aside.is_alone()
    }

    /// Others can seal, and it cannot.
    pub fn stands_aside(&self) -> bool {
        self.aside.is_aside() || self.trials.is_aside()
    }

    /// `failed_upload` is the size of a PUT that holds up one of this broker's shards.
    pub fn try_large_puts(
        &mut self,
        now: Moment,
        failed_upload: Option<u64>,
        catalog: &Catalog,
        peer_table: &PeerTable,
        out: &mut Output,
    ) {
        // A trial ends with a deletion, which a cluster that is read-only must not make.
        let may_try = catalog.is_writable() && self.may_write(peer_table) && self.is_in_reach(now);
        let others = peer_table.brokers.iter().filter(|&(&id, _)| id != self.me);
        let others = others.filter_map(|(&id, it)| Some((id, it.bucket.trial?))).collect();
        self.trials.failed_upload = failed_upload;
        if let Some(bytes) = self.trials.poll(now, may_try, &others) {
            out.transfer(BucketJob::Check(CheckJob::Trial(self.marker(catalog), bytes)));
        }
        if may_try && self.trials.begins_sweep(now) {
            out.transfer(BucketJob::Check(CheckJob::DeleteTrials(self.marker(catalog))));
        }
    }

    /// For a broker that has no other [`Self::trouble`].
    pub fn trouble_with_reach(&self) -> Option<String> {
        let effect = match self.aside.is_aside() {
            true => ", and leads nothing that another can",
            false if self.trials.is_aside() => return self.trials.trouble(),
            false => self.has_yet_to_reach_it().then_some("")?,
        };
        let why = self.signs_of_life.failure.as_ref().map(|error| format!(": {error}"));
        let why = why.unwrap_or_else(|| "; check its endpoint and the network".into());
        Some(format!(
            "bucket: this broker cannot seal{effect}: others reached it when this one did not{why}"
        ))
    }

    pub(super) fn compare_with_the_others(&mut self, now: Moment, peer_table: &PeerTable) {
        // One that is not confirmed only reads, and so is in reach while no PUT of anybody's succeeds.
        let could_seal =
            |it: &BucketReport| it.is_in_reach && it.standing == BucketStanding::Confirmed;
        let in_reach =
            peer_table.brokers.iter().filter(|&(&id, it)| id != self.me && could_seal(&it.bucket));
        self.aside.observe(now, self.signs_of_life.is_in_reach(now), in_reach.map(|(&id, _)| id));

        if self.is(BucketStanding::Confirmed)
            && matches!(self.stage, Stage::Resting { .. })
            && self.markers_of_the_confirmed(peer_table).any(|found| found == Some(false))
        {
            // That proves nothing yet. The report may be a dead process's, whose successor has deleted the marker.
            let why =
                "it does not find what another broker has written, and is asking the others again";
            self.stand(BucketStanding::Unconfirmed, Some(why.into()));
            // The other's bucket may be a copy that has the old marker.
            self.boot_id = BootId(self.boot_id.0.wrapping_add(1));
            (self.report.question, self.answering) = Default::default();
            self.stage = Stage::Resting { until: now + RETRY_WRONG_AFTER };
        }
    }
}
