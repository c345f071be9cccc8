//! One client's connection: reads requests, keeps them in order, writes their responses.
//!
//! A produce goes to the node as soon as it is read, so produces never wait for each other. Any
//! other request starts when all before it have been answered, as in Kafka: that keeps their order
//! of effect, and means that a connection builds one large response at a time.
//!
//! This is the driver, which polls the socket and the requests. `machine` decides what may happen next.
//!
//! Invariant: responses leave in the order of their requests. A batch that is not yet proposed goes when
//! its connection does, unless its client asked for no acknowledgement.

mod arrival;
mod backlog;
mod batches;
mod flow;
mod inbox;
mod liveness;
mod machine;
mod memory;
mod old_rules;
mod response_queue;

use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use kafka_protocol::messages::ApiKey;
use tokio::io::{AsyncRead, AsyncWrite};
use weir_group::CorrelationIds;
use weir_types::prefetch_whole;

pub use arrival::{Arrival, Role, ThreadWish};
pub use inbox::ReadBuffer;

use crate::accounts::{Direction, Throttled, Usage};
use crate::api::Api;
use crate::budget::{Share, Tables};
use crate::call::Call;
use crate::client::Client;
use crate::client::dating::Surroundings;
use crate::dispatch::Running;
use crate::dispatch::routing::route;
use crate::frame::Frame;
use crate::produce::{Checking, Producing};
use crate::quirks::stranded::{Stranded, should_leave};
use crate::quirks::unsent_offsets::UnsentOffsets;
use crate::transactions::newest_connections::Purpose;
use crate::{Backend, Closed, Kernel, Wire};
use backlog::Backlog;
use batches::BatchesUnderWay;
use inbox::Inbox;
use liveness::Liveness;
use machine::{ConnectionMachine, Ending, Kind, READ_AHEAD_OF_OTHERS};
use old_rules::OldRules;
use response_queue::ResponseQueue;

const TCP_ENDS_WITHIN: Duration = Duration::from_millis(100);

/// One reads it and one begins it. Those need no look at the clock.
const ROUNDS_OF_ONE_REQUEST: u32 = 2;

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
    /// A produce that takes more than one turn to validate, or waits to change its flow. Nothing
    /// overtakes it.
    checking: Option<Box<Checking>>,
    /// That produce waits for this, and so do all requests behind it.
    throttled: Option<Throttled>,
    backlog: Option<Backlog>,
    /// Its last produce asked for an acknowledgement. Otherwise a hang-up gives nothing up.
    wants_acks: bool,
    /// It keeps each request with when that reached the socket.
    machine: ConnectionMachine<(Queued<'a, B>, Instant)>,
    batches: BatchesUnderWay<'a>,
    response_queue: ResponseQueue,
    liveness: Liveness,
    belongs_here: &'a dyn Fn(ThreadWish) -> bool,
    stranded: Stranded,
    unsent_offsets: UnsentOffsets,
    old_rules: OldRules,
    /// Requests are timed by this, which spares them a look at the clock.
    turn_began: Instant,
    last_came_at: Instant,
    /// A wait for a quota is meant, and so is no part of an acknowledgement's time.
    throttled_until: Instant,
    /// It has admitted a change, and has yet to look whether the client is still there.
    has_new_change: bool,
    has_had_change: bool,
    /// They lie all over memory, so they are not measured after every produce.
    tables_may_have_changed: bool,
}

#[expect(clippy::large_enum_variant, reason = "nearly all are produces, which a box would slow")]
enum Queued<'a, B: Backend> {
    /// With the number of its batches.
    Produce(Producing<B>, usize),
    /// Does nothing until it is polled, which happens only at the front of the queue.
    Other(Running<'a>),
}

