//! What a commit comes to, given what was learned of its partitions' ends.

use weir_group::GroupRefusal::*;
use weir_group::*;
use weir_types::Offset;

use crate::stage::*;

fn from_5_to_9(is_read_only: bool) -> End {
    End::Confirmed { start: Offset(5), end: Offset(9), is_read_only }
}

fn outcome(stage: &mut Stage, end: End, commit: Commit) -> GroupReply {
    let ends = [(SCANS, end)].into();
    stage.ask(GroupRequest::Commit(Commit { group: GROUP.into(), ends, ..commit }))
}

#[test]
fn only_the_confirmed_end_of_a_writable_partition_refuses_an_offset_for_good() {
    for (end, offset, result) in [
        (from_5_to_9(false), 9, Ok(())),
        (from_5_to_9(false), 10, Err(BeyondEnd)),
        (from_5_to_9(true), 9, Ok(())),
        (from_5_to_9(true), 10, Err(EndUnknown)),
        (End::Unknown, 1, Err(EndUnknown)),
    ] {
        let mut stage = Stage::new();
        let offsets = vec![(SCANS, at(offset)), (ROUTES, at(70))];
        let reply = outcome(&mut stage, end, Commit { offsets, ..Commit::default() });
        assert_eq!(stage.committed(SCANS), result.is_ok().then_some(offset));
        assert_eq!(reply, GroupReply::Each(vec![result, Ok(())]));
    }
}

#[test]
fn a_reset_goes_to_the_start_or_the_end_but_never_backward() {
    let mut stage = Stage::new();
    for (end, reset, result, stored) in [
        (End::Unknown, Reset::Latest, Err(EndUnknown), None),
        (from_5_to_9(false), Reset::Earliest, Ok(()), Some(5)),
        (from_5_to_9(false), Reset::Latest, Ok(()), Some(9)),
        (from_5_to_9(false), Reset::Earliest, Err(Backward), Some(9)),
    ] {
        let commit = Commit { resets: vec![(SCANS, reset)], ..Commit::default() };
        assert_eq!(outcome(&mut stage, end, commit), GroupReply::Each(vec![result]));
        assert_eq!(stage.committed(SCANS), stored);
    }
}
