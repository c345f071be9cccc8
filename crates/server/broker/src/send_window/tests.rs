//! The window's decisions, on a model of a link with one queue.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::{Duration, Instant};

use weir_kafka::LagKind;
use weir_process::sockets::Sending;

use super::flights::{Class, Flights};
use super::turns::Turns;

const MB: u64 = 1_000_000;
const MILLISECOND: Duration = Duration::from_millis(1);
const PACKET: u64 = 9000;
const SECONDS: u32 = 8;

/// A connection that always has something to write.
#[derive(Clone, Copy)]
struct Sender {
    class: Class,
    /// Beyond the link's queue. `None` if nothing is ever acknowledged.
    round_trip: Option<Duration>,
    /// Its receiver reads nothing.
    has_stopped: bool,
    /// Of its own path, in bytes a second.
    own_rate: u64,
    /// All of its kind have that one path.
    shares_its_path: bool,
    /// What busy machines add to its round trip, and to the probes of every peer.
    noise: Duration,
    /// What its path has gained since the kernel noted its shortest round trip.
    detour: Duration,
    /// In so many of every 50 ms its machine stands still, and acknowledgements pile up.
    stalls: Duration,
    /// As a consumer does, it asks for the next megabyte only once it has the last.
    waits_for_each_answer: bool,
}

const REPLAY: Sender = Sender {
    class: Class::of(LagKind::Replays),
    round_trip: Some(Duration::ZERO),
    has_stopped: false,
    own_rate: u64::MAX,
    shares_its_path: false,
    noise: Duration::ZERO,
    detour: Duration::ZERO,
    stalls: Duration::ZERO,
    waits_for_each_answer: false,
};

impl Sender {
    fn rest_of_stall(&self, time: Duration) -> Duration {
        self.stalls.saturating_sub(Duration::from_micros(time.as_micros() as u64 % 50_000))
    }

    /// What TCP lets it have on its way.
    fn tcp_window(&self) -> u64 {
        match self {
            Self { has_stopped: true, .. } => 0,
            Self { round_trip: Some(_), own_rate: u64::MAX, .. } => u64::MAX,
            _ => 4 * PACKET,
        }
    }
}

/// Of the second half of a run.
#[derive(Default)]
struct Outcome {
    longest_queue: Duration,
    longest_round_trip: Duration,
    /// For each kind of sender.
    mb_per_s: Vec<f64>,
}

/// The link carries `rate` bytes a second. A sender that finds over `buffer` bytes in its queue has a loss.
fn run(rate: u64, buffer: u64, kinds: &[(usize, Sender)]) -> Outcome {
    run_on(|_| rate, buffer, kinds)
}

/// The link's `rate` goes by the millisecond.
fn run_on(rate: impl Fn(u32) -> u64, buffer: u64, kinds: &[(usize, Sender)]) -> Outcome {
    let of_each = kinds.iter().enumerate().flat_map(|(kind, &(count, it))| vec![(kind, it); count]);
    let senders = Vec::from_iter(of_each);
    let socket = |&(_, it): &(usize, Sender)| Sending {
        round_trip: it.round_trip.unwrap_or_default(),
        delivery_rate: it.own_rate.min(rate(0)),
        receiver_room: it.has_stopped.then_some(0),
        ..Sending::default()
    };
    let mut sockets = Vec::from_iter(senders.iter().map(socket));
    let mut on_the_way = vec![VecDeque::<(Instant, u64)>::new(); senders.len()];
    let (mut flights, start) = (Flights::default(), Instant::now());
    let mut outcome = Outcome { mb_per_s: vec![0.0; kinds.len()], ..Outcome::default() };
    let mut last_arrivals = vec![start; senders.len()];
    let (mut empty_at, mut unwritten) = (start, vec![0; senders.len()]);
    for tick in 0..SECONDS * 1000 {
        let (now, counts) = (start + MILLISECOND * tick, tick >= SECONDS * 500);
        if tick % 100 == 0 {
            flights.link_delay =
                empty_at.duration_since(now) + senders[0].1.noise + senders[0].1.stalls / 2;
        }
        for (place, &(kind, sender)) in senders.iter().enumerate() {
            while let Some((_, bytes)) = on_the_way[place].pop_front_if(|(at, _)| *at <= now) {
                sockets[place].unacknowledged -= bytes;
                let share = if counts { 2.0 / f64::from(SECONDS) } else { 0.0 };
                outcome.mb_per_s[kind] += bytes as f64 / MB as f64 * share;
            }
            let has_the_last = unwritten[place] == 0 && sockets[place].unacknowledged == 0;
            if has_the_last || !sender.waits_for_each_answer {
                unwritten[place] = MB;
            }
            if let bytes @ 1.. = unwritten[place] {
                flights.ask(now, place as i32, sender.class, bytes, Waker::noop().clone());
            }
            flights.look(now, place as i32, sockets[place]);
        }
        flights.grant(now);
        for (place, &(kind, sender)) in senders.iter().enumerate() {
            let path = if sender.shares_its_path {
                senders.partition_point(|it| it.0 < kind)
            } else {
                place
            };
            let (bytes, socket) = (flights.granted(place as i32), &mut sockets[place]);
            flights.wrote(now, place as i32, bytes, false);
            (socket.unacknowledged, socket.unsent) =
                (socket.unacknowledged + bytes, socket.unsent + bytes);
            unwritten[place] = unwritten[place].saturating_sub(bytes);
            while socket.unsent > 0 && socket.unacknowledged - socket.unsent < sender.tcp_window() {
                let packet = PACKET.min(socket.unsent);
                socket.unsent -= packet;
                let takes = |rate| Duration::from_secs_f64(packet as f64 / rate as f64);
                empty_at = empty_at.max(now) + takes(rate(tick));
                let queued = (empty_at - now).as_secs_f64() * rate(tick) as f64;
                socket.lost += u64::from(queued > buffer as f64);
                let Some(round_trip) = sender.round_trip else { continue };
                let arrives = (empty_at + round_trip + sender.noise + sender.detour)
                    .max(last_arrivals[path].max(now) + takes(sender.own_rate));
                let arrives = arrives + sender.rest_of_stall(arrives - start);
                on_the_way[place].push_back((arrives, packet));
                (last_arrivals[path], socket.smoothed_round_trip) = (arrives, arrives - now);
                if !sender.detour.is_zero() {
                    let carried = socket.unacknowledged as f64;
                    socket.delivery_rate = (carried / (arrives - now).as_secs_f64()) as u64;
                }
            }
        }
        if counts {
            let round_trips = sockets.iter().map(|it| it.smoothed_round_trip);
            outcome.longest_round_trip =
                round_trips.fold(outcome.longest_round_trip, Duration::max);
            outcome.longest_queue = outcome.longest_queue.max(empty_at.duration_since(now));
        }
    }
    outcome
}

