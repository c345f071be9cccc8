//! The metrics of a broker's busiest users and clients.

use weir_kafka::Usage;

use super::exposition::Exposition;
use crate::observe::busiest::Busiest;

type Figure = (&'static str, &'static str, &'static str, fn(&Usage<u64>) -> f64);

const FIGURES: [Figure; 6] = [
    (
        "weir_user_produced_bytes_total",
        "weir_client_produced_bytes_total",
        "Batches that it sent.",
        |it| it.bytes_in as f64,
    ),
    (
        "weir_user_fetched_bytes_total",
        "weir_client_fetched_bytes_total",
        "Batches sent to it.",
        |it| it.bytes_out as f64,
    ),
    (
        "weir_user_cold_bytes_total",
        "weir_client_cold_bytes_total",
        "Those of them that came from the bucket.",
        |it| it.bytes_from_bucket as f64,
    ),
    ("weir_user_requests_total", "weir_client_requests_total", "Of every kind.", |it| {
        it.requests as f64
    }),
    (
        "weir_user_throttled_seconds_total",
        "weir_client_throttled_seconds_total",
        "For which quotas held its requests.",
        |it| it.throttled_micros as f64 / 1e6,
    ),
    (
        "weir_user_throttled_responses_total",
        "weir_client_throttled_responses_total",
        "Responses that told it to wait.",
        |it| it.throttled_responses as f64,
    ),
];

pub(super) fn write(out: &mut Exposition, busiest: &Busiest) {
    for (of_user, of_client, help, figure) in FIGURES {
        out.family(of_user, help)
            .by("user", busiest.users.iter().map(|it| (&it.name, figure(&it.total))));
        out.family(of_client, help);
        for client in &busiest.clients {
            let user = client.name.user.as_deref().unwrap_or_default();
            out.with(
                &[("user", user), ("client_id", &client.name.client_id)],
                figure(&client.total),
            );
        }
    }
}
