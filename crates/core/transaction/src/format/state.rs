//! The format of what a checkpoint holds of transactions, and of what a move carries.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_group::{pack_offsets, unpack_offsets};
use weir_proto::transaction as proto;
use weir_types::format::Undecodable::Malformed;
use weir_types::format::{Decoded, Format, live, required};
use weir_types::{Decision, PartitionId, TransactionNumber};

use crate::fallback::Offsets;
use crate::id_state::{IdState, Transaction};
use crate::proof::Runs;
use crate::{Fallbacks, MovedParts, Outputs, Part, Transactions};

impl Format for Transactions {
    type Proto = proto::State;

    fn to_proto(&self) -> Self::Proto {
        let Self { ids, parts, fallbacks, readers } = self;
        let Fallbacks {
            older,
            newer,
            older_ids,
            newer_ids,
            older_runs,
            newer_runs,
            older_outputs,
            newer_outputs,
        } = fallbacks;
        let parts = parts.all().map(|(participant, part)| proto::PlacedPart {
            participant: Some(participant.to_proto()),
            part: Some(part.to_proto()),
        });
        proto::State {
            ids: ids.after(None).map(|(id, state)| pack_id(id, state)).collect(),
            losses: ids.losses,
            ends_seen: ids.ends_seen.to_proto(),
            older_runs: pack_runs(older_runs),
            newer_runs: pack_runs(newer_runs),
            older_outputs: pack_outputs(older_outputs),
            newer_outputs: pack_outputs(newer_outputs),
            readers: (!readers.is_empty()).then(|| readers.to_proto()),
            parts: parts.collect(),
            older_fallbacks: pack_fallbacks(older),
            newer_fallbacks: pack_fallbacks(newer),
            older_ids: older_ids.iter().map(ToString::to_string).collect(),
            newer_ids: newer_ids.iter().map(ToString::to_string).collect(),
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let (older, newer) =
            (unpack_fallbacks(proto.older_fallbacks)?, unpack_fallbacks(proto.newer_fallbacks)?);
        let [older_ids, newer_ids] =
            [proto.older_ids, proto.newer_ids].map(|all| all.into_iter().map(Arc::from).collect());
        let fallbacks = Fallbacks {
            older,
            newer,
            older_ids,
            newer_ids,
            older_runs: unpack_runs(proto.older_runs)?,
            newer_runs: unpack_runs(proto.newer_runs)?,
            older_outputs: unpack_outputs(proto.older_outputs)?,
            newer_outputs: unpack_outputs(proto.newer_outputs)?,
        };
        let readers = live(proto.readers.unwrap_or_default())?;
        let mut state = Self { fallbacks, readers, ..Self::default() };
        if !proto.ids.is_sorted_by(|a, b| a.id < b.id) {
            return Err(Malformed);
        }
        state.ids.losses = proto.losses;
        state.ids.ends_seen = live(proto.ends_seen)?;
        for id in proto.ids {
            state.ids.insert(id.id.as_str().into(), unpack_id(id)?);
        }
        for placed in proto.parts {
            state.parts.insert(required(placed.participant)?, required(placed.part)?);
        }
        Ok(state)
    }
}

fn pack_id(id: &str, state: &IdState) -> proto::Id {
    let IdState {
        user,
        instance,
        previous,
        last_decision,
        last_abort,
        timeout,
        used,
        number,
        open,
        ending,
        commits,
        last_outputs,
    } = state;
    let ending = ending.iter().map(|(decision, it)| (Some(*decision), it));
    let transactions = ending.chain(open.iter().map(|it| (None, it))).map(|(decision, it)| {
        proto::id::Transaction {
            number: it.number.0,
            instance: Some(it.instance.to_proto()),
            began_ms: it.began.0,
            participants: it.participants.to_proto(),
            decision: decision.to_proto(),
            outlived_shards: it.outlived.to_proto(),
            is_doomed: it.is_doomed,
        }
    });
    let commits = commits.iter().map(|(producer, run)| proto::id::Run {
        producer_id: producer.0,
        first_number: run.start.0,
        end_number: run.end.0,
    });
    proto::Id {
        id: id.into(),
        user: user.to_string(),
        instance: Some(instance.to_proto()),
        previous: previous.to_proto(),
        last_decision: last_decision.to_proto(),
        last_abort: last_abort.map(|(instance, number)| proto::id::LastAbort {
            instance: Some(instance.to_proto()),
            number: number.0,
        }),
        timeout_micros: timeout.to_proto(),
        used_ms: used.0,
        last_number: number.0,
        transactions: transactions.collect(),
        commits: commits.collect(),
        last_outputs: last_outputs.as_ref().map(|(producer, number, outputs)| {
            proto::id::LastOutputs {
                producer_id: producer.0,
                number: number.0,
                outputs: outputs.to_proto(),
            }
        }),
    }
}

fn unpack_id(proto: proto::Id) -> Decoded<IdState> {
    let run = |it: proto::id::Run| {
        Ok((live(it.producer_id)?, live(it.first_number)?..live(it.end_number)?))
    };
    let last = |it: proto::id::LastOutputs| {
        Ok((live(it.producer_id)?, live(it.number)?, live(it.outputs)?))
    };
    let abort = |it: proto::id::LastAbort| Ok((required(it.instance)?, live(it.number)?));
    let mut state = IdState {
        last_outputs: proto.last_outputs.map(last).transpose()?,
        user: proto.user.into(),
        instance: required(proto.instance)?,
        previous: live(proto.previous)?,
        last_decision: live(proto.last_decision)?,
        last_abort: proto.last_abort.map(abort).transpose()?,
        timeout: live(proto.timeout_micros)?,
        used: live(proto.used_ms)?,
        number: live(proto.last_number)?,
        open: None,
        ending: Vec::new(),
        commits: proto.commits.into_iter().map(run).collect::<Decoded<_>>()?,
    };
    for it in proto.transactions {
        let transaction = Transaction {
            number: live(it.number)?,
            instance: required(it.instance)?,
            began: live(it.began_ms)?,
            participants: live(it.participants)?,
            outlived: live(it.outlived_shards)?,
            is_doomed: it.is_doomed,
        };
        match live::<Option<Decision>>(it.decision)? {
            _ if state.open.is_some() => return Err(Malformed),
            Some(decision) => state.ending.push((decision, transaction)),
            None => state.open = Some(transaction),
        }
    }
    Ok(state)
}

impl Format for Part {
    type Proto = proto::Part;

