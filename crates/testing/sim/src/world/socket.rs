//! A TCP connection from a client to a broker. Bytes arrive in order, in pieces of any size. Either
//! direction may stall, and the connection may break in the middle of a frame.
//!
//! What a client has sent still arrives after it has hung up, as it does from a kernel's buffer.

use std::rc::Rc;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::{Process, World};

/// Longer than a client waits for an answer.
const LONGEST_STALL_MS: u64 = 16_000;

/// The client's end, on which a write never waits.
pub fn connect(world: &Rc<World>, to: &Rc<Process>) -> DuplexStream {
    let (client, near) = duplex(usize::MAX);
    let (far, broker) = duplex(world.dice.pick(&[1 << 10, 1 << 20]));
    to.accept(world, broker);
    let ((requests, to_client), (responses, to_broker)) = (split(near), split(far));
    let (world, risk) = (world.clone(), world.dice.pick(&[0.0, 0.005, 0.05]));
    spawn_local(async move {
        let up = carry(&world, risk, requests, to_broker);
        futures::try_join!(up, carry(&world, risk, responses, to_client))
    });
    client
}

struct Broken;

async fn carry(
    world: &World,
    risk: f64,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> Result<(), Broken> {
    let (dice, mut buffer) = (&world.dice, vec![0; 64 << 10]);
    loop {
        let most = dice.pick(&[3, 100, 1500, buffer.len(), buffer.len(), buffer.len()]);
        let Ok(count @ 1..) = from.read(&mut buffer[..most]).await else {
            return to.shutdown().await.or(Ok(()));
        };
        world.witness(count);
        if !world.is_closing.get() && dice.chance(risk) {
            if dice.chance(0.3) {
                world.counts.borrow_mut().kafka.broken += 1;
                return Err(Broken);
            }
            world.counts.borrow_mut().kafka.stalled += 1;
            sleep(dice.millis_of_any_scale(LONGEST_STALL_MS)).await;
        }
        world.rest(0..=1).await;
        // An end that has gone takes nothing more, but its own bytes are still on their way.
        let _ = to.write_all(&buffer[..count]).await;
    }
}
