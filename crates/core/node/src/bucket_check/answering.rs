//! Looks in this broker's bucket for the markers that the other brokers ask about.

use std::collections::BTreeMap;

use weir_machine::interface::bucket_check::Question;
use weir_types::{BrokerId, Moment};

use super::RETRY_AFTER;

/// Holds each broker's present question, for as long as it is asked. A marker that was found is remembered
/// while its broker is not heard, or one that comes and goes would interrupt all sealing each time.
#[derive(Default)]
pub(super) struct Answering(BTreeMap<BrokerId, (Question, Look)>);

#[derive(Clone, Copy)]
enum Look {
    Due(Moment),
    UnderWay,
    Found(bool),
}

impl Answering {
    pub fn poll(
        &mut self,
        now: Moment,
        questions: impl Iterator<Item = Question>,
        mut start_looking: impl FnMut(Question),
    ) {
        let earlier = self.0.clone();
        self.0.retain(|_, (_, look)| matches!(look, Look::Found(true)));
        for question in questions {
            let requester = question.marker.broker;
            let known = earlier.get(&requester).filter(|(asked, _)| *asked == question);
            let mut look = known.map_or(Look::Due(now), |&(_, look)| look);
            if matches!(look, Look::Due(at) if at <= now) {
                start_looking(question);
                look = Look::UnderWay;
            }
            self.0.insert(requester, (question, look));
        }
    }

    /// `found` is `None` if the bucket gave no answer.
    pub fn looked(&mut self, now: Moment, question: Question, found: Option<bool>) {
        if let Some((asked, look)) = self.0.get_mut(&question.marker.broker)
            && *asked == question
        {
            *look = found.map_or(Look::Due(now + RETRY_AFTER), Look::Found);
        }
    }

    /// `None` until the bucket has said.
    pub fn found(&self, question: Question) -> Option<bool> {
        match self.0.get(&question.marker.broker)? {
            &(asked, Look::Found(found)) if asked == question => Some(found),
            _ => None,
        }
    }

    pub fn answers(&self) -> Vec<(Question, bool)> {
        let answer = |&(question, look): &(Question, Look)| match look {
            Look::Found(found) => Some((question, found)),
            Look::Due(_) | Look::UnderWay => None,
        };
        self.0.values().filter_map(answer).collect()
    }
}
