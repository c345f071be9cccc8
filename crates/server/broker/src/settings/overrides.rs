//! Layers settings: a TOML file, then `WEIR_*` variables, then `--set KEY=VALUE`.
//!
//! An unknown key is an error, because a misspelt limit would otherwise just not apply.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::{Table, Value};

use super::reference::{ANY_NAME, defaults};
use crate::Settings;

/// The settings that differ from their defaults, as they would stand in a file.
#[derive(Clone, Default)]
pub struct Overrides(Table);

impl Overrides {
    pub fn read(file: &Path) -> Result<Self> {
        let shown = file.display();
        let text = weir_input::text::read_file(file)
            .with_context(|| format!("cannot read {shown}; give --config a broker's TOML file"))?;
        // The error's own text would quote the line, which may hold a secret.
        let table = text.parse::<Table>().map_err(|error| {
            let at = error.span().map_or(0, |span| span.start);
            let line = text[..at].matches('\n').count() + 1;
            anyhow::anyhow!("{shown}, line {line}: {}", error.message())
        })?;
        let mut overrides = Self::default();
        for (key, value) in flatten(table) {
            overrides.set(&key, value).with_context(|| format!("in {shown}"))?;
        }
        Ok(overrides)
    }

    /// Each setting's variable, with its key: `WEIR_LOG_CAPACITY` sets `log.capacity`. A listener's
    /// are there if some variable names that listener.
    pub fn variables() -> impl Iterator<Item = (String, String)> {
        let listeners = std::env::vars_os().filter_map(|(variable, _)| {
            let (name, _key) =
                variable.to_str()?.strip_prefix("WEIR_LISTENERS_")?.rsplit_once('_')?;
            Some(name.to_lowercase())
        });
        let of_listeners =
            listeners.flat_map(|name| known_keys_like(&format!("listeners.{name}.")));
        let keys = BTreeSet::from_iter(known_keys().into_iter().chain(of_listeners));
        let variable = |key: &str| format!("WEIR_{}", key.to_uppercase().replace('.', "_"));
        keys.into_iter().filter(|key| !key.contains(ANY_NAME)).map(move |key| (variable(&key), key))
    }

    pub fn apply_environment(&mut self) -> Result<()> {
        for (variable, key) in Self::variables() {
            if let Some(text) = std::env::var_os(&variable) {
                let text = text.to_str().with_context(|| format!("{variable} is not UTF-8"))?;
                self.set_text(&key, text).with_context(|| format!("in {variable}"))?;
            }
        }
        Ok(())
    }

    pub fn apply_assignments(&mut self, assignments: &[String]) -> Result<()> {
        for assignment in assignments {
            let (key, text) = assignment.split_once('=').context("write --set KEY=VALUE")?;
            self.set_text(key.trim(), text)?;
        }
        Ok(())
    }

    pub fn set(&mut self, key: &str, value: impl Into<Value>) -> Result<()> {
        let known = known_keys_like(key);
        if !known.iter().any(|known| known == key) {
            let nearest = known.iter().min_by_key(|known| strsim::damerau_levenshtein(known, key));
            bail!("there is no setting {key}; did you mean {}?", nearest.map_or("", |key| key));
        }
        let mut changed = self.0.clone();
        let (mut section, mut name) = (&mut changed, key);
        while let Some((outer, rest)) = name.split_once('.') {
            let inner = section.entry(outer).or_insert_with(|| Table::new().into());
            (section, name) = (inner.as_table_mut().expect("only known keys are ever set"), rest);
        }
        section.insert(name.into(), value.into());
        if let Err(error) = Settings::deserialize(changed.clone()) {
            bail!("{key} cannot be set to that: {}", error.message());
        }
        self.0 = changed;
        Ok(())
    }

    pub fn settings(&self) -> Result<Settings> {
        Ok(Settings::deserialize(self.0.clone())?)
    }

    pub fn to_toml(&self) -> String {
        self.0.to_string()
    }

