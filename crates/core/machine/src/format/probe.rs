//! Converts the probes by which brokers time each other, and their suspects.

use bytes::Bytes;
use weir_health::{Probe, ProbeAnswer, ProbeSize, Suspects, Symptom, Vitals};
use weir_proto::node as proto;
use weir_types::format::{Decoded, Format, live};

use super::each;

/// More than fits in an Ethernet packet.
static PADDING: [u8; 1600] = [0; 1600];

pub(super) fn probe_to_proto(Probe { size, number }: Probe) -> proto::Probe {
    let padding =
        if size == ProbeSize::Large { Bytes::from_static(&PADDING) } else { Bytes::new() };
    proto::Probe { number, padding }
}

pub(super) fn probe_from_proto(proto: proto::Probe) -> Probe {
    let size = if proto.padding.is_empty() { ProbeSize::Small } else { ProbeSize::Large };
    Probe { size, number: proto.number }
}

pub(super) fn answer_to_proto(ProbeAnswer { probe, vitals }: ProbeAnswer) -> proto::ProbeAnswer {
    let Vitals { write, pause, surge, is_strained, stalled } = vitals;
    proto::ProbeAnswer {
        probe: Some(probe_to_proto(probe)),
        write_us: write.as_micros().try_into().unwrap_or(u32::MAX),
        pause_us: pause.as_micros().try_into().unwrap_or(u32::MAX),
        surge_bytes_per_second: surge,
        is_strained,
        stalled_us: stalled.as_micros().try_into().unwrap_or(u32::MAX),
    }
}

pub(super) fn answer_from_proto(proto: proto::ProbeAnswer) -> ProbeAnswer {
    let micros = |micros: u32| std::time::Duration::from_micros(micros.into());
    let (write, pause) = (micros(proto.write_us), micros(proto.pause_us));
    ProbeAnswer {
        probe: probe_from_proto(proto.probe.unwrap_or_default()),
        vitals: Vitals {
            write,
            pause,
            surge: proto.surge_bytes_per_second,
            is_strained: proto.is_strained,
            stalled: micros(proto.stalled_us),
        },
    }
}

pub(super) fn suspects_to_proto(suspects: &Suspects) -> Vec<proto::Suspect> {
    let rows = suspects.iter().map(|(broker, symptom)| {
        let symptom = match symptom {
            Symptom::SlowAnswers => proto::Symptom::SlowAnswers,
            Symptom::SlowLargeMessages => proto::Symptom::SlowLargeMessages,
            Symptom::SlowDisk => proto::Symptom::SlowDisk,
            Symptom::Pauses => proto::Symptom::Pauses,
        };
        proto::Suspect { broker: broker.to_proto(), symptom: symptom.into() }
    });
    rows.collect()
}

pub(super) fn suspects_from_proto(rows: Vec<proto::Suspect>) -> Decoded<Suspects> {
    each(rows, |row| {
        let symptom = match row.symptom() {
            proto::Symptom::Unspecified | proto::Symptom::SlowAnswers => Symptom::SlowAnswers,
            proto::Symptom::SlowLargeMessages => Symptom::SlowLargeMessages,
            proto::Symptom::SlowDisk => Symptom::SlowDisk,
            proto::Symptom::Pauses => Symptom::Pauses,
        };
        Ok((live(row.broker)?, symptom))
    })
}
