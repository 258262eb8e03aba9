//! Writes a binary table. Its header must give the number of rows, the width of each string and
//! the number that stands for null, so the rows are surveyed and spooled before any is written.

use std::io::{self, BufWriter, Write};
use std::iter::zip;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Field, SchemaRef};
use skyweave_error::{Error, Result, invalid};

use super::column::LETTERS;
use super::header::Cards;
use super::{BLOCK_BYTES, KEPT, MOST_COLUMNS, masks};
use crate::frames::OtherFrame;
use crate::packed::{Element, Packed, Shape, has_null_elements};
use crate::printed::PRINTED_BYTES;
use crate::source::Selection;
use crate::spool;

/// A longer name goes on in a second card, and astropy then cannot open the table.
const LONGEST_NAME_BYTES: usize = 68;

const BUFFER_BYTES: usize = 1 << 20;

/// How FITS spells the signs that units often have. Unicode has two each for micro and for ångström.
const ASCII_UNITS: [(&str, &str); 9] = [
    ("\u{b5}", "u"),
    ("\u{3bc}", "u"),
    ("\u{c5}", "Angstrom"),
    ("\u{212b}", "Angstrom"),
    ("°", "deg"),
    ("⁻", "-"),
    ("¹", "1"),
    ("²", "2"),
    ("³", "3"),
];

pub(crate) fn write(
    out: impl Write,
    schema: &SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch>>,
    may_go_on: impl Fn() -> Result<()>,
    failed: impl Fn(io::Error) -> Error,
) -> Result<()> {
    if schema.fields().len() > MOST_COLUMNS {
        return Err(invalid!("FITS holds {MOST_COLUMNS} columns at most; leave some out"));
    }
    let columns = schema.fields().iter().map(|field| Column::new(field));
    let mut columns = columns.collect::<Result<Vec<_>>>()?;
    let surveyed = batches.map(|batch| {
        let batch = batch?;
        zip(&mut columns, batch.columns()).try_for_each(|(column, array)| column.survey(array))?;
        Ok(batch)
    });
    let kept = spool::keep(schema.clone(), surveyed)?;
    columns.iter_mut().try_for_each(Column::settle)?;
    let own = columns.len();
    let needs_mask = |&at: &usize| {
        let Column { field, shape, .. } = &columns[at];
        let is_free = schema.index_of(masks::mask_of(field).name()).is_err();
        shape.null.is_some()
            && columns[at].letter_and_zero().1 != 0
            && masks::may_have_mask(field.data_type())
            && is_free
    };
    let masked = Vec::from_iter((0..own).filter(needs_mask).take(MOST_COLUMNS - own));
    let mask_fields = Vec::from_iter(masked.iter().map(|&at| masks::mask_of(schema.field(at))));
    let columns = columns.into_iter().map(Ok).chain(mask_fields.iter().map(Column::new));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    let packed_batches = |positions: Vec<usize>| {
        let all = Selection { columns: (0..own).collect(), schema: schema.clone() };
        let (columns, masked, may_go_on) = (&columns, &masked, &may_go_on);
        Ok::<_, Error>(kept.read(all)?.map(move |batch| {
            let batch = may_go_on().and(batch)?;
            let packed = positions.iter().map(|&at| match at.checked_sub(own) {
                None => columns[at].stored(batch.column(at)),
                Some(mask) => columns[at].stored(&masks::flags(batch.column(masked[mask]), None)),
            });
            Ok::<_, Error>((batch.num_rows(), packed.collect::<Result<Vec<_>>>()?))
        }))
    };

    let mut out = BufWriter::with_capacity(BUFFER_BYTES, out);
    let (rows, row_bytes) = (kept.rows().unwrap_or(0), columns.iter().map(Column::bytes).sum());
    let heap_bytes = columns.iter().map(Column::heap_bytes).sum();
    let mut cards = headers(&columns, rows, row_bytes, heap_bytes);
    if !masked.is_empty() {
        masks::declare(schema, &masked, &mut cards);
    }
    cards.end();
    out.write_all(cards.bytes()).map_err(&failed)?;
    let (mut heap_offset, mut line) = (0, Vec::new());
    // Every string is padded to the longest, so a small batch may come to gigabytes.
    let rows_between_checks = BUFFER_BYTES.div_ceil(row_bytes.max(1));
    for batch in packed_batches((0..columns.len()).collect())? {
        let (rows, values) = batch?;
        for row in 0..rows {
            if row % rows_between_checks == 0 {
                may_go_on()?;
            }
            line.clear();
            for (column, values) in zip(&columns, &values) {
                column.add(values.row(row), &mut heap_offset, &mut line);
            }
            out.write_all(&line).map_err(&failed)?;
        }
    }
    if heap_bytes > 0 {
        for batch in
            packed_batches((0..columns.len()).filter(|&at| columns[at].is_in_heap()).collect())?
        {
            let (rows, values) = batch?;
            let mut arrays =
                (0..rows).flat_map(|row| values.iter().map(move |values| values.row(row)));
            arrays.try_for_each(|array| out.write_all(array)).map_err(&failed)?;
        }
    }
    let bytes = rows as usize * row_bytes + heap_bytes;
    let padding = vec![0; bytes.next_multiple_of(BLOCK_BYTES) - bytes];
    out.write_all(&padding).and_then(|()| out.flush()).map_err(failed)
}

