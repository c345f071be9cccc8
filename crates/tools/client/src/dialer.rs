//! Opens a connection: TCP, then TLS, then a login.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::ClientConfig;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::connection::Socket;
use crate::refusal::HungUp;
use crate::{Address, Connection, Login, Unreached};

/// How a process connects to its cluster's brokers.
#[derive(Clone)]
pub struct Dialer {
    pub client_id: &'static str,
    pub tls: Option<Arc<ClientConfig>>,
    pub login: Option<Login>,
}

impl Dialer {
    pub async fn connect(&self, address: &Address) -> Result<Connection> {
        let socket = TcpStream::connect(address.socket).await;
        let socket = socket.with_context(|| Unreached(format!("connecting to {address}")))?;
        let greeted = self.greet(socket, address).await;
        let mut connection = greeted.map_err(|error| match is_a_hang_up(&error) {
            true => error.context(HungUp(address.to_string())),
            false => error,
        })?;
        if let Some(login) = &self.login {
            login.perform(&mut connection).await?;
        }
        Ok(connection)
    }

    async fn greet(&self, socket: TcpStream, address: &Address) -> Result<Connection> {
        socket.set_nodelay(true)?;
        let socket: Box<dyn Socket> = match &self.tls {
            Some(tls) => {
                let socket = BufReader::with_capacity(64 << 10, socket);
                let name = address.certified_name()?;
                let socket = TlsConnector::from(tls.clone()).connect(name, socket).await;
                Box::new(socket.with_context(|| format!("starting TLS with {address}"))?)
            }
            None => Box::new(socket),
        };
        Connection::greet(socket, self.client_id).await
    }
}

fn is_a_hang_up(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(
        kind,
        Some(ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
    )
}
