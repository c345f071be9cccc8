//! An offset falls only when the group's owner has asked for that.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::{ClusterVersion, Offset, PartitionId};

use crate::stage::*;

/// With the group at 70 in `SCANS`, and at 5 in `ROUTES`.
fn stage(version: ClusterVersion) -> Stage {
    let mut stage = Stage::new();
    stage.coordinator.set_version(version);
    stage.ask(commit(None, &[(SCANS, 70), (ROUTES, 5)]));
    stage
}

fn rewind(stage: &mut Stage, offsets: &[(PartitionId, u64)]) -> GroupRequest {
    let GroupRequest::Commit(commit) = commit(None, offsets) else { unreachable!() };
    GroupRequest::Commit(Commit {
        rewinds_from: Some(stage.describe().counters.last_change),
        ..commit
    })
}

fn both(stage: &Stage) -> [Option<u64>; 2] {
    [SCANS, ROUTES].map(|it| stage.committed(it))
}

#[test]
fn a_rewind_is_made_once_even_if_its_copy_finds_the_group_where_it_was() {
    let mut stage = stage(ClusterVersion::NEWEST);
    let rewind = rewind(&mut stage, &[(SCANS, 10), (ROUTES, 1)]);
    assert_eq!(stage.ask(rewind.clone()), GroupReply::Lowered(vec![Ok(()); 2]));
    assert_eq!(both(&stage), [Some(10), Some(1)]);
    stage.ask(commit(None, &[(SCANS, 70), (ROUTES, 5)]));
    assert_eq!(stage.ask(rewind), refused(Changed));
    assert_eq!(both(&stage), [Some(70), Some(5)]);
}

#[test]
fn a_rewound_offset_follows_the_log_start_until_a_client_commits() {
    for (version, read) in [(ClusterVersion::SEVENTH, 10), (ClusterVersion::EIGHTH, 20)] {
        let mut stage = stage(version);
        let rewind = rewind(&mut stage, &[(SCANS, 10)]);
        stage.ask(rewind);
        stage.fail_over();
        assert_eq!(read_at_start(&stage, 20), read);
        assert_eq!(read_at_start(&stage, 5), 10);
        stage.ask(commit(None, &[(SCANS, 15)]));
        assert_eq!(read_at_start(&stage, 20), 15);
    }
}

#[test]
fn a_reset_follows_the_log_start() {
    for (reset, offset) in [(Reset::Earliest, 10), (Reset::Latest, 15)] {
        let mut stage = Stage::new();
        let end = End::Confirmed { start: Offset(10), end: Offset(15), is_read_only: false };
        let (resets, ends) = (vec![(SCANS, reset)], [(SCANS, end)].into());
        stage.ask(GroupRequest::Commit(Commit {
            group: GROUP.into(),
            resets,
            ends,
            ..Commit::default()
        }));
        assert_eq!([10, 20].map(|it| read_at_start(&stage, it)), [offset, 20]);
    }
}

fn read_at_start(stage: &Stage, start: u64) -> u64 {
    stage.groups.committed(GROUP, SCANS).unwrap().clone().as_read(Offset(start)).offset.0
}

#[test]
fn a_rewind_that_could_skip_records_in_any_partition_changes_none() {
    let mut stage = stage(ClusterVersion::NEWEST);
    for skips in [(ROUTES, 6), (PartitionId::new(SCANS.topic, 1), 3)] {
        let rewind = rewind(&mut stage, &[(SCANS, 10), skips]);
        assert_eq!(stage.ask(rewind), refused(Changed));
        assert_eq!(both(&stage), [Some(70), Some(5)]);
    }
}

#[test]
fn a_rewind_is_refused_once_a_member_has_begun_to_join() {
    let mut stage = stage(ClusterVersion::NEWEST);
    let rewind = rewind(&mut stage, &[(SCANS, 10)]);
    stage.send(GroupRequest::Join(newcomer()));
    assert_eq!(stage.ask(rewind), refused(UnknownMember));
}

#[test]
fn cluster_version_6_neither_rewinds_nor_counts_lower_commits() {
    let mut stage = stage(ClusterVersion::SIXTH);
    stage.topics.allows_rewind = true;
    let rewind = rewind(&mut stage, &[(SCANS, 10)]);
    assert_eq!(stage.ask(rewind), refused(Backward));
    stage.ask(commit(None, &[(SCANS, 10)]));
    assert_eq!((stage.committed(SCANS), stage.describe().counters.ignored_commits), (Some(70), 0));
}

#[test]
fn a_lower_commit_is_taken_while_the_group_allows_it_and_is_counted_otherwise() {
    let mut stage = stage(ClusterVersion::NEWEST);
    let [member] = stage.settle([newcomer()]);
    for (is_allowed, offset, stored, ignored) in
        [(false, 40, 70, 1), (true, 30, 30, 1), (false, 20, 30, 2)]
    {
        stage.topics.allows_rewind = is_allowed;
        stage.ask(commit(Some(&member), &[(SCANS, offset)]));
        assert_eq!(stage.committed(SCANS), Some(stored));
        assert_eq!(stage.describe().counters.ignored_commits, ignored);
    }
    stage.fail_over();
    assert_eq!(stage.describe().counters.ignored_commits, 2);
}

#[test]
fn an_outsider_is_told_that_its_commit_took_the_group_back() {
    let mut stage = stage(ClusterVersion::NEWEST);
    stage.topics.allows_rewind = true;
    assert_eq!(stage.ask(commit(None, &[(SCANS, 10)])), GroupReply::Lowered(vec![Ok(())]));
    assert_eq!(stage.ask(commit(None, &[(SCANS, 10)])), accepted());
}
