//! Finds out whether this broker's bucket is the one that the other brokers use.
//!
//! A process looks for the end of the catalog's archive in its bucket, writes a marker there, and
//! asks the others whether they find that in theirs. Any broker that is confirmed can settle that.
//! If none answers, as after a power cut, a majority of the catalog's voters does. That majority may
//! have overruled a confirmed broker that could not answer. So each broker also looks for the marker of
//! every other that is confirmed, and begins again if one is missing.
//!
//! Invariant (I13): a broker uploads, offers a seal or runs maintenance only while it is confirmed,
//! and has found those markers.
//! Nothing else waits for that, so brokers start and acknowledge while the bucket is down (I3).
//!
//! A seal drops a range from every disk, so a broker that sealed into the wrong bucket would lose records. Such a
//! broker still votes, and stores what its leaders send.
//!
//! | the broker is | it seals | it leads | as leader, it takes records |
//! |---|---|---|---|
//! | confirmed | yes | yes | yes |
//! | unconfirmed, as when it starts while the bucket is down | no | yes | yes |
//! | denied, standing aside, or found wrong after it was confirmed | no | only a log that no other can lead | yes |
//! | started with another bucket | no | only such a log, so that unsealed records can be read | no |

mod answering;
mod claims;
mod comparing;
mod seconding;
mod signs_of_life;
mod standing_aside;
#[cfg(test)]
mod tests;
mod trials;

use std::sync::Arc;
use std::time::Duration;

use weir_catalog::{ArchiveError, Catalog};
use weir_index::BucketError;
use weir_machine::interface::bucket_check::CheckJob;
use weir_machine::interface::bucket_check::Checked;
use weir_machine::interface::bucket_check::Marker;
use weir_machine::interface::bucket_check::Question;
use weir_machine::interface::job::BucketJob;
use weir_machine::output::Output;
use weir_types::{BootId, BrokerId, ClusterId, Incarnation, LogId, Moment};

use self::answering::Answering;
use self::claims::Claims;
use self::seconding::Seconding;
use self::signs_of_life::SignsOfLife;
use self::standing_aside::StandingAside;
use self::trials::Trials;
use crate::clocks::Witness;
use crate::peer_table::PeerTable;
use crate::{BrokerReport, BucketReport, BucketStanding};

/// No shard is handed back to a broker for this long, unless it is confirmed sooner.
const FIRST_CHECK_TAKES: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const RETRY_WRONG_AFTER: Duration = Duration::from_secs(3);
/// A bucket can be swapped under a running process, by DNS or by putting back a copy.
const RECHECK_EVERY: Duration = Duration::from_secs(30);
/// How long the others may take to answer before that is a trouble.
const ANSWERS_TAKE: Duration = Duration::from_secs(5);

pub(crate) struct BucketCheck {
    me: BrokerId,
    /// Names its marker.
    boot_id: BootId,
    report: BucketReport,
    trouble: Option<String>,
    stage: Stage,
    rounds: u32,
    /// When the first round began.
    began: Option<Moment>,
    /// The archive's end was in the bucket at the last look, so this broker's answers are of use.
    has_archive: bool,
    /// That look went by a current catalog. The one that a process starts with may be days old, and
    /// would take an old copy of the bucket, or an empty one, for whole.
    has_looked_for_all: bool,
    settings: Settings,
    answering: Answering,
    claims: Claims,
    seconding: Seconding,
    signs_of_life: SignsOfLife,
    pub aside: StandingAside,
    trials: Trials,
    /// The report has changed, and should be announced at once.
    pub has_news: bool,
    /// It has another answer for a peer. In a crowd, that need not be announced at once.
    pub has_answers: bool,
}

/// What is known of this process's bucket settings. An outage or a denial tells nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Settings {
    Untried,
    /// The bucket has answered, and is not the cluster's.
    Mistaken,
    /// It was the cluster's once. Whatever befalls it then is no mistake of this broker's.
    Right,
}

enum Stage {
    Resting {
        until: Moment,
    },
    Reading,
    /// The marker is written, and the others' answers are awaited.
    Asking {
        since: Moment,
    },
}

