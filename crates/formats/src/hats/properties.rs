//! The Java-style properties in which HATS describes a catalog.

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use skyweave_error::Result;

use crate::input::InputFile;

/// Real ones have a few kilobytes.
const MOST_BYTES: u64 = 1 << 20;

pub(super) type Properties = HashMap<String, String>;

/// The properties at `path`, or none if that is no file.
pub(super) fn read(path: &Path) -> Result<Option<Properties>> {
    InputFile::at(path)?.as_ref().map(of_file).transpose()
}

pub(super) fn of_file(file: &InputFile) -> Result<Properties> {
    let mut bytes = Vec::new();
    let read = file.contents()?.take(MOST_BYTES).read_to_end(&mut bytes);
    read.map_err(|cause| file.unreadable(&cause))?;
    Ok(parse(&String::from_utf8_lossy(&bytes)))
}

/// One line for each property.
pub(super) fn to_text(properties: &[(&str, &str)]) -> String {
    let escaped = |(at, letter): (usize, char)| match letter {
        '\\' => r"\\".to_owned(),
        _ if letter.is_control() || (at, letter) == (0, ' ') => {
            format!(r"\u{:04x}", u32::from(letter))
        }
        _ => letter.to_string(),
    };
    let line = |(key, value): &(&str, &str)| {
        format!("{key}={}\n", value.char_indices().map(escaped).collect::<String>())
    };
    properties.iter().map(line).collect()
}

fn parse(text: &str) -> Properties {
    let lines = text.lines().map(str::trim_start).filter(|line| !line.starts_with(['#', '!']));
    let pairs = lines.filter_map(|line| line.split_once(['=', ':']));
    pairs.map(|(key, value)| (key.trim_end().to_owned(), unescaped(value.trim_start()))).collect()
}

fn unescaped(value: &str) -> String {
    let mut letters = value.chars();
    let next = || match letters.next()? {
        '\\' => match letters.next()? {
            't' => Some('\t'),
            'n' => Some('\n'),
            'r' => Some('\r'),
            'u' => {
                let code = u32::from_str_radix(&letters.by_ref().take(4).collect::<String>(), 16);
                code.ok().and_then(char::from_u32).or(Some(char::REPLACEMENT_CHARACTER))
            }
            itself => Some(itself),
        },
        plain => Some(plain),
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_column_name_comes_back_as_it_was_written() {
        for name in ["ra", " α = δ: 2000 ", "two\nlines", r"C:\u0041\", "#1"] {
            assert_eq!(parse(&to_text(&[("key", name)]))["key"], name);
        }
    }

    #[test]
    fn comments_spaces_and_escapes_are_read_as_java_reads_them() {
        let read = parse("#a=1\r\n  b = x\\:\\u00e9\r\nc:\\ y\n");
        assert_eq!((read.len(), &*read["b"], &*read["c"]), (2, "x:é", " y"));
    }
}
