//! Some clients send a deletion by name again when their connection breaks, and the name may be
//! another topic's or group's by then. The request looks just like one from somebody who means that.
//!
//! So the log that makes such a deletion remembers it, and refuses that client another of the same name,
//! until the broker that answered says that the answer has arrived. A broker that dies says nothing.
//! A refusal is an answer too, so whoever does mean the new one has only to ask again.
//!
//! A proxy that has lost an answer ends its connection just as a tool does that exits. Java's correlation
//! ids tell its next request from another client's, so there such an end frees the name only for others.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::select;
use kafka_protocol::messages::TopicName;
use tokio::sync::oneshot;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use weir_catalog::Command;
use weir_group::{
    ANSWERED_AT_ONCE, CorrelationIds, Deleter, Deletion, GroupReply, GroupRequest, REPEATS_WITHIN,
};
use weir_node::{Reply, Request};

use super::each;
use crate::budget::Charge;
use crate::call::Call;
use crate::client::Client;
use crate::client::answered::{Answer, Answered, Deleted, Keeper};
use crate::{Backend, Wire};

/// A tool exits as soon as it has its answer. One that waits in vain behind a proxy stays for longer.
const EXITS_WITHIN: Duration = Duration::from_secs(2);
/// What each of Kafka's tools calls itself, and more requests than one of them sends before it deletes.
const TOOLS_ID: &str = "adminclient-1";
const TOOLS_REQUESTS: u32 = 100;
/// What the task takes that waits to hear of one response.
const TASK_BYTES: usize = 2 << 10;

/// `None` if this client repeats nothing, or no log could remember it yet.
pub fn once<B: Backend>(
    call: &Call<'_, B>,
    of: impl FnOnce(Deleter) -> Deletion,
) -> Option<Deletion> {
    let repeats = call.client.profile.get().repeats_deletions();
    repeats.then(|| {
        let (user, at) = (call.client.login(), call.wire.backend.wall());
        of(Deleter { user, client_id: &call.frame.client_id(), at }).with_ids(rising_ids(call))
    })
}

/// franz-go and sarama begin again at 0 on a new connection, so theirs show nothing.
fn rising_ids<B: Backend>(call: &Call<'_, B>) -> Option<CorrelationIds> {
    call.frame.ids.filter(|it| {
        it.have_risen() && call.client.profile.get().numbers_requests_across_connections()
    })
}