fn headers(columns: &[Column], rows: u64, row_bytes: usize, heap_bytes: usize) -> Cards {
    let mut cards = Cards::default();
    for (key, value) in [("SIMPLE", "T"), ("BITPIX", "8"), ("NAXIS", "0"), ("EXTEND", "T")] {
        cards.bare(key, value);
    }
    cards.end();
    cards.text("XTENSION", "BINTABLE");
    let keys = ["BITPIX", "NAXIS", "NAXIS1", "NAXIS2", "PCOUNT", "GCOUNT", "TFIELDS"];
    for (key, value) in zip(keys, [8, 2, row_bytes, rows as usize, heap_bytes, 1, columns.len()]) {
        cards.bare(key, value);
    }
    zip(columns, 1..).for_each(|(column, number)| column.declare(number, &mut cards));
    cards
}

struct Column<'schema> {
    field: &'schema Field,
    /// The field's unit, spelt in ASCII.
    unit: Option<String>,
    shape: Shape,
    has_nulls: bool,
    /// The least and the greatest of its integers, and of zero.
    extremes: (i128, i128),
    /// If its rows vary, the elements of the longest and of all of them.
    longest: usize,
    elements: usize,
}

impl<'schema> Column<'schema> {
    fn new(field: &'schema Field) -> Result<Self> {
        let (name, shape) = (field.name(), Shape::of(field.data_type()));
        let respell = |unit: &String| {
            ASCII_UNITS.iter().fold(unit.clone(), |unit, (sign, word)| unit.replace(sign, word))
        };
        let unit = field.metadata().get("unit").map(respell);
        let is_printable = |text: &str| text.bytes().all(|byte| matches!(byte, b' '..=b'~'));
        if !is_printable(name) {
            return Err(invalid!(
                "FITS can name a column only in ASCII; rename `{name}`, or write another format"
            ));
        } else if name.len() + name.matches('\'').count() > LONGEST_NAME_BYTES {
            return Err(invalid!(
                "FITS can name a column in {LONGEST_NAME_BYTES} characters at most; give `{name}` a \
                 shorter name, as with AS in SQL, or write another format"
            ));
        } else if let Some(unit) = unit.as_ref().filter(|unit| !is_printable(unit)) {
            return Err(invalid!(
                "FITS can give a unit only in ASCII, and `{name}` is in '{unit}'; \
                 leave that column out, or write another format"
            ));
        }
        Ok(Self { field, unit, shape, has_nulls: false, extremes: (0, 0), longest: 0, elements: 0 })
    }

    fn survey(&mut self, array: &ArrayRef) -> Result<()> {
        let element = self.shape.element;
        if let Element::Integer { .. } = element {
            self.has_nulls |= has_null_elements(array);
            let values = self.packed(array)?.bytes;
            let values = values.chunks(element.bytes()).map(|bytes| element.integer(bytes));
            self.extremes = values.fold(self.extremes, |(low, high), n| (low.min(n), high.max(n)));
        }
        if self.shape.varies {
            let values = self.packed(array)?;
            let lengths = (0..array.len()).map(|row| values.row(row).len() / element.bytes());
            self.longest = lengths.fold(self.longest, usize::max);
            self.elements += values.bytes.len() / element.bytes();
            // astropy would take other bytes for UTF-8, but STILTS replaces each of them.
            if element.is_text() && !values.bytes.is_ascii() {
                let mut texts = (0..array.len()).map(|row| values.row(row));
                let example = texts.find(|text| !text.is_ascii()).unwrap_or_default();
                return Err(invalid!(
                    "FITS can hold text only in ASCII, and `{}` has '{:.40}', which TOPCAT and \
                     STILTS would garble; write a VOTable or Parquet, or leave that column out",
                    self.field.name(),
                    String::from_utf8_lossy(example)
                ));
            }
        }
        Ok(())
    }

