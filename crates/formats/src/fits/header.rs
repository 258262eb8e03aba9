//! A header's cards, read and written.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{self, Read};
use std::iter::zip;
use std::str::FromStr;

use skyweave_batch::Remarks;

use super::BLOCK_BYTES;
use super::datasum::DataSum;
use crate::frames::{FRAME_KEYWORDS, OtherFrame};
use crate::text::decode;

const CARD_BYTES: usize = 80;
const MOST_BLOCKS: usize = 10_000;

#[derive(Default)]
pub(super) struct Header {
    values: HashMap<String, String>,
    pub(super) comments: Vec<String>,
    /// What the free text of the cards speaks of, by the number of the column that they are about.
    /// Those that are about no one column are under 0.
    pub(super) remarks: HashMap<usize, Remarks>,
    /// Only its first card tells, because a table's header may have a stray SIMPLE further down.
    is_primary: bool,
    pub(super) bytes: u64,
    /// Whether its cards have the comments that astropy gives them.
    pub(super) is_from_astropy: bool,
    sum: DataSum,
}

impl Header {
    /// The next header, unless what comes next is none.
    pub(super) fn read(input: &mut impl Read) -> io::Result<Option<Self>> {
        let (mut header, mut last_key) = (Self::default(), String::new());
        let mut is_in_astropys_header = false;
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
            header.is_primary |= number == 0 && starts_as(b"SIMPLE  =");
            header.bytes += BLOCK_BYTES as u64;
            header.sum.add(&block);
            for card in block.chunks(CARD_BYTES) {
                let (key, rest) = (decode(card[..8].trim_ascii_end()), decode(&card[8..]));
                is_in_astropys_header |= rest.starts_with("--BEGIN-ASTROPY");
                if !is_in_astropys_header {
                    header.hear(if key == "CONTINUE" { &last_key } else { &key }, &rest);
                }
                is_in_astropys_header &= !rest.starts_with("--END-ASTROPY");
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

    /// Notes what the card with this `key` speaks of in the `rest` of it.
    fn hear(&mut self, key: &str, rest: &str) {
        let stem = key.trim_end_matches(|last: char| last.is_ascii_digit());
        let column = key[stem.len()..].parse().ok().filter(|_| stem.starts_with('T'));
        let comment = || rest.splitn(3, '\'').last().unwrap_or_default();
        let text = match (stem, column) {
            // These have no free text but their comments, and the last two are judged as labels.
            ("TTYPE" | "TFORM" | "TDISP" | "TUTYP" | "TUNIT" | "TUCD" | "TCOMM", Some(_)) => {
                comment().into()
            }
            ("RADESYS" | "RADECSYS" | "EQUINOX" | "RADE" | "EQUI", _) => return,
            ("NAXIS" | "TFIELDS" | "PCOUNT" | "CHECKSUM" | "DATASUM" | "DATE", _) => return,
            _ => format!("{key} {rest}"),
        };
        self.remarks.entry(column.unwrap_or(0)).or_default().hear(&text);
    }

    /// Takes the remarks of the `primary` header, which are about all its file's tables.
    pub(super) fn inherit_remarks(&mut self, primary: &Self) {
        primary.remarks.get(&0).inspect(|remarks| self.remarks.entry(0).or_default().join(remarks));
    }

    /// Takes the value of `key` from an `outer` header, unless this one has it.
    pub(super) fn inherit(&mut self, key: &str, outer: &Self) {
        let given = self.text(key).or(outer.text(key)).map(str::to_owned);
        self.values.extend(given.map(|value| (key.to_owned(), value)));
    }

    pub(super) fn is_primary(&self) -> bool {
        self.is_primary
    }

    /// The header whose `cards` are the data of a table, as in FITS_LDAC.
    pub(super) fn of_cards(cards: &[u8]) -> io::Result<Self> {
        let mut all = format!("{:CARD_BYTES$}", "XTENSION=").into_bytes();
        all.extend(cards.iter().map(|&byte| byte.max(b' ')));
        all.resize(all.len().next_multiple_of(CARD_BYTES), b' ');
        all.extend(b"END");
        all.resize(all.len().next_multiple_of(BLOCK_BYTES), b' ');
        let mut header = Self::read(&mut &all[..])?.unwrap_or_default();
        // An image that is not equatorial says so only by its axes.
        let axis = header.text("CTYPE1").unwrap_or_default().get(..3).unwrap_or_default();
        let system = match axis {
            "GLO" | "GLA" => "GALACTIC",
            "SLO" | "SLA" => "SUPERGALACTIC",
            "ELO" | "ELA" | "HLO" | "HLA" => "ECLIPTIC",
            _ => return Ok(header),
        };
        header.values.insert("RADESYS".into(), system.into());
        Ok(header)
    }

    /// Takes the frame that an `outer` header declares, unless this one declares any itself.
    pub(super) fn inherit_frame(&mut self, outer: &Self) {
        let [frame @ .., _epoch] = FRAME_KEYWORDS;
        let own = OtherFrame::of_keywords(|key| self.text(key).map(str::to_owned));
        if own.is_none() && frame.iter().all(|key| self.text(key).is_none()) {
            FRAME_KEYWORDS.iter().for_each(|key| self.inherit(key, outer));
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

    pub(super) fn comment(&mut self, text: &str) {
        self.card(&format!("COMMENT {text}"));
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
