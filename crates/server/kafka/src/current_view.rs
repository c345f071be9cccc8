//! Waits until this broker's copy of the catalog has all that was committed before.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use weir_catalog::Command;
use weir_node::View;

use crate::Backend;
use crate::call::Call;
use crate::codes::Code;

pub(crate) const CATALOG_ANSWERS_WITHIN: Duration = Duration::from_secs(2);

/// A view that has every change of the catalog which was answered before now.
pub(crate) async fn current_view<B: Backend>(call: &Call<'_, B>) -> Result<Arc<View>, Code> {
    let deadline = Instant::now() + CATALOG_ANSWERS_WITHIN;
    let barrier = timeout_at(deadline, call.ask_catalog(Command::BARRIER, call.seen(), deadline));
    // A rejection has been through the log too.
    let is_current = !call.view().may_lack_topics() && matches!(barrier.await, Ok(Ok(_)));
    is_current.then(|| call.view()).ok_or(Code::CoordinatorLoadInProgress)
}