/// One of Kafka's tools may send more requests than the one before it, and would pass for its repeat.
fn goes_by_ids<B: Backend>(call: &Call<'_, B>) -> bool {
    let may_be_a_tool =
        call.frame.client_id() == TOOLS_ID && (call.frame.correlation as u32) < TOOLS_REQUESTS;
    call.client.profile.get().numbers_requests_across_connections() && !may_be_a_tool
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

pub fn note_answer<B: Backend>(call: &Call<'_, B>, mut answer: Answer) {
    let mut answered = call.client.admin.deletions.borrow_mut();
    answered.goes_by_ids = goes_by_ids(call);
    answer.deletion.ids = rising_ids(call).filter(|_| answered.goes_by_ids);
    answered.leaving.push(answer);
    answered.is_late |= !call.wire.backend.received(None).is_recent();
}

/// Each topic comes with whether it was deleted.
pub fn note_answers<'a, B: Backend>(
    call: &Call<'_, B>,
    topics: impl Iterator<Item = (&'a TopicName, bool)>,
    deadline: Instant,
) {
    let catalog = call.view().catalog.clone();
    for (name, is_deleted) in topics {
        if let Some(deletion) =
            of_topic(call, name).and_then(|it| catalog.unanswered().get(it.subject))
        {
            let deleted = is_deleted.then(|| Deleted { name: name.to_string(), partitions: None });
            note_answer(call, Answer { deletion, keeper: Keeper::Catalog, deleted });
        }
    }
    call.client.admin.deletions.borrow_mut().is_late |= Instant::now() >= deadline;
}

/// A client that creates or deletes a name has heard of its last deletion on this connection. No other
/// request shows that, since franz-go and sarama send them without waiting for earlier answers.
pub async fn note_request<B: Backend>(
    call: &Call<'_, B>,
    named: impl Iterator<Item = Deletion>,
    deadline: Instant,
) {
    if call.client.admin.deletions.borrow().left.is_empty() {
        return;
    }
    let named = BTreeSet::from_iter(named.map(|it| it.subject));
    let is_heard = |(answers, _): &mut (Weak<Vec<Answer>>, _)| {
        answers
            .upgrade()
            .is_none_or(|all| all.iter().any(|it| named.contains(&it.deletion.subject)))
    };
    let heard =
        Vec::from_iter(call.client.admin.deletions.borrow_mut().left.extract_if(.., is_heard));
    each(heard.into_iter().map(async |(answers, is_told)| {
        if let Some(answers) = answers.upgrade()
            && tell_keepers(&call.wire.backend, for_good(&answers), deadline).await
        {
            let _ = is_told.send(());
        }
    }))
    .await;
}

pub fn after_a_request<B: Backend>(wire: &Rc<Wire<B>>, client: &Client) {
    let Answered { leaving, is_late, goes_by_ids, left } =
        &mut *client.admin.deletions.borrow_mut();
    let (is_late, goes_by_ids) = (std::mem::take(is_late), *goes_by_ids);
    if leaving.is_empty() {
        return;
    }
    let mut answers = std::mem::take(leaving);
    answers.shrink_to_fit();
    let bytes = TASK_BYTES + answers.iter().map(Answer::bytes).sum::<usize>();
    // They outlast the connection. Without room nothing is said of them, as if this broker had died.
    let account = wire.tables.account(&client.user(), client.connection);
    let Some(charge) = Charge::new(account, bytes) else { return };
    let answers = Arc::new(answers);
    let (wire, left_at, (sender, is_told)) = (wire.clone(), Instant::now(), oneshot::channel());
    left.retain(|(_, sender)| !sender.is_closed());
    left.push((Arc::downgrade(&answers), sender));
    let has_read_all = client.admin.has_read_all.clone();
    let (identity, same_wire) =
        (client.pass.as_ref().map(|it| it.identity().clone()), wire.clone());
    let give_way = async move {
        let (backend, patience) = (&same_wire.backend, same_wire.config.patience);
        let user_exists =
            || identity.as_ref().is_none_or(|it| it.exists(backend.view().catalog.access()));
        sleep(patience).await;
        while !charge.must_be_given_back() && user_exists() {
            sleep(patience).await;
        }
    };
    let tell = async move {
        let (backend, repeats_until) = (&wire.backend, left_at + REPEATS_WITHIN);
        if let Ok(Ok(())) = timeout_at(repeats_until, is_told).await {
            return;
        }
        if !is_late && left_at.elapsed() < EXITS_WITHIN {
            // A tool has exited before its script goes on to use the name again.
            let in_use = each(answers.iter().map(|it| is_in_use_again(backend, it))).await;
            let heard = zip(&*answers, &in_use)
                .filter(|&(it, in_use)| !in_use && (!goes_by_ids || it.deletion.ids.is_some()))
                .map(|(it, _)| (it.keeper, it.deletion));
            let has_read_all = *has_read_all.lock().await;
            if has_read_all
                && tell_keepers(backend, heard, repeats_until).await
                && !in_use.contains(&true)
                && !goes_by_ids
            {
                return;
            }
        }
        sleep_until(repeats_until).await;
        tell_keepers(backend, for_good(&answers), repeats_until + REPEATS_WITHIN).await;
    };
    spawn_local(select(Box::pin(tell), Box::pin(give_way)));
}

async fn is_in_use_again(backend: &impl Backend, answer: &Answer) -> bool {
    let Some(Deleted { name, partitions }) = &answer.deleted else { return false };
    let Keeper::Shard(shard) = answer.keeper else {
        return backend.view().catalog.topic(name).is_some();
    };
    let peek = GroupRequest::Peek { group: name.clone(), partitions: partitions.clone() };
    let reply = backend.ask(Request::Group(shard, peek.into())).await;
    !matches!(reply, Reply::Group(Ok(GroupReply::Done)))
}

/// Without ids, their keepers forget them.
fn for_good(answers: &[Answer]) -> impl Iterator<Item = (Keeper, Deletion)> {
    answers.iter().map(|it| (it.keeper, it.deletion.with_ids(None)))
}

/// True if they have all logged it.
async fn tell_keepers(
    backend: &impl Backend,
    answers: impl Iterator<Item = (Keeper, Deletion)>,
    deadline: Instant,
) -> bool {
    let mut by_keeper = BTreeMap::<_, Vec<_>>::new();
    answers.for_each(|(keeper, deletion)| by_keeper.entry(keeper).or_default().push(deletion));
    let mut are_told = true;
    for (keeper, deletions) in by_keeper {
        for some in deletions.chunks(ANSWERED_AT_ONCE).map(Vec::from) {
            let request = match keeper {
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
