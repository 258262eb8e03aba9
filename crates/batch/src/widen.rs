//! The narrowest type that holds every value of two others, and reading values as such a type.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, ListArray, StructArray};
use arrow::array::{RecordBatch, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Places, Segment};

/// A stored type that holds all values of both, if there is one. Unless that `is_asked` for, they
/// may differ only where one has the type of nulls, as the items of empty lists have.
pub(crate) fn wider(ours: &DataType, theirs: &DataType, is_asked: bool) -> Option<DataType> {
    use DataType as T;
    let item = |ours: &FieldRef, theirs: &FieldRef| {
        let kind = wider(ours.data_type(), theirs.data_type(), is_asked)?;
        Some(Arc::new(Field::new_list_field(kind, true)))
    };
    match (ours, theirs) {
        _ if ours == theirs => Some(ours.clone()),
        (T::Null, other) | (other, T::Null) => Some(other.clone()),
        (T::List(ours), T::List(theirs)) => Some(T::List(item(ours, theirs)?)),
        (T::FixedSizeList(ours, length), T::FixedSizeList(theirs, other)) if length == other => {
            Some(T::FixedSizeList(item(ours, theirs)?, *length))
        }
        (T::Struct(ours), T::Struct(theirs)) => {
            wider_members(ours, theirs, is_asked).map(T::Struct)
        }
        _ if !is_asked => None,
        (&T::Decimal128(digits, scale), &T::Decimal128(other_digits, other_scale)) => {
            let whole = |digits: u8, scale: i8| i16::from(digits) - i16::from(scale);
            let whole = whole(digits, scale).max(whole(other_digits, other_scale));
            let scale = scale.max(other_scale);
            let digits = u8::try_from(whole + i16::from(scale)).ok()?;
            (digits <= DECIMAL128_MAX_PRECISION).then_some(T::Decimal128(digits, scale))
        }
        _ => wider_number(ours, theirs),
    }
}

fn wider_members(ours: &Fields, theirs: &Fields, is_asked: bool) -> Option<Fields> {
    let by_name = |all: &Fields| {
        let members =
            HashMap::<_, _>::from_iter(all.iter().map(|of| (of.name().clone(), of.clone())));
        (members.len() == all.len()).then_some(members)
    };
    let (our_members, their_members) = (by_name(ours)?, by_name(theirs)?);
    let added = theirs.iter().filter(|member| !our_members.contains_key(member.name()));
    let widen = |member: &FieldRef| {
        let name = member.name();
        let Some((ours, theirs)) = our_members.get(name).zip(their_members.get(name)) else {
            return is_asked.then(|| Field::new(name, member.data_type().clone(), true));
        };
        let kind = wider(ours.data_type(), theirs.data_type(), is_asked)?;
        let is_nullable = ours.is_nullable() || theirs.is_nullable();
        (is_asked || is_nullable == ours.is_nullable()).then(|| Field::new(name, kind, is_nullable))
    };
    ours.iter().chain(added).map(widen).collect()
}

fn wider_number(ours: &DataType, theirs: &DataType) -> Option<DataType> {
    use DataType as T;
    // A signed integer holds an unsigned one of half its size, and a float holds either.
    let rank = |kind: &DataType| {
        [kind.is_unsigned_integer(), kind.is_signed_integer(), kind.is_floating()]
            .iter()
            .position(|is| *is)
    };
    let highest = rank(ours)?.max(rank(theirs)?);
    let bytes = |kind: &DataType| {
        Some(kind.primitive_width()? * if rank(kind)? == highest { 1 } else { 2 })
    };
    let needed = bytes(ours)?.max(bytes(theirs)?);
    let candidates = [
        &[T::UInt16, T::UInt32, T::UInt64][..],
        &[T::Int16, T::Int32, T::Int64],
        &[T::Float32, T::Float64],
    ];
    candidates[highest].iter().find(|kind| kind.primitive_width() >= Some(needed)).cloned()
}

/// Stored `values` as another type that their column has had, or has now.
///
/// A later type holds every value. An earlier type is wanted when an old version reads a segment
/// that was merged with newer rows. Its own rows then come back exactly as they were, and what
/// becomes of the newer ones does not matter, for that version does not show them.
pub fn as_type(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    converted(values, kind).map_err(Error::internal)
}

