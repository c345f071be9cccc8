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
        // The kernel accepts for a paused process too, but only a running one hangs up in return.
        Ok(Ok(mut stream)) => {
            let _ = stream.shutdown().await;
            timeout(PATIENCE, stream.read_u8()).await.map_or(Probed::Down, |_| Probed::Running)
        }
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Probed::Down,
        Ok(Err(_)) | Err(_) => Probed::Unreachable,
    }
}
