//! Lists a bucket's files in the byte order of their keys, opening only directories that matter.

use std::fs::{self, Metadata};
use std::io;
use std::ops::ControlFlow;
use std::path::Path;

pub struct Query {
    pub prefix: String,
    pub delimiter: Option<String>,
    /// The key or common prefix that the page starts after.
    pub after: String,
    pub limit: usize,
}

#[derive(Default)]
pub struct Page {
    pub objects: Vec<(String, Metadata)>,
    pub common_prefixes: Vec<String>,
    /// What the next page starts after, if there is one.
    pub continue_after: Option<String>,
}

impl Query {
    pub fn run(&self, bucket: &Path) -> io::Result<Page> {
        let mut page = Page::default();
        if self.limit == 0 {
            return Ok(page);
        }
        let mut last = self.after.clone();
        walk(bucket, &self.prefix, &self.after, |key, metadata| {
            let common_prefix = self.common_prefix(key);
            if common_prefix == Some(&last) {
                return ControlFlow::Continue(());
            }
            if page.len() == self.limit {
                page.continue_after = Some(last.clone());
                return ControlFlow::Break(());
            }
            last = common_prefix.unwrap_or(key).to_owned();
            match common_prefix {
                Some(_) => page.common_prefixes.push(last.clone()),
                None => page.objects.push((last.clone(), metadata)),
            }
            ControlFlow::Continue(())
        })?;
        Ok(page)
    }

    fn common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty())?;
        let at = key.strip_prefix(&self.prefix)?.find(delimiter)?;
        Some(&key[..self.prefix.len() + at + delimiter.len()])
    }
}

impl Page {
    pub fn len(&self) -> usize {
        self.objects.len() + self.common_prefixes.len()
    }
}

/// Visits, in order, each object whose key starts with `prefix` and sorts after `after`.
pub fn walk(
    bucket: &Path,
    prefix: &str,
    after: &str,
    mut visit: impl FnMut(&str, Metadata) -> ControlFlow<()>,
) -> io::Result<()> {
    let mut pending = children(bucket)?;
    pending.reverse();
    while let Some(key) = pending.pop() {
        if key.ends_with('/') {
            let meets_prefix = key.starts_with(prefix) || prefix.starts_with(&key);
            if meets_prefix && (*key > *after || after.starts_with(&key)) {
                let names = children(&bucket.join(&key))?;
                pending.extend(names.iter().rev().map(|name| format!("{key}{name}")));
            }
        } else if key.starts_with(prefix)
            && *key > *after
            && let Some(metadata) = unless_missing(fs::metadata(bucket.join(&key)))?
            && visit(&key, metadata).is_break()
        {
            break;
        }
    }
    Ok(())
}

/// The sorted names in a directory. A subdirectory's ends in `/`, so it sorts as its keys do.
pub fn children(directory: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in unless_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        if let Ok(name) = entry.file_name().into_string()
            && let Some(kind) = unless_missing(entry.file_type())?
        {
            names.push(if kind.is_dir() { name + "/" } else { name });
        }
    }
    names.sort_unstable();
    Ok(names)
}

/// Files come and go while they are being looked at, so a missing one is no error.
pub fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{IsADirectory, NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => Ok(None),
        other => other.map(Some),
    }
}
