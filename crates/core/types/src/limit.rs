//! How much a read may return, in whole batches.

use crate::batches;

#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub bytes: usize,
    /// Return the first batch whatever its size, or the consumer would never get past it.
    pub at_least_one: bool,
}

/// How much a fetch wants of a partition's sealed records.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub max_bytes: usize,
    /// It will read on until it has that much, so all of it should be downloaded side by side.
    pub fills: bool,
}

impl Limit {
    /// The longest front part of `bytes` that holds whole batches and fits. The limit shrinks by it.
    pub fn take(&mut self, bytes: &[u8]) -> usize {
        let size = if bytes.len() <= self.bytes { bytes.len() } else { self.fitting_part(bytes) };
        *self = Self { bytes: self.bytes.saturating_sub(size), at_least_one: false };
        size
    }

    fn fitting_part(&self, bytes: &[u8]) -> usize {
        let mut size = 0;
        for batch in batches(bytes) {
            let end = size + batch.bytes().len();
            let goes_anyway = size == 0 && self.at_least_one;
            if end > self.bytes && !goes_anyway {
                break;
            }
            size = end;
        }
        size
    }
}
