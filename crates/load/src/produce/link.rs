//! One producer's connection to one broker, opened when there is first something to send.
//!
//! Invariant: its buffers are only as large as its own traffic has needed, so
//! that 40,000 links cost little more than their sockets.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;

use super::stream::Attempt;
use crate::client::BrokerId;
use crate::client::security::{Security, is_welcome};
use crate::clock::Time;
use crate::layout::Partition;
use crate::wire::Input;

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
    tls: Option<Box<ClientConnection>>,
    /// How many responses to the login are still to come, ahead of any other.
    login_responses: usize,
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
            tls: None,
            login_responses: 0,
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
        if let Some(security) = Security::get() {
            (self.tls, self.login_responses) = (Some(security.session(address)?), security.login.1);
        }
        self.socket = Some(socket);
        Ok(())
    }

    pub fn close(&mut self) {
        (self.socket, self.tls) = (None, None);
        self.requests.clear();
        self.batches.clear();
        (self.unsent, self.received) = (Vec::new(), Vec::new());
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let (Some(socket), Some(tls)) = (&mut self.socket, &mut self.tls) {
            tls.writer().write_all(bytes)?;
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
        if let Some(tls) = &mut self.tls {
            while let Some(count) = unless_waiting(tls.read_tls(socket))? {
                if count == 0 || self.received.len() > MAX_RECEIVED_BYTES {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                tls.process_new_packets().map_err(io::Error::other)?;
                unless_waiting(tls.reader().read_to_end(&mut self.received))?;
            }
            // The handshake may have something to say, or have let requests go.
            return self.write(&[]).and(self.take_login_responses());
        }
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

    fn take_login_responses(&mut self) -> io::Result<()> {
        while self.login_responses > 0
            && let Some(response) = Input(&self.received).frame()
        {
            if !is_welcome(response) {
                return Err(ErrorKind::PermissionDenied.into());
            }
            self.received.drain(..4 + response.len());
            self.login_responses -= 1;
        }
        Ok(())
    }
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
