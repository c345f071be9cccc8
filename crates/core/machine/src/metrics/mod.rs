//! What a node shows its operator: totals that it keeps as it works, and a sample of its state.

pub mod sample;
pub mod totals;