#[test]
fn replays_fill_a_link_of_any_speed_and_keep_its_queue_short() {
    for mb_per_s in [5, 20, 250, 2500] {
        let seen = run(mb_per_s * MB, u64::MAX, &[(200, REPLAY)]);
        assert!(seen.longest_queue < 20 * MILLISECOND, "{mb_per_s}: {:?}", seen.longest_queue);
        assert!(seen.mb_per_s[0] > 0.95 * mb_per_s as f64, "{mb_per_s}: {:?}", seen.mb_per_s);
    }
}

#[test]
fn replays_fill_a_link_whose_round_trips_are_longer_for_another_reason() {
    for noise in [15, 40].map(|ms| ms * MILLISECOND) {
        let seen = run(250 * MB, u64::MAX, &[(200, Sender { noise, ..REPLAY })]);
        assert!(seen.mb_per_s[0] > 125.0, "{noise:?}: {:?}", seen.mb_per_s);
        assert!(
            seen.longest_queue < 15 * MILLISECOND + noise / 2,
            "{noise:?}: {:?}",
            seen.longest_queue
        );
    }
}

#[test]
fn acknowledgements_that_come_in_bursts_neither_shut_the_window_nor_widen_it_without_end() {
    for mb_per_s in [20, 250] {
        let seen =
            run(mb_per_s * MB, u64::MAX, &[(200, Sender { stalls: 30 * MILLISECOND, ..REPLAY })]);
        assert!(seen.mb_per_s[0] > 0.5 * mb_per_s as f64, "{mb_per_s}: {:?}", seen.mb_per_s);
        assert!(seen.longest_queue < 60 * MILLISECOND, "{mb_per_s}: {:?}", seen.longest_queue);
    }
}

#[test]
fn uploads_recover_after_their_link_has_stayed_full() {
    let left_for_them = |ms| if (500..3500).contains(&ms) { 2 * MB } else { 100 * MB };
    let seen = run_on(left_for_them, u64::MAX, &[(4, Sender { class: Class::UPLOADS, ..REPLAY })]);
    assert!(seen.mb_per_s[0] > 95.0, "{:?}", seen.mb_per_s);
    assert!(seen.longest_queue < 40 * MILLISECOND, "{:?}", seen.longest_queue);
}

#[test]
fn a_queue_that_overflows_is_kept_shorter() {
    let seen = run(20 * MB, 100_000, &[(200, REPLAY)]);
    assert!(seen.longest_queue < 7 * MILLISECOND, "{:?}", seen.longest_queue);
    assert!(seen.mb_per_s[0] > 19.0, "{:?}", seen.mb_per_s);
}

#[test]
fn a_distant_reader_fills_the_link_too() {
    let distant = Sender { round_trip: Some(80 * MILLISECOND), ..REPLAY };
    let seen = run(100 * MB, u64::MAX, &[(1, distant)]);
    assert!(seen.mb_per_s[0] > 75.0, "{:?}", seen.mb_per_s);
    assert!(seen.longest_queue < 40 * MILLISECOND, "{:?}", seen.longest_queue);
}

