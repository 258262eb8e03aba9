//! A body for batches of [plain columns](plain_schema), without the headers of Arrow's streams.
//!
//! Those take about 100 bytes for each column, and must be built, verified and decoded for every
//! message. For a batch of 55 rows, that is more work than its values are. Nor does a body repeat the
//! *heading* of its table, which the other end has had already: that counts as the schema before the first.
//!
//! ```text
//! body   = mark, batches: u32, batch*
//! batch  = length: u32, a schema or else nothing for the last one, rows: u32, bits of each column,
//!          values of each column
//! bits   = 0 | 1 and a bit for each row that is not null; then, for flags, a bit for each row
//! values = zeros up to a multiple of their width, then the numbers, or the offsets and the text
//! ```

use std::io::Write;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, PrimitiveArray, RecordBatch, StringArray,
    downcast_primitive, downcast_primitive_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, FieldRef, Schema, SchemaRef, ToByteSlice};
use bytes::BufMut;
use skyweave_protocol::plain_schema::{self, MARK};

use crate::narrow::Narrower;

/// An array takes some 150 bytes once it is decoded, however few it was sent in.
const MOST_ARRAYS: usize = 4096;

/// Whether `batch` can be read with the columns of `heading`. Their descriptions may differ.
fn is_under(batch: &RecordBatch, heading: &Schema) -> bool {
    let suits = |((own, values), declared): ((&FieldRef, &ArrayRef), &FieldRef)| {
        (own.name(), own.data_type()) == (declared.name(), declared.data_type())
            && (declared.is_nullable() || values.null_count() == 0)
            && plain_schema::has_type(own.data_type())
    };
    let columns = batch.schema_ref().fields().iter().zip(batch.columns());
    batch.num_columns() == heading.fields().len() && columns.zip(heading.fields()).all(suits)
}

/// The encoded schema of each batch, if all can be sent in this way.
pub(crate) fn schemas_of(
    batches: &[RecordBatch],
    heading: Option<&SchemaRef>,
) -> Option<Vec<Vec<u8>>> {
    let fits = |of: &RecordBatch| of.num_columns() > 0 && u32::try_from(of.num_rows()).is_ok();
    let arrays: usize = batches.iter().map(RecordBatch::num_columns).sum();
    let are_under = heading.is_some_and(|heading| batches.iter().all(|of| is_under(of, heading)));
    let encode = |(number, batch): (usize, &RecordBatch)| {
        let is_as_before =
            are_under || (number > 0 && batches[number - 1].schema_ref() == batch.schema_ref());
        if is_as_before { Some(Vec::new()) } else { plain_schema::encode(batch.schema_ref()) }
    };
    (arrays <= MOST_ARRAYS && batches.iter().all(fits))
        .then(|| batches.iter().enumerate().map(encode).collect())?
}

/// Writes `batches`, which have these `schemas`.
pub(crate) fn write(
    batches: &[RecordBatch],
    schemas: &[Vec<u8>],
    body: &mut Narrower,
) -> std::io::Result<()> {
    let mut head = vec![MARK];
    head.put_u32_le(batches.len() as u32);
    for (batch, schema) in batches.iter().zip(schemas) {
        head.put_u32_le(schema.len() as u32);
        head.extend_from_slice(schema);
        head.put_u32_le(batch.num_rows() as u32);
        for column in batch.columns() {
            let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
            head.push(nulls.is_some().into());
            let flags = column.as_boolean_opt().map(BooleanArray::values);
            for bits in nulls.map(NullBuffer::inner).into_iter().chain(flags) {
                head.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
            }
        }
        body.write_all(&head)?;
        head.clear();
        batch.columns().iter().try_for_each(|column| write_values(column.as_ref(), body))?;
    }
    Ok(())
}

