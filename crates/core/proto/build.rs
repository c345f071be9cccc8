//! Generates a Rust type for each message in `proto/`. It needs no `protoc`.

use std::error::Error;
use std::path::PathBuf;
use std::{env, fs};

use protox::prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = fs::read_dir("proto")?.map(|file| Ok(file?.path()));
    let mut files = files.collect::<Result<Vec<_>, std::io::Error>>()?;
    files.sort();
    let schema = protox::compile(files, ["proto"])?;
    fs::write(PathBuf::from(env::var("OUT_DIR")?).join("schema.bin"), schema.encode_to_vec())?;
    // Ordered maps, so that one value has one encoding.
    prost_build::Config::new()
        .bytes(["."])
        .btree_map(["."])
        .include_file("all.rs")
        .compile_fds(schema)?;
    Ok(())
}
