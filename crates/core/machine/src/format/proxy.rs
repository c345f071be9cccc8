//! What a follower that stands in for its leader says to it, and hears back.

use weir_proto::node as proto;
use weir_proto::node::proxy::Body as Kind;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{Flow, LogId, Moment, Since, TransactionRefusal};

use super::each;
use crate::interface::message::Body;
use crate::interface::proxy::{
    AbridgedAppend, Excerpt, Nonce, ProxyMessage, Results, SentBlock, StreamId,
};
use crate::{Appended, Found, Lookup, Refusal, WriteTimes};

pub fn to_proto(log: LogId, message: &ProxyMessage) -> proto::Proxy {
    let (nonce, stream, body) = match message {
        ProxyMessage::Open(term, nonce) => (Some(nonce), None, Kind::OpenInTerm(term.to_proto())),
        ProxyMessage::Opened(nonce, stream, clock) => {
            (Some(nonce), Some(stream), Kind::OpenedAt(nanos(*clock)))
        }
        ProxyMessage::Closed(stream) => (None, Some(stream), Kind::Closed(true)),
        ProxyMessage::Block(it) => (None, Some(&it.stream), Kind::Block(block_to_proto(it))),
        ProxyMessage::Results(it) => (None, Some(&it.stream), Kind::Results(results_to_proto(it))),
        ProxyMessage::Append(it) => (None, Some(&it.stream), Kind::Append(append_to_proto(it))),
        ProxyMessage::LookUp(nonce, routed_by, lookups) => {
            let lookups = lookups.iter().map(|&(partition, lookup)| {
                let search = match lookup {
                    Lookup::Bounds => None,
                    Lookup::Time(Since::Dated(it)) => Some(proto::lookup::Search::Dated(it.0)),
                    Lookup::Time(Since::Aging(it)) => Some(proto::lookup::Search::Aging(it.0)),
                    Lookup::Newest => Some(proto::lookup::Search::Newest(true)),
                };
                proto::Lookup { partition: Some(partition.to_proto()), search }
            });
            let (routed_by, lookups) = (routed_by.to_proto(), lookups.collect());
            (Some(nonce), None, Kind::Lookups(proto::Lookups { routed_by, lookups }))
        }
        ProxyMessage::Found(nonce, found) => {
            let found = found.iter().map(found_to_proto).collect();
            (Some(nonce), None, Kind::Findings(proto::Findings { found }))
        }
    };
    proto::Proxy {
        log: Some(log.to_proto()),
        boot_id: nonce.map_or(0, |it| it.boot_id.to_proto()),
        number: nonce.map_or(0, |it| it.number),
        stream_term: stream.map_or(0, |it| it.term.to_proto()),
        stream_serial: stream.map_or(0, |it| it.serial),
        body: Some(body),
    }
}

pub fn from_proto(it: proto::Proxy) -> Decoded<Body> {
    let nonce = Nonce { boot_id: live(it.boot_id)?, number: it.number };
    let stream = StreamId { term: live(it.stream_term)?, serial: it.stream_serial };
    let message = match it.body {
        Some(Kind::OpenInTerm(term)) => ProxyMessage::Open(live(term)?, nonce),
        Some(Kind::OpenedAt(clock)) => ProxyMessage::Opened(nonce, stream, moment(clock)),
        Some(Kind::Closed(_)) => ProxyMessage::Closed(stream),
        Some(Kind::Block(block)) => ProxyMessage::Block(block_from_proto(stream, block)?),
        Some(Kind::Results(results)) => ProxyMessage::Results(results_from_proto(stream, results)?),
        Some(Kind::Append(append)) => ProxyMessage::Append(append_from_proto(stream, append)?),
        Some(Kind::Lookups(proto::Lookups { routed_by, lookups })) => {
            let lookups = each(lookups, |it| {
                let lookup = match it.search {
                    None => Lookup::Bounds,
                    Some(proto::lookup::Search::Dated(it)) => Lookup::Time(Since::Dated(live(it)?)),
                    Some(proto::lookup::Search::Aging(it)) => Lookup::Time(Since::Aging(live(it)?)),
                    Some(proto::lookup::Search::Newest(_)) => Lookup::Newest,
                };
                Ok((required(it.partition)?, lookup))
            })?;
            ProxyMessage::LookUp(nonce, live(routed_by)?, lookups)
        }
        Some(Kind::Findings(it)) => ProxyMessage::Found(nonce, each(it.found, found_from_proto)?),
        None => return Ok(Body::Unread),
    };
    match required(it.log)? {
        LogId::Catalog => Err(Malformed),
        log => Ok(Body::Proxy(log, Box::new(message))),
    }
}