impl BucketCheck {
    pub fn new(me: BrokerId, boot_id: BootId) -> Self {
        Self {
            me,
            boot_id,
            report: BucketReport { standing: BucketStanding::Checking, ..BucketReport::default() },
            trouble: None,
            stage: Stage::Resting { until: Moment::START },
            rounds: 0,
            began: None,
            has_archive: false,
            has_looked_for_all: false,
            settings: Settings::Untried,
            answering: Answering::default(),
            claims: Claims::default(),
            seconding: Seconding::default(),
            signs_of_life: SignsOfLife::default(),
            aside: StandingAside::default(),
            trials: Trials::default(),
            has_news: false,
            has_answers: false,
        }
    }

    pub fn is(&self, standing: BucketStanding) -> bool {
        self.report.standing == standing
    }

    /// This process could never seal what it took, so it takes no record even if nobody else can.
    pub fn is_mistaken(&self) -> bool {
        self.settings == Settings::Mistaken
    }

    /// For a revival of the catalog, whose voters can confirm nobody: most of the brokers that
    /// answer in good time, this one included, have its bucket.
    pub fn is_right_by_those_left(&self, now: Moment, peer_table: &PeerTable) -> bool {
        let answers =
            |question| peer_table.brokers.values().filter_map(move |it| it.bucket.answer(question));
        let count = |found| {
            self.report.question.into_iter().flat_map(answers).filter(|&it| it == found).count()
        };
        match self.report.standing {
            BucketStanding::Confirmed => true,
            // One that was denied access, and is no longer, stays `Wrong` until it is confirmed.
            BucketStanding::Unconfirmed | BucketStanding::Wrong => {
                self.is_overdue(now) && 1 + count(true) > count(false)
            }
            BucketStanding::Checking => false,
        }
    }

    /// Whether some other broker has the same bucket. Unlike a confirmation, this needs no leader.
    pub fn is_shared(&self, peer_table: &PeerTable) -> bool {
        let is_found = |question| {
            peer_table.brokers.values().any(|it| it.bucket.answer(question) == Some(true))
        };
        self.is(BucketStanding::Confirmed)
            || (!self.is(BucketStanding::Wrong) && self.report.question.is_some_and(is_found))
    }

    pub fn is_silent(&self, now: Moment) -> bool {
        !self.signs_of_life.is_in_reach(now + signs_of_life::SILENT_SOONER_BY)
    }

    pub fn is_in_reach(&self, now: Moment) -> bool {
        self.signs_of_life.is_in_reach(now) && !self.is(BucketStanding::Wrong)
    }

    /// What the bucket makes of this broker's time of day.
    pub fn as_witness(&self, now: Moment) -> Witness {
        match self.signs_of_life.verdict {
            Witness::Accepts(_) if !self.is_in_reach(now) => Witness::Silent,
            verdict => verdict,
        }
    }

    pub fn report(&self, now: Moment, peer_table: &PeerTable) -> BucketReport {
        let is_in_reach = self.is_in_reach(now);
        let mut answers = self.answering.answers();
        answers.retain(|(question, _)| {
            let asker = peer_table.brokers.get(&question.marker.broker).map(|it| &it.bucket);
            asker.is_some_and(|it| it.standing != BucketStanding::Confirmed)
        });
        BucketReport {
            is_in_reach,
            answers,
            trial: self.trials.report(),
            segment: self.seconding.segment,
            ..self.report.clone()
        }
    }

    pub fn trouble(&self) -> Option<String> {
        let why = self.trouble.as_ref()?;
        Some(match self.report.standing {
            _ if self.is_mistaken() => {
                format!(
                    "bucket: this broker cannot seal, takes no records, and leads nothing that another can: {why}"
                )
            }
            BucketStanding::Wrong => {
                format!(
                    "bucket: this broker cannot seal, and leads nothing that another can: {why}"
                )
            }
            _ => format!("bucket: this broker cannot seal: {why}"),
        })
    }

