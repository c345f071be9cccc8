//! What fills a record before its batch's id.

use weir_types::sample::noise;

#[derive(Clone, Copy, Default)]
pub struct Padding {
    pub bytes: usize,
    /// Of the batches. The others are noise.
    pub compressible_percent: usize,
}

impl Padding {
    pub fn of(self, batch: usize, record: usize) -> Vec<u8> {
        match batch * 37 % 100 < self.compressible_percent {
            true => vec![b'.'; self.bytes],
            false => noise((batch << 12 | record) as u64, self.bytes),
        }
    }
}
