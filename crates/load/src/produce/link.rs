//! One producer's connection to one broker, opened when there is first something to send.
//!
//! Invariant: its buffers are only as large as its own traffic has needed, so
//! that 40,000 links cost little more than their sockets.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::stream::Attempt;
use crate::client::BrokerId;
use crate::clock::Time;
use crate::layout::Partition;

/// Far above any honest answer to five requests.
const MAX_RECEIVED_BYTES: usize = 16 << 20;

pub struct Link {
    pub producer: usize,
    pub broker: BrokerId,
    /// The routes whose partitions this broker leads, in order of partition.
    pub routes: Vec<usize>,
    /// When each unanswered request left, and how many entries of `batches` are its.
    pub requests: VecDeque<(Time, usize)>,
    pub batches: VecDeque<SentBatch>,
    /// Of the oldest unanswered request.
    pub correlation: i32,
    /// When its timer is set for.
    pub wake_at: Time,
    /// The end of a back-off, a throttle or an outage.
    pub not_before: Time,
    socket: Option<TcpStream>,
    unsent: Vec<u8>,
    pub received: Vec<u8>,
}

#[derive(Clone, Copy)]
pub struct SentBatch {
    pub partition: Partition,
    pub route: usize,
    pub attempt: Attempt,
}

impl Link {
    pub fn new(producer: usize, broker: BrokerId) -> Link {
        Link {
            producer,
            broker,
            routes: Vec::new(),
            requests: VecDeque::new(),
            batches: VecDeque::new(),
            correlation: 0,
            wake_at: Time::NEVER,
            not_before: Time(0),
            socket: None,
            unsent: Vec::new(),
            received: Vec::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.socket.is_some()
    }

    pub fn open(
        &mut self,
        address: SocketAddr,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        let mut socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        self.socket = Some(socket);
        Ok(())
    }

    pub fn close(&mut self) {
        self.socket = None;
        self.requests.clear();
        self.batches.clear();
        (self.unsent, self.received) = (Vec::new(), Vec::new());
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let written = if self.unsent.is_empty() { self.write_some(bytes)? } else { 0 };
        self.unsent.extend_from_slice(&bytes[written..]);
        Ok(())
    }

    pub fn resume_writing(&mut self) -> io::Result<()> {
        let unsent = std::mem::take(&mut self.unsent);
        self.write(&unsent)
    }

    fn write_some(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(mut socket) = self.socket.as_ref() else { return Ok(0) };
        let mut written = 0;
        while written < bytes.len() {
            match socket.write(&bytes[written..]) {
                Ok(count) => written += count,
                Err(error) if must_wait(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(written)
    }

    /// Adds what has arrived to `received`. A short read means that there is no more, which saves
    /// a system call for each response.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        let Some(socket) = &mut self.socket else { return Ok(()) };
        while self.received.len() < MAX_RECEIVED_BYTES {
            match socket.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => {
                    self.received.extend_from_slice(&scratch[..count]);
                    if count < scratch.len() {
                        return Ok(());
                    }
                }
                Err(error) if must_wait(&error) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        Err(ErrorKind::InvalidData.into())
    }
}

/// Some systems say `NotConnected` while the connection is still being made.
fn must_wait(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}