fn nanos(moment: Moment) -> u64 {
    (moment - Moment::START).as_nanos() as u64
}

fn moment(nanos: u64) -> Moment {
    Moment::START + std::time::Duration::from_nanos(nanos)
}

fn block_to_proto(it: &SentBlock) -> proto::ProxyBlock {
    let times = it.transaction.as_ref().map(|it| it.1).unwrap_or_default();
    proto::ProxyBlock {
        first: it.first,
        routed_by: it.routed_by.to_proto(),
        flow: it.flow.bits().into(),
        transactor: it.transaction.as_ref().map(|it| it.0.to_proto()),
        held_since: times.held_since.map(nanos),
        sent_since: times.sent_since.map(nanos),
        withdrawn: it.withdrawn.clone(),
        data: it.data.clone(),
    }
}

fn block_from_proto(stream: StreamId, it: proto::ProxyBlock) -> Decoded<SentBlock> {
    let times =
        WriteTimes { held_since: it.held_since.map(moment), sent_since: it.sent_since.map(moment) };
    Ok(SentBlock {
        stream,
        first: it.first,
        routed_by: live(it.routed_by)?,
        flow: Flow::from_bits(live(it.flow)?),
        transaction: live::<Option<_>>(it.transactor)?.map(|from| (from, times)),
        withdrawn: it.withdrawn,
        data: it.data,
    })
}

/// Leaves a column empty if it would have only zeros.
fn column<T: Default + PartialEq>(values: impl Iterator<Item = T> + Clone) -> Vec<T> {
    if values.clone().all(|it| it == T::default()) { Vec::new() } else { values.collect() }
}

fn cell<T: Default + Copy>(column: &[T], row: usize) -> T {
    column.get(row).copied().unwrap_or_default()
}

fn results_to_proto(Results { after, clock, results, .. }: &Results) -> proto::ProxyResults {
    let mut next = 0_u64;
    let skip = results.iter().map(|&(number, _)| {
        number.wrapping_sub(std::mem::replace(&mut next, number.wrapping_add(1))).cast_signed()
    });
    let stored = || results.iter().map(|it| it.1.ok());
    let refusals = || results.iter().map(|it| it.1.err().map_or((0, 0), refusal_to_proto));
    proto::ProxyResults {
        after: *after,
        clock: nanos(*clock),
        skip: skip.collect(),
        refusal: column(refusals().map(|it| it.0)),
        transaction_refusal: column(refusals().map(|it| it.1)),
        base_offset: column(stored().map(|it| it.map_or(0, |it| it.base.0))),
        log_start_offset: column(stored().map(|it| it.map_or(0, |it| it.start.0))),
        earlier_by_ms: column(stored().map(|it| it.map_or(0, |it| it.earlier_by))),
    }
}

fn results_from_proto(stream: StreamId, it: proto::ProxyResults) -> Decoded<Results> {
    let mut next = 0_u64;
    let results = it.skip.iter().enumerate().map(|(row, &skip)| {
        let number = next.wrapping_add_signed(skip);
        next = number.wrapping_add(1);
        let refusal =
            refusal_from_proto(cell(&it.refusal, row), cell(&it.transaction_refusal, row));
        let appended = Appended {
            base: live(cell(&it.base_offset, row))?,
            start: live(cell(&it.log_start_offset, row))?,
            earlier_by: cell(&it.earlier_by_ms, row),
        };
        Ok((number, refusal?.map_or(Ok(appended), Err)))
    });
    let results = results.collect::<Decoded<_>>()?;
    Ok(Results { stream, after: it.after, clock: moment(it.clock), results })
}

