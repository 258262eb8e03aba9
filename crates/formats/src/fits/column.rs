//! One column of a binary table: what its keywords say, and how its bytes become an array.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::slice::ChunksExact;

use arrow::array::ArrayRef;
use arrow::datatypes::Field;
use skyweave_error::{Error, Result, invalid};

use super::KEPT;
use super::header::Header;
use super::linear::values_of;
use crate::input::InputFile;
use crate::packed::{Element, Packed, Shape};

/// The letters of TFORM. A complex number is read as a list of two.
pub(super) const LETTERS: [(char, Element); 11] = [
    ('L', Element::Logical),
    ('B', Element::BYTE),
    ('I', Element::signed(2)),
    ('J', Element::signed(4)),
    ('K', Element::signed(8)),
    ('E', Element::Float { bytes: 4 }),
    ('D', Element::Float { bytes: 8 }),
    ('A', Element::Char),
    ('X', Element::Logical),
    ('C', Element::Float { bytes: 4 }),
    ('M', Element::Float { bytes: 8 }),
];

/// Rows may share an array in the heap, so a small file could otherwise fill any memory.
const GATHERED_BYTES: usize = 256 << 20;

pub(super) struct Column {
    pub(super) field: Field,
    /// Whether it cannot be told if TNULL is meant before TZERO is added, or after.
    pub(super) has_doubtful_null: bool,
    /// Of what is read, which is not what is stored if there is a scaling.
    shape: Shape,
    letter: char,
    scaling: Scaling,
    start: usize,
    /// What it takes in a row: its elements, or else their number and their place in the heap.
    pub(super) bytes: usize,
}

enum Scaling {
    None,
    /// TZERO turns a signed type into its unsigned twin, or the other way round.
    OtherSign,
    Linear {
        stored: Shape,
        scale: f64,
        zero: f64,
    },
}

/// The arrays whose lengths vary.
pub(super) struct Heap {
    pub(super) file: File,
    pub(super) start: u64,
    pub(super) bytes: u64,
}

impl Column {
    /// The `number`th column, which is `start` bytes into a row, unless its keywords are unsound.
    pub(super) fn new(header: &Header, number: usize, start: usize) -> Option<Self> {
        let key = |stem: &str| format!("{stem}{number}");
        let form = header.text(&key("TFORM"))?;
        let (repeat, letters) = form.split_at(form.find(|c: char| !c.is_ascii_digit())?);
        let repeat: usize =
            if repeat.is_empty() { 1 } else { repeat.parse::<u32>().ok()? as usize };
        let (pointer_bytes, letter) = match letters.as_bytes() {
            [b'P', letter, ..] => (Some(8), char::from(*letter)),
            [b'Q', letter, ..] => (Some(16), char::from(*letter)),
            _ => (None, letters.chars().next()?),
        };
        let &(_, element) = LETTERS.iter().find(|(known, _)| *known == letter)?;
        let varies = pointer_bytes.is_some() || repeat == 0;
        let mut lengths = if matches!(letter, 'C' | 'M') { vec![2] } else { vec![] };
        if !varies {
            lengths.extend(dimensions(header.text(&key("TDIM")), repeat, element));
        }
        let null = header.number(&key("TNULL"), None).filter(|_| !element.range().is_empty());
        let stored = Some(Shape { element, lengths, varies, null }).filter(Shape::is_sound)?;
        let bytes = match (pointer_bytes, letter) {
            _ if repeat == 0 => 0,
            (Some(bytes), _) => Some(bytes).filter(|_| repeat == 1)?,
            (None, 'X') => repeat.div_ceil(8),
            _ => stored.fixed_bytes(),
        };
        let scale = header.number(&key("TSCAL"), Some(1.0))?;
        let zero = header.number(&key("TZERO"), Some(0.0))?;
        let is_greatest = stored.null == Some(element.range().end - 1);
        let (shape, scaling) = scaled(stored, scale, zero, header.is_from_astropy);
        // The standard's usual null and a filler of astropy's then mean different values.
        let has_doubtful_null = header.is_from_astropy
            && is_greatest
            && matches!(scaling, Scaling::OtherSign)
            && zero > 0.0;

        let name = header.text(&key("TTYPE")).map_or_else(|| format!("col{number}"), str::to_owned);
        let kept = |&(stem, name): &(_, &str)| Some((name.into(), header.text(&key(stem))?.into()));
        let metadata = KEPT.iter().filter_map(kept).collect();
        let field = Field::new(name, shape.data_type(), true).with_metadata(metadata);
        Some(Self { field, has_doubtful_null, shape, letter, scaling, start, bytes })
    }

    pub(super) fn is_in_heap(&self) -> bool {
        self.shape.varies && self.bytes > 0
    }

    /// Room for its values in so many `rows`.
    pub(super) fn begin(&self, rows: usize) -> Packed {
        let mut values = Packed::default();
        values.bytes.reserve(rows * self.bytes);
        values
    }

