//! What waits for the operator after a disaster, and the command that ends the wait.

use serde::{Deserialize, Serialize};
use weir_catalog::Catalog;
use weir_types::CatalogVersion;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Holds {
    /// The restore or revival since which transactional offset commits and trims to an offset are refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transactions_held_since: Option<CatalogVersion>,
    /// The catalog has been revived, and nothing expires or is purged.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub expiry_is_held: bool,
}

impl Holds {
    pub fn of(catalog: &Catalog) -> Self {
        let transactions_held_since = catalog.transactions_held_since();
        Self { transactions_held_since, expiry_is_held: catalog.holds_expiry() }
    }

    /// `flags` are those by which the command reaches the cluster.
    pub fn transactions_advice(self, flags: &str) -> Option<String> {
        self.transactions_held_since?;
        Some(format!(
            "transactional offset commits and trims to an offset are refused after a restore or a \
             revival; stop every exactly-once application, delete its local state, such as \
             Kafka Streams' state.dir, run `{}`, and start them again",
            command("weir resume --exactly-once-apps-stopped", flags)
        ))
    }

    pub fn expiry_advice(self, flags: &str) -> Option<String> {
        self.expiry_is_held.then(|| {
            format!(
                "no record expires and no deleted topic is purged after the catalog's revival; \
                 check the topics' retention, repeat any change that is missing, and run `{}`",
                command("weir resume", flags)
            )
        })
    }
}

/// A disaster holds transactions even if it shows none. That is no trouble until one is refused.
pub(super) fn troubles(catalog: &Catalog) -> impl Iterator<Item = String> {
    let holds = Holds::of(catalog);
    let transactions = holds.transactions_advice("");
    let transactions = transactions.filter(|_| catalog.has_transactional_inputs());
    transactions.into_iter().chain(holds.expiry_advice(""))
}

fn command(words: &str, flags: &str) -> String {
    format!("{words} {flags}").trim_end().to_owned()
}
