//! Tasks that watch for one trouble each, and tell the node or the operator of it.

pub mod cold_alarm;
pub mod open_transactions;
pub mod saturation;
pub mod waiting_users;
