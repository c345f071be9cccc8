//! Several replicas of one log over a faulty network and faulty disks, all from a seed.

mod catching_up;
mod chaos;
mod cluster;
mod coming_back;
mod damage;
mod disk;
mod follower_reads;
mod framing;
mod late_messages;
mod leading;
mod ledger;
mod limping;
mod members;
mod promotion;
mod replaced;
mod room;
mod uplink;
