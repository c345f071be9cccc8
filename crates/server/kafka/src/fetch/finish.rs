//! All that is done to a partition between the gathering of its records and the response.
//!
//! It takes two passes. [`check`] settles which records leave. What the client hears of a partition that has none
//! depends on how many the others have, so [`word`] comes second.

use tokio::time::Instant;
use weir_types::CatalogVersion;

use super::policy::Policy;
use super::{Part, committed, continuity, locating, racks};
use crate::Backend;
use crate::call::Call;
use crate::codes::Code;

/// Takes back the records that the client may not have, and returns the size of the rest.
pub(super) fn check<B: Backend>(
    call: &Call<B>,
    judged_on: CatalogVersion,
    parts: &mut [Part],
) -> usize {
    let view = call.view();
    let is_outdated = locating::is_outdated(call, &view, judged_on);
    let mut taken = 0;
    for part in parts {
        if is_outdated {
            locating::locate_again(call, &view, part);
        }
        if let Ok(served) = &mut part.outcome {
            continuity::withhold_a_mismatch(call, &view.catalog, served);
            taken += served.record_bytes();
        }
    }
    taken
}

/// Puts each part in the words that its client needs. Returns whether the response has no records, and sends the
/// client to a replica that is only a guess.
pub(super) fn word<B: Backend>(
    call: &Call<B>,
    policy: &Policy,
    parts: &mut [Part],
    taken: usize,
    began: Instant,
) -> bool {
    let gives_up = policy.limits.may_follow && racks::is_long_unserved(call, parts, began);
    let (mut is_a_guess, mut has_records) = (false, false);
    for part in parts {
        if gives_up && racks::unserved(call, part).is_some() {
            part.outcome = Err(Code::NotLeaderOrFollower);
        }
        policy.if_unready.apply(part, &policy.limits, taken);
        if policy.rack.is_some() {
            is_a_guess |= racks::send_back(call, part);
            has_records |= !part.records().is_empty();
        }
        if policy.leads_out_of_holes {
            part.lead_out_of_a_hole();
        }
        if policy.withholds_aborted {
            part.outcome.iter_mut().for_each(committed::withhold_aborted);
        }
    }
    is_a_guess && !has_records
}
