//! Times the validation of small and large batches under each codec.
//!
//! `cargo run --release -p weir-types --example validate`

use std::time::Instant;

use weir_types::{Batch, BatchBuilder, BatchRules, Compression, Timestamp};

fn main() {
    let rules = BatchRules { max_bytes: 1 << 20, ..BatchRules::LAX };
    for (records, rounds) in [(2, 100_000), (500, 2_000)] {
        for compression in Compression::ALL {
            let add = |batch: BatchBuilder, n: i64| {
                let scan =
                    format!(r#"{{"parcel":{},"hub":{},"event":"scanned"}}"#, n * 7919, n % 300);
                batch.record(Timestamp(n), format!("{scan:150}").as_bytes())
            };
            let batch =
                (0..records).fold(BatchBuilder::default().compression(compression), add).build();
            let began = Instant::now();
            for _ in 0..rounds {
                Batch::validate(batch.bytes().clone(), rules, Timestamp::default())
                    .expect("it was just built");
            }
            println!("{records:3} records, {compression:?}: {:.2?}", began.elapsed() / rounds);
        }
    }
}
