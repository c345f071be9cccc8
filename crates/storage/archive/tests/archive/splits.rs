//! A copy that stops after shards were added, but before the catalog has heard of their split.

use prost::Message;
use weir_archive::Arrived;
use weir_bucket::{download_checkpoint, upload};
use weir_catalog::Command;
use weir_group::{Charge, Committed, GroupChange, Groups};
use weir_index::{Attempt, Layout, Seal};
use weir_proto::shard::Ledger;
use weir_shard::Shard;
use weir_types::format::Format;
use weir_types::{LogIndex, PartitionId, ShardId, TopicId};

use crate::cluster::{Cluster, SHARD};
use crate::disaster::sealed;
use crate::incomplete::{NO_WINDOW, apply_and_archive, restored};

const ADDED: ShardId = ShardId(1);
/// Its route goes from shard 0 to shard 1.
const GROUP: &str = "sorters";

fn commit() -> GroupChange {
    let offsets = vec![(PartitionId::new(TopicId(0), 0), Committed::default())];
    let charge = Charge::default();
    GroupChange::Commit {
        group: GROUP.into(),
        charge,
        from_member: false,
        lower: Default::default(),
        offsets,
    }
}

fn split(shards: u16) -> GroupChange {
    GroupChange::Split { shard: SHARD, shards }
}

/// Of a shard that has only had these changes.
pub fn checkpoint(changes: &[GroupChange]) -> bytes::Bytes {
    let mut groups = Groups::default();
    changes.iter().for_each(|change| drop(groups.apply(change)));
    let empty = Ledger::decode(Shard::first_checkpoint()).unwrap();
    Ledger { groups: Some(groups.to_proto()), ..empty }.encode_to_vec().into()
}

async fn seal(cluster: &Cluster, shard: ShardId, changes: &[GroupChange]) -> Seal {
    let state = checkpoint(changes);
    let (seal, nothing) = (cluster.upload(shard).await, Layout::new(Vec::new(), None));
    let whole = upload(&cluster.bucket, seal.range, Attempt(1), nothing, state).await.unwrap();
    let seal = Seal { checkpoint: whole.checkpoint, ..seal };
    apply_and_archive(cluster, Command::Seal(seal.clone())).await;
    seal
}

/// Which shards have the group, if it began on the added one, and the newest checkpoint of the
/// first that has arrived knows only of these changes.
async fn holders(changes: &[GroupChange]) -> [bool; 2] {
    let (mut old, _) = sealed(2).await;
    old.config.segments_per_snapshot = 1000;
    apply_and_archive(&old, Command::AddShards { total: 2, among: [].into() }).await;
    let late = seal(&old, SHARD, changes).await;
    let (lost, arrived) = (seal(&old, ADDED, &[]).await.checkpoint, old.keys("slots/"));
    seal(&old, ADDED, &[commit()]).await;
    let segments = old.keys("slots/").into_iter().filter(|key| !arrived.contains(key));
    segments.chain([lost.key.to_string()]).for_each(|key| old.bucket.replace(&key, None));
    late.objects().iter().for_each(|it| old.bucket.replace(&it.key.to_string(), None));

    assert!(Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().stand_ins.contains_key(&ADDED));
    let (catalog, mut holders) = (restored(&old).await.now(), [false; 2]);
    for (holds, shard) in holders.iter_mut().zip([SHARD, ADDED]) {
        let checkpoint = catalog.history().checkpoint(shard).unwrap();
        let state = download_checkpoint(&old.bucket, &checkpoint).await.unwrap();
        *holds = Shard::restore(LogIndex(0), state).unwrap().groups().names().eq([GROUP]);
    }
    holders
}

#[tokio::test(start_paused = true)]
async fn a_group_of_an_added_shard_keeps_its_offsets_though_its_split_is_lost() {
    assert_eq!(holders(&[split(2)]).await, [false, true], "the first shard knows of its split");
    assert_eq!(holders(&[]).await, [false, true], "the first shard will split at once");
    assert_eq!(holders(&[split(3)]).await, [false, true], "it will split again");
}

#[tokio::test(start_paused = true)]
async fn a_group_is_restored_only_on_the_shard_that_its_requests_reach() {
    // It was deleted on the first shard, and began again on the added one.
    assert_eq!(holders(&[commit()]).await, [true, false], "it is in two shards");
}

#[tokio::test(start_paused = true)]
async fn requests_reach_a_restored_group_at_once_though_the_first_shard_needs_no_stand_in() {
    for (changes, home) in [(vec![], ADDED), (vec![commit()], SHARD)] {
        let (mut old, _) = sealed(2).await;
        old.config.segments_per_snapshot = 1000;
        apply_and_archive(&old, Command::AddShards { total: 2, among: [].into() }).await;
        seal(&old, SHARD, &changes).await;
        let donor = seal(&old, ADDED, &[commit()]).await.checkpoint.key.to_string();
        let bytes = old.bucket.peek(&donor);
        let late = seal(&old, ADDED, &[commit()]).await;
        old.bucket.replace(&donor, bytes);
        old.bucket.replace(&late.checkpoint.key.to_string(), None);

        assert!(Arrived::find(&old.bucket, NO_WINDOW).await.unwrap().stand_ins.keys().eq([&ADDED]));
        let catalog = restored(&old).await.now();
        assert_eq!(catalog.shard_of_group(GROUP), Some(home));
        let checkpoint = catalog.history().checkpoint(ADDED).unwrap();
        let state = download_checkpoint(&old.bucket, &checkpoint).await.unwrap();
        let added = Shard::restore(LogIndex(0), state).unwrap();
        assert_eq!(added.groups().names().eq([GROUP]), home == ADDED);
    }
}