    pub fn poll(
        &mut self,
        now: Moment,
        catalog: &Arc<Catalog>,
        peer_table: &PeerTable,
        out: &mut Output,
    ) {
        // A broker with an empty disk does not know yet whose bucket it should be.
        if catalog.cluster() == ClusterId(0) {
            return;
        }
        let began = *self.began.get_or_insert(now);
        if self.is(BucketStanding::Checking) && now - began >= FIRST_CHECK_TAKES {
            self.report.standing = BucketStanding::Unconfirmed;
        }
        self.compare_with_the_others(now, peer_table);
        let mut start = |job| out.transfer(BucketJob::Check(job));
        let marker = self.marker(catalog);
        match (&self.stage, self.verdict(now, catalog, peer_table)) {
            (&Stage::Resting { until }, _) if now >= until => {
                self.stage = Stage::Reading;
                self.has_looked_for_all = is_current(catalog, peer_table);
                let to_write = (!self.is(BucketStanding::Confirmed)).then_some(marker);
                start(CheckJob::Own(catalog.clone(), to_write));
            }
            (Stage::Asking { .. }, Some(true)) => {
                self.stand(BucketStanding::Confirmed, None);
                self.settings = Settings::Right;
                self.stage = Stage::Resting { until: now + RECHECK_EVERY };
                if catalog.is_writable() {
                    start(CheckJob::DeleteEarlierMarkers(catalog.clone(), marker));
                }
            }
            (Stage::Asking { .. }, Some(false)) => {
                let why = "the other brokers do not find what it writes, so its bucket is a copy of \
                           theirs or another one; give it their bucket.name, prefix and endpoint";
                self.stand(BucketStanding::Wrong, Some(why.into()));
                self.settings = self.settings.max(Settings::Mistaken);
                self.stage = Stage::Resting { until: now + RETRY_WRONG_AFTER };
            }
            (Stage::Asking { .. }, None)
                if !self.has_looked_for_all && is_current(catalog, peer_table) =>
            {
                self.stage = Stage::Resting { until: now };
            }
            (_, None) if self.is_overdue(now) && !catalog.shards().is_empty() => {
                let why = "it waits for the other brokers to find what it writes; see that the \
                           catalog's voters are up, and that all have the same bucket settings";
                self.trouble.get_or_insert_with(|| why.into());
            }
            _ => {}
        }
        let others =
            peer_table.brokers.iter().filter(|&(&id, _)| id != self.me && self.has_archive);
        let questions = others.filter_map(|(_, report)| report.bucket.question);
        self.answering.poll(now, questions, |question| start(CheckJob::Peer(question)));
        self.claims.poll(now, catalog, peer_table, &mut start);
        // A GET does not show that a broker could seal. So while anything is amiss, all try a PUT too.
        let is_amiss = |it: &BrokerReport| !it.bucket.is_in_reach || !it.troubles.is_empty();
        let tries = self.is(BucketStanding::Confirmed) && peer_table.brokers.values().any(is_amiss);
        let to_write = tries.then_some(marker);
        self.signs_of_life.answer_roll_call(now, catalog, self.me, to_write, &mut start);
        if self.has_archive && !self.is(BucketStanding::Wrong) {
            let may_delete = self.may_write(peer_table);
            self.signs_of_life.heartbeat(now, catalog, self.me, may_delete, start);
        }
    }

    pub fn finished(
        &mut self,
        now: Moment,
        checked: Checked,
        catalog: &Catalog,
        peer_table: &PeerTable,
    ) {
        match checked {
            Checked::Own(outcome) => {
                self.stage = self.after_reading(now, outcome, catalog, peer_table)
            }
            Checked::Peer(question, found) => {
                self.answering.looked(now, question, found);
                self.has_answers = true;
            }
            Checked::MarkersDeleted => {}
            Checked::Trial(outcome) => self.trials.finished(now, outcome),
            Checked::TrialsDeleted { is_done } => self.trials.swept(now, is_done),
            Checked::Claim(of, found) => {
                self.has_news |= matches!(found, Ok(Some(_)));
                self.claims.looked(now, of, found);
            }
            Checked::Segment(end, is_found) => self.looked_for_segment(now, end, is_found),
            Checked::RollCall(outcome) => self.signs_of_life.answered(now, outcome.map(drop)),
            Checked::Heartbeat { is_written } => self.signs_of_life.wrote(now, is_written),
        }
    }

