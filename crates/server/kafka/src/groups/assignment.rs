//! Opens the assignment that a group's leader gave a consumer, for the status page.

use crate::codec::{Malformed, Reader};

/// The topic and index of each partition. Bytes that are no assignment give none.
pub fn assigned_partitions(assignment: &[u8]) -> Vec<(&str, u32)> {
    read(Reader::new(assignment, 0, false)).unwrap_or_default()
}

fn read(mut reader: Reader<'_>) -> Result<Vec<(&str, u32)>, Malformed> {
    let (_version, mut partitions) = (reader.i16()?, Vec::new());
    for _ in 0..reader.count()? {
        let topic = str::from_utf8(reader.topic_name()?).map_err(|_| Malformed)?;
        for _ in 0..reader.count()? {
            partitions.push((topic, reader.i32()? as u32));
        }
    }
    Ok(partitions)
}