    fn to_proto(&self) -> Self::Proto {
        let Self { key, first, offsets, user, may_rewind } = self;
        proto::Part {
            key: Some(key.to_proto()),
            first_offset: first.to_proto(),
            offsets: (!offsets.is_empty()).then(|| pack_offsets(offsets.len(), offsets)),
            user: user.to_string(),
            may_rewind: *may_rewind,
        }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        let offsets = proto.offsets.map_or(Ok(Vec::new()), |it| unpack_offsets(Some(it)))?;
        Ok(Self {
            key: required(proto.key)?,
            first: live(proto.first_offset)?,
            offsets: offsets.into_iter().collect(),
            user: proto.user.into(),
            may_rewind: proto.may_rewind,
        })
    }
}

impl Format for MovedParts {
    type Proto = proto::MovedParts;

    fn to_proto(&self) -> Self::Proto {
        proto::MovedParts { parts: self.0.to_proto() }
    }

    fn from_proto(proto: Self::Proto) -> Decoded<Self> {
        live(proto.parts).map(Self)
    }
}

fn pack_runs(Runs(all): &Runs) -> Vec<proto::state::Runs> {
    let all = all.iter().map(|(id, runs)| {
        let runs = runs.iter().map(|((producer, first), last)| proto::id::Run {
            producer_id: producer.0,
            first_number: first.0,
            end_number: last.0.wrapping_add(1),
        });
        proto::state::Runs { id: id.to_string(), runs: runs.collect() }
    });
    all.collect()
}

fn unpack_runs(all: Vec<proto::state::Runs>) -> Decoded<Runs> {
    let run = |it: proto::id::Run| {
        let last = TransactionNumber(it.end_number.wrapping_sub(1));
        Ok(((live(it.producer_id)?, live(it.first_number)?), last))
    };
    let unpack = |it: proto::state::Runs| {
        Ok((it.id.into(), it.runs.into_iter().map(run).collect::<Decoded<_>>()?))
    };
    all.into_iter().map(unpack).collect::<Decoded<_>>().map(Runs)
}

fn pack_outputs(all: &BTreeMap<Arc<str>, Outputs>) -> Vec<proto::state::GroupOutputs> {
    let all = all.iter().map(|(group, outputs)| proto::state::GroupOutputs {
        group: group.to_string(),
        outputs: outputs.to_proto(),
    });
    all.collect()
}

fn unpack_outputs(all: Vec<proto::state::GroupOutputs>) -> Decoded<BTreeMap<Arc<str>, Outputs>> {
    all.into_iter().map(|it| Ok((it.group.into(), live(it.outputs)?))).collect()
}

fn pack_fallbacks(all: &Offsets) -> Vec<proto::Fallback> {
    let pack = |(group, offsets): (&Arc<str>, &BTreeMap<PartitionId, Option<_>>)| {
        let set = Vec::from_iter(offsets.iter().filter_map(|(id, it)| Some((id, it.as_ref()?))));
        let unset = offsets.iter().filter(|(_, it)| it.is_none()).map(|(id, _)| id.to_proto());
        let offsets = Some(pack_offsets(set.len(), set));
        proto::Fallback { group: group.to_string(), offsets, unset: unset.collect() }
    };
    all.iter().map(pack).collect()
}

fn unpack_fallbacks(all: Vec<proto::Fallback>) -> Decoded<Offsets> {
    let unpack = |it: proto::Fallback| {
        let set = unpack_offsets(it.offsets)?.into_iter().map(|(id, it)| (id, Some(it)));
        let unset = live::<Vec<PartitionId>>(it.unset)?.into_iter().map(|id| (id, None));
        Ok((it.group.into(), set.chain(unset).collect()))
    };
    all.into_iter().map(unpack).collect()
}
