//! A sample shows a change only in the fields that it sets. This holds every field of every message.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use prost::Message;
use prost_types::field_descriptor_proto::Label;
use prost_types::{DescriptorProto, EnumDescriptorProto, FileDescriptorSet};
use weir_types::ClusterVersion;

/// One line for each field of a message and each value of an enum.
#[derive(Default)]
struct Schema(BTreeSet<String>);

impl Schema {
    fn present() -> Self {
        let mut schema = Self::default();
        for file in FileDescriptorSet::decode(weir_proto::SCHEMA).unwrap().file {
            schema.add(file.package(), &file.message_type, &file.enum_type);
        }
        schema
    }

    fn of(version: u32) -> Self {
        let text = fs::read_to_string(path_of(version)).expect("each version has its schema.txt");
        Self(text.lines().map(String::from).collect())
    }

    fn add(&mut self, scope: &str, messages: &[DescriptorProto], enums: &[EnumDescriptorProto]) {
        for message in messages {
            let name = format!("{scope}.{}", message.name());
            for field in &message.field {
                let label = match (field.label(), field.oneof_index) {
                    (Label::Repeated, _) => "repeated ".into(),
                    _ if field.proto3_optional() => "optional ".into(),
                    (_, Some(at)) => format!("in {} ", message.oneof_decl[at as usize].name()),
                    (_, None) => String::new(),
                };
                let scalar = field.r#type().as_str_name()["TYPE_".len()..].to_lowercase();
                let kind = field.type_name().strip_prefix('.').unwrap_or(&scalar);
                self.0.insert(format!(
                    "{name} {:3} {}: {label}{kind}",
                    field.number(),
                    field.name()
                ));
            }
            self.add(&name, &message.nested_type, &message.enum_type);
        }
        for choice in enums {
            let values = choice.value.iter().map(|it| (it.number(), it.name()));
            self.0.extend(
                values.map(|(n, value)| format!("{scope}.{} {n:3} {value}", choice.name())),
            );
        }
    }
}

fn path_of(version: u32) -> String {
    format!("{}/../../../fixtures/v{version}/schema.txt", env!("CARGO_MANIFEST_DIR"))
}

#[test]
fn every_field_belongs_to_a_cluster_version_and_none_has_ever_changed() {
    let (present, newest) = (Schema::present(), ClusterVersion::NEWEST.0);
    if std::env::var("WEIR_WRITE_FIXTURES").is_ok() {
        let lines: String = present.0.iter().map(|line| format!("{line}\n")).collect();
        fs::create_dir_all(Path::new(&path_of(newest)).parent().unwrap()).unwrap();
        fs::write(path_of(newest), lines).unwrap();
    }
    let added = &present.0 - &Schema::of(newest).0;
    assert!(added.is_empty(), "these need a new cluster version (CONTRIBUTING.md): {added:#?}");
    for version in ClusterVersion::FIRST.0..=newest {
        let gone = &Schema::of(version).0 - &present.0;
        assert!(gone.is_empty(), "version {version} wrote these, so they must stay: {gone:#?}");
    }
}
