//! A thread's streams, each with where it leads and what has been heard back. No I/O here.
//!
//! Invariant: `ready_at` is what the stream itself would say, because a route changes only through
//! `change`. A link asks that of all its routes for every request and answer; kept apart, the times
//! share a cache line, and the routes with nothing to send are never touched.

use std::ops::Index;

use super::stream::{Batching, Stream};
use crate::check::Offset;
use crate::clock::Time;
use crate::layout::Partition;

/// A route's place among its thread's.
#[derive(Clone, Copy, PartialEq)]
pub struct RouteNo(pub u32);

/// It fills the pair of cache lines that processors fetch together.
#[repr(align(128))]
pub struct Route {
    pub stream: Stream,
    pub partition: Partition,
    /// Places among the thread's producers and links.
    pub producer: u32,
    pub link: Option<u32>,
    pub last_ack: Time,
    /// Just past its last acknowledged record.
    pub end: Offset,
}

const _: () = assert!(size_of::<Route>() == 128);

#[derive(Default)]
pub struct Routes {
    routes: Vec<Route>,
    ready_at: Vec<Time>,
    /// By producer.
    batching: Vec<Batching>,
}

impl Routes {
    /// Adds the routes of the thread's next producer.
    pub fn add(
        &mut self,
        id: i64,
        batching: Batching,
        partitions: impl Iterator<Item = Partition>,
    ) {
        self.routes.extend(partitions.map(|partition| Route {
            stream: Stream::new(id),
            partition,
            producer: self.batching.len() as u32,
            link: None,
            last_ack: Time(0),
            end: Offset(0),
        }));
        self.ready_at.resize(self.routes.len(), Time::NEVER);
        self.batching.push(batching);
    }

    pub fn all(&self) -> impl Iterator<Item = RouteNo> + use<> {
        (0..self.routes.len() as u32).map(RouteNo)
    }

    /// When its next batch calls for a request; never, if it has none that may go.
    pub fn ready_at(&self, no: RouteNo) -> Time {
        self.ready_at[no.0 as usize]
    }

    /// The size of the batch that a request leaving now would take along.
    pub fn offer(&self, no: RouteNo, now: Time) -> Option<usize> {
        if self.ready_at(no) == Time::NEVER {
            return None;
        }
        let route = &self[no];
        route.stream.offer(self.batching[route.producer as usize], now)
    }

    #[inline]
    pub fn change<T>(&mut self, no: RouteNo, change: impl FnOnce(&mut Route) -> T) -> T {
        let route = &mut self.routes[no.0 as usize];
        let outcome = change(route);
        let batching = self.batching[route.producer as usize];
        self.ready_at[no.0 as usize] = route.stream.ready_at(batching);
        outcome
    }
}

impl Index<RouteNo> for Routes {
    type Output = Route;

    fn index(&self, no: RouteNo) -> &Route {
        &self.routes[no.0 as usize]
    }
}
