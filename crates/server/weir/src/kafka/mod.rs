//! The commands that speak Kafka's protocol, as any client could. Their requests are `weir-client`'s.

pub mod acl;
mod connecting;
pub mod consume;
pub mod group;
pub mod json_record;
pub mod link;
pub mod produce;
pub mod quota;
pub mod topic;
pub mod transaction;
mod undelete;
pub mod user;

use std::cell::Cell;
use std::io::{IsTerminal, stdin};

use anstream::{eprint, eprintln, println};
use anyhow::{Result, ensure};
use weir_client::Position;

use self::connecting::ClientArgs;
pub use self::connecting::PASSWORD_VARIABLE;
use crate::table::print_json;
use crate::time;

// Of a command that has subcommands. Clap would show a doc comment here as that command's help.
#[derive(clap::Args)]
pub struct Args<Command: clap::Subcommand> {
    #[command(subcommand)]
    command: Command,
    /// Report in JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    client: ClientArgs,
}

/// `start`, `end`, an offset, so many before the end, or a time.
fn position(text: &str) -> Result<Position, String> {
    let text = text.trim();
    Ok(match (text, text.parse::<i64>()) {
        ("start", _) => Position::Start,
        ("end", _) => Position::End,
        (_, Ok(offset)) if !text.starts_with('-') => Position::Offset(offset),
        (_, Ok(back)) => Position::BeforeEnd(back.saturating_neg()),
        _ => {
            let advice = |why| format!("give start, end, an offset, -N for the last N, or {why}");
            Position::Time(time::parse(text).map_err(advice)?.0)
        }
    })
}

fn assignment(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

/// For what destroys or skips something.
#[derive(clap::Args)]
pub struct Confirmation {
    /// Do not ask first. Nothing is asked unless the input is a terminal
    #[arg(long, short)]
    yes: bool,
    #[arg(skip)]
    was_asked: Cell<bool>,
}

impl Confirmation {
    fn ask(&self, question: &str) -> Result<()> {
        if !self.yes && stdin().is_terminal() {
            let advice = "it changed while you were asked; nothing was changed, so ask again";
            ensure!(!self.was_asked.replace(true), advice);
            eprint!("{question} [y/N] ");
            let answer = stdin().lines().next().transpose()?.unwrap_or_default();
            ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "nothing was changed");
        }
        Ok(())
    }
}

/// What a command did to one thing.
fn report(json: bool, kind: &str, name: &str, done: &str) -> Result<()> {
    if json {
        return print_json(&serde_json::json!({"name": name, "result": done}));
    }
    println!("{kind} {name} was {done}.");
    Ok(())
}

/// On standard error, so that a count of the lines of a list is still right.
fn note_if_none<T>(list: &[T], what: &str) {
    if list.is_empty() {
        eprintln!("There are no {what} that this user can see.");
    }
}
