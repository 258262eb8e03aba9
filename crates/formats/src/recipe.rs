//! How a column of a table is made from what one of its files stores.
//!
//! Most columns are stored as they are. But astropy spreads some over several columns, such as the
//! values and their mask, and Hive keeps some in the names of folders.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeListArray, ListArray, StructArray, UInt32Array,
};
use arrow::compute::{CastOptions, cast_with_options, nullif, take};
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;

use crate::astropy::{TimeFormat, in_icrs};
use crate::blanks;
use crate::columns::loosened;

/// A column as the table's reader sees it.
#[derive(Clone)]
pub(crate) struct Column {
    pub(crate) field: Field,
    pub(crate) recipe: Recipe,
}

#[derive(Clone)]
pub(crate) enum Recipe {
    /// The file's column at this position.
    Stored(usize),
    /// The same, where the file has flattened each row's array to one dimension.
    Flattened(usize),
    /// The values of the first column, with a null wherever the second is true.
    Masked(Box<[Column; 2]>),
    /// The values of this column, with a null for each NaN and each empty string.
    BlanksAsNulls(Box<Column>),
    /// A structure with these members.
    Structure(Vec<Column>),
    /// Times in UTC, from the columns that their format needs.
    Time(TimeFormat, Vec<Column>),
    /// The RA (0) or the declination (1) in ICRS, from both halves of a position in FK5 J2000.
    FromFk5(usize, Vec<Column>),
    /// The one value of this array, in every row.
    Constant(ArrayRef),
    /// A column that cannot be read, with the reason and the remedy. The file's other columns can.
    Refused(String),
}

impl Column {
    /// The columns of a file that stores each of them as it is.
    pub(crate) fn all_stored(schema: &Schema) -> Vec<Self> {
        let fields = schema.fields().iter().map(|field| (**field).clone()).enumerate();
        fields.map(|(position, field)| Self { field, recipe: Recipe::Stored(position) }).collect()
    }

    /// The same column, with a null for each NaN and each empty string.
    pub(crate) fn with_blanks_as_nulls(self) -> Self {
        let data_type = loosened(self.field.data_type());
        let field = self.field.with_data_type(data_type).with_nullable(true);
        let given = Self { field: field.clone(), recipe: self.recipe };
        Self { field, recipe: Recipe::BlanksAsNulls(Box::new(given)) }
    }

    /// Adds the positions of the stored columns that this one is made from, or says why it is refused.
    pub(crate) fn list_needs(&self, positions: &mut Vec<usize>) -> Result<(), &str> {
        let parts: &[Self] = match &self.recipe {
            Recipe::Stored(position) | Recipe::Flattened(position) => {
                positions.push(*position);
                &[]
            }
            Recipe::Masked(parts) => parts.as_slice(),
            Recipe::BlanksAsNulls(part) => std::slice::from_ref(part),
            Recipe::Structure(parts) | Recipe::Time(_, parts) | Recipe::FromFk5(_, parts) => parts,
            Recipe::Constant(_) => &[],
            Recipe::Refused(reason) => return Err(reason),
        };
        parts.iter().try_for_each(|part| part.list_needs(positions))
    }

    /// Makes `rows` values, given a way to get the stored column at each position that it needs.
    pub(crate) fn make(
        &self,
        stored: &dyn Fn(usize) -> ArrayRef,
        rows: usize,
    ) -> Result<ArrayRef, ArrowError> {
        let make_all = |parts: &[Self]| {
            parts.iter().map(|part| part.make(stored, rows)).collect::<Result<Vec<_>, _>>()
        };
        let values = match &self.recipe {
            Recipe::Stored(position) => stored(*position),
            Recipe::Flattened(position) => reshape(&stored(*position), self.field.data_type())?,
            Recipe::Masked(parts) => {
                apply_mask(&parts[0].make(stored, rows)?, &parts[1].make(stored, rows)?)?
            }
            Recipe::BlanksAsNulls(part) => blanks::as_nulls(&part.make(stored, rows)?)?,
            Recipe::Structure(parts) => {
                let fields = parts.iter().map(|part| part.field.clone()).collect();
                Arc::new(StructArray::try_new(fields, make_all(parts)?, None)?)
            }
            Recipe::Time(format, parts) => format.decode(&make_all(parts)?)?,
            Recipe::FromFk5(axis, halves) => in_icrs(*axis, halves, &make_all(halves)?)?,
            Recipe::Constant(value) => take(value, &UInt32Array::from_value(0, rows), None)?,
            Recipe::Refused(reason) => return Err(ArrowError::CastError(reason.clone())),
        };
        // The types of a folder's files may differ in the nullability and names of their children.
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(&values, self.field.data_type(), &strict)
    }
}

/// The mask of a column of arrays has the same shape, and applies to each element.
pub(crate) fn apply_mask(values: &ArrayRef, mask: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if let Some(mask) = mask.as_boolean_opt() {
        return nullif(values, mask);
    }
    // pandas gives plain lists.
    if let Some((lists, masks)) = values.as_list_opt::<i32>().zip(mask.as_list_opt::<i32>())
        && lists.offsets() == masks.offsets()
    {
        let items = apply_mask(lists.values(), masks.values())?;
        let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
        let nulls = lists.nulls().cloned();
        return Ok(Arc::new(ListArray::try_new(item, lists.offsets().clone(), items, nulls)?));
    }
    let (Some(lists), Some(masks)) =
        (values.as_fixed_size_list_opt(), mask.as_fixed_size_list_opt())
    else {
        return Err(ArrowError::CastError("its mask has another shape".into()));
    };
    fixed_lists(apply_mask(lists.values(), masks.values())?, lists.value_length(), Some(lists))
}

/// Gives each of the `flat` lists the dimensions of `shape`.
fn reshape(flat: &ArrayRef, shape: &DataType) -> Result<ArrayRef, ArrowError> {
    let DataType::FixedSizeList(item, length) = shape else { return Ok(flat.clone()) };
    let lists = flat.as_fixed_size_list_opt();
    let elements = lists.map_or(flat, FixedSizeListArray::values);
    fixed_lists(reshape(elements, item.data_type())?, *length, lists)
}

/// Lists of `items`, which are null where the `original` ones were.
fn fixed_lists(
    items: ArrayRef,
    length: i32,
    original: Option<&FixedSizeListArray>,
) -> Result<ArrayRef, ArrowError> {
    let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    let nulls = original.and_then(Array::nulls).cloned();
    Ok(Arc::new(FixedSizeListArray::try_new(item, length, items, nulls)?))
}
