//! Whole runs over real sockets. Reading needs a real cluster, so these only produce.

use std::net::Ipv4Addr;
use std::path::Path;

use clap::Parser;
use serde_json::Value;
use weir_bench::null_broker;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: weir_bench::Args,
}

fn bench<'a>(words: impl IntoIterator<Item = &'a str>) -> anyhow::Result<()> {
    weir_bench::run(Command::parse_from(["bench"].into_iter().chain(words)).args)
}

/// Runs a second of a small `bulk` with more flags, and returns what it saved.
fn small_bulk(file: &Path, flags: &str) -> Value {
    let args = null_broker::Args { brokers: 3, host: Ipv4Addr::LOCALHOST.into(), port: 0 };
    let address = null_broker::start(&args).unwrap()[0];
    let line = format!(
        "bulk --bootstrap {address} --no-read --scale 0.01 --warmup 0 --duration 1 {flags}"
    );
    bench(line.split(' ').chain(["--save", file.to_str().unwrap()])).unwrap();
    serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap()
}

fn total(saved: &Value, count: &str) -> u64 {
    saved["seconds"].as_array().unwrap().iter().map(|second| second[count].as_u64().unwrap()).sum()
}

#[test]
fn the_whole_rate_is_offered_and_acknowledged_though_producers_drop_off() {
    let dir = tempfile::tempdir().unwrap();
    let outages =
        "--set producers.bulk.outages.online=50ms --set producers.bulk.outages.offline=50ms";
    let saved = small_bulk(&dir.path().join("run"), outages);
    // The count is random, 2,000 give or take 45, but does not depend on the machine's speed.
    assert!((1600..2400).contains(&total(&saved, "offered_records")));
    assert_eq!(total(&saved, "acked_records"), total(&saved, "offered_records"));
}

#[test]
fn a_closed_loop_sends_each_record_once_the_last_is_acknowledged() {
    let dir = tempfile::tempdir().unwrap();
    // At this rate an open loop would offer one record, and a second in flight would be shed.
    let flags = "--set producers.bulk.awaits_each=true --set producers.bulk.records_per_s=1 \
        --set producers.bulk.partitions_each=1 --set producers.bulk.buffer_bytes=1000";
    let saved = small_bulk(&dir.path().join("run"), flags);
    assert!(total(&saved, "acked_records") > 8);
    assert_eq!(total(&saved, "acked_records"), total(&saved, "offered_records"));
}

#[test]
fn what_does_not_fit_a_producers_buffer_is_shed_and_counted() {
    let dir = tempfile::tempdir().unwrap();
    let flags = "--set producers.bulk.buffer_bytes=1000 --set producers.bulk.linger=100ms";
    let saved = small_bulk(&dir.path().join("run"), flags);
    let (acked, shed) = (total(&saved, "acked_records"), total(&saved, "shed_records"));
    assert!(acked > 0 && shed > 0);
    assert_eq!(acked + shed, total(&saved, "offered_records"));
}

#[test]
fn a_run_is_judged_only_when_each_of_its_parts_is_given_once() {
    let dir = tempfile::tempdir().unwrap();
    let files = [0, 1].map(|part| {
        let file = dir.path().join(part.to_string());
        small_bulk(&file, &format!("--run-id both --part {part}/2"));
        file.to_str().unwrap().to_owned()
    });
    assert!(bench(["merge", &files[0]]).is_err());
    assert!(bench(["merge", &files[0], &files[0]]).is_err());
    bench(["merge", &files[0], &files[1]]).unwrap();
}

#[test]
fn a_violation_or_an_unread_record_fails_the_command() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("run");
    let mut saved = small_bulk(&file, "--json");
    let judge = |saved: &Value| {
        std::fs::write(&file, saved.to_string()).unwrap();
        bench(["merge", file.to_str().unwrap()]).unwrap_err().to_string()
    };
    saved["workload"]["consumers"] = serde_json::json!({"absent": {}});
    assert!(judge(&saved).contains("were not"));
    saved["evidence"]["ends"] = serde_json::json!({"0": 0, "1": 0, "2": 0, "3": 0});
    assert!(judge(&saved).contains("wrong answer"));
}
