//! What groups promise, told as stories against a coordinator and a log that is a queue.

mod chaos;
mod namesakes;
mod offsets;
mod rebalances;
mod stage;
mod static_members;
