//! A cluster of one broker, for what needs no second one to go wrong.

mod broker;
mod checkpoints;
mod compaction;
mod crowd;
mod forks;
mod gaps;
mod large_commands;
mod large_groups;
mod moves;
mod old_disks;
mod placement;
mod producers;
mod reading;
mod restores;
mod room;
mod slow_commits;
mod stale_catalog;
mod subscriptions;
mod survivor;
mod transactions;
mod unanswered;
mod unsealed;
mod versions;
