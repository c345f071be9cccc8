//! A broker that is cut off tries its peers' ports for clients, to tell whether they are simply down.
//! Then its clients have nowhere to go, and some would end if they were sent away.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use weir_catalog::Address;
use weir_kafka::Probed;

use crate::node_handle::NodeHandle;

const PATIENCE: Duration = Duration::from_secs(1);
const AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Version 0 of the request, which needs no login. A port with TLS answers it with an alert.
const API_VERSIONS: &[u8] = &[0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 0, 0, 0];

pub(crate) async fn probe_while_cut_off(node: NodeHandle) {
    loop {
        if !node.view().is_cut_off(node.me) {
            node.probed.send_replace(BTreeMap::new());
        }
        let view = node.wait_for(|view| view.is_cut_off(node.me)).await;
        let silent = view.catalog.brokers().iter().filter(|&(&id, _)| !view.is_up(id));
        let probes = silent.map(|(&id, it)| probe(&it.kafka).map(move |found| (id, found)));
        let probes = join_all(probes);
        node.probed.send_replace(probes.await.into_iter().collect());
        sleep(AGAIN_AFTER).await;
    }
}

async fn probe(address: &Address) -> Probed {
    match timeout(PATIENCE, TcpStream::connect((&*address.host, address.port))).await {
        // The kernel accepts for a paused process too, and a proxy for a dead one, but neither answers.
        Ok(Ok(mut stream)) => {
            let _ = stream.write_all(API_VERSIONS).await;
            match timeout(PATIENCE, stream.read_u8()).await {
                Ok(Ok(_)) => Probed::Running,
                Ok(Err(_)) | Err(_) => Probed::Down,
            }
        }
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Probed::Down,
        Ok(Err(_)) | Err(_) => Probed::Unreachable,
    }
}
