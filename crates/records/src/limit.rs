//! How much a read may return, in whole batches.

use crate::batches;

#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub bytes: usize,
    /// Return the first batch whatever its size, or the consumer would never get past it.
    pub at_least_one: bool,
}

impl Limit {
    /// The longest front part of `bytes` that holds whole batches and fits. The limit shrinks by it.
    pub fn take(&mut self, bytes: &[u8]) -> usize {
        let mut size = bytes.len();
        if size > self.bytes {
            size = 0;
            for batch in batches(bytes) {
                let end = size + batch.bytes().len();
                if end > self.bytes && !(size == 0 && self.at_least_one) {
                    break;
                }
                size = end;
            }
        }
        *self = Self { bytes: self.bytes.saturating_sub(size), at_least_one: false };
        size
    }
}
