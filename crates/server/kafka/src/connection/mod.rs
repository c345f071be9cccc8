//! One client's connection: reads requests, keeps them in order, writes their responses.
//!
//! A produce goes to the node as soon as it is read, so produces never wait for each other. Any
//! other request starts when all before it have been answered, as in Kafka: that keeps their order
//! of effect, and means that a connection builds one large response at a time.
//!
//! Invariant: responses leave in the order of their requests.

mod admission;
mod arrival;
mod inbox;
mod old_rules;
mod response_queue;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use kafka_protocol::messages::ApiKey;
use tokio::io::{AsyncRead, AsyncWrite};
use weir_group::CorrelationIds;

pub use admission::AdmissionControl;
pub use arrival::{Arrival, Role};
pub use inbox::ReadBuffer;

use crate::api::Api;
use crate::budget::{ALLOWANCE, Share, Tables};
use crate::call::{Call, Client};
use crate::dispatch::Running;
use crate::frame::Frame;
use crate::produce::{Checking, Producing};
use crate::quirks::pipelining::Software;
use crate::quirks::stranded::{Stranded, should_leave};
use crate::routing::route;
use crate::{Backend, Closed, Received, Wire};
use admission::AdmissionPermit;
use inbox::Inbox;
use old_rules::OldRules;
use response_queue::ResponseQueue;

/// What a request costs in flight, here and in the node, besides its own bytes.
const REQUEST_OVERHEAD: usize = 512;

/// The next response is not built while this much is unsent.
const UNSENT_LIMIT: usize = 64 << 10;

/// Requests other than Produce are answered one at a time, so reading far ahead would only take memory.
const MOST_OTHERS_QUEUED: usize = 16;
const READ_AHEAD_OF_OTHERS: usize = 4 << 10;

const TCP_ENDS_WITHIN: Duration = Duration::from_millis(100);

enum Pause {
    TurnIsOver,
    IsToMove,
    HungUp,
}

