//! What is known of the other end of a connection, for as long as it lasts, by the role that needs it.

pub mod answered;
pub mod awaited;
pub mod behind_refusals;
pub mod dating;
pub mod last_heard;
pub mod unsent;

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::time::Instant;
use weir_access::{Operation, Resource};
use weir_group::CorrelationIds;
use weir_node::View;
use weir_types::{Offset, PartitionId, ShardId, Term, UserKey, Via, prefetch_whole};

use crate::accounts::{Account, Accounts, Name, PlaceInLine, ToldToWait};
use crate::api::Api;
use crate::client::answered::Answered;
use crate::client::awaited::Wait;
use crate::client::behind_refusals::BehindRefusals;
use crate::client::dating::Dating;
use crate::client::last_heard::LastHeard;
use crate::client::unsent::Unsent;
use crate::fetcher::{Backlog, Redirects, Session};
use crate::frame::Frame;
use crate::pass::Pass;
use crate::quirks::awaited_coordinators::AwaitedCoordinators;
use crate::quirks::held_commits::HeldCommits;
use crate::quirks::kafkajs::{AdminMoves, Presence, Rewinds};
use crate::quirks::pipelining::Acknowledged;
use crate::quirks::profile::ClientProfile;
use crate::quirks::unheard_coordinators::VainLookups;
use crate::version_6::forgotten_ids::Readmission;
use crate::version_6::kept_positions::KeptPositions;
use crate::zones::Whereabouts;
use crate::{Backend, Closed, ConnectionId, Lag, Listener, SendWindow, Wire};

/// A connection that changes its client id more often than this stays with its last account.
const MOST_ACCOUNTS: u8 = 4;

pub struct Client {
    pub connection: ConnectionId,
    pub peer: SocketAddr,
    pub listener: Listener,
    /// `None` where nobody logs in.
    pub pass: Option<Box<Pass>>,
    /// Stands for [`user`](Self::user).
    user_key: UserKey,
    /// That of its latest request.
    account: RefCell<Option<Arc<Account>>>,
    accounts_left: Cell<u8>,
    pub profile: Cell<ClientProfile>,
    pub dating: Dating,
    pub unsent: Unsent,
    /// Until when its trivial requests have used up their share of the thread.
    pub paced_until: Cell<Option<Instant>>,
    pub producer: ProducerState,
    pub fetcher: FetcherState,
    pub member: MemberState,
    pub admin: AdminState,
    /// What other threads know of it. This goes with each request that is forwarded, and comes back.
    pub elsewhere: Cell<Option<Box<Client>>>,
    /// What the tables of that copy took when it last came back.
    table_bytes_elsewhere: Cell<usize>,
}

#[derive(Default)]
pub struct ProducerState {
    pub acknowledged: Acknowledged,
    pub behind_refusals: BehindRefusals,
    pub last_heard: LastHeard,
    pub told_to_wait: ToldToWait,
    /// Its offsets may be late, and only a new connection can show that they are not: see `last_heard`.
    pub must_reconnect: Cell<bool>,
    /// The term in which this broker last served it as a transaction's coordinator.
    pub coordinated_in: Cell<Option<(ShardId, Term)>>,
}

#[derive(Default)]
pub struct FetcherState {
    pub session: RefCell<Option<Session>>,
    /// The sum of the partitions' ends in its last fetch. If the next asks for offsets with the same
    /// sum, the client keeps up.
    pub ends_told: Cell<Option<u64>>,
    /// When it was last given all that its partitions had.
    pub caught_up_at: Cell<Option<Instant>>,
    /// That, or when it last got fresh records.
    pub at_the_tail_at: Cell<Option<Instant>>,
    /// `None` unless its last records went through the `window`.
    pub lag: Cell<Option<Lag>>,
    pub window: Option<Arc<dyn SendWindow>>,
    /// Its last fetch got records from the tail, and did not wait long for them.
    pub is_busy: Cell<bool>,
    /// Its last fetch got about as much of some partition's tail as it allows.
    pub is_at_its_limit: Cell<bool>,
    /// It has had a large response from the bucket, and has not caught up or had one from the tail alone since.
    pub is_replaying: Cell<bool>,
    /// When its last fetch was answered.
    pub answered: Cell<Option<Instant>>,
    /// An offset that it has been asking this follower for in vain, and since when.
    pub unserved: Cell<Option<(PartitionId, Offset, Instant)>>,
    pub backlog: RefCell<Backlog>,
    pub place_in_line: PlaceInLine,
    pub redirects: RefCell<Redirects>,
}