    /// Chooses the type of an integer and its null. Readers disagree on a TNULL beside a TZERO,
    /// and on signed bytes, so a wider signed type is taken instead wherever one will do.
    fn settle(&mut self) -> Result<()> {
        let Element::Integer { bytes, is_signed } = self.shape.element else { return Ok(()) };
        let (low, high) = self.extremes;
        let own = self.shape.element;
        // astropy applies neither TNULL nor TZERO rightly to arrays whose lengths vary.
        if self.is_in_heap() && (self.has_nulls || high > i64::MAX.into()) {
            if high.max(-low) > 1 << f64::MANTISSA_DIGITS {
                return Err(invalid!(
                    "the lists in `{}` have integers of 2^63 or more, or nulls beside integers over \
                     2^53, which astropy could not read from FITS; leave that column out, or write \
                     Parquet or ECSV",
                    self.field.name()
                ));
            }
            self.shape.element = Element::Float { bytes: 8 };
            return Ok(());
        } else if !self.has_nulls {
            let is_widened = if bytes == 1 { is_signed } else { !is_signed && self.is_in_heap() };
            self.shape.element = if is_widened { Element::signed(8.min(2 * bytes)) } else { own };
            return Ok(());
        }
        let plain = [Element::BYTE, Element::signed(2), Element::signed(4), Element::signed(8)];
        let candidates = plain
            .into_iter()
            .filter(|&plain| plain == own || plain.bytes() > bytes || plain.bytes() == 8);
        let with_null = |element: Element| {
            let range = element.range();
            let ends = [range.start, range.end - 1];
            let null = ends.into_iter().find(|end| !(low..=high).contains(end))?;
            (range.contains(&low) && range.contains(&high)).then_some((element, null))
        };
        // If every choice is taken, packing will find the clash and report it.
        let (element, null) =
            candidates.chain([own]).find_map(with_null).unwrap_or((own, own.range().end - 2));
        (self.shape.element, self.shape.null) = (element, Some(null));
        Ok(())
    }

    /// The element that FITS has for this one, and what must be added to that to give this.
    fn letter_and_zero(&self) -> (char, i128) {
        let (own, stored) = match self.shape.element {
            own @ Element::Integer { bytes: bytes @ 2.., .. } => (own, Element::signed(bytes)),
            own => (own, own),
        };
        let letter = LETTERS.iter().find(|(_, element)| *element == stored);
        (letter.map_or('A', |(letter, _)| *letter), own.range().start - stored.range().start)
    }

    fn is_in_heap(&self) -> bool {
        self.shape.varies && !self.shape.element.is_text()
    }

    fn bytes(&self) -> usize {
        match self.shape.varies {
            true if self.is_in_heap() => 2 * size_of::<u64>(),
            true => self.longest.max(1),
            false => self.shape.fixed_bytes(),
        }
    }

    fn heap_bytes(&self) -> usize {
        if self.is_in_heap() { self.elements * self.shape.element.bytes() } else { 0 }
    }

    fn declare(&self, number: usize, cards: &mut Cards) {
        let key = |stem: &str| format!("{stem}{number}");
        let (letter, zero) = self.letter_and_zero();
        cards.text(&key("TTYPE"), self.field.name());
        let form = match self.bytes() / self.shape.element.bytes() {
            _ if self.is_in_heap() => format!("Q{letter}({})", self.longest),
            1 => letter.to_string(),
            repeat => format!("{repeat}{letter}"),
        };
        cards.text(&key("TFORM"), &form);
        if matches!(self.shape.lengths[..], [1] | [_, _, ..]) {
            let lengths: Vec<_> = self.shape.lengths.iter().map(usize::to_string).collect();
            cards.text(&key("TDIM"), &format!("({})", lengths.join(",")));
        }
        if zero != 0 {
            cards.bare(&key("TZERO"), zero);
        }
        if let Some(null) = self.shape.null {
            cards.bare(&key("TNULL"), null - zero);
        }
        if let Some(frame) = OtherFrame::of_field(self.field) {
            let (system, equinox) = frame.parts();
            system.inspect(|system| cards.text(&key("RADE"), system));
            equinox.inspect(|year| cards.bare(&key("EQUI"), format!("{year:?}")));
        }
        for (stem, name) in KEPT {
            let text =
                if name == "unit" { self.unit.as_ref() } else { self.field.metadata().get(name) };
            if let Some(text) = text {
                cards.text(&key(stem), text);
            }
        }
    }

    fn packed(&self, array: &ArrayRef) -> Result<Packed> {
        Packed::pack(array, &self.shape, PRINTED_BYTES).map_err(|cause| {
            invalid!(
                "FITS cannot hold the column `{}` ({cause}); cast it to text",
                self.field.name()
            )
        })
    }

    fn stored(&self, array: &ArrayRef) -> Result<Packed> {
        let mut values = self.packed(array)?;
        if self.letter_and_zero().1 != 0 {
            values.flip_signs(self.shape.element);
        }
        Ok(values)
    }

    /// Adds one value to a row, or a pointer to where it will be in the heap.
    fn add(&self, value: &[u8], heap_offset: &mut u64, line: &mut Vec<u8>) {
        if self.is_in_heap() {
            let length = (value.len() / self.shape.element.bytes()) as u64;
            line.extend([length, *heap_offset].map(u64::to_be_bytes).as_flattened());
            *heap_offset += value.len() as u64;
        } else {
            line.extend(value);
            if self.shape.varies {
                line.resize(line.len() + self.bytes() - value.len(), 0);
            }
        }
    }
}
