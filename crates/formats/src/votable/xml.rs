//! XML from a stranger, as tags and text. No entity is ever defined and no address is followed.

use std::borrow::Cow;
use std::io::{self, BufRead, BufReader, Read, Take};

use quick_xml::escape::{resolve_xml_entity, unescape};
use quick_xml::events::{BytesStart, Event};
use skyweave_error::{Error, Result};

use super::{cut_short, flawed};
use crate::packed::Shape;
use crate::text::decode;

/// How much may be read between two calls of [`Xml::allow_more`]. This bounds all that is kept.
const ALLOWANCE_BYTES: u64 = 2 * Shape::ROW_BYTES as u64;

pub(super) struct Xml<R> {
    parser: quick_xml::Reader<Take<BufReader<R>>>,
    event: Vec<u8>,
    /// What came between the last tag and the one before it.
    pub(super) text: Vec<u8>,
    /// The comments that came there.
    pub(super) comments: Vec<u8>,
    /// The last tag's name, without its namespace.
    name: Vec<u8>,
    is_open: bool,
    attributes: Vec<(String, String)>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Tag<'name> {
    Open(&'name [u8]),
    Close(&'name [u8]),
}

impl<R: Read> Xml<R> {
    pub(super) fn new(input: R) -> Self {
        let input = BufReader::with_capacity(1 << 16, input).take(ALLOWANCE_BYTES);
        let mut parser = quick_xml::Reader::from_reader(input);
        parser.config_mut().expand_empty_elements = true;
        Self {
            parser,
            event: vec![],
            text: vec![],
            comments: vec![],
            name: vec![],
            is_open: false,
            attributes: vec![],
        }
    }

    pub(super) fn allow_more(&mut self) {
        self.parser.get_mut().set_limit(ALLOWANCE_BYTES);
    }

    pub(super) fn next(&mut self) -> Result<Tag<'_>> {
        self.text.clear();
        self.comments.clear();
        self.name.clear();
        loop {
            self.event.clear();
            match self.parser.read_event_into(&mut self.event) {
                Ok(Event::Start(tag)) => {
                    self.name.extend(tag.local_name().as_ref());
                    self.attributes = attributes(&tag)?;
                    self.is_open = true;
                    return Ok(self.tag());
                }
                Ok(Event::End(tag)) => {
                    self.name.extend(tag.local_name().as_ref());
                    self.is_open = false;
                    return Ok(self.tag());
                }
                Ok(Event::Text(text)) => self.text.extend(&*text),
                Ok(Event::CData(text)) => self.text.extend(&*text),
                Ok(Event::Comment(text)) => self.comments.extend(text.iter().chain(b"\n")),
                Ok(Event::GeneralRef(name)) => {
                    let character = name.resolve_char_ref().map_err(not_xml)?;
                    let known = || resolve_xml_entity(&decode(&name)).map(str::to_owned);
                    let text = character.map(String::from).or_else(known);
                    self.text.extend(text.ok_or_else(|| flawed(OWN_ENTITY))?.as_bytes());
                }
                Ok(Event::Eof) => return Err(self.ended()),
                Ok(_) => {}
                Err(quick_xml::Error::Io(cause)) => return Err(unreadable(&cause)),
                Err(cause) => {
                    return Err(if self.is_exhausted() { self.ended() } else { not_xml(cause) });
                }
            }
        }
    }

    /// The tag that was last read.
    pub(super) fn tag(&self) -> Tag<'_> {
        if self.is_open { Tag::Open(&self.name) } else { Tag::Close(&self.name) }
    }

    /// An attribute of the tag that was last opened, unless it is empty.
    pub(super) fn attribute(&self, name: &str) -> Option<&str> {
        let found = self.attributes.iter().find(|(key, _)| key == name);
        found.map(|(_, value)| value.as_str()).filter(|value| !value.is_empty())
    }

    /// Adds some of the text before the next tag, less its spaces, or says that there is no more.
    /// The parser would gather all of it, and a binary table is one text.
    pub(super) fn stream_into(&mut self, text: &mut Vec<u8>) -> Result<bool> {
        let input = self.parser.get_mut();
        let buffered = input.fill_buf().map_err(|cause| unreadable(&cause))?;
        if buffered.is_empty() {
            return Err(self.ended());
        }
        let bytes = memchr::memchr(b'<', buffered).unwrap_or(buffered.len());
        buffered[..bytes].split(u8::is_ascii_whitespace).for_each(|word| text.extend(word));
        input.consume(bytes);
        Ok(bytes > 0)
    }

