//! Runs a workload, or merges the parts of one, and prints the report.

use std::fs;
use std::path::PathBuf;

use anstream::{print, println};
use anyhow::{Context, Result, ensure};

use crate::Args;
use crate::outcome::Outcome;
use crate::report::Report;

/// Fails if an answer was wrong, or if an acknowledged record could not be read back.
pub fn run(args: Args) -> Result<()> {
    if args.workload == "neighbours" {
        ensure!(args.security.tls_ca.is_none(), "neighbours needs a cluster where nobody logs in");
        return crate::neighbours::run(&args);
    }
    if args.workload == "transactions" {
        crate::client::set_client_id(args.client_id.clone());
        args.security.install()?;
        return crate::transactions::run(&args);
    }
    if args.workload == "counts" {
        crate::client::set_client_id(args.client_id.clone());
        args.security.install()?;
        return crate::counts::run(&args);
    }
    let outcome = if args.workload == "merge" {
        merge(&args.files)?
    } else {
        ensure!(args.files.is_empty(), "give one workload; only `merge` takes files");
        crate::client::set_client_id(args.client_id.clone());
        args.security.install()?;
        crate::run::run(&args, args.load_workload()?)?
    };
    if let Some(path) = &args.save {
        let saved = fs::write(path, serde_json::to_vec(&outcome)?);
        saved.with_context(|| format!("writing {}", path.display()))?;
    }
    let report = Report::new(&outcome);
    match args.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => print!("{report}"),
    }
    if let Some(path) = &args.plot {
        fs::write(path, report.plot()).with_context(|| format!("writing {}", path.display()))?;
    }
    report.check.as_result()
}

fn merge(files: &[PathBuf]) -> Result<Outcome> {
    let mut parts = files.iter().map(|path| {
        let hint = || format!("reading {}, which should come from --save", path.display());
        serde_json::from_slice(&fs::read(path).with_context(hint)?).with_context(hint)
    });
    let mut whole: Outcome = parts.next().context("name the files that the parts saved")??;
    for part in parts {
        whole.merge(part?)?;
    }
    ensure!(whole.is_whole(), "some parts are missing; give the file of every one");
    Ok(whole)
}
