//! Lines that are served in rotation, one item each.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

pub(crate) struct Rotation<T> {
    /// None is empty.
    lines: BTreeMap<Arc<str>, Line<T>>,
    order: VecDeque<Arc<str>>,
    bytes: usize,
}

struct Line<T> {
    items: VecDeque<(T, usize)>,
    bytes: usize,
}

/// A group waits in its owner's line, or where nobody logs in, in its own.
pub(crate) fn line_of<'a>(owner: &'a str, group: &'a str) -> &'a str {
    if owner.is_empty() { group } else { owner }
}

impl<T> Rotation<T> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many items wait in a line, and their bytes.
    pub fn size_of(&self, key: &str) -> (usize, usize) {
        self.lines.get(key).map_or((0, 0), |line| (line.items.len(), line.bytes))
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.lines.values().flat_map(|line| &line.items).map(|(item, _)| item)
    }

    pub fn push(&mut self, key: &str, item: T, bytes: usize) {
        let line = self.lines.entry(key.into()).or_insert_with_key(|key| {
            self.order.push_back(key.clone());
            Line { items: VecDeque::new(), bytes: 0 }
        });
        line.items.push_back((item, bytes));
        line.bytes += bytes;
        self.bytes += bytes;
    }

    pub fn pop(&mut self) -> Option<T> {
        let key = self.order.pop_front()?;
        let line = self.lines.get_mut(&key).expect("every key in rotation has a line");
        let (item, bytes) = line.items.pop_front().expect("no line is empty");
        line.bytes -= bytes;
        self.bytes -= bytes;
        if line.items.is_empty() {
            self.lines.remove(&key);
        } else {
            self.order.push_back(key);
        }
        Some(item)
    }
}

impl<T> Default for Rotation<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), order: VecDeque::new(), bytes: 0 }
    }
}
