//! A shard that passes names on to shards that were added.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::ShardId;

use crate::stage::*;

/// Nearly every name has a next shard among so many.
const SPLIT: GroupChange = GroupChange::Split { shard: ShardId(0), shards: 1024 };

fn fetch() -> GroupRequest {
    GroupRequest::FetchOffsets { group: GROUP.into(), partitions: None, caller: None }
}

#[test]
fn a_group_that_is_in_the_log_before_a_split_stays_and_one_that_comes_after_is_sent_on() {
    let mut stage = Stage::new();
    stage.ask(commit(None, &[(SCANS, 7)]));
    stage.groups.apply(&SPLIT);
    assert_eq!(stage.ask(commit(None, &[(SCANS, 8)])), accepted());
    assert_eq!(shard_of(GROUP, 1, |_| Some(stage.groups.split())), ShardId(0));

    let mut stage = Stage::new();
    stage.is_slow = true;
    let overtaken = stage.send(commit(None, &[(SCANS, 7)]));
    stage.groups.apply(&SPLIT);
    stage.decide(true);
    assert_eq!(stage.replies[&overtaken], refused(OnAnotherShard));
    assert_eq!(stage.ask(fetch()), refused(OnAnotherShard));
    assert_eq!(stage.ask(GroupRequest::Join(newcomer())), refused(OnAnotherShard));
}

#[test]
fn a_log_that_lost_its_split_goes_by_the_catalogs() {
    for was_deleted in [false, true] {
        let mut stage = Stage::new();
        let before_the_group = stage.groups.clone();
        stage.ask(commit(None, &[(SCANS, 7)]));
        let sealed = if was_deleted { stage.groups.clone() } else { before_the_group };
        if was_deleted {
            stage.groups.apply(&GroupChange::Delete { group: GROUP.into() });
        }
        stage.groups.apply(&SPLIT);
        let recorded = stage.groups.split().clone();

        stage.groups = sealed;
        stage.groups.apply(&GroupChange::AdoptSplit(recorded));
        stage.groups.apply(&SPLIT);
        let answer =
            if was_deleted { refused(OnAnotherShard) } else { GroupReply::Offsets(vec![]) };
        // Nothing takes room but the hash of the name, if the split has kept that.
        let weight = if was_deleted { 0 } else { size_of::<u32>() };
        assert_eq!((stage.ask(fetch()), stage.groups.weight()), (answer, weight));
    }
}

#[test]
fn a_name_stays_while_its_deletion_may_be_repeated_unless_it_has_left_already() {
    let deleter = Deleter { user: "van", client_id: "admin", at: weir_types::Timestamp(1) };
    for has_left in [false, true] {
        let mut stage = Stage::new();
        stage.ask(commit(None, &[(SCANS, 7)]));
        stage
            .ask(GroupRequest::Delete { group: GROUP.into(), once: Some(deleter.of_group(GROUP)) });
        if has_left {
            let mut lost = Groups::default();
            lost.apply(&GroupChange::Split { shard: ShardId(0), shards: 1023 });
            stage.groups.apply(&GroupChange::AdoptSplit(lost.split().clone()));
        }
        stage.groups.apply(&SPLIT);
        assert_eq!(stage.ask(fetch()) == refused(OnAnotherShard), has_left);
    }
}