fn converted(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef, ArrowError> {
    use DataType as T;
    let is_plain = |kind: &DataType| kind.is_numeric() || *kind == T::Utf8;
    Ok(match (values.data_type(), kind) {
        (stored, _) if stored == kind => values.clone(),
        _ if values.logical_null_count() == values.len() => new_null_array(kind, values.len()),
        (T::List(_), T::List(item)) => {
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = converted(&items, item.data_type())?;
            Arc::new(ListArray::try_new(item.clone(), offsets, items, nulls)?)
        }
        (T::FixedSizeList(_, length), T::FixedSizeList(item, other)) if length == other => {
            let (_, length, items, nulls) = values.as_fixed_size_list().clone().into_parts();
            let items = converted(&items, item.data_type())?;
            Arc::new(FixedSizeListArray::try_new(item.clone(), length, items, nulls)?)
        }
        (T::Struct(_), T::Struct(fields)) => {
            let (mut members, mut nulls) = (Vec::new(), values.nulls().cloned());
            for field in fields {
                let member = match values.as_struct().column_by_name(field.name()) {
                    Some(member) => converted(member, field.data_type())?,
                    None => new_null_array(field.data_type(), values.len()),
                };
                if !field.is_nullable() {
                    nulls = NullBuffer::union(nulls.as_ref(), member.logical_nulls().as_ref());
                }
                members.push(member);
            }
            Arc::new(StructArray::try_new_with_length(
                fields.clone(),
                members,
                nulls,
                values.len(),
            )?)
        }
        (stored, _) if is_plain(stored) && is_plain(kind) => cast(values, kind)?,
        // The column had only nulls while it was of this type.
        _ => new_null_array(kind, values.len()),
    })
}

/// All the `columns` of `segment`, which has them at `places`, as if it had been written with `layout`.
pub fn as_layout(
    columns: &[ArrayRef],
    segment: &Segment,
    places: Option<&Places>,
    layout: &Layout,
) -> Result<RecordBatch> {
    let (schema, rows) = (layout.schema_of(segment.has_version_column()), segment.rows() as usize);
    let added = schema.fields().len() - layout.key();
    if columns.len() != places.map_or(layout.key(), Places::width) + added
        || columns.iter().any(|column| column.len() != rows)
    {
        return Err(Error::internal(format!("segment {} is misshapen", segment.id)));
    }
    let column = |(column, field): (usize, &FieldRef)| match places {
        None => Ok(columns[column].clone()),
        Some(places) => match places.find(column, layout) {
            Some(stored) => as_type(&columns[stored], field.data_type()),
            None => Ok(new_null_array(field.data_type(), rows)),
        },
    };
    let columns = schema.fields().iter().enumerate().map(column).collect::<Result<_>>()?;
    RecordBatch::try_new(schema, columns).map_err(Error::internal)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, Int64Array, UInt64Array};

    use super::*;

    /// Those of some awkward numbers that `kind` holds.
    fn extremes(kind: &DataType) -> Vec<ArrayRef> {
        let powers = [7, 8, 11, 15, 16, 24, 31, 32, 53, 62].map(|power| 1_i64 << power);
        let near = powers.into_iter().flat_map(|of| [of - 1, of + 1, -of]);
        let sources: [ArrayRef; 3] = [
            Arc::new(Int64Array::from_iter_values(near.chain([i64::MIN, i64::MAX]))),
            Arc::new(UInt64Array::from(vec![u64::MAX])),
            Arc::new(Float64Array::from(vec![0.1, -1e-7, 6e4])),
        ];
        sources.iter().map(|numbers| cast(numbers, kind).unwrap()).collect()
    }

    #[test]
    fn a_wider_type_gives_back_every_value_of_both() {
        use DataType as T;
        let kinds = [
            [T::Int8, T::Int16, T::Int32, T::Int64],
            [T::UInt8, T::UInt16, T::UInt32, T::UInt64],
            [T::Float16, T::Float32, T::Float64, T::Utf8],
            [T::Decimal128(9, 0), T::Decimal128(9, 7), T::Decimal128(38, 1), T::Boolean],
        ];
        let (kinds, mut widened) = (kinds.as_flattened(), 0);
        for (ours, theirs) in kinds.iter().flat_map(|a| kinds.iter().map(move |b| (a, b))) {
            assert_eq!(wider(ours, theirs, false).is_some(), ours == theirs);
            let Some(both) = wider(ours, theirs, true).filter(|_| ours != theirs) else { continue };
            assert_eq!(wider(theirs, ours, true).as_ref(), Some(&both));
            for values in extremes(ours) {
                let back = as_type(&as_type(&values, &both).unwrap(), ours).unwrap();
                assert_eq!(&back, &values, "{ours} by way of {both}");
            }
            widened += 1;
        }
        assert_eq!(widened, 2 * (6 + 6 + 12 + 3 + 18 + 2));
    }
}
