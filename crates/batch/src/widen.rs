//! The narrowest type that holds every value of two others, and reading values as such a type.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, FixedSizeListArray, ListArray, StructArray};
use arrow::array::{RecordBatch, new_null_array};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, FieldRef, Fields};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType, UInt64Type};
use arrow::error::ArrowError;
use skyweave_error::{Error, Result};
use skyweave_ledger::{Layout, Places, Segment};

use crate::unpacked::span;
use crate::{Growth, check_unpacked};

/// Any number of rows may grow by this much each, which is what their keys and positions take anyway.
pub const PLAIN_VALUE_BYTES: usize = 32;

/// The key of a field's metadata that marks doubles of which some came as 32-bit floats.
pub const NARROW_FLOATS: &str = "narrow_floats";

/// Whether the type `own` has 32-bit floats where the `wider` one has doubles.
pub(crate) fn widens_floats(own: &DataType, wider: &DataType) -> bool {
    match (own, wider) {
        (DataType::Struct(own), DataType::Struct(wider)) => own.iter().any(|own| {
            let wider = wider.find(own.name());
            wider.is_some_and(|(_, wider)| widens_floats(own.data_type(), wider.data_type()))
        }),
        types => types == (&DataType::Float32, &DataType::Float64),
    }
}

/// How far our type may be from theirs.
#[derive(Clone, Copy)]
pub(crate) struct Leeway {
    /// If not, ours changes only where it has the type of nulls, as the items of empty lists have.
    pub(crate) is_asked: bool,
    /// Whether we, and whether they, have no [large integer](has_large_integer).
    pub(crate) are_small: [bool; 2],
}

