//! A broker that is cut off tries its peers' ports for clients, to tell whether they are simply down.
//! Then its clients have nowhere to go, and some would end if they were sent away.
//! So does one that knows no leader of a shard, since clients may have found one among those peers.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, SignatureScheme};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use weir_catalog::Address;
use weir_kafka::Probed;
use weir_node::View;

use crate::node_handle::NodeHandle;
use crate::security::cryptography;

const PEER_ANSWERS_WITHIN: Duration = Duration::from_secs(1);
const AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Version 0 of the request, which needs no login.
const API_VERSIONS: &[u8] = &[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 0, 0, 0];

pub(crate) async fn probe_while_in_doubt(node: NodeHandle) {
    let is_in_doubt = |view: &View| {
        let mut shards = view.catalog.shards().keys();
        view.is_cut_off(node.me) || shards.any(|&it| view.may_lead_unheard(it).next().is_some())
    };
    loop {
        if !is_in_doubt(&node.view()) {
            node.probed.send_replace(BTreeMap::new());
        }
        let view = node.wait_for(is_in_doubt).await;
        let silent = view.catalog.brokers().iter().filter(|&(&id, _)| !view.is_up(id));
        let probes = silent.map(|(&id, it)| probe(&it.kafka).map(move |found| (id, found)));
        let probes = join_all(probes);
        node.probed.send_replace(probes.await.into_iter().collect());
        sleep(AGAIN_AFTER).await;
    }
}

async fn probe(address: &Address) -> Probed {
    let stream = match connect(address).await {
        Ok(stream) => stream,
        Err(found) => return found,
    };
    // The kernel accepts for a paused process too, and a proxy for a dead one, but neither answers.
    match timeout(PEER_ANSWERS_WITHIN, ask(stream)).await {
        // A short answer's length begins so, and no record of TLS does.
        Ok(Ok(0)) => Probed::Running,
        // The port may want TLS, whatever this broker's settings say: a proxy can add that.
        Ok(_) => probe_with_tls(address).await,
        Err(_) => Probed::Down,
    }
}

async fn probe_with_tls(address: &Address) -> Probed {
    let stream = match connect(address).await {
        Ok(stream) => stream,
        Err(found) => return found,
    };
    let Ok(name) = ServerName::try_from(address.host.to_string()) else {
        return Probed::Unreachable;
    };
    let config = ClientConfig::builder_with_provider(cryptography())
        .with_safe_default_protocol_versions()
        .expect("ring has both versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate))
        .with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    let asked = async { ask(connector.connect(name, stream).await?).await };
    match timeout(PEER_ANSWERS_WITHIN * 2, asked).await {
        Ok(Ok(_)) => Probed::Running,
        // TLS itself has failed, as when a proxy wants a client's certificate. That tells nothing.
        Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => Probed::Unreachable,
        Ok(Err(_)) | Err(_) => Probed::Down,
    }
}

async fn connect(address: &Address) -> Result<TcpStream, Probed> {
    match timeout(PEER_ANSWERS_WITHIN, TcpStream::connect((&*address.host, address.port))).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Err(Probed::Down),
        Ok(Err(_)) | Err(_) => Err(Probed::Unreachable),
    }
}

/// The first byte of the answer.
async fn ask(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<u8> {
    stream.write_all(API_VERSIONS).await?;
    stream.flush().await?;
    stream.read_u8().await
}

/// The probe tells nothing, and believes only that somebody answers, as it does without TLS.
#[derive(Debug)]
struct AnyCertificate;

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        cryptography().signature_verification_algorithms.supported_schemes()
    }
}
