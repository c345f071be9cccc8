//! Tables for people, and JSON for scripts.

use anstream::println;
use anyhow::Result;
use serde::Serialize;

/// Prints nothing if there are no rows. Cells are escaped, since any client can name a group.
pub fn print_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    let rows = rows.into_iter().map(|row| row.map(|cell| printable(&cell)));
    let lines = Vec::from_iter([header.map(String::from)].into_iter().chain(rows));
    let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max();
    let widths: [_; N] = std::array::from_fn(|column| width(column).unwrap_or(0));
    for line in lines.iter().filter(|_| lines.len() > 1) {
        let cells = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        println!("{}", String::from_iter(cells).trim_end());
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    println!("{}", serde_json::to_string_pretty(value)?);
    Ok(())
}

pub fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

pub fn commas(items: impl IntoIterator<Item: ToString>) -> String {
    let items = Vec::from_iter(items.into_iter().map(|item| item.to_string()));
    or_dash((!items.is_empty()).then(|| items.join(",")))
}

/// As in "1 topic" and "2 topics".
pub fn counted<Count: ToString>(count: Count, noun: &str) -> String {
    let count = count.to_string();
    format!("{count} {noun}{}", if count == "1" { "" } else { "s" })
}

pub fn printable(text: &str) -> String {
    let escape = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.into() };
    text.chars().map(escape).collect()
}
