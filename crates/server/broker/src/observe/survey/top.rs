//! The cluster's busiest users, clients and topics, for `weir top` and the page.

use serde::{Deserialize, Serialize};
use weir_types::BrokerId;

use super::Survey;
use super::listing::Asked;
use crate::observe::busiest::{Busiest, MOST_LISTED};
use crate::observe::slowdown::Slowdown;

#[derive(Serialize, Deserialize)]
pub struct Top {
    #[serde(flatten)]
    pub busiest: Busiest,
    pub topics: Vec<TopicUse>,
    /// The topics' rates take two looks, a second or more apart.
    pub has_topic_rates: bool,
    pub slowdowns: Vec<Slowdown>,
    /// They did not answer, so what is used there is missing.
    pub unheard: Vec<BrokerId>,
}

/// Its bytes in, out and from the bucket are for each second.
#[derive(Serialize, Deserialize)]
pub struct TopicUse {
    pub name: String,
    pub bytes_in: f64,
    pub bytes_out: f64,
    pub bytes_from_bucket: f64,
    /// In the bucket, before Weir compresses them.
    pub stored_bytes: u64,
}

impl Survey {
    pub(super) fn top(&self, _: &Asked) -> Top {
        let rates = self.rates.as_ref();
        let mut topics = Vec::from_iter(self.view.catalog.topics().map(|topic| {
            let all = rates.map(|it| [&it.produced_bytes, &it.fetched_bytes, &it.cold_bytes]);
            let of_topic = all.map(|all| all.map(|it| it.get(&topic.id).copied().unwrap_or(0.0)));
            let [bytes_in, bytes_out, bytes_from_bucket] = of_topic.unwrap_or_default();
            let stored_bytes = self.sealed.by_topic.get(&topic.id).copied().unwrap_or(0);
            TopicUse {
                name: topic.name.clone(),
                bytes_in,
                bytes_out,
                bytes_from_bucket,
                stored_bytes,
            }
        }));
        let traffic = |it: &TopicUse| it.bytes_in + it.bytes_out;
        topics.sort_by(|a, b| {
            traffic(b).total_cmp(&traffic(a)).then(b.stored_bytes.cmp(&a.stored_bytes))
        });
        topics.truncate(MOST_LISTED);
        let is_heard = |id: BrokerId| self.readings.iter().any(|it| it.totals.broker == id);
        let brokers = self.view.catalog.brokers().keys().copied();
        Top {
            busiest: Busiest::of_all(self.readings.iter().map(|it| &*it.busiest)),
            topics,
            has_topic_rates: rates.is_some(),
            slowdowns: self.slowdowns(),
            unheard: brokers.filter(|&id| self.view.is_up(id) && !is_heard(id)).collect(),
        }
    }

    pub(super) fn slowdowns(&self) -> Vec<Slowdown> {
        self.readings.iter().flat_map(|it| it.slowdowns.iter().cloned()).collect()
    }
}
