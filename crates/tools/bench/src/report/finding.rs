//! What a run proves, and so whether the command succeeds.
//!
//! Invariant: a run passes only if it read something back, and left nothing acknowledged unread.

use anyhow::{Result, bail};
use serde::Serialize;

use super::Outcome;
use crate::check::{Verdict, Violation};
use crate::layout::Layout;

#[derive(Serialize)]
pub struct Check {
    pub result: Finding,
    #[serde(flatten)]
    pub verdict: Verdict,
    pub violations: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    Passed,
    Violated,
    /// Nothing was seen to be wrong, but not everything was seen.
    Incomplete,
    /// Only the merged parts can be judged.
    AwaitsMerge,
    NotRead,
}

impl Check {
    pub fn new(outcome: &Outcome) -> Check {
        let layout = Layout::new(&outcome.workload, &outcome.run_id);
        let tails = || layout.groups.iter().filter(|group| group.class.replay.is_none());
        let verdict = if outcome.is_whole() {
            let duties =
                tails().flat_map(|g| layout.partitions_of(g).map(|partition| (g.no, partition)));
            outcome.evidence.judge(outcome.block_size(), duties)
        } else {
            Verdict { violations: outcome.evidence.violations.clone(), ..Verdict::default() }
        };
        let result = if !verdict.violations.is_empty() {
            Finding::Violated
        } else if !outcome.is_whole() {
            Finding::AwaitsMerge
        } else if tails().count() == 0 {
            Finding::NotRead
        } else if verdict.unread > 0 || verdict.matched == 0 {
            Finding::Incomplete
        } else {
            Finding::Passed
        };
        let topics = &layout.topics;
        let describe = |&Violation { partition, offset, wrong }: &Violation| {
            let (name, index) = (topics.name(topics.topic(partition)), topics.index(partition));
            format!("{name}/{index} at offset {}: {wrong}", offset.0)
        };
        Check { result, violations: verdict.violations.iter().map(describe).collect(), verdict }
    }

    pub fn as_result(&self) -> Result<()> {
        let Verdict { matched, unread, .. } = self.verdict;
        match self.result {
            Finding::Violated => bail!("the cluster gave a wrong answer: {}", self.violations[0]),
            Finding::Incomplete => bail!(
                "{matched} acknowledged records were read back and {unread} were not, so the run \
                 proves nothing; see that the cluster is up, or allow a longer --drain"
            ),
            Finding::Passed | Finding::AwaitsMerge | Finding::NotRead => Ok(()),
        }
    }
}
