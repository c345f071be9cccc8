//! Who uses most of one broker, or of the cluster.
//!
//! Invariant: a list has at most [`MOST_LISTED`] rows, however many clients there are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_kafka::{Accounts, Name, Usage};

pub(super) const MOST_LISTED: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Busiest {
    /// By the name that shares go by, which is the client id where nobody logs in.
    pub users: Vec<Use<String>>,
    pub clients: Vec<Use<Name>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Use<N> {
    pub name: N,
    /// Since its broker started. A client id's begins anew after a minute without a connection.
    pub total: Usage<u64>,
    /// Over the last few seconds.
    pub per_second: Usage<f64>,
}

impl Busiest {
    pub(super) fn here(accounts: &Accounts) -> Self {
        let mut clients = Vec::new();
        accounts.for_each(|name, total, per_second| {
            clients.push(Use { name: name.clone(), total, per_second });
        });
        let of_user = |&Use { ref name, total, per_second }: &Use<Name>| Use {
            name: name.sharer().into_owned(),
            total,
            per_second,
        };
        let mut users = ranked(clients.iter().map(of_user));
        for user in &mut users {
            user.total = user.total.zip(accounts.closed_total(&user.name), |a, b| a + b);
        }
        Self { users, clients: ranked(clients) }
    }

    pub(super) fn of_all<'a>(brokers: impl Iterator<Item = &'a Self> + Clone) -> Self {
        Self {
            users: ranked(brokers.clone().flat_map(|it| it.users.iter().cloned())),
            clients: ranked(brokers.flat_map(|it| it.clients.iter().cloned())),
        }
    }
}

/// Adds up the rows of one name, and keeps the heaviest.
fn ranked<N: Ord>(rows: impl IntoIterator<Item = Use<N>>) -> Vec<Use<N>> {
    let mut sums = BTreeMap::<N, (Usage<u64>, Usage<f64>)>::new();
    for row in rows {
        let (total, rate) = sums.entry(row.name).or_default();
        (*total, *rate) =
            (total.zip(row.total, |a, b| a + b), rate.zip(row.per_second, |a, b| a + b));
    }
    let rows = sums.into_iter().map(|(name, (total, per_second))| Use { name, total, per_second });
    let mut rows = Vec::from_iter(rows);
    rows.sort_by(|a, b| b.per_second.whole_weight().total_cmp(&a.per_second.whole_weight()));
    rows.truncate(MOST_LISTED);
    rows
}
