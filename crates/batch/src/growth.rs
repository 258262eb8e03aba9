//! How much memory it takes to read stored values [as another type](crate::as_type).
//!
//! A null of a fixed size takes all of that size, and a list gets one for each of its items. So two
//! megabytes of old rows may become gigabytes, and whoever converts any asks here first.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{ArrowNativeType, DataType};

use crate::fixed_bytes;
use crate::unpacked::span;

/// The most that a number takes as text, with its offset.
const NUMBER_AS_TEXT_BYTES: usize = 28;

/// The new memory that values of one type need in order to be of another.
#[derive(Default)]
pub struct Growth {
    /// What each value needs for itself.
    own_bytes: usize,
    inner: Inner,
}

/// What the values inside it need.
#[derive(Default)]
enum Inner {
    #[default]
    Nothing,
    /// By their places in the stored struct.
    Members(Vec<(usize, Growth)>),
    /// With the number of them in each value.
    FixedItems(usize, Box<Growth>),
    /// With the least that each takes as it is stored.
    Items(usize, Box<Growth>),
}

impl Growth {
    /// The growth from `stored` to `wanted`. A column that a segment lacks has the type of nulls.
    pub fn between(stored: &DataType, wanted: &DataType) -> Self {
        use DataType as T;
        let (own_bytes, inner) = match (stored, wanted) {
            _ if stored == wanted => return Self::default(),
            (T::List(old), T::List(new)) => {
                let items = Self::between(old.data_type(), new.data_type());
                (0, Inner::Items(least_bytes(old.data_type()).max(1), items.into()))
            }
            (T::FixedSizeList(old, length), T::FixedSizeList(new, other)) if length == other => {
                let items = Self::between(old.data_type(), new.data_type());
                (0, Inner::FixedItems(length.as_usize(), items.into()))
            }
            (T::Struct(old), T::Struct(new)) => {
                let (mut added_bytes, mut members) = (0_usize, Vec::new());
                for field in new {
                    match old.find(field.name()) {
                        Some((_, old)) if old.data_type() == field.data_type() => {}
                        Some((place, old)) => {
                            members
                                .push((place, Self::between(old.data_type(), field.data_type())));
                        }
                        None => {
                            added_bytes = added_bytes.saturating_add(fixed_bytes(field.data_type()))
                        }
                    }
                }
                (added_bytes, Inner::Members(members))
            }
            (_, T::Utf8) if stored.is_numeric() => (NUMBER_AS_TEXT_BYTES, Inner::Nothing),
            _ => (fixed_bytes(wanted), Inner::Nothing),
        };
        Self { own_bytes, inner }
    }

    /// What some `rows` of the stored `values` need, by the items that they really have.
    pub fn bytes(&self, values: &dyn Array, rows: Range<usize>) -> usize {
        let own_bytes = rows.len().saturating_mul(self.own_bytes);
        own_bytes.saturating_add(match &self.inner {
            Inner::Nothing => 0,
            Inner::Members(members) => (members.iter())
                .map(|(place, it)| it.bytes(values.as_struct().column(*place), rows.clone()))
                .fold(0, usize::saturating_add),
            Inner::FixedItems(length, items) => items.bytes(
                values.as_fixed_size_list().values(),
                rows.start * length..rows.end * length,
            ),
            Inner::Items(_, items) => {
                let lists = values.as_list::<i32>();
                items.bytes(lists.values(), span(lists.offsets(), rows))
            }
        })
    }

    /// The most that any one of `values` needs.
    pub fn widest_bytes(&self, values: &dyn Array) -> usize {
        if self.per_stored_byte() == 0.0 {
            return self.per_value() as usize;
        }
        (0..values.len()).map(|row| self.bytes(values, row..row + 1)).max().unwrap_or(0)
    }

    /// The most that so many `rows` could need, if all that is known of them is their stored size.
    pub fn most_bytes(&self, rows: u32, stored_bytes: u64) -> u64 {
        (self.per_value() * f64::from(rows) + self.per_stored_byte() * stored_bytes as f64) as u64
    }

    /// What a value needs if its lists are empty.
    fn per_value(&self) -> f64 {
        self.own_bytes as f64
            + match &self.inner {
                Inner::Nothing | Inner::Items(..) => 0.0,
                Inner::Members(members) => members.iter().map(|(_, it)| it.per_value()).sum(),
                Inner::FixedItems(length, items) => *length as f64 * items.per_value(),
            }
    }

    /// The most that any list's items need for each byte that they are stored in.
    fn per_stored_byte(&self) -> f64 {
        match &self.inner {
            Inner::Nothing => 0.0,
            Inner::Members(members) => {
                members.iter().map(|(_, it)| it.per_stored_byte()).fold(0.0, f64::max)
            }
            Inner::FixedItems(_, items) => items.per_stored_byte(),
            Inner::Items(least_bytes, items) => {
                items.per_stored_byte().max(items.per_value() / *least_bytes as f64)
            }
        }
    }
}

/// No stored value of this type takes less.
fn least_bytes(kind: &DataType) -> usize {
    match kind {
        DataType::Null | DataType::Boolean => 0,
        DataType::Struct(fields) => fields.iter().map(|field| least_bytes(field.data_type())).sum(),
        DataType::FixedSizeList(item, length) => length.as_usize() * least_bytes(item.data_type()),
        other => fixed_bytes(other),
    }
}
