//! Some clients send a deletion by name again when their connection breaks, and the name may be
//! another topic's by then. The request looks just like one from somebody who means that topic.
//!
//! So the catalog remembers each such deletion, and refuses that client another of the same name,
//! until the broker that answered says that the answer has arrived. A broker that dies says nothing.
//! A refusal is an answer too, so whoever does mean the new topic has only to ask again.

use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::TopicName;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};
use weir_catalog::{Command, Subject};
use weir_node::Request;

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

/// The client is about to be told what became of these, and will then not repeat them.
pub fn note_answer<'a, B: Backend>(
    call: &Call<'_, B>,
    names: impl Iterator<Item = &'a TopicName>,
    deadline: Instant,
) {
    let catalog = call.view().catalog.clone();
    let subjects = names.filter_map(|name| subject(call, name));
    let deletions = Vec::from_iter(subjects.filter(|&it| catalog.is_unanswered(it)));
    if !deletions.is_empty() {
        let command = Command::DeletionsAnswered { deletions, through: catalog.version() };
        let in_time = Instant::now() < deadline && call.wire.backend.received(None).is_recent();
        call.client.deletions.set(Some(Answered::Leaving { command, in_time }));
    }
}

pub fn before_a_request(client: &Client) {
    if let Some(Answered::Left(next_request)) = client.deletions.take() {
        let _ = next_request.send(());
    }
}

pub fn after_a_request<B: Backend>(wire: &Rc<Wire<B>>, client: &Client) {
    let Some(Answered::Leaving { command, in_time }) = client.deletions.take() else { return };
    let (wire, left_at, (sender, next_request)) =
        (wire.clone(), Instant::now(), oneshot::channel());
    client.deletions.set(Some(Answered::Left(sender)));
    spawn_local(async move {
        let is_closed =
            timeout_at(left_at + REPEATS_WITHIN, next_request).await.is_ok_and(|it| it.is_err());
        if is_closed && !(in_time && left_at.elapsed() < EXITS_WITHIN) {
            sleep_until(left_at + REPEATS_WITHIN).await;
        }
        wire.backend.ask(Request::Change(command, REPEATS_WITHIN)).await;
    });
}
