//! Searches, sorts and cuts a list of rows down to one screenful.

use serde::{Deserialize, Serialize};
use weir_types::{BrokerId, ShardId};

const MOST_ROWS: usize = 100;
/// Each is looked for in every name, of which there may be 200,000.
const MOST_WORDS: usize = 8;

/// A question's query string. Each takes the fields that apply to it.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Asked {
    pub search: Words,
    /// A column. Without one that is known, rows keep the order of their names.
    pub sort: String,
    pub reverse: bool,
    pub from: usize,
    pub rows: Option<usize>,
    pub topic: Option<String>,
    pub partition: Option<u32>,
    pub group: Option<String>,
    pub shard: Option<ShardId>,
    pub broker: Option<BrokerId>,
}

/// Those that a name must all contain, in any case.
#[derive(Default, Deserialize)]
#[serde(from = "String")]
pub(super) struct Words(Vec<String>);

impl From<String> for Words {
    fn from(search: String) -> Self {
        Self(search.split_whitespace().take(MOST_WORDS).map(str::to_lowercase).collect())
    }
}

#[derive(Serialize)]
pub(super) struct Listing<T> {
    /// Of all that match.
    count: usize,
    from: usize,
    rows: Vec<T>,
}

pub(super) trait Row {
    /// What it sorts by in that column, the largest first.
    fn figure(&self, column: &str) -> Option<f64>;
}

impl Asked {
    pub fn matches(&self, name: &str) -> bool {
        let name = name.to_lowercase();
        self.search.0.iter().all(|word| name.contains(word))
    }

    /// `rows` are in the order of their names.
    pub fn list<T: Row>(&self, mut rows: Vec<T>) -> Listing<T> {
        let figure = |row: &T| row.figure(&self.sort).unwrap_or(-1.0);
        rows.sort_by(|a, b| figure(b).total_cmp(&figure(a)));
        if self.reverse {
            rows.reverse();
        }
        let (count, most) = (rows.len(), self.rows.unwrap_or(MOST_ROWS).clamp(1, MOST_ROWS));
        // A bookmark may point past the end of a list that has shrunk.
        let from = self.from.min(count.saturating_sub(1) / most * most);
        Listing { count, from, rows: rows.into_iter().skip(from).take(most).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_of_any_length_has_few_words() {
        let asked = Asked { search: "SCANS /1 ".repeat(4000).into(), ..Asked::default() };
        assert_eq!(asked.search.0.len(), MOST_WORDS);
        assert!(asked.matches("Scans/17") && !asked.matches("scans/7"));
    }
}
