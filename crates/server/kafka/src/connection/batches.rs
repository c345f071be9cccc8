//! Bounds the batches that a thread's connections have under way. A tiny one takes many times its bytes, here
//! and at its shard, so a bound on bytes alone lets a flood of them take gigabytes.
//!
//! A connection may have as many as its thread has left, so floods share them equally.
//!
//! Invariant: a connection that is held back has a produce under way, whose answer wakes it.

use std::cell::Cell;

const MOST_ON_A_THREAD: usize = 65_536;
/// A connection may always have so many.
const ALLOWANCE: usize = 64;
/// A request takes as much memory as so many of its batches do.
const IN_A_REQUEST: usize = 3;

pub struct BatchesUnderWay<'a> {
    on_the_thread: &'a Cell<usize>,
    own: usize,
}

impl<'a> BatchesUnderWay<'a> {
    pub fn among(on_the_thread: &'a Cell<usize>) -> Self {
        Self { on_the_thread, own: 0 }
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.own < ALLOWANCE || self.own + self.on_the_thread.get() < MOST_ON_A_THREAD
    }

    #[inline]
    pub fn begin(&mut self, batches: usize) {
        self.own += batches + IN_A_REQUEST;
        self.on_the_thread.update(|it| it + batches + IN_A_REQUEST);
    }

    #[inline]
    pub fn end(&mut self, batches: usize) {
        self.own -= batches + IN_A_REQUEST;
        self.on_the_thread.update(|it| it - batches - IN_A_REQUEST);
    }
}

impl Drop for BatchesUnderWay<'_> {
    fn drop(&mut self) {
        self.on_the_thread.update(|it| it - self.own);
    }
}
