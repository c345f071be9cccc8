//! `weir transaction`.

use anstream::println;
use anyhow::{Context, Result, ensure};
use weir_client::{Client, Transaction};
use weir_types::Timestamp;

use super::{Args, Confirmation, note_if_none, report};
use crate::table::{commas, or_dash, print_json, print_table, printable};
use crate::time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the transactional ids, each with the state of its last transaction
    #[command(after_help = "Example:\n  weir transaction list --open")]
    List {
        /// Only those whose transaction is open, or still ending
        #[arg(long)]
        open: bool,
    },
    /// Show when an id's transaction began, and its partitions
    #[command(after_help = "Example:\n  weir transaction describe billing-1")]
    Describe { id: String },
    /// Abort an id's open transaction, so that readers can go on. That fences its producer
    #[command(after_help = "Example:\n  weir transaction abort billing-1")]
    Abort {
        id: String,
        #[command(flatten)]
        confirmation: Confirmation,
    },
}

pub async fn run(Args { command, json, client }: Args<Command>) -> Result<()> {
    let client = client.connect().await?;
    match command {
        Command::List { open } => {
            let all = client.transactions(open).await?;
            note_if_none(&all, if open { "open transactions" } else { "transactional ids" });
            if json {
                return print_json(&all);
            }
            let rows = all.into_iter().map(|it| [it.id, it.state, it.producer.to_string()]);
            print_table(["ID", "STATE", "PRODUCER"], rows);
            Ok(())
        }
        Command::Describe { id } if json => print_json(&find(&client, &id).await?),
        Command::Describe { id } => find(&client, &id).await.map(|it| print(&it)),
        Command::Abort { id, confirmation } => {
            let (found, name) = (find(&client, &id).await?, printable(&id));
            let state = &found.listing.state;
            ensure!(state == "Ongoing", "{name} has no open transaction; its state is {state}");
            confirmation
                .ask(&format!("Abort the transaction of {name}, and fence its producer?"))?;
            client.abort_transaction(&found).await?;
            // A cluster that was restored from starts no producer, and takes no write either.
            if let Err(error) = client.fence_producer(&found).await {
                eprintln!(
                    "Its producer was not fenced, and can go on if this cluster takes writes: {error:#}"
                );
                return report(json, "The transaction of", &id, "aborted");
            }
            // Not "aborted": a classic producer may have committed it just before.
            report(json, "The producer of", &id, "fenced")
        }
    }
}

async fn find(client: &Client, id: &str) -> Result<Transaction> {
    let advice =
        || format!("there is no transactional id {}; see `weir transaction list`", printable(id));
    client.transaction(id).await?.with_context(advice)
}

fn print(Transaction { listing, epoch, timeout_ms, began, partitions }: &Transaction) {
    println!("id          {}", printable(&listing.id));
    println!("state       {}", printable(&listing.state));
    println!("producer    {}, at epoch {epoch}", listing.producer);
    println!("timeout     {timeout_ms} ms");
    println!("began       {}", or_dash(began.map(|it| time::in_utc(Timestamp(it)))));
    println!("partitions  {}", or_dash((!partitions.is_empty()).then(|| commas(partitions))));
}
