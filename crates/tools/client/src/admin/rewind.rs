//! Taking a stopped group back, and letting a group's own commits do so.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use kafka_protocol::ResponseError;
use serde::Serialize;

use crate::admin::changes::is_outdated;
use crate::admin::commits::LOG_START;
use crate::admin::topics::{BROKER, GROUP};
use crate::refusal::{Final, Refusal, check};
use crate::{Client, Offsets, Topic};

/// Weir's own field: a [`Rewinding`] in a group's description, and its `last_change` in a rewind.
pub(crate) const REWIND_TAG: i32 = 121;

/// A broker stores no more partitions in one step.
const MOST_REWOUND: usize = 4096;

#[derive(Clone, Copy, Serialize)]
pub struct Rewinding {
    #[serde(skip)]
    last_change: u64,
    pub ignored_lower_commits: u64,
    pub allows_rewind: bool,
}

impl Rewinding {
    pub(crate) fn of(tagged_fields: &BTreeMap<i32, Bytes>) -> Option<Self> {
        let numbers = tagged_fields.get(&REWIND_TAG)?.as_chunks().0.first_chunk()?;
        let [last_change, ignored_lower_commits, allows] = numbers.map(u64::from_be_bytes);
        Some(Self { last_change, ignored_lower_commits, allows_rewind: allows != 0 })
    }
}

impl Client {
    /// Without a group, it sets the cluster's default. Without a value, it removes the setting.
    pub async fn allow_rewind(&self, group: Option<&str>, is_allowed: Option<bool>) -> Result<()> {
        let (kind, name, setting) = match group {
            Some(name) => (GROUP, name, "allow.rewind"),
            None => (BROKER, "", "group.allow.rewind"),
        };
        let change = (setting.into(), is_allowed.map(|it| it.to_string()));
        self.change_settings_of(kind, name, vec![change]).await
    }

    /// Fails for what is sure to refuse such a rewind now. Returns the group's last change.
    pub async fn check_rewind(&self, group: &str, to: &Offsets) -> Result<u64> {
        ensure!(
            to.len() <= MOST_REWOUND,
            Final(format!(
                "one rewind takes at most {MOST_REWOUND} partitions; give --topic or --partition"
            ))
        );
        let Some(found) = self.group(group).await? else {
            bail!(Final(format!("there is no group {group}; see `weir group list`")));
        };
        let Some(rewinding) = found.rewinding else {
            bail!(Final(
                "only Weir at cluster version 7 can rewind; see `weir upgrade finish`".into()
            ));
        };
        if !found.members.is_empty() {
            check(ResponseError::NonEmptyGroup.code())?;
        }
        Ok(rewinding.last_change)
    }

    /// Lowers all of them in one step, if the group is still where `from` says.
    pub async fn rewind(
        &self,
        group: &str,
        topics: &[Topic],
        from: &Offsets,
        to: &Offsets,
    ) -> Result<()> {
        let mut may_have_acted = false;
        let outcome = self.persist(async |_| {
            // In this order, so that the broker refuses the rewind if the offsets change after the look.
            let last_change = self.check_rewind(group, to).await;
            let now = self.committed(group).await?;
            let is_at = |offsets: &Offsets| to.keys().all(|it| now.get(it) == offsets.get(it));
            let (sent, unconfirmed) = if is_at(to) {
                // An earlier try may have made it. A repeat is answered once the bucket has that.
                let sent = self.commit_once(group, topics, to, LOG_START, [].into()).await;
                (sent, Some(ResponseError::UnknownMemberId))
            } else {
                let field = [(REWIND_TAG, Bytes::copy_from_slice(&last_change?.to_be_bytes()))];
                ensure!(
                    is_at(from),
                    Final(format!("{group} has moved meanwhile; stop all its consumers"))
                );
                (self.commit_once(group, topics, to, "", field.into()).await, None)
            };
            let code =
                sent.as_ref().err().and_then(|it| it.downcast_ref()).map(|it: &Refusal| it.code);
            ensure!(
                code.is_none_or(
                    |it| it != ResponseError::RequestTimedOut && Some(it) != unconfirmed
                ),
                Final("the rewind is in force, but a restore may still undo it".into())
            );
            may_have_acted |= sent.as_ref().is_err_and(leaves_doubt);
            sent.map_err(|it| {
                if is_outdated(&it) { anyhow!("{group} is still being committed to") } else { it }
            })
        });
        match outcome.await {
            Err(error) if may_have_acted => Err(error
                .context("the rewind may or may not have been made; see `weir group describe`")),
            outcome => outcome,
        }
    }
}

/// A coordinator that loses its lead may have the entry on its way to a majority.
fn leaves_doubt(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_none_or(|it: &Refusal| it.code == ResponseError::NotCoordinator)
}
