//! The reference of settings that `weir settings` prints, and that `docs/settings.md` holds.
//!
//! Keys and defaults come from [`Settings`] itself, and meanings from the comments on its fields,
//! so none of them is written twice.

use documented::DocumentedFields;
use serde_json::Value;
use weir_bucket::BucketConfig;

use super::*;

const INTRODUCTION: &str = "\
# Settings

This is the output of `weir settings`.

A broker reads its TOML file, then `WEIR_*` variables, then `--set KEY=VALUE`; the last one wins.
The variable for `log.capacity` is `WEIR_LOG_CAPACITY`. Sizes are written like `64GB` or `256MiB`, and
times like `500ms` or `5m`. An address is `HOST:PORT`, with no protocol before it. A change takes effect when the broker next starts.

Topics have [Kafka's own settings](topics.md). Below, a *range* is the part of a shard's log that is uploaded at once,
a *cold read* is a fetch from the bucket, and a broker *limps* if it is [much slower than its peers](operations.md#slow-acknowledgements).
";
const TABLE_HEAD: &str = "\n| key | default | meaning |\n|---|---|---|\n";

/// Stands for any listener's name.
pub(super) const ANY_NAME: &str = "NAME";

/// In Markdown.
pub fn settings_reference() -> String {
    let mut text = format!("{INTRODUCTION}{TABLE_HEAD}");
    let defaults = defaults();
    let is_plain = |(name, _): &(&str, String)| !defaults[name].is_object();
    text.extend(fields::<Settings>().filter(is_plain).map(|field| row("", field, &defaults)));
    text += &section::<Listener>("kafka");
    text += &section::<NamedListener>(&format!("listeners.{ANY_NAME}"));
    text += &section::<Listener>("peer");
    text += &section::<Listener>("admin");
    text += &section::<Auth>("auth");
    text += &section::<Tls>("tls");
    text += &section::<ClientCertificates>("client_certificates");
    text += &section::<Oauth>("oauth");
    text += &section::<BucketConfig>("bucket");
    text += &section::<LogSettings>("log");
    text += &section::<Seal>("seal");
    text += &section::<Backup>("backup");
    text += &section::<super::Regrouping>("regrouping");
    text += &section::<Cold>("cold");
    text += &section::<RepairSettings>("repair");
    text += &section::<Balance>("balance");
    text += &section::<Topics>("topics");
    text += &section::<Producers>("producers");
    text += &section::<Groups>("groups");
    text += &section::<Undelete>("undelete");
    text += &section::<Logging>("logging");
    text + &section::<Tuning>("tuning")
}

/// JSON, unlike TOML, keeps the keys whose default is "none".
pub(super) fn defaults() -> Value {
    let listeners = [(ANY_NAME.into(), NamedListener::default())].into();
    serde_json::to_value(Settings { listeners, ..Settings::default() }).expect("a plain structure")
}

fn section<T: DocumentedFields>(path: &str) -> String {
    let field = path.split('.').next();
    let (_, meaning) =
        fields::<Settings>().find(|(name, _)| Some(*name) == field).expect("a section");
    let defaults = path.split('.').fold(defaults(), |mut table, name| table[name].take());
    let rows = String::from_iter(fields::<T>().map(|it| row(&format!("{path}."), it, &defaults)));
    format!("\n## {path}\n\n{meaning}\n{TABLE_HEAD}{rows}")
}

/// Each with its comment, on one line.
fn fields<T: DocumentedFields>() -> impl Iterator<Item = (&'static str, String)> {
    T::FIELD_NAMES
        .iter()
        .zip(T::FIELD_DOCS)
        .map(|(name, comment)| (*name, comment.replace('\n', " ")))
}

fn row(prefix: &str, (name, comment): (&str, String), defaults: &Value) -> String {
    let default = match &defaults[name] {
        // It may differ from one machine to the next.
        _ if comment.contains("By default") => String::new(),
        Value::Null => String::new(),
        Value::Array(list) if list.is_empty() => String::new(),
        Value::String(text) if text.is_empty() => String::new(),
        Value::String(text) if text.ends_with('B') => format!("`{}`", round_size(text)),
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