/// Requests pass through the fields from `inbox` to `response_queue` in that order.
struct Connection<'a, B: Backend, S> {
    wire: &'a Wire<B>,
    client: &'a Client,
    stream: S,
    share: Share,
    tables: Tables,
    inbox: Inbox,
    /// A produce that takes more than one turn to validate, or waits for admission. Nothing
    /// overtakes it.
    checking: Option<Box<Checking>>,
    permit: AdmissionPermit<'a>,
    /// Each with what it counts toward `queued_bytes`, and when it was read.
    queue: VecDeque<(Queued<'a, B>, usize, Instant)>,
    queued_bytes: usize,
    queued_others: usize,
    /// Its last request was a produce.
    is_producing: bool,
    response_queue: ResponseQueue,
    role: Option<Role>,
    belongs_here: &'a dyn Fn(Role) -> bool,
    /// Its next request is for another thread, and waits until those before it are answered.
    is_to_move: bool,
    stranded: Stranded,
    old_rules: OldRules,
    /// Requests are timed by this, which spares them a look at the clock.
    turn_began: Instant,
    last_read_at: Instant,
    /// Since when it may have had bytes to read or to admit. `None` while it waits for a request.
    unread_since: Option<Received>,
    /// It has admitted a change, and has yet to look whether the client is still there.
    has_new_change: bool,
    has_had_change: bool,
    /// Its last change had.
    has_lain_unread: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are produces, which a box would slow")]
enum Queued<'a, B: Backend> {
    Produce(Producing<B>),
    /// Does nothing until it is polled, which happens only at the front of the queue.
    Other(Api, Running<'a>),
}

impl<'a, B: Backend, S: AsyncRead + AsyncWrite + Unpin> Connection<'a, B, S> {
    fn new(
        wire: &'a Wire<B>,
        client: &'a Client,
        stream: S,
        inbox: Inbox,
        role: Option<Role>,
        belongs_here: &'a dyn Fn(Role) -> bool,
    ) -> Self {
        let user = client.user();
        let [account, tables] =
            [&wire.budget, &wire.tables].map(|it| it.account(&user, client.connection));
        Self {
            wire,
            client,
            stream,
            share: Share::new(account, wire.config.patience),
            tables: Tables::new(tables, wire.config.patience),
            inbox,
            checking: None,
            permit: wire.config.admission.permit(client.connection),
            queue: VecDeque::new(),
            queued_bytes: 0,
            queued_others: 0,
            is_producing: false,
            response_queue: ResponseQueue::default(),
            role,
            belongs_here,
            is_to_move: false,
            stranded: Stranded::default(),
            old_rules: OldRules::default(),
            turn_began: Instant::now(),
            last_read_at: Instant::now(),
            unread_since: None,
            has_new_change: false,
            has_had_change: false,
            has_lain_unread: false,
        }
    }

    /// Ends when the client hangs up, or with what another thread needs to carry on.
    async fn run(mut self) -> Result<Option<(S, Inbox, Option<Role>)>, Closed> {
        loop {
            let pause = poll_fn(|cx| {
                let pause = self.poll(cx);
                let stays = matches!(pause, Poll::Pending | Poll::Ready(Ok(Pause::TurnIsOver)));
                let (bytes, is_all_sent) = (self.client.table_bytes(), self.is_all_sent());
                if stays && self.tables.poll(cx, bytes, is_all_sent).is_ready() {
                    return Poll::Ready(Err(Closed::TablesFull));
                }
                pause
            })
            .await;
            self.note_how_it_ends(&pause).await;
            match pause? {
                // A task that only woke itself would get dozens of turns before the thread next
                // looked at its sockets, and so before any other was known to want one.
                Pause::TurnIsOver => tokio::task::yield_now().await,
                Pause::IsToMove => return Ok(Some((self.stream, self.inbox, self.role))),
                Pause::HungUp => return Ok(None),
            }
        }
    }

    /// A socket that is closed with bytes unread sends a reset, and acknowledges none that come later.
    /// So after an orderly end with nothing outstanding, whoever is at the other end has read all.
    async fn note_how_it_ends(&self, pause: &Result<Pause, Closed>) {
        let is_orderly = match pause {
            Ok(pause) => matches!(pause, Pause::HungUp),
            // A program that just exits ends TCP in order, but not TLS.
            Err(why) => matches!(why, Closed::Io(it) if it.kind() == ErrorKind::UnexpectedEof),
        };
        // Another thread may have answered a change that is still in the queue.
        if !is_orderly || !self.is_all_sent() || self.has_queued_change() {
            return;
        }
        let mut has_read_all = self.client.has_read_all.lock().await;
        // This wakes those who wait to tell of its deletions. They must see the names as they are now.
        drop((self.client.elsewhere.take(), self.client.deletions.take()));
        // TLS ends in order even with bytes unread. The end of TCP, which tells, comes just after.
        // Java ends even that in order, and resets it when it next looks at its sockets.
        let is_java = self.client.software.get() == Software::Java;
        let kernel = self.client.kernel.as_ref();
        let until = Instant::now() + TCP_ENDS_WITHIN;
        while let Some(kernel) = kernel
            && self.has_had_change
            && kernel.has_read_all().is_none_or(|so_far| so_far && is_java)
            && Instant::now() < until
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        *has_read_all = kernel.is_none_or(|it| it.has_read_all() == Some(true));
    }

    fn is_all_sent(&self) -> bool {
        self.response_queue.is_empty() && self.response_queue.is_flushed()
    }

    fn has_queued_change(&self) -> bool {
        let is_change = |it: &_| matches!(it, Queued::Other(api, _) if api.changes_something());
        self.queue.iter().any(|(request, ..)| is_change(request))
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Result<Pause, Closed>> {
        if let Some(pass) = &self.client.pass {
            let may_go_on = self.old_rules.poll(cx, &self.wire.backend, pass)?;
            if may_go_on.is_pending() {
                self.note_bytes();
                return Poll::Pending;
            }
        }
        self.turn_began = Instant::now();
        let turn_ends = self.turn_began + self.wire.config.turn;
        let turn_is_over = || Instant::now() >= turn_ends;
        loop {
            let mut busy = self.accept(cx, &turn_is_over)?;
            if !std::mem::take(&mut self.has_new_change) {
                busy |= self.answer(cx, &turn_is_over)?;
            }
            busy |= self.permit.poll(cx, self.queued_bytes);
            busy |= self.response_queue.send(cx, Pin::new(&mut self.stream))?;
            let is_all_answered = self.in_flight() == 0 && self.response_queue.is_flushed();
            if is_all_answered && self.stranded.is_to_close() {
                return Poll::Ready(Err(Closed::CutOff));
            }
            if is_all_answered && self.is_to_move {
                return Poll::Ready(Ok(Pause::IsToMove));
            }
            match self.receive(cx)? {
                Poll::Ready(0) => return Poll::Ready(Ok(Pause::HungUp)),
                Poll::Ready(_) => busy = true,
                Poll::Pending => {}
            }
            if !busy {
                break;
            }
            if turn_is_over() {
                self.share.hold(self.inbox.bytes(), self.in_flight());
                return Poll::Ready(Ok(Pause::TurnIsOver));
            }
        }
        let in_flight = self.in_flight();
        self.share.hold(self.inbox.bytes(), in_flight);
        // A request that is full of bombs holds its memory for minutes, and so can fetches and joins
        // that wait. That is their client's doing. Only a produce at the node is sure to end soon.
        let is_sitting = !self.response_queue.is_empty()
            || matches!(self.queue.front(), Some((Queued::Other(..), ..)))
            || (self.inbox.is_partial() && in_flight == 0)
            || self.checking.as_ref().is_some_and(|checking| checking.waits());
        self.share.poll_patience(cx, is_sitting).map(|()| Err(Closed::Stalled))
    }

    /// Moves whole requests from the inbox to the queue. True if it did any work.
    fn accept(
        &mut self,
        cx: &mut Context,
        turn_is_over: &impl Fn() -> bool,
    ) -> Result<bool, Closed> {
        let mut busy = false;
        if !self.permit.waits()
            && let Some(checking) = self.checking.take_if(|it| it.poll_ready(cx).is_ready())
        {
            self.check(*checking, turn_is_over);
            busy = true;
        }
        while self.checking.is_none() && self.has_room() && self.stays_for_the_next() {
            // The first request always goes through.
            if busy && turn_is_over() {
                break;
            }
            let Some(frame) = self.inbox.next()? else { break };
            self.share.frame_is_whole();
            self.note_progress();
            self.admit(frame, turn_is_over)?;
            busy = true;
        }
        Ok(busy)
    }

    /// Every request passes here, in order and before it has had any effect.
    fn admit(&mut self, mut frame: Frame, turn_is_over: &impl Fn() -> bool) -> Result<(), Closed> {
        let view = self.wire.backend.view();
        // A client that is hung up on asks another broker, where it would believe an old answer (P9).
        if !view.caught_up || (self.client.pass.is_some() && view.is_left_with_old_rules()) {
            return Err(Closed::Behind);
        }
        if let Some(pass) = &self.client.pass {
            pass.check_user(&view.catalog)?;
        }
        self.last_read_at = self.turn_began;
        self.is_producing = frame.api == Api::Produce && Api::Produce.serves(frame.version);
        if self.is_producing {
            let malformed = |_| Closed::Malformed { api: ApiKey::Produce };
            self.check(Checking::decode(frame).map_err(malformed)?, turn_is_over);
        } else {
            let (api, bytes) = (frame.api, frame.bytes.len());
            self.queued_others += 1;
            self.client.awaited_coordinators.note_queued(api);
            self.has_new_change |= api.changes_something();
            self.has_had_change |= api.changes_something();
            frame.ids = Some(CorrelationIds::with(self.client.ids.get(), frame.correlation as u32));
            self.client.ids.set(frame.ids);
            frame.has_asked_in_vain = self.stranded.has_asked_in_vain();
            frame.received = self.unread_since.unwrap_or_else(|| self.received());
            if let Some(kernel) = &self.client.kernel
                && api.changes_something()
            {
                frame.received = frame.received.no_later_than(kernel.last_bytes());
                // The kernel has dated whatever came behind it, and a long one is read only to its end.
                let (has_more, is_long) = (!self.inbox.is_empty(), bytes >= READ_AHEAD_OF_OTHERS);
                let may_be_older = (has_more || is_long) && self.wire.backend.has_just_paused();
                // TLS takes more from the kernel than it is asked for.
                if has_more
                    || kernel.has_unread_bytes()
                    || (is_long && self.client.listener.has_tls)
                {
                    frame.received.seen = frame.received.seen.min(self.client.was_empty_on.get());
                }
                // One that is behind other changes has waited for those, unless they have all lain there.
                self.has_lain_unread = (may_be_older || !frame.received.is_just_now())
                    && (self.has_lain_unread || !self.has_queued_change());
                frame.has_lain_unread = self.has_lain_unread;
            }
            let running =
                route(Call::new(self.wire, self.client, self.share.account.clone(), frame));
            self.enqueue(Queued::Other(api, running), bytes);
        }
        Ok(())
    }

    /// Sends the produce to the node, or keeps it in `checking` if it cannot go yet.
    fn check(&mut self, mut checking: Checking, turn_is_over: &impl Fn() -> bool) {
        let backend = &self.wire.backend;
        if checking.advance(self.wire, self.client, turn_is_over)
            && self.permit.admits(self.queued_bytes, checking.bytes())
        {
            let bytes = checking.bytes();
            self.enqueue(Queued::Produce(checking.submit(backend)), bytes);
        } else {
            self.checking = Some(Box::new(checking));
        }
    }

    fn enqueue(&mut self, request: Queued<'a, B>, bytes: usize) {
        self.queued_bytes += bytes + REQUEST_OVERHEAD;
        self.queue.push_back((request, bytes + REQUEST_OVERHEAD, self.last_read_at));
    }

    /// Moves the responses that are ready from the queue to the outbox. True if there were any.
    fn answer(
        &mut self,
        cx: &mut Context,
        turn_is_over: &impl Fn() -> bool,
    ) -> Result<bool, Closed> {
        let mut busy = false;
        while self.may_build_a_response()
            && let Some((request, bytes, read_at)) = self.queue.front_mut()
        {
            let answered = match request {
                Queued::Produce(produce) => {
                    produce.poll(cx, self.wire, self.client, self.response_queue.open())?
                }
                Queued::Other(..) if busy && turn_is_over() => break,
                Queued::Other(api, running) => running.poll_unpin(cx)?.map(|response| {
                    self.queued_others -= 1;
                    self.client.awaited_coordinators.note_answered(*api);
                    self.response_queue.push(response, *api == Api::Fetch);
                }),
            };
            if answered.is_pending() {
                break;
            }
            let api = if let Queued::Other(api, _) = request { *api } else { Api::Produce };
            self.wire.meters.tally().answered(api, self.turn_began - *read_at);
            if matches!(api, Api::Metadata | Api::FindCoordinator) {
                self.stranded
                    .was_told_who_leads(should_leave(self.wire, self.client.software.get()));
            }
            self.queued_bytes -= *bytes;
            self.queue.pop_front();
            if api.changes_something() || matches!(api, Api::ApiVersions | Api::Metadata) {
                self.note_if_empty();
            }
            if api != Api::Produce {
                self.share.hold(self.inbox.bytes(), self.in_flight());
                self.share.end_work();
            }
            self.note_progress();
            busy = true;
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(8);
        }
        Ok(busy)
    }

    /// So a client that waits for an answer is never dated before it, whatever pause there has been.
    fn note_if_empty(&mut self) {
        let version = self.wire.backend.view().catalog.version();
        if self.inbox.is_empty()
            && self.client.kernel.as_ref().is_some_and(|it| !it.has_unread_bytes())
        {
            self.client.was_empty_on.set(version);
        }
    }

    fn may_build_a_response(&self) -> bool {
        let unsent = self.response_queue.bytes();
        unsent < ALLOWANCE || (unsent < UNSENT_LIMIT && self.share.account.has_room())
    }

    /// Short waits in a row hold what is queued behind them as long as one long wait does.
    fn note_progress(&mut self) {
        if self.queued_others == 0 {
            self.share.client_moved();
        }
    }

    /// Reads once, if there is room for more. Zero means that the client has hung up.
    fn receive(&mut self, cx: &mut Context) -> Result<Poll<usize>, Closed> {
        let read = self.read(cx)?;
        if read == Some(Poll::Pending) && self.inbox.is_empty() {
            self.unread_since = None;
            self.client.has_had_bytes.set(false);
        } else if self.unread_since.is_none() {
            self.unread_since = Some(self.received());
            self.note_bytes();
        }
        Ok(read.unwrap_or(Poll::Pending))
    }

    /// From here on, that its thread looks at its sockets does not show that this one is empty.
    fn note_bytes(&self) {
        if !self.client.has_had_bytes.replace(true) {
            self.client.was_empty_on.update(|it| it.max(self.wire.backend.read_through()));
        }
    }

    fn received(&self) -> Received {
        self.wire.backend.received(self.client.connected_after)
    }

    /// `None` if it has no room.
    fn read(&mut self, cx: &mut Context) -> Result<Option<Poll<usize>>, Closed> {
        self.share.hold(self.inbox.bytes(), self.in_flight());
        if self.checking.is_some() || !self.has_room() || self.inbox.has_frame()? {
            return Ok(None);
        }
        let room = self.share.poll_room(cx, self.inbox.missing());
        let Poll::Ready(mut limit) = room else { return Ok(None) };
        if !self.is_producing && self.inbox.api() != Some(Api::Produce) {
            limit = limit.min(self.inbox.missing().max(READ_AHEAD_OF_OTHERS));
        }
        let stream = Pin::new(&mut self.stream);
        Ok(Some(self.inbox.receive(cx, stream, &self.wire.read_buffer, limit)?))
    }

    /// Whether a request has begun to arrive, and this thread is to serve it.
    fn stays_for_the_next(&mut self) -> bool {
        let Some(api) = self.inbox.api() else { return false };
        self.role = self.role.or(api.role());
        // Another thread would not know of the pause through which a change may have lain here.
        // Produces and consumers' requests are the load, so those move all the same.
        let must_stay = api.role().is_none() && self.wire.backend.has_just_paused();
        self.is_to_move = !(self.belongs_here)(self.role.unwrap_or(Role::Producer)) && !must_stay;
        !self.is_to_move
    }

    fn has_room(&self) -> bool {
        self.in_flight() < self.wire.config.connection_bytes
            && self.queued_others < MOST_OTHERS_QUEUED
            && !self.stranded.is_to_close()
    }

    fn in_flight(&self) -> usize {
        let checking = self.checking.as_ref().map_or(0, |checking| checking.bytes());
        checking + self.queued_bytes + self.response_queue.bytes()
    }
}
