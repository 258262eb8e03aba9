//! How large values will be once they are stored.
//!
//! Runs, dictionaries, views and nulls let a few bytes stand for terabytes, so this is found before
//! anything is converted.

use std::ops::Range;

use arrow::array::{Array, AsArray, GenericListViewArray, OffsetSizeTrait};
use arrow::array::{downcast_dictionary_array, downcast_run_array};
use arrow::datatypes::{ArrowNativeType, DataType};
use skyweave_error::{Result, invalid};

/// Our own client cuts tables into batches of a thirtieth of this.
const LARGEST_BYTES: usize = 256 << 20;

/// However small an item of a list is, its fingerprint takes this much.
const ITEM_BYTES: usize = 8;

/// The size of `values` as the type `stored`, or some size that [`check_unpacked`] refuses.
pub fn unpacked_bytes(values: &dyn Array, stored: &DataType) -> usize {
    let mut tally = Tally(values.len().saturating_mul(fixed_bytes(stored)));
    let _ = tally.add(0).and_then(|()| tally.contents(values, 0..values.len(), stored));
    tally.0
}

/// Refuses a batch that would unpack to this many bytes, if they are too many.
pub fn check_unpacked(bytes: usize) -> Result<usize> {
    if bytes > LARGEST_BYTES {
        return Err(invalid!(
            "one Arrow batch would unpack to over {} MiB; send smaller batches, or smaller rows",
            LARGEST_BYTES >> 20
        ));
    }
    Ok(bytes)
}

/// What every value of a type takes once it is stored, even a null. It is never nothing.
pub fn fixed_bytes(kind: &DataType) -> usize {
    let count = |declared: &i32| usize::try_from(*declared).unwrap_or(usize::MAX);
    let bytes = match kind {
        DataType::FixedSizeBinary(length) => count(length),
        DataType::FixedSizeList(item, length) => {
            count(length).saturating_mul(fixed_bytes(item.data_type()).max(ITEM_BYTES))
        }
        DataType::Struct(fields) => {
            fields.iter().map(|field| fixed_bytes(field.data_type())).fold(0, usize::saturating_add)
        }
        DataType::Dictionary(_, values) => fixed_bytes(values),
        DataType::RunEndEncoded(_, values) => fixed_bytes(values.data_type()),
        other => other.primitive_width().unwrap_or(size_of::<i32>()),
    };
    bytes.max(1)
}

/// Rows are counted before they are visited, so the limit on bytes is also one on time.
struct Tally(usize);

impl Tally {
    fn add(&mut self, bytes: usize) -> Option<()> {
        self.0 = self.0.saturating_add(bytes);
        (self.0 <= LARGEST_BYTES).then_some(())
    }

    /// Adds what `rows` hold beyond their fixed size, once they have the type `stored`.
    fn contents(
        &mut self,
        array: &dyn Array,
        mut rows: Range<usize>,
        stored: &DataType,
    ) -> Option<()> {
        use DataType as T;
        let item = match stored {
            T::List(item) | T::FixedSizeList(item, _) | T::Map(item, _) => item.data_type(),
            _ => &T::Null,
        };
        let viewed = |views: &[u128]| views.iter().map(|&view| view as u32 as usize).sum();
        match array.data_type() {
            T::Utf8 => self.add(span(array.as_string::<i32>().offsets(), rows).len()),
            T::LargeUtf8 => self.add(span(array.as_string::<i64>().offsets(), rows).len()),
            T::Binary => self.add(span(array.as_binary::<i32>().offsets(), rows).len()),
            T::LargeBinary => self.add(span(array.as_binary::<i64>().offsets(), rows).len()),
            T::Utf8View => self.add(viewed(&array.as_string_view().views()[rows])),
            T::BinaryView => self.add(viewed(&array.as_binary_view().views()[rows])),
            T::List(_) => {
                let list = array.as_list::<i32>();
                self.items(list.values(), span(list.offsets(), rows), item)
            }
            T::LargeList(_) => {
                let list = array.as_list::<i64>();
                self.items(list.values(), span(list.offsets(), rows), item)
            }
            T::Map(..) => {
                self.items(array.as_map().entries(), span(array.as_map().offsets(), rows), item)
            }
            T::ListView(_) => self.list_views(array.as_list_view::<i32>(), rows, item),
            T::LargeListView(_) => self.list_views(array.as_list_view::<i64>(), rows, item),
            T::FixedSizeList(_, length) => {
                let items = rows.start * length.as_usize()..rows.end * length.as_usize();
                self.contents(array.as_fixed_size_list().values(), items, item)
            }
            T::Struct(_) => {
                let structs = array.as_struct();
                structs.fields().iter().zip(structs.columns()).try_for_each(|(field, values)| {
                    let member = match stored {
                        T::Struct(all) if field.data_type().is_nested() => all.find(field.name()),
                        _ => None,
                    };
                    self.contents(
                        values,
                        rows.clone(),
                        member.map_or(&T::Null, |(_, it)| it.data_type()),
                    )
                })
            }
            T::Dictionary(..) => downcast_dictionary_array!(
                array => rows.filter_map(|row| array.key(row))
                    .try_for_each(|key| self.contents(array.values(), key..key + 1, stored)),
                _ => Some(()),
            ),
            T::RunEndEncoded(..) => downcast_run_array!(
                array => rows.try_for_each(|row| {
                    let run = array.get_physical_index(row);
                    self.contents(array.values(), run..run + 1, stored)
                }),
                _ => Some(()),
            ),
            _ => Some(()),
        }
    }

    fn list_views(
        &mut self,
        lists: &GenericListViewArray<impl OffsetSizeTrait>,
        mut rows: Range<usize>,
        item: &DataType,
    ) -> Option<()> {
        rows.try_for_each(|row| {
            let start = lists.value_offset(row).as_usize();
            self.items(lists.values(), start..start + lists.value_size(row).as_usize(), item)
        })
    }

    fn items(&mut self, values: &dyn Array, items: Range<usize>, stored: &DataType) -> Option<()> {
        let each = fixed_bytes(values.data_type()).max(fixed_bytes(stored)).max(ITEM_BYTES);
        self.add(items.len().saturating_mul(each))?;
        self.contents(values, items, stored)
    }
}

pub(crate) fn span(offsets: &[impl ArrowNativeType], rows: Range<usize>) -> Range<usize> {
    offsets[rows.start].as_usize()..offsets[rows.end].as_usize()
}