    /// Adds its values in `rows` to `values`.
    pub(super) fn add(
        &self,
        values: &mut Packed,
        rows: ChunksExact<'_, u8>,
        heap: Option<&Heap>,
        file: &InputFile,
    ) -> Result<()> {
        let mut array = Vec::new();
        let fixed_bits = if self.shape.varies { 0 } else { self.shape.lengths.iter().product() };
        if !self.shape.varies
            && self.letter != 'X'
            && !matches!(self.scaling, Scaling::Linear { .. })
        {
            // Nearly every column of numbers has one of these widths.
            match self.bytes {
                2 => side_by_side::<2>(rows, self.start, &mut values.bytes),
                4 => side_by_side::<4>(rows, self.start, &mut values.bytes),
                8 => side_by_side::<8>(rows, self.start, &mut values.bytes),
                width => rows.for_each(|row| values.bytes.extend(&row[self.start..][..width])),
            }
            return Ok(());
        }
        let linear = match &self.scaling {
            Scaling::Linear { stored, scale, zero } => {
                Some((stored, values_of((*scale, *zero), self.field.name(), file)))
            }
            _ => None,
        };
        for row in rows {
            let (mut bytes, mut bits) = (&row[self.start..][..self.bytes], fixed_bits);
            if let Some(heap) = heap.filter(|_| self.is_in_heap()) {
                bits = self.gather(bytes, heap, &mut array, file)?;
                bytes = &array;
                if values.bytes.len() > GATHERED_BYTES {
                    return Err(self.bad_array(file));
                }
            }
            match &linear {
                _ if self.letter == 'X' => values.add_bits(bytes, bits),
                Some((stored, value_of)) => {
                    for element in bytes.chunks(stored.element.bytes()) {
                        values.bytes.extend(value_of(number(element, stored)).to_be_bytes());
                    }
                }
                _ => values.bytes.extend(bytes),
            }
            values.end_row(true);
        }
        Ok(())
    }

    pub(super) fn finish(&self, mut values: Packed, file: &InputFile) -> Result<ArrayRef> {
        if self.letter == 'L' && values.bytes.contains(&1) {
            return Err(invalid!(
                "the column `{}` of {file} has 1 and 0 for T and F, as astropy once wrote them, but in \
                 FITS that 0 is a null; read it with astropy, and write it again",
                self.field.name()
            ));
        }
        if let Scaling::OtherSign = self.scaling {
            values.flip_signs(self.shape.element);
        }
        values.unpack(&self.shape)
    }

    /// Reads the array that `pointer` points to, and returns its length.
    fn gather(
        &self,
        pointer: &[u8],
        heap: &Heap,
        array: &mut Vec<u8>,
        file: &InputFile,
    ) -> Result<usize> {
        let half = Element::Integer { bytes: pointer.len() / 2, is_signed: false };
        let (length, offset) = pointer.split_at(half.bytes());
        let (length, offset) = (half.integer(length), half.integer(offset));
        let bytes = match &self.scaling {
            _ if self.letter == 'X' => (length + 7) / 8,
            Scaling::Linear { stored, .. } => length * stored.fixed_bytes() as i128,
            _ => length * self.shape.fixed_bytes() as i128,
        };
        array.clear();
        if bytes > Shape::ROW_BYTES as i128 || (bytes > 0 && offset + bytes > heap.bytes.into()) {
            return Err(self.bad_array(file));
        } else if bytes > 0 {
            array.resize(bytes as usize, 0);
            let read = heap.file.read_exact_at(array, heap.start + offset as u64);
            read.map_err(|cause| file.unreadable(&cause))?;
        }
        Ok(length as usize)
    }

    fn bad_array(&self, file: &InputFile) -> Error {
        let name = self.field.name();
        invalid!("{file} has arrays in `{name}` that are too large or outside it; leave that out")
    }
}

/// Adds the `WIDTH` bytes at `start` of each of the `rows` to `bytes`.
fn side_by_side<const WIDTH: usize>(rows: ChunksExact<'_, u8>, start: usize, bytes: &mut Vec<u8>) {
    let end = bytes.len();
    bytes.resize(end + rows.len() * WIDTH, 0);
    for (value, row) in bytes[end..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(rows) {
        value.copy_from_slice(&row[start..start + WIDTH]);
    }
}

/// The lengths that TDIM gives, if they make up `repeat`.
fn dimensions(given: Option<&str>, repeat: usize, element: Element) -> Vec<usize> {
    let parse = |text: &str| {
        let lengths = text.trim_matches(['(', ')']).split(',').map(|n| n.trim().parse().ok());
        let lengths: Vec<usize> = lengths.collect::<Option<_>>()?;
        let product = lengths.iter().try_fold(1_usize, |product, &n| product.checked_mul(n));
        (product == Some(repeat)).then_some(lengths)
    };
    let plain = || if repeat == 1 && !element.is_text() { vec![] } else { vec![repeat] };
    given.and_then(parse).unwrap_or_else(plain)
}

fn scaled(stored: Shape, scale: f64, zero: f64, is_from_astropy: bool) -> (Shape, Scaling) {
    let is_number = matches!(stored.element, Element::Integer { .. } | Element::Float { .. });
    if !is_number || (scale, zero) == (1.0, 0.0) {
        return (stored, Scaling::None);
    }
    if let Element::Integer { bytes, is_signed } = stored.element {
        let element = Element::Integer { bytes, is_signed: !is_signed };
        let shift = element.range().start - stored.element.range().start;
        if (scale, zero) == (1.0, shift as f64) {
            // TNULL is a stored value, but astropy gives it as it is after TZERO. Its usual filler
            // is known by its value, even in a file that another program has copied.
            let is_shifted = |null| {
                (is_from_astropy && element.range().contains(&null))
                    || null == 999_999 % element.range().end
                    || !stored.element.range().contains(&null)
            };
            let null = stored.null.map(|null| if is_shifted(null) { null } else { null + shift });
            return (Shape { element, null, ..stored }, Scaling::OtherSign);
        }
    }
    let shape = Shape { element: Element::Float { bytes: 8 }, null: None, ..stored.clone() };
    (shape, Scaling::Linear { stored, scale, zero })
}

fn number(bytes: &[u8], stored: &Shape) -> f64 {
    let bits = stored.element.integer(bytes);
    match stored.element {
        Element::Float { bytes: 4 } => f32::from_bits(bits as u32).into(),
        Element::Float { .. } => f64::from_bits(bits as u64),
        _ if Some(bits) == stored.null => f64::NAN,
        _ => bits as f64,
    }
}
