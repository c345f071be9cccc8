//! What groups promise, told as stories against a coordinator and a log that is a queue.

mod absences;
mod assignors;
mod attacks;
mod chaos;
mod consumer;
mod consumer_chaos;
mod consumer_groups;
mod ends;
mod expiry;
mod lost_output;
mod offsets;
mod patterns;
mod rebalances;
mod recreated_topics;
mod rewinds;
mod room;
mod splits;
mod stage;
mod static_members;
mod undelete;
mod unread_partitions;
