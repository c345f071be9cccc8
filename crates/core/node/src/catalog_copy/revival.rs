//! Revives the catalog, when the operator has asked that of this broker as its best survivor.
//!
//! Invariant: the new log begins only from a copy that has all that the old one is known to have
//! committed. If the old log finds a leader before the archive is claimed, the revival is called off.
//! A claim cannot be taken back, so after one the old log is ended first, and the archive is claimed
//! again with what that had gained. If the process ends halfway, the log is as it was.

use weir_catalog::{ArchiveError, Catalog, Command};
use weir_log::{Entry, EntryKind};
use weir_machine::interface::job::{BlockingJob, BucketJob, ReadBackError};
use weir_machine::interface::message::Proposal;
use weir_machine::output::Output;
use weir_machine::revival_plan::{TRY_AGAIN_AFTER, UNSURE_OF_THE_BUCKET};
use weir_types::{BootId, CatalogVersion, Incarnation, LogId, Moment, Position, format};

use super::{CatalogCopy, lineage_of};
use crate::bucket_check::BucketCheck;
use crate::peer_table::PeerTable;

pub(crate) struct CatalogRevival {
    attempt: Option<Attempt>,
    /// Each attempt has a name of its own, by which its jobs know an earlier one's claim.
    last_name: BootId,
}

#[derive(Default)]
struct Attempt {
    /// `NEVER` while it is under way.
    try_at: Moment,
    failure: Option<String>,
    /// Of the copy that the job was given.
    from: CatalogVersion,
    /// The incarnation of a claim that it has won, and could not use.
    claimed: Option<Incarnation>,
    uncertain: Uncertain,
}

/// The commands in the log that the copy has not applied. A client may have had one confirmed.
#[derive(Default)]
struct Uncertain {
    /// The copy's last entry and the log's, when they were read.
    between: Option<(Position, Position)>,
    commands: Vec<Command>,
}

impl CatalogRevival {
    pub fn new(boot_id: BootId) -> Self {
        Self { attempt: None, last_name: boot_id }
    }

    pub fn ask(&mut self) {
        if self.attempt.is_none() {
            self.attempt = Some(Attempt::default());
            self.last_name.0 = self.last_name.0.wrapping_add(1);
        }
    }

    pub fn poll(
        &mut self,
        now: Moment,
        copy: &CatalogCopy,
        bucket_check: &BucketCheck,
        peer_table: &PeerTable,
        out: &mut Output,
    ) {
        // After a pause it has heard nobody lately, not even itself, and would choose no voters.
        if !peer_table.brokers.contains_key(&copy.me) {
            return;
        }
        let is_led = peer_table.leader(LogId::Catalog).is_some();
        let is_over = |it: &Attempt| it.claimed.map_or(is_led, |own| copy.incarnation() >= own);
        self.attempt.take_if(|it| it.try_at != Moment::NEVER && is_over(it));
        let Some(attempt) = self.attempt.as_mut().filter(|it| now >= it.try_at) else { return };
        if is_led {
            attempt.try_at = now + TRY_AGAIN_AFTER;
            return;
        }
        if lineage_of(&copy.catalog).is_none() {
            attempt.failure.clone_from(&copy.borrowing.failure);
            return;
        }
        if !bucket_check.is_right_by_those_left(now, peer_table) {
            attempt.failure = Some(UNSURE_OF_THE_BUCKET.into());
            return;
        }
        // Or a committed entry would be taken for an uncertain one.
        if copy.large_commands.is_applying {
            return;
        }
        let catalog = &*copy.catalog;
        let last = copy.replica.remains().last.filter(|last| {
            last.index > copy.applied.index
                && copy.replica.holds(copy.applied)
                && !copy.borrowing.is_borrowed
        });
        let between = last.map(|last| (copy.applied, last));
        if between != attempt.uncertain.between {
            attempt.uncertain = Uncertain { between, commands: Vec::new() };
            if let Some((after, last)) = between {
                attempt.try_at = Moment::NEVER;
                return out
                    .start(BlockingJob::ReadUncertain { after: after.index, through: last.index });
            }
        }
        (attempt.try_at, attempt.from) = (Moment::NEVER, catalog.version());
        let (survivor, up) =
            (Box::new(catalog.clone()), peer_table.brokers.keys().copied().collect());
        let uncertain = attempt.uncertain.commands.clone();
        out.transfer(BucketJob::ReviveCatalog { survivor, uncertain, up, by: self.last_name });
    }

    pub fn read(&mut self, now: Moment, entries: Result<Vec<Entry>, ReadBackError>) {
        let attempt = self.attempt.as_mut().expect("a revival outlives its job");
        match entries {
            Ok(entries) => {
                let commands = entries.iter().filter(|it| it.kind == EntryKind::Command);
                let proposals = commands.filter_map(|it| format::decode::<Proposal>(&it.data).ok());
                attempt.uncertain.commands = proposals.map(|it| it.command).collect();
                attempt.try_at = now;
            }
            Err(error) => {
                attempt.uncertain = Uncertain::default();
                attempt.failure = Some(format!("its last entries cannot be read: {error}"));
                attempt.try_at = now + TRY_AGAIN_AFTER;
            }
        }
    }

    /// Returns the catalog's next incarnation, once this broker has claimed the archive for it.
    pub fn finished(
        &mut self,
        now: Moment,
        revived: Result<Box<Catalog>, ArchiveError>,
        copy: &CatalogCopy,
        peer_table: &PeerTable,
    ) -> Option<Box<Catalog>> {
        let attempt = self.attempt.as_mut().expect("a revival outlives its job");
        attempt.try_at = now + TRY_AGAIN_AFTER;
        attempt.failure = revived.as_ref().err().map(ArchiveError::to_string);
        let revived = revived.ok()?;
        if peer_table.leader(LogId::Catalog).is_some() || copy.catalog.version() != attempt.from {
            attempt.claimed = Some(revived.incarnation());
            return None;
        }
        self.attempt = None;
        Some(revived)
    }

    /// Earlier incarnations can archive nothing more, though they may not know that.
    pub fn claimed(&self) -> Option<Incarnation> {
        self.attempt.as_ref()?.claimed
    }

    /// With what holds it up, if anything does.
    pub fn under_way(&self) -> Option<(LogId, Option<String>)> {
        Some((LogId::Catalog, self.attempt.as_ref()?.failure.clone()))
    }
}
