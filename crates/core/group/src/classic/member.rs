//! One member as its coordinator sees it.
//!
//! Invariant: at most one of its requests is held, and each that was held is answered once.

use std::sync::Arc;

use bytes::Bytes;
use weir_types::{Moment, Ticket, TopicId};

use crate::delay::Delay;
use crate::group_metadata::Profile;
use crate::outbox::Outbox;
use crate::topic_id_fence::TopicIdFence;
use crate::{GroupRefusal, GroupReply, Join, Protocol, limits};

pub(crate) struct Member {
    /// Shared with the group's metadata, so that a new coordinator has little to copy.
    pub profile: Arc<Profile>,
    /// The profile's.
    pub weight: usize,
    pub fence: TopicIdFence,
    /// It was assigned a topic that did not exist, when this was the next topic id.
    pub lacks_topic_since: Option<TopicId>,
    /// It was loaded from the log, and has not been heard since.
    pub is_absent: bool,
    pub session_ends: Moment,
    /// In joining.
    pub delay: Delay,
    /// Only if it leads.
    pub delay_in_assigning: Delay,
    /// Its join while the group gathers joins, and its sync at any other time.
    held: Option<Ticket>,
}

impl Member {
    pub fn new(profile: Arc<Profile>, fence: TopicIdFence, now: Moment) -> Self {
        let (weight, session_ends) = (profile.weight(), now + profile.session_timeout);
        Self {
            weight,
            profile,
            fence,
            lacks_topic_since: None,
            is_absent: false,
            session_ends,
            delay: Delay::default(),
            delay_in_assigning: Delay::default(),
            held: None,
        }
    }

    pub fn assign(&mut self, assignment: Bytes) {
        Arc::make_mut(&mut self.profile).assignment = assignment;
        self.weight = self.profile.weight();
    }

    pub fn hear(&mut self, now: Moment) {
        (self.is_absent, self.session_ends) = (false, now + self.profile.session_timeout);
    }

    /// A member that waits for an answer sends no heartbeats, so its session cannot run out.
    pub fn expiry(&self) -> Moment {
        if self.held.is_some() { Moment::NEVER } else { self.session_ends }
    }

    pub fn held(&self) -> Option<Ticket> {
        self.held
    }

    pub fn hold(&mut self, ticket: Ticket, out: &mut Outbox) {
        if let Some(abandoned) = self.held.replace(ticket) {
            out.refuse(abandoned, GroupRefusal::RebalanceInProgress);
        }
    }

    /// Answers the held request, if there is one.
    pub fn answer(&mut self, now: Moment, reply: GroupReply, out: &mut Outbox) {
        if let Some(ticket) = self.held.take() {
            self.hear(now);
            out.reply(ticket, reply);
        }
    }
}

impl From<&Join> for Profile {
    fn from(join: &Join) -> Self {
        // Copied, because a slice would keep the connection's whole read buffer alive.
        let protocols = join.protocols.iter().map(|protocol| Protocol {
            name: protocol.name.clone(),
            metadata: Bytes::copy_from_slice(&protocol.metadata),
        });
        Self {
            instance: join.instance.clone(),
            client_id: join.client_id.clone(),
            client_host: join.client_host.clone(),
            session_timeout: join.session_timeout,
            rebalance_timeout: join.rebalance_timeout.max(limits::LEAST_REBALANCE_TIMEOUT),
            protocols: protocols.collect(),
            assignment: Bytes::new(),
        }
    }
}