#[derive(Default)]
pub struct MemberState {
    /// A member has been given its partitions on this connection.
    pub is_assigned: Cell<bool>,
    /// A member has sent a heartbeat of KIP-848's protocol on it.
    pub speaks_consumer_protocol: Cell<bool>,
    pub awaited_coordinators: AwaitedCoordinators,
    pub vain_lookups: VainLookups,
    pub held_commits: HeldCommits,
    pub kept_positions: RefCell<KeptPositions>,
    pub readmission: Readmission,
    pub rewinds: Rewinds,
    pub presence: Presence,
}

#[derive(Default)]
pub struct AdminState {
    /// Of its requests other than produces.
    pub ids: Cell<Option<CorrelationIds>>,
    /// How many requests other than produces have been read from it, answered or not.
    pub requests: Arc<AtomicU64>,
    /// The shards in which it has deleted, lowered, purged or brought back offsets, and has not asked for a seal.
    pub has_deleted_in: RefCell<BTreeSet<ShardId>>,
    /// What must reach the bucket before the response that has just been built may leave.
    pub awaited: Cell<Option<Box<Wait>>>,
    pub moves: AdminMoves,
    pub deletions: RefCell<Answered>,
    /// It has closed the connection itself, and had read every answer. Locked until that is known.
    pub has_read_all: Arc<tokio::sync::Mutex<bool>>,
}

impl Client {
    pub fn new(
        connection: ConnectionId,
        peer: SocketAddr,
        listener: Listener,
        pass: Option<Box<Pass>>,
        profile: ClientProfile,
    ) -> Self {
        let user_key = match (pass.as_ref().filter(|pass| !pass.is_anonymous()), peer.ip()) {
            (Some(pass), _) => UserKey::of(pass.user().as_bytes()),
            (None, IpAddr::V4(address)) => UserKey::of(&address.octets()),
            (None, IpAddr::V6(address)) => UserKey::of(&address.octets()),
        };
        Self {
            connection,
            peer,
            listener,
            pass,
            user_key,
            account: RefCell::default(),
            accounts_left: Cell::new(MOST_ACCOUNTS),
            profile: profile.into(),
            dating: Dating::default(),
            unsent: Unsent::default(),
            paced_until: Cell::new(None),
            producer: ProducerState::default(),
            fetcher: FetcherState::default(),
            member: MemberState::default(),
            admin: AdminState::default(),
            elsewhere: Cell::new(None),
            table_bytes_elsewhere: Cell::new(0),
        }
    }

    /// Asks for what every produce looks at.
    #[inline]
    pub fn warm_up(&self) {
        prefetch_whole(&self.pass);
        prefetch_whole(&self.user_key);
        prefetch_whole(&self.account);
        prefetch_whole(&self.profile);
        prefetch_whole(&self.dating);
    }

    /// The copy that goes with a request to another thread.
    pub fn lend_copy(&self) -> Box<Self> {
        let copy = self.elsewhere.take().unwrap_or_else(|| {
            let (listener, pass) = (self.listener.clone(), self.pass.clone());
            let mut copy =
                Self::new(self.connection, self.peer, listener, pass, self.profile.get());
            copy.producer.last_heard = self.producer.last_heard.clone();
            copy.fetcher.window = self.fetcher.window.clone();
            copy.admin.requests = self.admin.requests.clone();
            copy.admin.moves = self.admin.moves.clone();
            copy.admin.has_read_all = self.admin.has_read_all.clone();
            Box::new(copy)
        });
        copy.account.borrow_mut().clone_from(&self.account.borrow());
        copy
    }

    pub fn take_copy_back(&self, copy: Box<Self>) {
        self.table_bytes_elsewhere.set(copy.unshared_table_bytes());
        self.producer.must_reconnect.update(|it| it || copy.producer.must_reconnect.get());
        self.admin.awaited.set(copy.admin.awaited.take());
        self.elsewhere.set(Some(copy));
    }

    /// What its requests have left behind, on whichever thread they were answered.
    pub fn table_bytes(&self) -> usize {
        self.unshared_table_bytes() + self.table_bytes_elsewhere.get() + self.admin.moves.bytes()
    }

