//! `weir top`: who uses what.

use std::io::{IsTerminal, stdout};
use std::time::Duration;

use anstream::{eprintln, print, println};
use anyhow::Result;
use bytesize::ByteSize;
use weir_broker::{Top, Use};

use crate::admin_client::{Admin, AdminArgs};
use crate::table::{commas, or_dash, print_json, print_table, printable};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const CLEAR_THE_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    admin: AdminArgs,
    /// How many of each to show, up to 100
    #[arg(long, default_value_t = 10)]
    rows: usize,
    /// Look once, as it does when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// Report once, in JSON
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let (admin, _) = args.admin.reach().await?;
    let goes_on = !args.once && !args.json && stdout().is_terminal();
    loop {
        let top = look(&admin, args.rows).await?;
        if args.json {
            return print_json(&top);
        }
        print!("{}", if goes_on { CLEAR_THE_SCREEN } else { "" });
        print_top(&top);
        if !goes_on {
            return Ok(());
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn look(admin: &Admin, rows: usize) -> Result<Top> {
    let mut top = admin.top().await?;
    // A costly survey lasts for a few seconds.
    for _ in 0..5 {
        if !top.has_topic_rates {
            tokio::time::sleep(LOOK_EVERY).await;
            top = admin.top().await?;
        }
    }
    top.busiest.users.truncate(rows);
    top.busiest.clients.truncate(rows);
    top.topics.truncate(rows);
    Ok(top)
}

fn print_top(top: &Top) {
    let users = top.busiest.users.iter().map(|it| row(it.name.clone(), it));
    print_table(header("USER"), users);
    println!();
    let clients =
        top.busiest.clients.iter().map(|it| {
            row(format!("{} / {}", or_dash(it.name.user.as_ref()), it.name.client_id), it)
        });
    print_table(header("USER / CLIENT"), clients);
    println!();
    let topics = top.topics.iter().map(|it| {
        let [inward, out, cold] = [it.bytes_in, it.bytes_out, it.bytes_from_bucket].map(rate);
        [it.name.clone(), inward, out, cold, ByteSize(it.stored_bytes).display().si().to_string()]
    });
    print_table(["TOPIC", "IN", "OUT", "FROM THE BUCKET", "STORED"], topics);
    top.slowdowns.iter().for_each(|it| println!("~ {}", printable(&it.words)));
    if !top.unheard.is_empty() {
        eprintln!(
            "What is used at brokers {} is missing: they did not answer.",
            commas(&top.unheard)
        );
    }
}

fn header(first: &str) -> [&str; 7] {
    [first, "IN", "OUT", "FROM THE BUCKET", "REQUESTS", "TOLD TO WAIT", "HELD BY QUOTAS"]
}

fn row<N>(name: String, Use { total, per_second: it, .. }: &Use<N>) -> [String; 7] {
    let [inward, out, cold] = [it.bytes_in, it.bytes_out, it.bytes_from_bucket].map(rate);
    let [requests, told] = [it.requests, it.throttled_responses].map(|it| format!("{it:.0}/s"));
    [
        name,
        inward,
        out,
        cold,
        requests,
        told,
        format!("{:.1} s", total.throttled_micros as f64 / 1e6),
    ]
}

fn rate(bytes: f64) -> String {
    format!("{}/s", ByteSize(bytes as u64).display().si())
}