/// A stored type that holds all values of both, if there is one.
pub(crate) fn wider(ours: &DataType, theirs: &DataType, leeway: Leeway) -> Option<DataType> {
    use DataType as T;
    let item = |ours: &FieldRef, theirs: &FieldRef| {
        let kind = wider(ours.data_type(), theirs.data_type(), leeway)?;
        Some(Arc::new(Field::new_list_field(kind, true)))
    };
    match (ours, theirs) {
        _ if ours == theirs => Some(ours.clone()),
        (T::Null, other) | (other, T::Null) => Some(other.clone()),
        (T::List(ours), T::List(theirs)) => Some(T::List(item(ours, theirs)?)),
        (T::FixedSizeList(ours, length), T::FixedSizeList(theirs, other)) if length == other => {
            Some(T::FixedSizeList(item(ours, theirs)?, *length))
        }
        (T::Struct(ours), T::Struct(theirs)) => wider_members(ours, theirs, leeway).map(T::Struct),
        (T::Float64, T::Int64 | T::UInt64) if leeway.are_small[1] => Some(T::Float64),
        _ if is_finer(ours, theirs) => leeway.are_small[1].then(|| ours.clone()),
        _ if !leeway.is_asked => None,
        _ if is_finer(theirs, ours) => leeway.are_small[0].then(|| theirs.clone()),
        (T::Int64 | T::UInt64, _) if theirs.is_floating() => {
            leeway.are_small[0].then_some(T::Float64)
        }
        (_, T::Int64 | T::UInt64) if ours.is_floating() => {
            leeway.are_small[1].then_some(T::Float64)
        }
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

/// Whether these are the same times, in nanoseconds and in microseconds. The INT96 times of Parquet
/// are read as either, by their values.
fn is_finer(fine: &DataType, coarse: &DataType) -> bool {
    use DataType::Timestamp;
    matches!((fine, coarse), (Timestamp(Nanosecond, zone), Timestamp(Microsecond, other)) if zone == other)
}

fn wider_members(ours: &Fields, theirs: &Fields, leeway: Leeway) -> Option<Fields> {
    let is_asked = leeway.is_asked;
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
        let kind = wider(ours.data_type(), theirs.data_type(), leeway)?;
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

/// Whether `values` have an integer beyond 2^53, or microseconds beyond what nanoseconds can count,
/// at any depth. If a type is `wanted` for them, only those count that it would make floats or nanoseconds.
pub(crate) fn has_large_integer(values: &dyn Array, wanted: Option<&DataType>) -> bool {
    use DataType as T;
    let is_large = |size: u64| size > 1 << f64::MANTISSA_DIGITS;
    let inner = |name: &str| {
        wanted.map(|kind| match kind {
            T::List(item) | T::FixedSizeList(item, _) => item.data_type(),
            T::Struct(members) => members.find(name).map_or(&T::Null, |(_, it)| it.data_type()),
            _ => &T::Null,
        })
    };
    match values.data_type() {
        T::List(_) => {
            let lists = values.as_list::<i32>();
            let own = span(lists.offsets(), 0..lists.len());
            has_large_integer(&lists.values().slice(own.start, own.len()), inner(""))
        }
        T::FixedSizeList(..) => has_large_integer(values.as_fixed_size_list().values(), inner("")),
        T::Struct(fields) => (fields.iter().zip(values.as_struct().columns()))
            .any(|(field, member)| has_large_integer(member, inner(field.name()))),
        kind @ T::Timestamp(Microsecond, _) if wanted.is_none_or(|it| is_finer(it, kind)) => {
            let mut times = values.as_primitive::<TimestampMicrosecondType>().iter().flatten();
            times.any(|time| time.checked_mul(1000).is_none())
        }
        _ if wanted.is_some_and(|kind| !kind.is_floating()) => false,
        T::Int64 => values
            .as_primitive::<Int64Type>()
            .iter()
            .flatten()
            .any(|it| is_large(it.unsigned_abs())),
        T::UInt64 => values.as_primitive::<UInt64Type>().iter().flatten().any(is_large),
        _ => false,
    }
}

/// Stored `values` as another type that their column has had, or has now.
///
/// A later type holds every value. An earlier type is wanted when an old version reads a segment
/// that was merged with newer rows. Its own rows then come back exactly as they were, and what
/// becomes of the newer ones does not matter, for that version does not show them.
///
/// Values that would [grow](Growth) by more than one Arrow batch may take are refused.
pub fn as_type(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef> {
    let bytes = Growth::between(values.data_type(), kind).bytes(values, 0..values.len());
    check_unpacked(bytes.saturating_sub(PLAIN_VALUE_BYTES * values.len()))?;
    converted(values, kind).map_err(Error::internal)
}

fn converted(values: &ArrayRef, kind: &DataType) -> Result<ArrayRef, ArrowError> {
    use DataType as T;
    let is_plain = |kind: &DataType| kind.is_numeric() || *kind == T::Utf8;
    Ok(match (values.data_type(), kind) {
        (stored, _) if stored == kind => values.clone(),
        (T::List(_), T::List(item)) => {
            // A slice of lists still has the items of all the others.
            let (_, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let own = span(&offsets, 0..values.len());
            let items = converted(&items.slice(own.start, own.len()), item.data_type())?;
            let offsets = OffsetBuffer::from_lengths(offsets.lengths());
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
        (stored, _) if is_plain(stored) && is_plain(kind) && values.null_count() < values.len() => {
            cast(values, kind)?
        }
        (stored, _) if is_finer(stored, kind) || is_finer(kind, stored) => cast(values, kind)?,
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
        let asked = |is_asked| Leeway { is_asked, are_small: [false; 2] };
        let (kinds, mut widened) = (kinds.as_flattened(), 0);
        for (ours, theirs) in kinds.iter().flat_map(|a| kinds.iter().map(move |b| (a, b))) {
            assert_eq!(wider(ours, theirs, asked(false)).is_some(), ours == theirs);
            let Some(both) = wider(ours, theirs, asked(true)).filter(|_| ours != theirs) else {
                continue;
            };
            assert_eq!(wider(theirs, ours, asked(true)).as_ref(), Some(&both));
            for values in extremes(ours) {
                let back = as_type(&as_type(&values, &both).unwrap(), ours).unwrap();
                assert_eq!(&back, &values, "{ours} by way of {both}");
            }
            widened += 1;
        }
        assert_eq!(widened, 2 * (6 + 6 + 12 + 3 + 18 + 2));
    }
}
