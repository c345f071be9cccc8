//! What a link reads: its properties file, the key stores that this names, and the source's batches.

use std::fs;
use std::time::Duration;

use tempfile::TempDir;
use weir_link::{Copier, Endpoint, Fetched, Taken};
use weir_types::*;

use crate::Target;
use crate::sealed::batch;

const LOGIN: &str = "# ours\r\nbootstrap.servers : a:1,b:2\nsecurity.protocol=SASL_PLAINTEXT\n\
    sasl.mechanism SCRAM-SHA-512\nconfig.providers.env.class=EnvVarConfigProvider\n\
    sasl.jaas.config=M required \\\n username='${env:PATH}' password=\"gr\\u00fcße\\\\\"\";\n";
const AUTHORITY: &[u8] = include_bytes!("../../seeds/ca.pem");
/// It has no checksum, and its key is hashed once.
const PKCS12: &[u8] = include_bytes!("../../seeds/van.p12");
const JKS: &[u8] = include_bytes!("../../seeds/van.jks");
const PEM: [&[u8]; 2] =
    [include_bytes!("../../seeds/van.pem"), include_bytes!("../../seeds/locked-key.pem")];

struct Files(TempDir);

pub fn start_on_files(_: u64) -> Box<dyn Target> {
    let mut files = Files(tempfile::tempdir().expect("there is a folder for temporary files"));
    fs::write(files.0.path().join("ca"), AUTHORITY).expect("it is writable");
    for (seed, input) in files.seeds().into_iter().enumerate() {
        assert!(files.feed(seed, input), "seed {seed} is refused");
    }
    Box::new(files)
}

impl Target for Files {
    fn seeds(&self) -> Vec<Vec<u8>> {
        vec![LOGIN.into(), AUTHORITY.into(), JKS.into(), JKS.into(), PKCS12.into(), PEM.concat()]
    }

    fn feed(&mut self, seed: usize, input: Vec<u8>) -> bool {
        let [file, store, ca] = ["properties", "store", "ca"].map(|it| self.0.path().join(it));
        fs::write(&store, &input).expect("it is writable");
        let trusting = |file: &std::path::Path| {
            format!("security.protocol=SSL\nssl.truststore.location={}\n", file.display())
        };
        let own = format!("ssl.key.password=pencil\nssl.keystore.location={}", store.display());
        let properties = match seed {
            0 => input,
            1 | 2 => trusting(&store).into(),
            _ => (trusting(&ca) + &own).into(),
        };
        fs::write(&file, properties).expect("it is writable");
        Endpoint::of_source(Some("a:1"), Some(&file), Duration::ZERO).is_ok()
    }
}

struct Source;

pub fn start_on_a_fetch(_: u64) -> Box<dyn Target> {
    Box::new(Source)
}

impl Target for Source {
    fn seeds(&self) -> Vec<Vec<u8>> {
        let instance = ProducerEpoch { producer: ProducerId(7), epoch: 0 };
        let abort = Batch::marker(
            instance,
            MarkerTag::new(TransactionNumber(1), Decision::Abort),
            Timestamp(6),
        );
        let thinned = Batch::linked(Offset(0), &[3, 4, 90].map(Offset)).expect("it is sound");
        let all = Compression::ALL.map(|codec| batch(codec, 0)).into_iter().chain([abort, thinned]);
        let stamped = |(batch, base): (Batch, u64)| {
            let mut bytes = batch.bytes().to_vec();
            stamp(&mut bytes, Offset(base), LeaderEpoch(0));
            bytes
        };
        all.flat_map(|it| [(it.clone(), 10), (it, 12)]).map(stamped).collect()
    }

    fn feed(&mut self, seed: usize, mut input: Vec<u8>) -> bool {
        if input.len() >= 21 {
            let (length, checksum) = (input.len() as u32 - 12, crc32c(&input[21..]));
            input[8..12].copy_from_slice(&length.to_be_bytes());
            input[17..21].copy_from_slice(&checksum.to_be_bytes());
        }
        let aborted = if seed.is_multiple_of(3) { vec![(0, 7)] } else { Vec::new() };
        let fetched = Fetched { records: input.into(), aborted, stable_end: 11 };
        let _ = (fetched.at(11), fetched.committed_from(11));
        let mut copier = Copier { end: 10, next: 10, epoch: i32::MAX };
        let Ok(Taken::Batches(made)) = copier.take(&fetched) else { return false };
        let mut end = Offset(10);
        // Weir refuses what is unsound. What it takes must go on where the partition ends.
        for batch in made
            .into_iter()
            .map_while(|it| Batch::validate(it, BatchRules::LINKED, Timestamp(5)).ok())
        {
            assert_eq!(batch.linked_at(), Some(end), "the batches do not follow one another");
            end = batch.view().end_offset();
        }
        end > Offset(10)
    }
}