    fn unshared_table_bytes(&self) -> usize {
        self.producer.acknowledged.bytes()
            + self.producer.behind_refusals.bytes()
            + self.member.rewinds.bytes()
            + self.fetcher.redirects.borrow().bytes()
            + self.admin.deletions.borrow().bytes()
    }

    /// Every request passes here first, since each names its client id anew.
    #[inline]
    pub fn choose_account(&self, accounts: &Accounts, frame: &Frame) {
        let is_named = |it: &Arc<Account>| it.name.client_id.as_bytes() == frame.raw_client_id();
        if !self.account.borrow().as_ref().is_some_and(is_named) && self.accounts_left.get() > 0 {
            self.accounts_left.update(|left| left - 1);
            let is_anonymous = self.pass.as_ref().is_some_and(|it| it.is_anonymous());
            let user = self.pass.as_ref().filter(|_| !is_anonymous).map(|it| it.user().into());
            self.account.replace(Some(accounts.open(Name {
                user,
                client_id: frame.client_id(),
                is_anonymous,
            })));
        }
    }

    /// Never keep it across an `await`.
    #[inline]
    pub fn account(&self) -> Ref<'_, Arc<Account>> {
        Ref::map(self.account.borrow(), |it| it.as_ref().expect("a request has chosen it"))
    }

    /// `None` before its first request.
    #[inline]
    pub fn last_account(&self) -> Option<Ref<'_, Arc<Account>>> {
        Ref::filter_map(self.account.borrow(), Option::as_ref).ok()
    }

    /// `then` must not wait.
    #[inline]
    pub fn whereabouts<T>(&self, then: impl FnOnce(Whereabouts) -> T) -> T {
        let account = self.account.borrow();
        then(Whereabouts::new(&self.listener, account.as_ref().and_then(|it| it.zone.as_deref())))
    }

    /// Whether it may have been told that this broker leads a shard which it follows.
    #[inline]
    pub fn is_in_this_zone(&self, wire: &Wire<impl Backend>) -> bool {
        self.whereabouts(|it| {
            it.zone.is_some() && it.is_beside(&wire.backend.view(), wire.config.me)
        })
    }

    #[inline]
    fn may_have_stand_ins(&self, wire: &Wire<impl Backend>) -> bool {
        self.whereabouts(|it| it.zone.is_some() && it.may_have_stand_ins(&wire.backend.view()))
    }

    #[inline]
    pub fn via(&self, wire: &Wire<impl Backend>) -> Via {
        if self.may_have_stand_ins(wire) { Via::broker(wire.config.me) } else { Via::default() }
    }

    /// Whose share of the cold reader it takes.
    pub fn sharer(&self) -> String {
        self.account().name.sharer().into()
    }

    /// Charges its account, if it has one yet, for the time that this thread has worked since `began`.
    #[inline]
    pub fn charge_time(&self, began: std::time::Instant) {
        self.account.borrow().iter().for_each(|account| account.charge_time(began));
    }

    /// Why its connection must end in place of such a request, if its token is no longer good.
    #[inline]
    pub fn ending_for(&self, api: Api) -> Option<Closed> {
        let renews = matches!(api, Api::SaslHandshake | Api::SaslAuthenticate);
        self.pass.as_ref().filter(|_| !renews)?.ending()
    }

    /// The user who has logged in. Empty where nobody does.
    pub fn login(&self) -> &str {
        self.pass.as_ref().map_or("", |pass| pass.user())
    }

    /// The user whose producer ids it may use. `None` in a cluster that has no users.
    pub fn owner(&self) -> Option<&str> {
        self.pass.as_ref().map(|pass| pass.user())
    }

    /// Whose turn its slow work takes. Where nobody logs in, an address stands for a user.
    pub fn user(&self) -> String {
        let pass = self.pass.as_ref().filter(|pass| !pass.is_anonymous());
        pass.map_or_else(|| self.peer.ip().to_string(), |pass| pass.user().into())
    }

    #[inline]
    pub fn user_key(&self) -> UserKey {
        self.user_key
    }

    /// For choosing what to show it. What it has asked for goes through `Wire::authorize`.
    pub fn can(&self, view: &View, operation: Operation, on: Resource) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.allows(&view.catalog, operation, on))
    }
}