    /// Passes over the same text unseen, and says whether it has more than spaces.
    pub(super) fn pass_text(&mut self) -> Result<bool> {
        let mut has_text = false;
        loop {
            self.allow_more();
            let input = self.parser.get_mut();
            let buffered = input.fill_buf().map_err(|cause| unreadable(&cause))?;
            if buffered.is_empty() {
                return Err(self.ended());
            }
            let bytes = memchr::memchr(b'<', buffered).unwrap_or(buffered.len());
            has_text = has_text || !buffered[..bytes].trim_ascii_start().is_empty();
            if bytes == 0 {
                return Ok(has_text);
            }
            input.consume(bytes);
        }
    }

    /// From between two rows, passes over the whole rows that are in the buffer, without parsing them.
    /// It stops before a comment or the like, which may hide a tag, and before the end of the rows.
    pub(super) fn pass_rows(&mut self) -> Result<()> {
        const ROW_END: &[u8] = b"</TR>";
        let input = self.parser.get_mut();
        let buffered = input.fill_buf().map_err(|cause| unreadable(&cause))?;
        let plain = [&b"<!"[..], b"<?", b"TABLEDATA"].iter().fold(buffered, |plain, stop| {
            &plain[..memchr::memmem::find(plain, stop).unwrap_or(plain.len())]
        });
        let bytes = memchr::memmem::rfind(plain, ROW_END).map_or(0, |at| at + ROW_END.len());
        input.consume(bytes);
        Ok(())
    }

    /// Reads what follows the document, which is where a compressed one has its checksum. It may be
    /// a comment, or a second document if files have been joined end to end.
    pub(super) fn rest(&mut self) -> Result<Vec<u8>> {
        let mut rest = Vec::new();
        self.parser.get_mut().read_to_end(&mut rest).map_err(|cause| unreadable(&cause))?;
        Ok(rest)
    }

    fn is_exhausted(&mut self) -> bool {
        self.parser.get_mut().fill_buf().is_ok_and(<[u8]>::is_empty)
    }

    fn ended(&self) -> Error {
        if self.parser.get_ref().limit() > 0 { cut_short() } else { too_large() }
    }
}

const OWN_ENTITY: &str = "uses an entity of its own; write out the text that it stands for";

fn attributes(tag: &BytesStart) -> Result<Vec<(String, String)>> {
    const MOST: usize = 64;
    let pairs = tag.attributes().take(MOST).map(|attribute| {
        let attribute = attribute.map_err(not_xml)?;
        let value = unescape(&decode(&attribute.value)).map_err(not_xml)?.into_owned();
        Ok((decode(attribute.key.as_ref()).into_owned(), value))
    });
    pairs.collect()
}

pub(super) fn too_large() -> Error {
    flawed("has a header or a row that is too large; leave out its largest columns")
}

fn not_xml(cause: impl std::fmt::Display) -> Error {
    flawed(format_args!(
        "is not sound XML ({cause:.200}); write it again",
        cause = cause.to_string()
    ))
}

fn unreadable(cause: &io::Error) -> Error {
    flawed(format_args!("cannot be read ({cause}); copy it again"))
}

/// `text` as it may stand in an XML element or a quoted attribute. The control characters that
/// XML cannot hold in any way are replaced.
pub fn escape(text: &str) -> Cow<'_, str> {
    let is_plain = |c| !matches!(c, '<' | '>' | '&' | '"' | ..' ' | '\u{fffe}' | '\u{ffff}');
    if text.chars().all(is_plain) {
        return text.into();
    }
    let mut escaped = String::new();
    for character in text.chars() {
        match character {
            '<' => escaped += "&lt;",
            '>' => escaped += "&gt;",
            '&' => escaped += "&amp;",
            '"' => escaped += "&quot;",
            '\t' | '\n' | '\r' => escaped += &format!("&#{};", character as u8),
            _ if is_plain(character) => escaped.push(character),
            _ => escaped.push(char::REPLACEMENT_CHARACTER),
        }
    }
    escaped.into()
}