    fn after_reading(
        &mut self,
        now: Moment,
        outcome: Result<(), ArchiveError>,
        catalog: &Catalog,
        peer_table: &PeerTable,
    ) -> Stage {
        use ArchiveError::{Bucket, Empty, Fenced, Foreign, OldCopy};

        let rest = |time| Stage::Resting { until: now + time };
        match outcome {
            Err(error @ (Empty | Fenced { .. } | Foreign { .. } | OldCopy { .. })) => {
                (self.has_archive, self.report.question) = (false, None);
                self.answering = Answering::default();
                self.settings = self.settings.max(Settings::Mistaken);
                self.stand(BucketStanding::Wrong, Some(error.to_string()));
                rest(RETRY_WRONG_AFTER)
            }
            // An outage says nothing against what has been confirmed.
            _ if self.is(BucketStanding::Confirmed) => rest(RECHECK_EVERY),
            Ok(()) => {
                self.has_archive = true;
                self.trouble.take_if(|_| self.report.standing != BucketStanding::Wrong);
                self.ask(catalog);
                Stage::Asking { since: now }
            }
            Err(Bucket(error)) if !error.is_transient() => {
                self.stand(BucketStanding::Wrong, Some(error.to_string()));
                rest(RETRY_WRONG_AFTER)
            }
            Err(error) => {
                // A wrong endpoint looks like an outage. But then the others' bucket has answered
                // them between this failure and the one before.
                let is_wrong = matches!(error, Bucket(BucketError::Unavailable(_)))
                    && self.verdict(now, catalog, peer_table) == Some(false);
                let standing = if is_wrong { BucketStanding::Wrong } else { self.report.standing };
                self.stand(standing, Some(error.to_string()));
                self.ask(catalog);
                rest(RETRY_AFTER)
            }
        }
    }

    /// Whether those who decide have found the marker, once enough of them have answered.
    fn verdict(&self, now: Moment, catalog: &Catalog, peer_table: &PeerTable) -> Option<bool> {
        let question = self.report.question?;
        let answer_of = |broker: &BrokerId| peer_table.brokers.get(broker)?.bucket.answer(question);
        let is_confirmed =
            |&id: &BrokerId| peer_table.bucket_standing(id) == BucketStanding::Confirmed;
        let others = peer_table.brokers.keys().copied().filter(|&id| id != self.me);
        let confirmed = Vec::from_iter(others.filter(is_confirmed));
        let settled = confirmed.iter().filter_map(answer_of).min();
        // One that is heard but does not hear must not keep the others from sealing.
        if settled.is_some() || !(confirmed.is_empty() || self.is_overdue(now)) {
            return settled;
        }
        // Until all of the first brokers have joined, the founder would decide alone.
        if catalog.shards().is_empty() {
            return None;
        }
        // This copy of the catalog may be from when this broker was the only voter.
        let mut voters = catalog.voters();
        // A revived catalog chose its voters from whoever was up. They may be too few to outvote
        // one wrong bucket, or have died before they could be given their votes.
        let up = voters.iter().filter(|id| peer_table.brokers.contains_key(id)).count();
        if catalog.incarnation() > Incarnation(0) && up <= (voters.len() / 2).max(1) {
            // A process that has just started has heard nobody yet, and would decide alone.
            voters = match self.is_overdue(now) {
                true => peer_table.brokers.keys().copied().collect(),
                false => catalog.brokers().keys().copied().collect(),
            };
        }
        voters.insert(peer_table.leader(LogId::Catalog)?.broker);
        let answer_of = |id: &BrokerId| if *id == self.me { Some(true) } else { answer_of(id) };
        let has_majority = |&found: &bool| {
            voters.iter().filter(|id| answer_of(id) == Some(found)).count() > voters.len() / 2
        };
        [true, false].into_iter().find(has_majority).filter(|_| self.has_looked_for_all)
    }

    fn is_overdue(&self, now: Moment) -> bool {
        matches!(self.stage, Stage::Asking { since } if now - since >= ANSWERS_TAKE)
    }

    fn ask(&mut self, catalog: &Catalog) {
        self.rounds += 1;
        self.report.question = Some(Question { marker: self.marker(catalog), round: self.rounds });
        self.has_news = true;
    }

    fn marker(&self, catalog: &Catalog) -> Marker {
        Marker { cluster: catalog.cluster(), broker: self.me, boot_id: self.boot_id }
    }

    fn stand(&mut self, standing: BucketStanding, trouble: Option<String>) {
        if standing == BucketStanding::Confirmed {
            tracing::info!("the bucket is the cluster's");
        }
        (self.report.standing, self.trouble, self.has_news) = (standing, trouble, true);
    }
}

/// Whether it has all that the catalog's leader last said it had.
fn is_current(catalog: &Catalog, peer_table: &PeerTable) -> bool {
    let leader =
        peer_table.leader(LogId::Catalog).and_then(|it| peer_table.brokers.get(&it.broker));
    leader.is_some_and(|leader| leader.catalog_version <= catalog.version())
}