/// Without a window it would get 14 MB/s.
#[test]
fn a_distant_consumer_gets_an_answer_in_each_round_trip() {
    let round_trip = Some(70 * MILLISECOND);
    let consumer = Sender { round_trip, waits_for_each_answer: true, ..REPLAY };
    let seen = run(1000 * MB, u64::MAX, &[(1, consumer)]);
    assert!(seen.mb_per_s[0] > 10.0, "each answer starts slowly: {:?}", seen.mb_per_s);
}

#[test]
fn an_upload_keeps_its_rate_when_its_path_becomes_longer() {
    let upload = Sender { class: Class::UPLOADS, detour: 50 * MILLISECOND, ..REPLAY };
    let seen = run(100 * MB, u64::MAX, &[(1, upload)]);
    assert!(seen.mb_per_s[0] > 20.0, "{:?}", seen.mb_per_s);
}

#[test]
fn distant_slow_stopped_and_dead_readers_starve_no_other() {
    let distant = Sender { round_trip: Some(80 * MILLISECOND), ..REPLAY };
    let stopped = Sender { has_stopped: true, ..REPLAY };
    let [slow, crawling] = [2 * MB, 100_000].map(|own_rate| Sender { own_rate, ..REPLAY });
    let dead = Sender { round_trip: None, ..REPLAY };
    for (others, least) in [
        ((1, distant), 25.0),
        ((10, slow), 50.0),
        ((100, crawling), 50.0),
        ((100, stopped), 90.0),
        ((10, dead), 90.0),
    ] {
        let seen = run(100 * MB, u64::MAX, &[(1, REPLAY), others]);
        assert!(seen.mb_per_s[0] > least, "{least}: {:?}", seen.mb_per_s);
    }
}

/// A known issue, so it is expected to fail.
#[test]
#[should_panic(expected = "a producer on that machine waits")]
fn replays_to_one_slow_machine_keep_its_queue_short() {
    let sender = Sender { own_rate: 5 * MB, shares_its_path: true, ..REPLAY };
    let waits = run(250 * MB, u64::MAX, &[(100, sender)]).longest_round_trip;
    assert!(waits < 50 * MILLISECOND, "a producer on that machine waits {waits:?}");
}

#[test]
fn one_upload_and_one_reader_that_catches_up_get_their_shares_beside_200_replays() {
    let [catching_up, upload] =
        [Class::of(LagKind::FellBehind), Class::UPLOADS].map(|class| Sender { class, ..REPLAY });
    let seen = run(30 * MB, u64::MAX, &[(200, REPLAY), (1, catching_up), (1, upload)]);
    assert!(seen.mb_per_s.iter().all(|&it| it > 8.0), "{:?}", seen.mb_per_s);
}

#[test]
fn a_few_readers_have_a_turn_at_a_time_and_the_longest_without_records_first() {
    let (mut turns, now) = (Turns::default(), Instant::now());
    let mut readers = Vec::from_iter(
        (0..10).map(|id| turns.join(id, now - MILLISECOND * id as u32, MILLISECOND)),
    );
    let mut let_in = |turns: &mut Turns, after_ms, in_line| {
        turns.give(now + MILLISECOND * after_ms, in_line);
        Vec::from_iter((0..10).filter(|&id| readers[id].try_recv().is_ok()))
    };
    assert_eq!(let_in(&mut turns, 0, 0), [7, 8, 9]);
    assert!(let_in(&mut turns, 1, 0).is_empty(), "their answers are being built");
    turns.built(9);
    assert!(let_in(&mut turns, 2, 1).is_empty(), "that one waits for the window");
    assert_eq!(let_in(&mut turns, 60, 1), [5, 6], "the other two wait for the bucket");
}

/// How many turns each gets, if they ask again at once. Each turn takes a reader so far through history.
fn turns_of(progress_ms: &[u32]) -> Vec<u32> {
    let (mut turns, start) = (Turns::default(), Instant::now());
    let join =
        |turns: &mut Turns, id: usize, at| turns.join(id as i32, at, MILLISECOND * progress_ms[id]);
    let mut readers = Vec::from_iter((0..progress_ms.len()).map(|id| join(&mut turns, id, start)));
    let mut counts = vec![0; readers.len()];
    for now in (1..=1000).map(|tick| start + MILLISECOND * tick) {
        turns.give(now, 2);
        let id = readers.iter_mut().position(|it| it.try_recv().is_ok()).unwrap();
        turns.built(id as i32);
        (readers[id], counts[id]) = (join(&mut turns, id, now), counts[id] + 1);
    }
    counts
}

#[test]
fn a_reader_of_a_busy_partition_gets_more_turns_but_takes_at_most_half_of_anothers() {
    let mut progress_ms = [5000; 20];
    progress_ms[0] = 50;
    let counts = turns_of(&progress_ms);
    assert!(counts[0] > 10 * counts[1] && counts[1..].iter().all(|&it| it >= 25), "{counts:?}");
    let mut all_at_one_time = [0; 20];
    all_at_one_time[0] = 3_600_000;
    assert!(turns_of(&all_at_one_time)[0] >= 25);
}
