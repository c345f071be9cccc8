//! The reference of settings that `weir settings` prints, and that `docs/settings.md` holds.
//!
//! Keys and defaults come from [`Settings`] itself, and meanings from the comments on its fields,
//! so none of them is written twice.

use serde_json::Value;

use crate::Settings;

/// Every file that defines a part of the settings.
const SOURCES: [&str; 3] = [
    include_str!("mod.rs"),
    include_str!("security.rs"),
    include_str!("../../../../storage/bucket/src/client/s3.rs"),
];

const INTRODUCTION: &str = "\
# Settings

This is the output of `weir settings`.

A broker reads its TOML file, then `WEIR_*` variables, then `--set KEY=VALUE`; the last one wins.
The variable for `log.capacity` is `WEIR_LOG_CAPACITY`. Sizes are written like `64GB` or `256MiB`, and
times like `500ms` or `5m`. A change takes effect when the broker next starts.

Topics have [Kafka's own settings](topics.md), changed with Kafka's tools: `retention.ms` (90 days by default),
`retention.bytes`, `max.message.bytes` and `message.timestamp.type`. A batch is refused with INVALID_TIMESTAMP if one of its
records is dated more than `message.timestamp.after.max.ms` (an hour) ahead of the broker's clock, or more than
`message.timestamp.before.max.ms` (no limit) behind it. Neither applies under `LogAppendTime`.
";
const TABLE_HEAD: &str = "\n| key | default | meaning |\n|---|---|---|\n";

struct Field {
    name: &'static str,
    kind: &'static str,
    comment: String,
}

/// In Markdown.
pub fn settings_reference() -> String {
    let defaults = serde_json::to_value(Settings::default()).expect("a plain structure");
    let (sections, plain): (Vec<_>, Vec<_>) =
        fields("Settings").into_iter().partition(|field| defaults[field.name].is_object());

    let mut text = format!("{INTRODUCTION}{TABLE_HEAD}");
    text.extend(plain.iter().map(|field| row("", field, &defaults)));
    for Field { name, kind, comment } in sections {
        let comment = if comment.is_empty() { comment } else { format!("\n{comment}\n") };
        text += &format!("\n## {name}\n{comment}{TABLE_HEAD}");
        text.extend(fields(kind).iter().map(|it| row(&format!("{name}."), it, &defaults[name])));
    }
    text
}

fn row(prefix: &str, Field { name, kind, comment }: &Field, defaults: &Value) -> String {
    let default = match &defaults[name] {
        // It may differ from one machine to the next.
        _ if comment.contains("By default") => String::new(),
        Value::Null => String::new(),
        Value::Array(list) if list.is_empty() => String::new(),
        Value::String(text) if text.is_empty() => String::new(),
        Value::String(text) if *kind == "ByteSize" => format!("`{}`", round_size(text)),
        Value::String(text) => format!("`{text}`"),
        other => format!("`{other}`"),
    };
    format!("| `{prefix}{name}` | {default} | {comment} |\n")
}

/// Sizes are serialised in binary units, in which 64 GB is "59.6 GiB".
fn round_size(text: &str) -> String {
    let size: bytesize::ByteSize = text.parse().expect("it was a size");
    let shown = if text.contains(".0 ") { size.display().iec() } else { size.display().si() };
    shown.to_string().replace(".0 ", "").replace(' ', "")
}

/// Relies on rustfmt, which gives each field a line of its own.
fn fields(structure: &str) -> Vec<Field> {
    let opening = format!("pub struct {structure} {{\n");
    let (_, body) =
        SOURCES.iter().find_map(|source| source.split_once(&opening)).unwrap_or_default();
    let (mut fields, mut comment) = (Vec::new(), Vec::new());
    for line in body.lines().take_while(|&line| line != "}").map(str::trim) {
        if let Some(words) = line.strip_prefix("/// ") {
            comment.push(words);
        } else if let Some((name, kind)) =
            line.strip_prefix("pub ").and_then(|it| it.split_once(": "))
        {
            let (kind, comment) = (kind.trim_end_matches(','), std::mem::take(&mut comment));
            fields.push(Field { name, kind, comment: comment.join(" ") });
        }
    }
    fields
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::overrides::known_keys;

    #[test]
    fn every_setting_is_explained() {
        let reference = settings_reference();
        for key in known_keys() {
            let row = reference.lines().find(|line| line.starts_with(&format!("| `{key}` |")));
            assert!(row.is_some_and(|row| row.ends_with(". |")), "give {key} a comment");
        }
    }

    #[test]
    fn the_document_is_current() {
        let advice = "run `cargo run -p weir settings > docs/settings.md`";
        assert!(
            include_str!("../../../../../docs/settings.md") == settings_reference(),
            "{advice}"
        );
    }
}
