//! A shard: many partitions and consumer groups on one replicated log.
//!
//! Every replica keeps a [`Shard`], which is a pure function of the committed entries (I1). The
//! leader also keeps an [`ProposalQueue`] of batches that wait to be proposed, a [`Tail`] of records to
//! serve, and a [`Sealer`] that sees each range into the bucket. None of them knows about Raft.
//!
//! A batch goes through `proposal_queue`, `packing`, `shard`, `ledger` and `tail`, in that order.
//!
//! | subject | modules |
//! |---|---|
//! | making an entry | `proposal_queue`, `admission`, `packing`, `compressing`, `command`, `room` |
//! | applying it, on every replica | `shard`, `ledger`, `backlog`, `producers`, `uptime`, `checkpoint` |
//! | a batch whose predecessor is missing | `gaps` |
//! | commands and checkpoints as bytes | `format`, `delta` |
//! | what a client is told | `answer` |
//! | the leader's records in memory, and a follower's for its readers | `tail` |
//! | the way to the bucket | `sealer` |
//! | what readers and leaders ask about transactions | `transactions` |
//! | after a disaster | `salvage`, `stand_in` |
//! | the producers in checkpoints and hand-overs from before cluster version 5 | `version_4` |
//! | the rules that cluster version 7 has replaced | `version_6` |

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod answer;
mod backlog;
mod checkpoint;
mod command;
mod compressing;
mod compression_need;
mod delta;
mod disaster;
mod fair_queue;
mod first_offsets;
mod format;
mod frames;
mod gaps;
mod kept_checkpoints;
mod ledger;
mod lowered_groups;
mod packing;
mod producers;
mod proposal_queue;
mod room;
mod salvage;
mod sealer;
mod shard;
mod stand_in;
mod tail;
mod thinning;
mod too_old;
mod transactions;
mod uptime;
mod version_4;
mod version_6;

pub use admission::{Admission, RETRY_WINDOW, TableLimits, Timekeeper, room_for_arrivals};
pub use answer::{AppendOutcome, Appended, Bounds, Records, Refusal, Slices};
pub use backlog::Range;
pub use checkpoint::LedgerCopy;
pub use command::ShardCommand;
pub use compression_need::CompressionNeed;
pub use delta::delta_of;
pub use disaster::Disaster;
pub use frames::{Frame, Framer, Framing};
pub use gaps::excuses::{Excuses, RefusedBatch};
pub use gaps::precedes;
pub use kept_checkpoints::KeptCheckpoints;
pub use ledger::LOOKED_UP_TOGETHER;
pub use ledger::outgoing_moves::{MoveStage, OutgoingMoves};
pub use packing::{EntryRecords, LazyRecords, Row as BatchRow};
pub use producers::ageing::Clock;
pub use producers::census::Census;
pub use producers::moving::{Departure, ProducerCount};
pub use proposal_queue::blocks::{Block, LeftOut, Unpacked};
pub use proposal_queue::{BATCH_WEIGHT, EntryFormat, Packed, ProposalQueue};
pub use room::Room;
pub use salvage::{Certainty, RangeEnd, Salvage, Salvaged};
pub use sealer::{SealRules, SealStep, Sealer};
pub use shard::{Applied, Shard};
pub use stand_in::StandIn;
pub use tail::contents::Contents;
pub use tail::follower::FollowerTail;
pub use tail::read_back::{CheckpointRebuild, ReadBack, ReadWatch};
pub use tail::reading::{Loading, ReadTail};
pub use tail::recent::RecentEntries;
pub use tail::stock::{Slab, SlabOrder};
pub use tail::{AwaitedRange, Tail};
pub use too_old::is_too_old;
pub use transactions::pack_markers;
pub use uptime::Uptime;
