//! One producer's connection to one broker, opened before the load starts, and again when there is
//! something to send.
//!
//! Invariant: its buffers are only as large as its own traffic has needed, so
//! that 40,000 links cost little more than their sockets.

use std::io::{self, ErrorKind, Read, Write};

use arrayvec::ArrayVec;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::net::{RecvFlags, SendFlags};
use rustls::ClientConnection;
use smallvec::SmallVec;

use super::MAX_IN_FLIGHT;
use super::routes::RouteNo;
use super::stream::Attempt;
use crate::client::security::{Greeting, Security};
use crate::client::{Address, BrokerId};
use crate::clock::Time;
use crate::layout::Partition;
use crate::primitives::Input;

/// Far above any honest answer to five requests.
const MAX_RECEIVED_BYTES: usize = 16 << 20;

/// The fields lie in this order so that a record touches only the first cache line.
#[repr(C, align(64))]
pub struct Link {
    /// When its timer is set for.
    pub wake_at: Time,
    /// The end of a back-off, a throttle or an outage.
    pub not_before: Time,
    /// The unanswered ones, oldest first.
    pub requests: ArrayVec<SentRequest, MAX_IN_FLIGHT>,
    pub batches: Vec<SentBatch>,
    /// The routes whose partitions this broker leads, in order of partition.
    pub routes: SmallVec<[RouteNo; 6]>,
    /// Of the oldest unanswered request.
    pub correlation: i32,
    socket: Option<TcpStream>,
    tls: Option<Box<ClientConnection>>,
    unsent: Vec<u8>,
    /// The start of a response whose end has not arrived.
    pub unfinished: Vec<u8>,
    /// Until its login is complete. Requests meanwhile wait in `unsent`.
    greeting: Option<Box<Greeting>>,
    pub broker: BrokerId,
    /// Its place among the thread's producers.
    pub producer: u32,
    /// `None` if the brokers have no racks.
    pub crosses_racks: Option<bool>,
}

#[derive(Clone, Copy)]
pub struct SentRequest {
    pub at: Time,
    /// How many of the link's `batches` are its.
    pub batches: usize,
}

#[derive(Clone, Copy)]
pub struct SentBatch {
    pub partition: Partition,
    pub route: RouteNo,
    pub attempt: Attempt,
}

impl Link {
    pub fn new(broker: BrokerId, producer: u32, crosses_racks: Option<bool>) -> Link {
        Link {
            wake_at: Time::NEVER,
            not_before: Time(0),
            requests: ArrayVec::new(),
            batches: Vec::with_capacity(4),
            routes: SmallVec::new(),
            correlation: 0,
            socket: None,
            tls: None,
            unsent: Vec::new(),
            unfinished: Vec::new(),
            greeting: None,
            broker,
            producer,
            crosses_racks,
        }
    }

    pub fn is_open(&self) -> bool {
        self.socket.is_some()
    }

    pub fn open(&mut self, address: &Address, registry: &Registry, token: Token) -> io::Result<()> {
        let mut socket = TcpStream::connect(address.socket)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        if let Some(security) = Security::get() {
            let (mut tls, mut requests) = (security.session(address)?, Vec::new());
            self.greeting = security.greet(&mut requests).map_err(io::Error::other)?;
            tls.writer().write_all(&requests)?;
            self.tls = Some(tls);
        }
        self.socket = Some(socket);
        Ok(())
    }

    pub fn close(&mut self) {
        self.socket = None;
        self.tls = None;
        self.greeting = None;
        self.requests.clear();
        self.batches.clear();
        self.unsent = Vec::new();
        self.unfinished = Vec::new();
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let (Some(socket), Some(tls)) = (&mut self.socket, &mut self.tls) {
            match self.greeting {
                Some(_) => self.unsent.extend_from_slice(bytes),
                None => tls.writer().write_all(bytes)?,
            }
            while tls.wants_write() && unless_waiting(tls.write_tls(socket))?.is_some() {}
            return Ok(());
        }
        let written = if self.unsent.is_empty() { self.write_some(bytes)? } else { 0 };
        self.unsent.extend_from_slice(&bytes[written..]);
        Ok(())
    }

    pub fn resume_writing(&mut self) -> io::Result<()> {
        let unsent = std::mem::take(&mut self.unsent);
        self.write(&unsent)
    }

    fn write_some(&self, bytes: &[u8]) -> io::Result<usize> {
        let Some(socket) = &self.socket else { return Ok(0) };
        let mut written = 0;
        while written < bytes.len() {
            match send(socket, &bytes[written..]) {
                Ok(count) => written += count,
                Err(error) if must_wait(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(written)
    }

    /// Replaces `received` with what has arrived. A short read means that there is no more, which
    /// saves a system call for each response.
    pub fn read(&mut self, scratch: &mut [u8], received: &mut Vec<u8>) -> io::Result<()> {
        received.clear();
        received.append(&mut self.unfinished);
        let Some(socket) = &self.socket else { return Ok(()) };
        while let Some(count) = unless_waiting(receive(socket, scratch))? {
            if count == 0 || received.len() > MAX_RECEIVED_BYTES {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            match &mut self.tls {
                Some(tls) => decrypt(tls, &scratch[..count], received)?,
                None => received.extend_from_slice(&scratch[..count]),
            }
            if count < scratch.len() {
                break;
            }
        }
        if self.tls.is_none() {
            return Ok(());
        }
        self.take_login_responses(received)?;
        // The handshake or the login may have something to say, or have let requests go.
        self.resume_writing()
    }

    fn take_login_responses(&mut self, received: &mut Vec<u8>) -> io::Result<()> {
        while let (Some(greeting), Some(tls)) = (&mut self.greeting, &mut self.tls)
            && let Some(response) = Input(received).frame()
        {
            let mut request = Vec::new();
            if greeting.hear(response, &mut request).map_err(|_| ErrorKind::PermissionDenied)? {
                self.greeting = None;
            }
            tls.writer().write_all(&request)?;
            received.drain(..4 + response.len());
        }
        Ok(())
    }
}

// These two go past the C library, whose wrappers spend two atomic operations on cancellation.
fn send(socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    Ok(rustix::net::send(socket, bytes, SendFlags::empty())?)
}

fn receive(socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
    Ok(rustix::net::recv(socket, buffer, RecvFlags::empty())?.0)
}

fn decrypt(tls: &mut ClientConnection, mut sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
    while !sealed.is_empty() {
        if tls.read_tls(&mut sealed)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        tls.process_new_packets().map_err(io::Error::other)?;
        unless_waiting(tls.reader().read_to_end(plain))?;
    }
    Ok(())
}

fn unless_waiting(outcome: io::Result<usize>) -> io::Result<Option<usize>> {
    match outcome {
        Err(error) if must_wait(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Some systems say `NotConnected` while the connection is still being made.
fn must_wait(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected)
}
