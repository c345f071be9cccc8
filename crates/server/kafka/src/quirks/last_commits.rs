//! Keeps aiokafka from forgetting its member id before the commit with which it gives up its partitions.
//!
//! At UNKNOWN_MEMBER_ID or ILLEGAL_GENERATION it drops its id and generation, and then commits as an
//! outsider. If one of its partitions no longer exists, it repeats that commit for ever, and never joins.
//! Told of a rebalance instead, it commits under its old id, which is refused as a whole.
//!
//! Only an eager consumer may be told so. A cooperative one would keep its partitions.

use kafka_protocol::messages::ApiKey;

use crate::codes::Code;
use crate::quirks::profile::ClientProfile;

/// What to answer a member in place of `code`.
pub fn code_for_member(profile: ClientProfile, api: ApiKey, version: i16, code: i16) -> i16 {
    let is_put_out = [Code::UnknownMemberId.code(), Code::IllegalGeneration.code()].contains(&code);
    if is_put_out && profile.commits_after_it_is_put_out(api, version) {
        Code::RebalanceInProgress.code()
    } else {
        code
    }
}
