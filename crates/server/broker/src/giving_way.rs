//! Holds back what a consumer's connection writes, while fetches give way to replication (`link_watch`).
//!
//! Invariant: a small answer, such as a heartbeat's, never waits for the link. A large one waits at
//! most a second for each piece.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::AsyncWrite;
use tokio::time::{Instant, Sleep, sleep_until};
use weir_bucket::Uplink;

const SMALL_ANSWER: usize = 1 << 10;
/// Under a limit, connections take turns with so many bytes.
const PIECE: usize = 64 << 10;

pub(crate) struct GivingWay {
    fetches: Uplink,
    /// `None` if its last write found no limit.
    turn: Option<Pin<Box<Sleep>>>,
}

impl GivingWay {
    pub fn new(fetches: Uplink) -> Self {
        Self { fetches, turn: None }
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context,
        stream: Pin<&mut impl AsyncWrite>,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = match &mut self.turn {
            None => ready!(stream.poll_write_vectored(cx, slices))?,
            Some(_) if slices.iter().map(|it| it.len()).sum::<usize>() <= SMALL_ANSWER => {
                return stream.poll_write_vectored(cx, slices);
            }
            Some(turn) => {
                if Instant::now() < turn.deadline() {
                    ready!(turn.as_mut().poll(cx));
                }
                ready!(stream.poll_write_vectored(cx, &first_piece(slices)))?
            }
        };
        self.turn = self.fetches.has_sent(written).map(|turn| Box::pin(sleep_until(turn)));
        Poll::Ready(Ok(written))
    }
}

fn first_piece<'a>(slices: &'a [IoSlice]) -> Vec<IoSlice<'a>> {
    let mut room = PIECE;
    let take = |slice: &'a IoSlice| {
        let (has_room, taken) = (room > 0, slice.len().min(room));
        room -= taken;
        has_room.then(|| IoSlice::new(&slice[..taken]))
    };
    slices.iter().map_while(take).collect()
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;

    /// Returns what arrived, and how long that took.
    async fn write(connection: &mut GivingWay, mut bytes: &[u8]) -> (Vec<u8>, Duration) {
        let (mut arrived, began) = (Vec::new(), Instant::now());
        while !bytes.is_empty() {
            let (head, rest) = bytes.split_at(bytes.len().min(100));
            let slices = [head, rest].map(IoSlice::new);
            let written = poll_fn(|cx| connection.poll_write(cx, Pin::new(&mut arrived), &slices));
            bytes = &bytes[written.await.unwrap()..];
        }
        (arrived, began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn only_large_answers_wait_and_only_while_fetches_give_way() {
        let (fetches, large) =
            (Uplink::default(), Vec::from_iter((0..1_000_000).map(|it| it as u8)));
        let mut connection = GivingWay::new(fetches.clone());
        assert_eq!(write(&mut connection, &large).await, (large.clone(), Duration::ZERO));

        tokio::time::sleep(Duration::from_secs(1)).await;
        fetches.give_way(10e6);
        write(&mut connection, &[0; 2000]).await;
        let (arrived, took) = write(&mut connection, &large).await;
        assert!(arrived == large && (85..110).contains(&took.as_millis()), "{took:?}");
        assert_eq!(write(&mut connection, &[0; 100]).await.1, Duration::ZERO);

        tokio::time::sleep(Duration::from_secs(10)).await;
        assert_eq!(write(&mut connection, &large).await.1, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn hundreds_of_replays_that_meet_a_limit_at_once_hold_no_consumer_for_long() {
        let (fetches, large) = (Uplink::default(), vec![0; 1_000_000]);
        fetches.give_way(10e6);
        for _ in 0..400 {
            write(&mut GivingWay::new(fetches.clone()), &large).await;
        }
        let mut tailing = GivingWay::new(fetches);
        write(&mut tailing, &[0; 2000]).await;
        let (_, took) = write(&mut tailing, &[0; 2000]).await;
        assert!(took <= Duration::from_secs(1), "{took:?}");
    }
}
