//! Some clients send a deletion by name again when their connection breaks, and the name may be
//! another topic's by then. The request looks just like one from somebody who means that topic.
//!
//! So the catalog remembers each such deletion, and refuses that client another of the same name,
//! until the broker that answered says that the answer has arrived. A broker that dies says nothing.
//! A refusal is an answer too, so whoever does mean the new topic has only to ask again.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::TopicName;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};
use weir_catalog::{Command, Subject};
use weir_node::{Reply, Request};

use super::each;
use crate::call::{Answered, Call, Client};
use crate::quirks::pipelining::Software;
use crate::{Backend, Wire};

/// A tool exits as soon as it has its answer. One that waits in vain stays for longer.
const EXITS_WITHIN: Duration = Duration::from_secs(2);
/// Twice as long as Java goes on asking, unless it is told otherwise.
const REPEATS_WITHIN: Duration = Duration::from_secs(120);

pub fn command<B: Backend>(call: &Call<'_, B>, name: &str) -> Command {
    match subject(call, name) {
        Some(deletion) => Command::DeleteTopicOnce { name: name.into(), deletion },
        None => Command::DeleteTopic { name: name.into() },
    }
}

fn subject<B: Backend>(call: &Call<'_, B>, name: &str) -> Option<Subject> {
    let repeats = matches!(call.client.software.get(), Software::JavaOrFranzGo | Software::Sarama);
    (repeats && call.view().catalog.checks_requests())
        .then(|| Subject::deletion(name, call.client.login(), &call.frame.client_id()))
}

/// The client is about to be told that these were made or may be repeats, and will not repeat them.
pub fn note_answer<'a, B: Backend>(
    call: &Call<'_, B>,
    names: impl Iterator<Item = &'a TopicName>,
    deadline: Instant,
) {
    let catalog = call.view().catalog.clone();
    let subjects = names.filter_map(|name| subject(call, name));
    let deletions = Vec::from_iter(subjects.filter(|&it| catalog.is_unanswered(it)));
    if !deletions.is_empty() {
        let in_time = Instant::now() < deadline && call.wire.backend.received(None).is_recent();
        call.client.deletions.borrow_mut().leaving = Some((deletions, catalog.version(), in_time));
    }
}

/// A client that creates or deletes a name has heard of its last deletion on this connection. No other
/// request shows that, since franz-go and sarama send them without waiting for earlier answers.
pub async fn note_request<'a, B: Backend>(
    call: &Call<'_, B>,
    names: impl Iterator<Item = &'a TopicName>,
    deadline: Instant,
) {
    if call.client.deletions.borrow().left.is_empty() {
        return;
    }
    let named = BTreeSet::from_iter(names.filter_map(|name| subject(call, name)));
    let is_heard = |(made, ..): &mut (Vec<Subject>, _, _)| made.iter().any(|it| named.contains(it));
    let heard = Vec::from_iter(call.client.deletions.borrow_mut().left.extract_if(.., is_heard));
    each(heard.into_iter().map(async |(deletions, through, is_told)| {
        let command = Command::DeletionsAnswered { deletions, through };
        let told = call.wire.backend.ask(Request::Change(command, deadline - Instant::now()));
        if let Ok(Reply::Catalog(Ok(Ok(_)))) = timeout_at(deadline, told).await {
            let _ = is_told.send(());
        }
    }))
    .await;
}

pub fn after_a_request<B: Backend>(wire: &Rc<Wire<B>>, client: &Client) {
    let Answered { leaving, left } = &mut *client.deletions.borrow_mut();
    let Some((deletions, through, in_time)) = leaving.take() else { return };
    let (wire, left_at, (sender, is_told)) = (wire.clone(), Instant::now(), oneshot::channel());
    left.retain(|(.., sender)| !sender.is_closed());
    left.push((deletions.clone(), through, sender));
    spawn_local(async move {
        if let Ok(Ok(())) = timeout_at(left_at + REPEATS_WITHIN, is_told).await {
            return;
        }
        if !(in_time && left_at.elapsed() < EXITS_WITHIN) {
            sleep_until(left_at + REPEATS_WITHIN).await;
        }
        let command = Command::DeletionsAnswered { deletions, through };
        wire.backend.ask(Request::Change(command, REPEATS_WITHIN)).await;
    });
}
