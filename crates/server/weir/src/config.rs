//! The flags that say how a broker is configured.

use std::path::PathBuf;

use anstream::eprintln;
use anyhow::Result;
use weir_broker::{Overrides, Settings};

#[derive(Clone, clap::Args)]
pub struct ConfigArgs {
    /// The broker's TOML file. WEIR_* variables, such as WEIR_LOG_CAPACITY, override it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Overrides the file and the variables
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

impl ConfigArgs {
    pub fn settings(&self) -> Result<Settings> {
        let mut overrides = match &self.config {
            Some(file) => Overrides::read(file)?,
            None => Overrides::default(),
        };
        if self.set.iter().any(|set| set.trim_start().starts_with("bucket.secret_key")) {
            eprintln!("weir: anybody on this machine can read --set; use WEIR_BUCKET_SECRET_KEY");
        }
        overrides.apply_environment()?;
        overrides.apply_assignments(&self.set)?;
        overrides.settings()
    }
}
