//! Arrow has a type for Avro's unions, but no catalog, file or query can hold it. So a union of one
//! type becomes that type, and one of several becomes a structure with a member for each.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, new_empty_array};
use arrow::compute::union_extract;
use arrow::datatypes::{DataType, Field, FieldRef};
use arrow::error::ArrowError;

/// The type that values of this `kind` have [without unions](without_unions).
pub(super) fn type_without_unions(kind: &DataType) -> Result<DataType, ArrowError> {
    if !has_union(kind) {
        return Ok(kind.clone());
    }
    Ok(without_unions(&new_empty_array(kind))?.data_type().clone())
}

/// The same `values`, with no union at any depth.
pub(super) fn without_unions(values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let retyped = |field: &FieldRef, values: &ArrayRef| {
        Arc::new(Field::clone(field).with_data_type(values.data_type().clone()))
    };
    let structure = |members: Vec<(&FieldRef, ArrayRef)>, nulls| {
        let field = |(field, values): &(&FieldRef, ArrayRef)| {
            let may_be_null =
                field.is_nullable() || matches!(field.data_type(), DataType::Union(..));
            Field::new(field.name(), values.data_type().clone(), may_be_null)
        };
        let fields = members.iter().map(field).collect();
        let members = members.into_iter().map(|(_, values)| values).collect();
        StructArray::try_new_with_length(fields, members, nulls, values.len())
    };
    Ok(match values.data_type() {
        kind if !has_union(kind) => values.clone(),
        DataType::Union(branches, _) => {
            let mut members = Vec::new();
            for (_, branch) in branches.iter().filter(|(_, it)| !it.data_type().is_null()) {
                let own = without_unions(&union_extract(values.as_union(), branch.name())?)?;
                members.push((
                    Arc::new(Field::new(branch.name(), own.data_type().clone(), true)),
                    own,
                ));
            }
            match &members[..] {
                [(_, only)] => only.clone(),
                all => {
                    let all = all.iter().map(|(field, own)| (field, own.clone())).collect();
                    Arc::new(structure(all, values.logical_nulls())?)
                }
            }
        }
        DataType::Struct(fields) => {
            let members = fields.iter().zip(values.as_struct().columns());
            let members = members.map(|(field, own)| Ok((field, without_unions(own)?)));
            Arc::new(structure(
                members.collect::<Result<_, ArrowError>>()?,
                values.nulls().cloned(),
            )?)
        }
        DataType::List(_) => {
            let (lists, nulls) = (values.as_list::<i32>(), values.nulls().cloned());
            let items = without_unions(lists.values())?;
            let item = Arc::new(Field::new_list_field(items.data_type().clone(), true));
            Arc::new(ListArray::try_new(item, lists.offsets().clone(), items, nulls)?)
        }
        DataType::Map(entry, is_sorted) => {
            let (maps, nulls) = (values.as_map(), values.nulls().cloned());
            let entries = without_unions(&(Arc::new(maps.entries().clone()) as ArrayRef))?;
            let (entry, entries) = (retyped(entry, &entries), entries.as_struct().clone());
            Arc::new(MapArray::try_new(entry, maps.offsets().clone(), entries, nulls, *is_sorted)?)
        }
        _ => values.clone(),
    })
}

/// Whether there is a union in a value of this `kind`.
fn has_union(kind: &DataType) -> bool {
    match kind {
        DataType::Union(..) => true,
        DataType::Struct(fields) => fields.iter().any(|field| has_union(field.data_type())),
        DataType::List(inner) | DataType::Map(inner, _) => has_union(inner.data_type()),
        _ => false,
    }
}