impl<'a, B: Backend, S: AsyncRead + AsyncWrite + Unpin> Connection<'a, B, S> {
    fn new(
        wire: &'a Wire<B>,
        client: &'a Client,
        stream: S,
        inbox: Inbox,
        liveness: Liveness,
        role: Option<Role>,
        belongs_here: &'a dyn Fn(ThreadWish) -> bool,
    ) -> Self {
        client.dating.arrive_at_a_thread();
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
            throttled: None,
            backlog: None,
            wants_acks: false,
            machine: ConnectionMachine::new(wire.config.connection_bytes, role),
            batches: BatchesUnderWay::among(&wire.batches_under_way),
            response_queue: ResponseQueue::default(),
            liveness,
            belongs_here,
            stranded: Stranded::default(),
            unsent_offsets: UnsentOffsets::default(),
            old_rules: OldRules::default(),
            turn_began: Instant::now(),
            last_came_at: Instant::now(),
            throttled_until: Instant::now(),
            has_new_change: false,
            has_had_change: false,
            tables_may_have_changed: true,
        }
    }

    /// Ends when the client hangs up, or with true when another thread is to carry on.
    async fn run(&mut self) -> Result<bool, Closed> {
        loop {
            let pause = poll_fn(|cx| {
                self.warm_up();
                let pause = self.poll(cx);
                self.client.charge_time(self.turn_began);
                self.inbox.keep();
                let stays = matches!(pause, Poll::Pending | Poll::Ready(Ok(Pause::TurnIsOver)));
                if std::mem::take(&mut self.tables_may_have_changed) {
                    self.tables.set(self.client.table_bytes());
                }
                if stays && self.tables.poll(cx, self.machine.is_all_sent()).is_ready() {
                    return Poll::Ready(Err(Closed::TablesFull));
                }
                pause
            })
            .await;
            self.note_how_it_ends(&pause).await;
            match pause? {
                // A task that only woke itself would get dozens of turns before the thread next
                // looked at its sockets, and so before any other was known to want one.
                Pause::TurnIsOver => {
                    let _first_in_line = self.wire.line_for_turns.lock().await;
                    tokio::task::yield_now().await;
                }
                Pause::IsToMove => return Ok(true),
                Pause::HungUp => return Ok(false),
            }
        }
    }

    /// What another thread needs.
    fn leave(self) -> (S, Inbox, Liveness, Option<Role>) {
        (self.stream, self.inbox, self.liveness, self.machine.role())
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
        if !is_orderly || !self.machine.is_all_sent() || self.machine.has_unanswered_change() {
            return;
        }
        let mut has_read_all = self.client.admin.has_read_all.lock().await;
        // This wakes those who wait to tell of its deletions. They must see the names as they are now.
        drop((self.client.elsewhere.take(), self.client.admin.deletions.take()));
        // TLS ends in order even with bytes unread. The end of TCP, which tells, comes just after.
        let may_reset = self.client.profile.get().may_reset_after_an_orderly_close();
        let kernel = self.client.dating.kernel.as_ref();
        let until = Instant::now() + TCP_ENDS_WITHIN;
        while let Some(kernel) = kernel
            && self.has_had_change
            && kernel.has_read_all().is_none_or(|so_far| so_far && may_reset)
            && Instant::now() < until
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        *has_read_all = kernel.is_none_or(|it| it.has_read_all() == Some(true));
    }

    /// Other connections have had the processor's cache since this one's last turn.
    #[inline]
    fn warm_up(&mut self) {
        prefetch_whole(self);
        self.client.warm_up();
        prefetch_whole(self.belongs_here);
        self.response_queue.warm_up();
        if let Some((Queued::Produce(produce, _), _)) = self.machine.oldest() {
            produce.warm_up();
        }
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<Result<Pause, Closed>> {
        self.turn_began = Instant::now();
        if self.watched_socket().is_some_and(Kernel::has_hung_up) {
            return Poll::Ready(Ok(Pause::HungUp));
        }
        if let Some(pass) = &self.client.pass {
            let may_go_on = self.old_rules.poll(cx, &self.wire.backend, pass)?;
            if may_go_on.is_pending() {
                self.client.dating.note_bytes(&self.wire.backend);
                self.backlog.get_or_insert_with(Backlog::begin);
                return Poll::Pending;
            }
        }
        let (began, turn) = (self.turn_began, self.wire.config.turn);
        let turn_is_over = || began.elapsed() >= turn;
        for round in 0.. {
            let mut busy = self.accept(cx, &turn_is_over)?;
            if !std::mem::take(&mut self.has_new_change) {
                busy |= self.answer(cx, &turn_is_over)?;
            }
            self.response_queue.release(cx, &self.wire.backend);
            if self.response_queue.send(cx, Pin::new(&mut self.stream))? {
                self.liveness.note_written(began);
                busy = true;
            }
            self.machine.sent(self.response_queue.bytes(), self.response_queue.is_flushed());
            match self.machine.ending() {
                Some(Ending::Close) => {
                    let why = self.client.pass.as_ref().and_then(|pass| pass.ending());
                    let is_in_doubt = self.client.producer.must_reconnect.get();
                    let why = why.or(is_in_doubt.then_some(Closed::OffsetsMayBeLate));
                    return Poll::Ready(Err(why.unwrap_or(Closed::CutOff)));
                }
                Some(Ending::Move) => {
                    self.note_unread();
                    return Poll::Ready(Ok(Pause::IsToMove));
                }
                None => {}
            }
            match self.receive(cx)? {
                Poll::Ready(0) => return Poll::Ready(Ok(Pause::HungUp)),
                Poll::Ready(_) => busy = true,
                Poll::Pending => {}
            }
            if !busy {
                break;
            }
            if round >= ROUNDS_OF_ONE_REQUEST && turn_is_over() {
                self.note_unread();
                self.inbox.keep();
                self.book_memory();
                return Poll::Ready(Ok(Pause::TurnIsOver));
            }
        }
        if self.machine.oldest().is_none()
            && self.machine.is_all_sent()
            && self.unsent_offsets.are_overdue(cx)
        {
            return Poll::Ready(Err(Closed::OffsetsOverdue));
        }
        self.inbox.keep();
        self.book_memory();
        if self.watched_socket().is_some() {
            self.backlog.iter_mut().for_each(|it| it.wake_to_look_again(cx));
        }
        // A request that is full of bombs, or far above its quota, holds its memory for minutes. That is
        // its client's doing too.
        let is_sitting = self.machine.waits_on_its_client(self.inbox.is_partial())
            || self.throttled.is_some()
            || self.checking.as_ref().is_some_and(|checking| checking.waits());
        self.share.poll_patience(cx, is_sitting).map(|()| Err(Closed::Stalled))
    }

    /// Whom to ask whether the client has given up its produces, while reading may not show that in time.
    fn watched_socket(&self) -> Option<&'a (dyn Kernel + 'static)> {
        self.client.dating.kernel.as_deref().filter(|_| self.wants_acks && self.backlog.is_some())
    }

    /// Moves whole requests from the inbox to the queue. True if it did any work.
    fn accept(
        &mut self,
        cx: &mut Context,
        turn_is_over: &impl Fn() -> bool,
    ) -> Result<bool, Closed> {
        let mut busy = false;
        if self.throttled.take_if(|it| it.poll_unpin(cx).is_ready()).is_some() {
            self.backlog.iter_mut().for_each(Backlog::note_stop);
            self.throttled_until = self.turn_began;
        }
        if self.throttled.is_none()
            && !self.machine.waits_for_a_flow()
            && self.checking.as_ref().is_some_and(|it| !it.awaits_an_answer(self.client))
            && let Some(checking) = self.checking.take_if(|it| it.poll_ready(cx).is_ready())
        {
            self.check(*checking, turn_is_over)?;
            busy = true;
        }
        while self.takes_more() && self.stays_for_the_next() {
            // The first request always goes through.
            if busy && turn_is_over() {
                break;
            }
            let Some(frame) = self.inbox.next()? else { break };
            self.machine.frame_is_whole();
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
            if self.client.ending_for(frame.api).is_some() {
                self.machine.close_when_answered();
                return Ok(());
            }
        }
        let unread_for = self.client.dating.kernel.as_ref().map(|it| it.age_of_last_read());
        self.last_came_at =
            unread_for.and_then(|it| self.turn_began.checked_sub(it)).unwrap_or(self.turn_began);
        self.client.choose_account(&self.wire.config.accounts, &frame);
        if frame.api == Api::Produce && Api::Produce.serves(frame.version) {
            let bytes = frame.bytes.len();
            let malformed = |_| Closed::Malformed { api: ApiKey::Produce };
            let checking =
                Checking::decode(frame, &view, &self.wire.spare_lists).map_err(malformed)?;
            self.wants_acks = checking.wants_acks();
            let patience = || {
                let told_until = self.client.producer.told_to_wait.until(&self.client.account());
                self.backlog.as_mut().unwrap_or(&mut Backlog::begin()).patience(
                    bytes,
                    checking.timeout(),
                    told_until,
                )
            };
            self.throttled =
                self.client.account().throttle_produce(self.wire.thread, bytes, patience);
            self.check(checking, turn_is_over)?;
        } else {
            let (api, bytes) = (frame.api, frame.bytes.len());
            let account = self.client.account();
            account.count(self.wire.thread, Usage { requests: 1, ..Usage::default() });
            self.client.member.awaited_coordinators.note_queued(api);
            self.has_new_change |= api.changes_something();
            self.has_had_change |= api.changes_something();
            frame.ids =
                Some(CorrelationIds::with(self.client.admin.ids.get(), frame.correlation as u32));
            self.client.admin.ids.set(frame.ids);
            frame.has_asked_in_vain = self.stranded.has_asked_in_vain();
            frame.number = self.client.admin.requests.fetch_add(1, Relaxed) + 1;
            frame.follows_a_produce = self.wants_acks;
            self.note_unread();
            self.date(&mut frame);
            let running =
                route(Call::new(self.wire, self.client, self.share.account.clone(), frame));
            self.machine.begin(
                Kind::InTurn(api),
                bytes,
                (Queued::Other(running), self.last_came_at),
            );
        }
        Ok(())
    }

    /// Sends the produce to the node, or keeps it in `checking` if it cannot go yet.
    fn check(
        &mut self,
        mut checking: Checking,
        turn_is_over: &impl Fn() -> bool,
    ) -> Result<(), Closed> {
        let account = self.client.account();
        let is_heavy = account.is_heavy(Direction::Writing);
        if self.throttled.is_none()
            && !checking.awaits_an_answer(self.client)
            && checking.advance(
                self.wire,
                self.client,
                || self.share.account.has_room(),
                turn_is_over,
            )
            && let Some(flow) = self.machine.choose_flow(self.turn_began, account.key, is_heavy)
        {
            if let Some(producer) = checking.classic_producer() {
                let newest = &self.wire.config.newest_connections;
                newest.admit(producer, Purpose::Records, self.client.connection)?;
            }
            let usage = checking.usage();
            account.count(self.wire.thread, usage);
            let batches = usage.batches as usize;
            self.batches.begin(batches);
            let came_at = self.throttled_until.max(self.last_came_at);
            self.wire.meters.tally().read_a_produce(self.turn_began - came_at);
            let bytes = checking.bytes();
            let held = self.backlog.as_ref().map(Backlog::since);
            let produce = checking.submit(self.wire, self.client, flow, held);
            let produce = Queued::Produce(produce, batches);
            self.machine.begin(Kind::Produce, bytes, (produce, self.last_came_at));
        } else {
            checking.keep();
            self.machine.hold(checking.bytes());
            self.checking = Some(Box::new(checking));
        }
        Ok(())
    }

    fn date(&self, frame: &mut Frame) {
        let (dating, backend) = (&self.client.dating, &self.wire.backend);
        if !frame.api.changes_something() {
            frame.received = dating.date(backend);
            return;
        }
        let around = Surroundings {
            has_more_behind: !self.inbox.is_empty(),
            is_long: frame.bytes.len() >= READ_AHEAD_OF_OTHERS,
            has_tls: self.client.listener.has_tls,
            is_behind_a_change: self.machine.has_unanswered_change(),
        };
        (frame.received, frame.was_read_late) = dating.date_change(backend, around);
    }

    /// Moves the responses that are ready from the queue to the outbox. True if there were any.
    fn answer(
        &mut self,
        cx: &mut Context,
        turn_is_over: &impl Fn() -> bool,
    ) -> Result<bool, Closed> {
        let mut busy = false;
        while let Some((api, (request, came_at))) = self
            .machine
            .next_to_answer(self.response_queue.is_held(), || self.share.account.has_room())
        {
            if api.needs_a_live_client()
                && let Some(kernel) = self.client.dating.kernel.as_deref()
                && self.liveness.poll(cx, kernel, &mut self.response_queue)?.is_pending()
            {
                break;
            }
            self.tables_may_have_changed |=
                !matches!(request, Queued::Produce(it, _) if !it.is_remembered());
            let answered = match request {
                Queued::Produce(produce, batches) => {
                    let took = self.turn_began - self.throttled_until.max(*came_at);
                    let out = self.response_queue.open();
                    produce
                        .poll(cx, self.wire, self.client, took, out)?
                        .map(|()| self.batches.end(*batches))
                }
                Queued::Other(..) if busy && turn_is_over() => break,
                // The responses before it are sent first.
                Queued::Other(..) if busy && self.client.ending_for(api).is_some() => break,
                Queued::Other(running) => running.poll_unpin(cx)?.map(|response| {
                    self.client.member.awaited_coordinators.note_answered(api);
                    self.unsent_offsets.note_answered(api, self.client.profile.get());
                    let awaited = self.client.admin.awaited.take();
                    self.response_queue.push(response, api == Api::Fetch, awaited);
                }),
            };
            if answered.is_pending() {
                break;
            }
            self.wire.meters.tally().answered(api, self.turn_began - *came_at);
            let profile = self.client.profile.get();
            if matches!(api, Api::Metadata | Api::FindCoordinator) {
                self.stranded.was_told_who_leads(should_leave(self.wire, profile));
                if self.stranded.has_asked_in_vain() {
                    self.machine.close_when_answered();
                }
            }
            if api == Api::TxnOffsetCommit && self.client.producer.must_reconnect.get() {
                self.machine.close_when_answered();
            }
            self.liveness.note_answered();
            self.machine.answered(self.response_queue.bytes());
            let may_precede_a_change =
                api.changes_something() || matches!(api, Api::ApiVersions | Api::Metadata);
            if may_precede_a_change && self.inbox.is_empty() {
                self.client.dating.note_answered(&self.wire.backend);
            }
            if api != Api::Produce {
                self.book_memory();
                self.share.end_work();
            }
            self.note_progress();
            busy = true;
        }
        // Those responses may deny or leave out what its user has a right to.
        if let Some(pass) = self.client.pass.as_ref().filter(|_| busy) {
            pass.check_incarnation(&self.wire.backend.view().catalog)?;
        }
        Ok(busy)
    }

    fn takes_more(&self) -> bool {
        self.machine.takes_more() && self.batches.has_room()
    }

    fn book_memory(&mut self) {
        self.share.book(self.machine.claim(self.inbox.bytes()));
    }

    /// Short waits in a row hold what is queued behind them as long as one long wait does.
    fn note_progress(&mut self) {
        if self.machine.has_only_produces() {
            self.share.client_moved();
        }
    }

    /// Reads once, if there is room for more. Zero means that the client has hung up.
    fn receive(&mut self, cx: &mut Context) -> Result<Poll<usize>, Closed> {
        let read = self.read(cx)?;
        match read {
            Some(Poll::Pending) if self.inbox.is_empty() => {
                self.backlog.take_if(|it| it.is_over());
                self.client.dating.note_idle();
            }
            // A produce needs no date. Whatever is behind it gets one before this turn ends.
            Some(Poll::Ready(_)) if self.inbox.api() == Some(Api::Produce) => {}
            Some(_) => self.note_unread(),
            None => {
                self.backlog.get_or_insert_with(Backlog::begin);
                self.note_unread();
            }
        }
        Ok(read.unwrap_or(Poll::Pending))
    }

    fn note_unread(&self) {
        self.client.dating.note_busy(&self.wire.backend);
    }

    /// `None` if it has no room.
    fn read(&mut self, cx: &mut Context) -> Result<Option<Poll<usize>>, Closed> {
        self.book_memory();
        if !self.takes_more() || self.inbox.has_frame()? {
            return Ok(None);
        }
        let missing = self.inbox.missing();
        let ask = |wish| self.share.ask(cx.waker(), wish);
        let Some(limit) = self.machine.most_to_read(|| self.inbox.api(), missing, ask) else {
            return Ok(None);
        };
        let stream = Pin::new(&mut self.stream);
        let read = self.inbox.receive(cx, stream, &self.wire.read_buffer, limit)?;
        if let Poll::Ready(count) = read {
            self.machine.has_read(count);
        }
        Ok(Some(read))
    }

    /// Whether a request has begun to arrive, and this thread is to serve it.
    fn stays_for_the_next(&mut self) -> bool {
        let Some(api) = self.inbox.api() else { return false };
        // Another thread would not know of the pause through which a change may have lain here.
        // Produces and consumers' requests are the load, so those move all the same.
        let must_stay = api.role().is_none() && self.wire.backend.has_just_paused();
        let goes_apart =
            arrival::goes_apart(self.wire, self.client, self.machine.role().or(api.role()));
        let belongs_here = |role| (self.belongs_here)(ThreadWish { role, goes_apart });
        self.machine.stays_for(api, |role| belongs_here(role.at_present(self.client)) || must_stay)
    }
}