fn write_values(column: &dyn Array, body: &mut Narrower) -> std::io::Result<()> {
    downcast_primitive_array!(
        column => write_numbers(column.values(), body),
        DataType::Utf8 => {
            let texts = column.as_string::<i32>();
            let (first, end) = (texts.value_offsets()[0], texts.value_offsets()[texts.len()]);
            write_numbers(&Vec::from_iter(texts.value_offsets().iter().map(|at| at - first)), body)?;
            body.write_all(&texts.value_data()[first as usize..end as usize])
        }
        _ => Ok(()),
    )
}

fn write_numbers<T: ArrowNativeType>(numbers: &[T], body: &mut Narrower) -> std::io::Result<()> {
    body.write_all(&[0; 8][..body.wide_bytes().wrapping_neg() % size_of::<T>()])?;
    body.write_all(numbers.to_byte_slice())
}

/// Whether a widened body is of this kind.
pub(crate) fn is_plain(body: &[u8]) -> bool {
    body.first() == Some(&MARK)
}

/// The batches of a stranger's body, unless it is malformed. It may panic, so it must be contained.
pub(crate) fn read(body: &Buffer, heading: Option<&SchemaRef>) -> Option<Vec<RecordBatch>> {
    let (mut reader, mut batches, mut arrays) = (Reader { body, at: 1 }, Vec::new(), 0);
    for _ in 0..reader.count()? {
        let schema = match reader.count()? {
            0 => batches.last().map(RecordBatch::schema_ref).or(heading)?.clone(),
            length => plain_schema::decode(reader.bytes(length)?)?,
        };
        arrays += schema.fields().len();
        batches.push((arrays <= MOST_ARRAYS).then(|| reader.batch(schema))??);
    }
    (reader.at == body.len()).then_some(batches)
}

struct Reader<'a> {
    body: &'a Buffer,
    at: usize,
}

