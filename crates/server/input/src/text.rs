//! Text as editors save it: with or without a byte order mark, and with either line ending.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

const BYTE_ORDER_MARK: &str = "\u{feff}";

pub fn read(bytes: impl Read) -> io::Result<String> {
    Ok(io::read_to_string(bytes)?.trim_start_matches(BYTE_ORDER_MARK).into())
}

pub fn read_file(file: impl AsRef<Path>) -> io::Result<String> {
    read(File::open(file)?)
}

/// For text that need not be UTF-8, such as the comments in a PEM file.
pub fn read_bytes(file: &Path) -> io::Result<Vec<u8>> {
    Ok(lines(File::open(file)?).collect::<io::Result<Vec<_>>>()?.join(&b'\n'))
}

/// Space around the password is not part of it.
pub fn read_password(file: &Path) -> io::Result<String> {
    Ok(read_file(file)?.trim().into())
}

/// Each line without its ending. It need not be UTF-8.
pub fn lines(bytes: impl Read) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    BufReader::new(bytes).split(b'\n').enumerate().map(|(index, line)| {
        let mut line = line?;
        if index == 0 && line.starts_with(BYTE_ORDER_MARK.as_bytes()) {
            line.drain(..BYTE_ORDER_MARK.len());
        } else if index == 0 && matches!(line[..], [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) {
            return Err(io::Error::other("the input is UTF-16; save it as UTF-8"));
        }
        line.pop_if(|last| *last == b'\r');
        Ok(line)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lines_of(bytes: &[u8]) -> Vec<Vec<u8>> {
        lines(bytes).map(Result::unwrap).collect()
    }

    #[test]
    fn a_file_has_the_same_lines_however_it_was_saved() {
        for saved in ["é\n\nb", "é\n\nb\n", "é\r\n\r\nb\r\n", "\u{feff}é\r\n\nb"] {
            assert_eq!(lines_of(saved.as_bytes()), ["é", "", "b"].map(Vec::from), "{saved:?}");
        }
    }

    #[test]
    fn a_line_keeps_its_spaces_and_its_bytes_that_are_not_text() {
        assert_eq!(lines_of(b" \xe9\r\0 \n"), [b" \xe9\r\0 "]);
    }
}
