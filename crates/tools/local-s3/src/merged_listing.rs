//! One page of a listing, out of the pages that several stores gave to the same request.
//!
//! A local bucket's continuation token is the last key that it listed. So one token serves them all.

use std::collections::BTreeMap;

use anyhow::Result;
use s3s::dto::{CommonPrefix, ListObjectsV2Output, Object};
use s3s::xml::{DeResult, Deserializer, Serialize, Serializer};

/// `None` stands for a common prefix.
type Items = BTreeMap<String, Option<Object>>;

pub fn merge_listings<'a>(pages: impl Iterator<Item = &'a [u8]>) -> Result<Vec<u8>> {
    let (mut merged, mut items) = (ListObjectsV2Output::default(), Items::new());
    for page in pages {
        let read = |xml: &mut Deserializer| read_page(xml, &mut merged, &mut items);
        Deserializer::new(page).named_element("ListBucketResult", read)?;
    }
    // A store that has more gave a full page, so nothing that it left out comes this early.
    let most = merged.max_keys.unwrap_or_default() as usize;
    let is_truncated = merged.is_truncated == Some(true) || items.len() > most;
    merged.is_truncated = Some(is_truncated);
    merged.key_count = items.len().min(most).try_into().ok();
    for (key, object) in items.into_iter().take(most) {
        merged.next_continuation_token = is_truncated.then(|| key.clone());
        match object {
            Some(object) => merged.contents.get_or_insert_default().push(object),
            None => {
                let prefix = CommonPrefix { prefix: Some(key) };
                merged.common_prefixes.get_or_insert_default().push(prefix);
            }
        }
    }
    let mut xml = Vec::new();
    merged.serialize(&mut Serializer::new(&mut xml))?;
    Ok(xml)
}

fn read_page(
    xml: &mut Deserializer,
    merged: &mut ListObjectsV2Output,
    items: &mut Items,
) -> DeResult {
    xml.for_each_element(|xml, name| {
        match name {
            b"Name" => merged.name = Some(xml.content()?),
            b"Prefix" => merged.prefix = Some(xml.content()?),
            b"MaxKeys" => merged.max_keys = Some(xml.content()?),
            b"IsTruncated" => merged.is_truncated = merged.is_truncated.max(Some(xml.content()?)),
            b"Contents" => {
                let object: Object = xml.content()?;
                items.insert(object.key.clone().unwrap_or_default(), Some(object));
            }
            b"CommonPrefixes" => {
                items.insert(xml.named_element("Prefix", Deserializer::content)?, None);
            }
            _ => drop(xml.content::<String>()?),
        }
        Ok(())
    })
}
