//! Some clients send a deletion by name again when their connection breaks, and the name may be
//! another topic's or group's by then. The request looks just like one from somebody who means that.
//!
//! So the log that makes such a deletion remembers it, and refuses that client another of the same name,
//! until the broker that answered says that the answer has arrived. A broker that dies says nothing.
//! A refusal is an answer too, so whoever does mean the new one has only to ask again.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::TopicName;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout_at};
use weir_catalog::Command;
use weir_group::{Deleter, Deletion, GroupReply, GroupRequest, REPEATS_WITHIN};
use weir_node::{Reply, Request};

use super::each;
use crate::answered::{Answered, Deletions, Keeper};
use crate::call::{Call, Client};
use crate::quirks::pipelining::Software;
use crate::{Backend, Wire};

/// A tool exits as soon as it has its answer. One that waits in vain stays for longer.
const EXITS_WITHIN: Duration = Duration::from_secs(2);
const IN_ONE_ENTRY: usize = 1024;

/// `None` if this client repeats nothing, or no log could remember it yet.
pub fn once<B: Backend>(
    call: &Call<'_, B>,
    of: impl FnOnce(Deleter) -> Deletion,
) -> Option<Deletion> {
    let repeats = matches!(call.client.software.get(), Software::JavaOrFranzGo | Software::Sarama);
    (repeats && call.view().catalog.checks_requests()).then(|| {
        let (user, at) = (call.client.login(), call.wire.backend.wall());
        of(Deleter { user, client_id: &call.frame.client_id(), at })
    })
}

pub fn of_topic<B: Backend>(call: &Call<'_, B>, name: &str) -> Option<Deletion> {
    once(call, |deleter| deleter.of_topic(name))
}

pub fn command<B: Backend>(call: &Call<'_, B>, name: &str) -> Command {
    match of_topic(call, name) {
        Some(deletion) => Command::DeleteTopicOnce { name: name.into(), deletion },
        None => Command::DeleteTopic { name: name.into() },
    }
}

/// The client is about to be told that this was made or that its own may be a repeat of it.
pub fn note_answer<B: Backend>(call: &Call<'_, B>, keeper: Keeper, deletion: Deletion) {
    let mut answered = call.client.deletions.borrow_mut();
    answered.leaving.entry(keeper).or_default().push(deletion);
    answered.is_late |= !call.wire.backend.received(None).is_recent();
}

/// Likewise for topics.
pub fn note_answers<'a, B: Backend>(
    call: &Call<'_, B>,
    names: impl Iterator<Item = &'a TopicName>,
    deadline: Instant,
) {
    let catalog = call.view().catalog.clone();
    for made in names.filter_map(|name| catalog.unanswered().get(of_topic(call, name)?.subject)) {
        note_answer(call, Keeper::Catalog, made);
    }
    call.client.deletions.borrow_mut().is_late |= Instant::now() >= deadline;
}

/// A client that creates or deletes a name has heard of its last deletion on this connection. No other
/// request shows that, since franz-go and sarama send them without waiting for earlier answers.
pub async fn note_request<B: Backend>(
    call: &Call<'_, B>,
    named: impl Iterator<Item = Deletion>,
    deadline: Instant,
) {
    if call.client.deletions.borrow().left.is_empty() {
        return;
    }
    let named = BTreeSet::from_iter(named.map(|it| it.subject));
    let is_heard = |(made, _): &mut (Deletions, _)| {
        made.values().flatten().any(|it| named.contains(&it.subject))
    };
    let heard = Vec::from_iter(call.client.deletions.borrow_mut().left.extract_if(.., is_heard));
    each(heard.into_iter().map(async |(deletions, is_told)| {
        if tell_keepers(&call.wire.backend, &deletions, deadline).await {
            let _ = is_told.send(());
        }
    }))
    .await;
}

pub fn after_a_request<B: Backend>(wire: &Rc<Wire<B>>, client: &Client) {
    let Answered { leaving, is_late, left } = &mut *client.deletions.borrow_mut();
    let (deletions, is_late) = (std::mem::take(leaving), std::mem::take(is_late));
    if deletions.is_empty() {
        return;
    }
    let (wire, left_at, (sender, is_told)) = (wire.clone(), Instant::now(), oneshot::channel());
    left.retain(|(_, sender)| !sender.is_closed());
    left.push((deletions.clone(), sender));
    spawn_local(async move {
        if let Ok(Ok(())) = timeout_at(left_at + REPEATS_WITHIN, is_told).await {
            return;
        }
        if is_late || left_at.elapsed() >= EXITS_WITHIN {
            sleep_until(left_at + REPEATS_WITHIN).await;
        }
        tell_keepers(&wire.backend, &deletions, Instant::now() + REPEATS_WITHIN).await;
    });
}

/// True if they have all logged it.
async fn tell_keepers(backend: &impl Backend, deletions: &Deletions, deadline: Instant) -> bool {
    let mut are_told = true;
    for (keeper, deletions) in deletions {
        for some in deletions.chunks(IN_ONE_ENTRY).map(Vec::from) {
            let request = match *keeper {
                Keeper::Catalog => {
                    Request::Change(Command::DeletionsAnswered(some), deadline - Instant::now())
                }
                Keeper::Shard(id) => {
                    Request::Group(id, GroupRequest::DeletionsAnswered(some).into())
                }
            };
            are_told &= matches!(
                timeout_at(deadline, backend.ask(request)).await,
                Ok(Reply::Catalog(Ok(Ok(_))) | Reply::Group(Ok(GroupReply::Done)))
            );
        }
    }
    are_told
}
