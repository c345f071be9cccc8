//! Keeps a link's batches and producers' batches apart.
//!
//! Invariant: a linked topic takes batches only from a link that has the right, and no other topic takes a link's.
//! A producer is refused for good only by a catalog that has every promotion from before its request.

use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::time::timeout;
use weir_access::{Operation, Resource};
use weir_catalog::{Command, Topic};
use weir_node::{Reply, Request, View};
use weir_types::{BatchRules, BatchView};

use crate::client::Client;
use crate::codes::Unfit;
use crate::current_view::CATALOG_ANSWERS_WITHIN;
use crate::{Backend, Wire};

/// What one request knows of this broker's copy of the catalog.
#[derive(Default)]
pub enum Currency {
    #[default]
    Unasked,
    Asking(LocalBoxFuture<'static, bool>),
    Current,
    Unknown,
}

impl Currency {
    /// For a producer's batch in a linked topic. `None` if it must be checked again once this is ready.
    #[cold]
    pub fn refusal(&mut self, backend: &impl Backend, view: &View) -> Option<Unfit> {
        match self {
            Self::Current if !view.may_lack_topics() => return Some(Unfit::Linked),
            Self::Current | Self::Unknown => return Some(Unfit::MayBeLinked),
            Self::Unasked | Self::Asking(_) => {}
        }
        let barrier = view.catalog.requested(Command::BARRIER, view.catalog.version());
        let answer = backend.ask(Request::Change(barrier, CATALOG_ANSWERS_WITHIN));
        let answer = timeout(CATALOG_ANSWERS_WITHIN, answer);
        *self =
            Self::Asking(answer.map(|it| matches!(it, Ok(Reply::Catalog(Ok(_))))).boxed_local());
        None
    }

    pub fn poll_ready(&mut self, cx: &mut Context) -> Poll<()> {
        if let Self::Asking(answer) = self {
            *self = if ready!(answer.poll_unpin(cx)) { Self::Current } else { Self::Unknown };
        }
        Poll::Ready(())
    }
}

/// Those by which the batch is to be validated.
#[inline]
pub fn rules(
    wire: &Wire<impl Backend>,
    client: &Client,
    view: &View,
    topic: &Topic,
    sent: &[u8],
    in_transaction: bool,
) -> Result<BatchRules, Unfit> {
    let is_from_a_link = BatchView::first_of(sent).is_some_and(BatchView::is_from_a_link)
        && !in_transaction
        && view.catalog.cluster_version().has_links();
    match (topic.settings.is_linked, is_from_a_link) {
        (false, false) => Ok(topic.settings.batch_rules()),
        (true, false) => Err(Unfit::Linked),
        (false, true) => Err(Unfit::NotLinked),
        (true, true) => wire
            .authorize(client, view, Operation::ClusterAction, Resource::Cluster)
            .map(|()| BatchRules::LINKED)
            .map_err(|_| Unfit::MayNotLink),
    }
}