impl<'a> Reader<'a> {
    fn bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        let bytes = self.body.as_slice().get(self.at..)?.get(..length)?;
        self.at += length;
        Some(bytes)
    }

    fn count(&mut self) -> Option<usize> {
        Some(u32::from_le_bytes(self.bytes(4)?.try_into().ok()?) as usize)
    }

    fn buffer(&mut self, length: usize) -> Option<Buffer> {
        self.bytes(length).map(|_| self.body.slice_with_length(self.at - length, length))
    }

    fn bits(&mut self, rows: usize) -> Option<BooleanBuffer> {
        Some(BooleanBuffer::new(self.buffer(rows.div_ceil(8))?, 0, rows))
    }

    fn numbers<T: ArrowNativeType>(&mut self, count: usize) -> Option<ScalarBuffer<T>> {
        self.at = self.at.next_multiple_of(size_of::<T>());
        Some(self.buffer(count.checked_mul(size_of::<T>())?)?.into())
    }

    fn batch(&mut self, schema: SchemaRef) -> Option<RecordBatch> {
        let (rows, fields) = (self.count()?, schema.fields());
        let mut bits = Vec::with_capacity(fields.len());
        for field in fields {
            let nulls = if self.bytes(1)? == [0] { None } else { Some(self.bits(rows)?.into()) };
            let is_flag = *field.data_type() == DataType::Boolean;
            bits.push((nulls, if is_flag { Some(self.bits(rows)?) } else { None }));
        }
        // A gateway may add a column for objects.
        let mut columns = Vec::<ArrayRef>::with_capacity(fields.len() + 1);
        for (field, (nulls, flags)) in fields.iter().zip(bits) {
            columns.push(match flags {
                Some(flags) => Arc::new(BooleanArray::new(flags, nulls)),
                None => self.values(field.data_type(), rows, nulls)?,
            });
        }
        RecordBatch::try_new(schema, columns).ok()
    }

    fn values(
        &mut self,
        kind: &DataType,
        rows: usize,
        nulls: Option<NullBuffer>,
    ) -> Option<ArrayRef> {
        macro_rules! numbers {
            ($kind:ty) => {
                Arc::new(PrimitiveArray::<$kind>::new(self.numbers(rows)?, nulls))
            };
        }
        // A stranger's heading may have any type.
        plain_schema::has_type(kind).then_some(())?;
        Some(downcast_primitive! {
            kind => (numbers),
            DataType::Utf8 => {
                let offsets = self.numbers::<i32>(rows + 1).filter(|of| of[0] == 0 && of.is_sorted())?;
                let text = self.buffer(offsets[rows] as usize)?;
                Arc::new(StringArray::try_new(OffsetBuffer::new(offsets), text, nulls).ok()?)
            }
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float32Array, Int8Array, TimestampSecondArray};
    use arrow::datatypes::Field;

    use super::*;
    use crate::narrow::widen;

    fn body_of(batches: &[RecordBatch]) -> Buffer {
        let mut body = Narrower::with_capacity(0);
        write(batches, &schemas_of(batches, None).unwrap(), &mut body).unwrap();
        widen(&body.finish(), usize::MAX).unwrap()
    }

    fn table() -> RecordBatch {
        let some = |gap: i8| (0..21).map(move |row: i8| (row % gap != 0).then_some(row));
        let columns: [(_, ArrayRef); 5] = [
            ("a", Arc::new(Int8Array::from_iter(some(2)))),
            ("b", Arc::new(StringArray::from_iter(some(3).map(|row| Some(format!("é{}", row?)))))),
            ("c", Arc::new(BooleanArray::from_iter(some(4).map(|row| Some(row? % 3 == 0))))),
            ("d", Arc::new(TimestampSecondArray::from_iter_values(0..21))),
            ("e", Arc::new(Float32Array::from_iter(some(5).map(|row| row.map(f32::from))))),
        ];
        RecordBatch::try_from_iter(columns).unwrap()
    }

    #[test]
    fn every_slice_of_a_table_comes_back_whole() {
        let table = table();
        for (start, end) in (0..=21).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            let slice = table.slice(start, end - start);
            let batches = [slice.clone(), table.clone(), slice.project(&[3, 1]).unwrap()];
            assert_eq!(read(&body_of(&batches), None).unwrap(), batches);
        }
    }

    #[test]
    fn a_body_leaves_out_the_columns_of_its_heading_unless_they_differ() {
        let table = table();
        let with_first = |change: fn(Field) -> Field| {
            let mut fields = table.schema().fields().to_vec();
            fields[0] = change(Field::clone(&fields[0])).into();
            Arc::new(Schema::new(fields))
        };
        let is_left_out = |heading: SchemaRef| {
            let (batches, mut body) = ([table.clone()], Narrower::with_capacity(0));
            let schemas = schemas_of(&batches, Some(&heading)).unwrap();
            write(&batches, &schemas, &mut body).unwrap();
            let read = read(&widen(&body.finish(), usize::MAX).unwrap(), Some(&heading)).unwrap();
            assert_eq!(read[0].columns(), table.columns());
            assert_eq!(
                read[0].schema(),
                if schemas[0].is_empty() { heading } else { table.schema() }
            );
            schemas[0].is_empty()
        };
        assert!(is_left_out(with_first(|of| of.with_metadata([("a".into(), "b".into())].into()))));
        assert!(!is_left_out(with_first(|of| of.with_name("other"))));
        assert!(!is_left_out(with_first(|of| of.with_nullable(false))));
        assert!(!is_left_out(with_first(|of| of.with_data_type(DataType::UInt8))));
        assert!(!is_left_out(table.schema().project(&[0]).unwrap().into()));
    }

    #[test]
    fn a_body_that_is_cut_short_or_changed_is_refused_or_else_valid() {
        let body = body_of(&[table()]);
        assert!(
            (0..body.len()).all(|length| read(&body.slice_with_length(0, length), None).is_none())
        );
        for (at, mask) in (0..body.len()).flat_map(|at| [1, 0x10, 0x80, 0xff].map(|of| (at, of))) {
            let mut changed = body.to_vec();
            changed[at] ^= mask;
            for batch in read(&Buffer::from_slice_ref(changed), None).unwrap_or_default() {
                batch.columns().iter().for_each(|of| of.to_data().validate_full().unwrap());
            }
        }
    }
}
