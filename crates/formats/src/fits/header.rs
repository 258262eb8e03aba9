//! A header's cards, read and written.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{self, Read};
use std::iter::zip;
use std::str::FromStr;

use super::BLOCK_BYTES;
use super::datasum::DataSum;
use crate::text::decode;

const CARD_BYTES: usize = 80;
const MOST_BLOCKS: usize = 10_000;

#[derive(Default)]
pub(super) struct Header {
    values: HashMap<String, String>,
    pub(super) comments: Vec<String>,
    pub(super) bytes: u64,
    /// Whether its cards have the comments that astropy gives them.
    pub(super) is_from_astropy: bool,
    sum: DataSum,
}

impl Header {
    /// The next header, unless what comes next is none.
    pub(super) fn read(input: &mut impl Read) -> io::Result<Option<Self>> {
        let (mut header, mut last_key) = (Self::default(), String::new());
        for number in 0..MOST_BLOCKS {
            let mut block = Vec::with_capacity(BLOCK_BYTES);
            input.take(BLOCK_BYTES as u64).read_to_end(&mut block)?;
            let starts_as =
                |first: &[u8]| !block.is_empty() && zip(first, &block).all(|(a, b)| a == b);
            if number == 0 && !starts_as(b"SIMPLE  =") && !starts_as(b"XTENSION=") {
                return Ok(None);
            } else if block.len() < BLOCK_BYTES {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            header.bytes += BLOCK_BYTES as u64;
            header.sum.add(&block);
            for card in block.chunks(CARD_BYTES) {
                let (key, rest) = (decode(card[..8].trim_ascii_end()), decode(&card[8..]));
                match (&*key, rest.strip_prefix('=')) {
                    ("END", _) => return Ok(Some(header)),
                    ("COMMENT", _) => header.comments.push(rest.trim_end().to_owned()),
                    ("CONTINUE", _) => {
                        if let Some(text) = header.values.get_mut(&last_key)
                            && text.ends_with('&')
                        {
                            text.pop();
                            *text += &value(&rest);
                        }
                    }
                    (_, Some(rest)) => {
                        header.is_from_astropy |=
                            key == "BITPIX" && rest.contains("/ array data type");
                        last_key = key.into_owned();
                        header.values.insert(last_key.clone(), value(rest));
                    }
                    _ => {}
                }
            }
        }
        Err(io::Error::new(io::ErrorKind::InvalidInput, "a header does not end"))
    }

    pub(super) fn is_primary(&self) -> bool {
        self.values.contains_key("SIMPLE")
    }

    /// Takes these `keys` from the file's `primary` header, unless this one has any of them itself.
    pub(super) fn inherit(&mut self, primary: &Self, keys: &[&str]) {
        if keys.iter().all(|key| self.text(key).is_none()) {
            let given = |&key: &&str| Some((key.to_owned(), primary.text(key)?.to_owned()));
            self.values.extend(keys.iter().filter_map(given));
        }
    }

    /// The value of `key`, unless it is blank.
    pub(super) fn text(&self, key: &str) -> Option<&str> {
        self.values.get(key).map(|text| text.trim()).filter(|text| !text.is_empty())
    }

    /// The value of `key`, or `default` if there is none. `None` means that it is no such number.
    pub(super) fn number<T: FromStr>(&self, key: &str, default: Option<T>) -> Option<T> {
        self.text(key).map_or(default, |text| text.replace('D', "E").parse().ok())
    }

    /// The checksum of the data, unless it is a leftover. astropy copies DATASUM unchanged into a table
    /// that it has edited, but then the header no longer cancels it, as CHECKSUM made it do.
    pub(super) fn data_sum(&self) -> Option<u32> {
        self.number("DATASUM", None).filter(|&sum: &u32| self.sum.agrees_with(!sum))
    }

    /// The size of the data that follow, without their padding.
    pub(super) fn data_bytes(&self) -> Option<u64> {
        let axes: u16 = self.number("NAXIS", None)?;
        // Random groups have a first axis of zero.
        let first = if self.text("GROUPS") == Some("T") { 2 } else { 1 };
        let elements = (first..=axes).try_fold(u64::from(axes > 0), |product, axis| {
            product.checked_mul(self.number(&format!("NAXIS{axis}"), None)?)
        });
        let element_bytes = self.number::<i8>("BITPIX", None)?.unsigned_abs() / 8;
        let bytes = (elements?.checked_add(self.number("PCOUNT", Some(0))?)?)
            .checked_mul(self.number("GCOUNT", Some(1))?)?
            .checked_mul(element_bytes.into())?;
        // With room to spare, no sum of offsets can overflow.
        Some(bytes).filter(|&bytes| bytes < 1 << 60)
    }
}

/// A card's value, without its quotes or its comment.
fn value(text: &str) -> String {
    let Some(mut rest) = text.trim_start().strip_prefix('\'') else {
        return text.split('/').next().unwrap_or_default().to_owned();
    };
    let mut value = String::new();
    while let Some((part, after)) = rest.split_once('\'') {
        value += part;
        let Some(after) = after.strip_prefix('\'') else { break };
        value.push('\'');
        rest = after;
    }
    value.trim_end().to_owned()
}

/// A header that is being written.
#[derive(Default)]
pub(super) struct Cards(String);

impl Cards {
    pub(super) fn bare(&mut self, key: &str, value: impl Display) {
        self.card(&format!("{key:8}= {value:>20}"));
    }

    /// A header can hold only printable ASCII, so any other character becomes a question mark.
    pub(super) fn text(&mut self, key: &str, text: &str) {
        let (mut start, mut part) = (format!("{key:8}= "), String::new());
        let fits_one_card =
            text.len() + text.matches('\'').count() <= CARD_BYTES - "KEYWORD_= ''".len();
        for character in text.chars() {
            if !fits_one_card && part.len() > CARD_BYTES - "CONTINUE  '''&'".len() {
                self.card(&format!("{start}'{part}&'"));
                (start, part) = ("CONTINUE  ".to_owned(), String::new());
            }
            match character {
                '\'' => part += "''",
                ' '..='~' => part.push(character),
                _ => part.push(if character.is_whitespace() { ' ' } else { '?' }),
            }
        }
        self.card(&format!("{start}'{part:8}'"));
    }

    /// Ends one header. Another may follow.
    pub(super) fn end(&mut self) {
        self.card("END");
        self.0 += &" ".repeat(self.0.len().next_multiple_of(BLOCK_BYTES) - self.0.len());
    }

    pub(super) fn bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn card(&mut self, text: &str) {
        self.0 += &format!("{text:CARD_BYTES$}");
    }
}
