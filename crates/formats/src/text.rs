//! Text from old files, which may know nothing of Unicode or of line feeds.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read};

use crate::input::Contents;

/// The bytes as UTF-8 or, if they are not that, as Latin-1.
pub(crate) fn decode(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes)
        .map_or_else(|_| bytes.iter().copied().map(char::from).collect(), Cow::from)
}

/// A first line is looked for in so much of a text.
const FIRST_LINE_BYTES: u64 = 2 << 20;

/// `text` with an LF for each CR, if its first line ends in CR alone. No offset changes.
pub(crate) fn with_line_feeds(text: Contents) -> io::Result<Contents> {
    let (mut text, mut first) = (BufReader::new(text), Vec::new());
    text.by_ref().take(FIRST_LINE_BYTES).read_until(b'\n', &mut first)?;
    let line = if first.ends_with(b"\n") { first.trim_ascii_end() } else { &first };
    let mut unquoted = line.split(|&byte| byte == b'"').step_by(2);
    let has_returns = unquoted.any(|part| part.contains(&b'\r'));
    let text = io::Cursor::new(first).chain(text);
    Ok(if has_returns { Box::new(ReturnsAsFeeds(text)) } else { Box::new(text) })
}

struct ReturnsAsFeeds<Text>(Text);

impl<Text: Read> Read for ReturnsAsFeeds<Text> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.0.read(buffer)?;
        buffer[..bytes].iter_mut().filter(|byte| **byte == b'\r').for_each(|byte| *byte = b'\n');
        Ok(bytes)
    }
}