    /// `text` may be TOML, but a list needs only commas, and text needs no quotes.
    fn set_text(&mut self, key: &str, text: &str) -> Result<()> {
        let text = text.trim();
        let is_list = key
            .split('.')
            .fold(&defaults(), |table, name| table.get(ANY_NAME).unwrap_or(&table[name]))
            .is_array();
        match text.parse::<Value>() {
            Ok(list @ Value::Array(_)) if is_list => return self.set(key, list),
            Ok(toml) if self.set(key, toml.clone()).is_ok() => return Ok(()),
            _ if !is_list => return self.set(key, text),
            _ => {}
        }
        ensure!(
            !(key == "client_certificates.super_users" && text.contains(',') && text.contains('=')),
            r#"a certificate's subject has commas of its own, so write {key} as ["CN=ops,O=Example"]"#
        );
        let list: Vec<_> = text.split(',').map(str::trim).filter(|it| !it.is_empty()).collect();
        self.set(key, list)
    }
}

/// A listener's keys have [`ANY_NAME`] for its name.
pub(super) fn known_keys() -> Vec<String> {
    fn keys_in(value: &serde_json::Value, path: &str) -> Vec<String> {
        let Some(table) = value.as_object() else { return vec![path[1..].into()] };
        table.iter().flat_map(|(name, value)| keys_in(value, &format!("{path}.{name}"))).collect()
    }
    keys_in(&defaults(), "")
}

/// The known keys, with the listener's name that `key` has, if it has one.
fn known_keys_like(key: &str) -> Vec<String> {
    let name = key.split('.').nth(1).filter(|_| key.split('.').count() == 3);
    known_keys().iter().map(|known| known.replace(ANY_NAME, name.unwrap_or(ANY_NAME))).collect()
}

fn flatten(table: Table) -> Vec<(String, Value)> {
    let leaves = |(key, value): (String, Value)| match value {
        Value::Table(inner) => flatten(inner)
            .into_iter()
            .map(|(name, value)| (format!("{key}.{name}"), value))
            .collect(),
        value => vec![(key, value)],
    };
    table.into_iter().flat_map(leaves).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assign(assignments: &[&str]) -> Result<Settings> {
        let mut overrides = Overrides::default();
        overrides
            .apply_assignments(&assignments.iter().map(|a| a.to_string()).collect::<Vec<_>>())?;
        overrides.settings()
    }

    #[test]
    fn values_need_no_quotes() {
        let sets = ["log.capacity=256MiB", "seal.interval=2s", "id=3", "rack=1", "join=a:1,b:2"];
        let settings = assign(&sets).unwrap();
        assert_eq!(settings.log.capacity.0, 256 << 20);
        assert_eq!(settings.seal.interval.as_secs(), 2);
        assert_eq!((settings.id, settings.rack.as_deref()), (3, Some("1")));
        assert_eq!(settings.join, ["a:1", "b:2"].map(|it| it.parse().unwrap()));
        assert_eq!(assign(&["join="]).unwrap().join, []);
    }

    #[test]
    fn commas_separate_super_users_unless_they_may_be_within_a_certificates_subject() {
        assert_eq!(assign(&["auth.super_users=ops,a=b"]).unwrap().auth.super_users, ["ops", "a=b"]);
        assert!(assign(&["client_certificates.super_users=CN=ops,O=Example"]).is_err());
    }

    #[test]
    fn a_listener_may_have_any_name_but_only_a_listeners_keys() {
        let settings = assign(&["listeners.vans.listen=127.0.0.1:1", "listeners.vans.tls=false"]);
        assert!(!settings.unwrap().listeners["vans"].tls);
        let error = assign(&["listeners.vans.login=false"]).unwrap_err().to_string();
        assert!(error.contains("did you mean listeners.vans.logins?"), "{error}");
    }

    #[test]
    fn an_unknown_key_is_an_error_that_suggests_the_nearest() {
        let error = assign(&["log.capcity=1GB"]).unwrap_err().to_string();
        assert!(error.contains("did you mean log.capacity?"), "{error}");
    }

    #[test]
    fn the_example_configuration_is_accepted() {
        let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/broker.toml");
        Overrides::read(Path::new(file)).unwrap().settings().unwrap().check().unwrap();
    }

    #[test]
    fn a_bad_value_is_an_error_that_names_its_key() {
        let error = assign(&["seal.interval=soon"]).unwrap_err().to_string();
        assert!(error.contains("seal.interval"), "{error}");
    }
}
