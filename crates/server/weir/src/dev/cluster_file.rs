//! `cluster.json`, by which scripts find a running `weir dev`. It exists only once that is ready.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

const NAME: &str = "cluster.json";

#[derive(Serialize, Deserialize)]
pub struct ClusterFile {
    pub bootstrap: String,
    pub bucket: BucketEntry,
    pub brokers: Vec<BrokerEntry>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secret_file: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_password_file: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
pub struct BucketEntry {
    pub pid: u32,
    pub url: String,
    pub dir: PathBuf,
    pub command: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct BrokerEntry {
    pub id: u16,
    pub pid: u32,
    pub kafka: String,
    pub admin: String,
    pub data_dir: PathBuf,
    /// Starts the broker again.
    pub command: Vec<String>,
}

impl ClusterFile {
    pub fn read(dir: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(dir.join(NAME)).ok()?).ok()
    }

    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let draft = dir.join(NAME).with_extension("draft");
        std::fs::write(&draft, serde_json::to_vec_pretty(self)?)?;
        std::fs::rename(draft, dir.join(NAME))
    }

    pub fn remove(dir: &Path) -> io::Result<()> {
        match std::fs::remove_file(dir.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}