fn append_to_proto(it: &AbridgedAppend) -> proto::AbridgedAppend {
    let all = || it.excerpts.iter();
    proto::AbridgedAppend {
        after: all().map(|it| it.after.to_proto()).collect(),
        block: all().map(|it| it.block).collect(),
        start: all().map(|it| it.start.to_proto()).collect(),
        length: all().map(|it| it.length.to_proto()).collect(),
        rest: it.rest.clone(),
        checksum: it.checksum,
    }
}

fn append_from_proto(stream: StreamId, it: proto::AbridgedAppend) -> Decoded<AbridgedAppend> {
    let rows = it.after.iter().zip(&it.block).zip(it.start.iter().zip(&it.length));
    let excerpts = rows.map(|((&after, &block), (&start, &length))| {
        Ok(Excerpt { after: live(after)?, block, start: live(start)?, length: live(length)? })
    });
    let excerpts = excerpts.collect::<Decoded<_>>()?;
    Ok(AbridgedAppend { stream, excerpts, rest: it.rest, checksum: it.checksum })
}

fn found_to_proto(found: &Result<Found, Refusal>) -> proto::Found {
    match found {
        Ok(it) => proto::Found {
            refusal: 0,
            log_start_offset: it.start.to_proto(),
            sealed_end: it.sealed_end.to_proto(),
            archived_end: it.archived_end.to_proto(),
            high_watermark: it.end.to_proto(),
            open_from: it.open_from.to_proto(),
            leader_epoch: it.epoch.to_proto(),
            batches: it.batches.clone(),
            has_unlisted_readers: it.has_unlisted_readers,
        },
        Err(why) => proto::Found { refusal: refusal_to_proto(*why).0, ..Default::default() },
    }
}

fn found_from_proto(it: proto::Found) -> Decoded<Result<Found, Refusal>> {
    let found = Found {
        start: live(it.log_start_offset)?,
        sealed_end: live(it.sealed_end)?,
        archived_end: live(it.archived_end)?,
        end: live(it.high_watermark)?,
        open_from: live(it.open_from)?,
        epoch: live(it.leader_epoch)?,
        batches: it.batches,
        has_unlisted_readers: it.has_unlisted_readers,
    };
    Ok(refusal_from_proto(it.refusal, 0)?.map_or(Ok(found), Err))
}

/// The second number is the transaction's reason, if the refusal has one.
macro_rules! refusals {
    ($($name:ident),*) => {
        fn refusal_to_proto(refusal: Refusal) -> (i32, i32) {
            match refusal {
                $(Refusal::$name => (proto::Refusal::$name.into(), 0),)*
                Refusal::Transaction(why) => (proto::Refusal::Transaction.into(), why.to_proto()),
            }
        }

        fn refusal_from_proto(refusal: i32, why: i32) -> Decoded<Option<Refusal>> {
            Ok(match proto::Refusal::try_from(refusal).map_err(|_| Malformed)? {
                proto::Refusal::None => None,
                $(proto::Refusal::$name => Some(Refusal::$name),)*
                proto::Refusal::Transaction => {
                    Some(Refusal::Transaction(live::<TransactionRefusal>(why)?))
                }
            })
        }
    };
}

refusals! {
    NotLeader, NoMajority, LogFull, QueueFull, TooManyProducers, TooLarge, ReadOnly, TooFewVoters,
    FateUnknown, CatchingUp, UnknownPartition, OutOfRange, OutOfOrder, Overtaking, StaleSequence,
    MayBeNoRetry, UnknownProducer, StaleProducerEpoch
}
