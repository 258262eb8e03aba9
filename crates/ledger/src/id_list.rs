//! The ids that a withdrawal names, in the few bytes that its record keeps them in.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, StringArray, UInt64Array};
use arrow::datatypes::{DataType, Int64Type, UInt64Type};
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use crate::Ids;

/// With this bit turned over, signed numbers are in the same order as unsigned ones.
const SIGN: u64 = 1 << 63;

/// Distinct ids in order. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdList(#[serde(with = "crate::whole_bytes")] Arc<[u8]>);

/// What the bytes of a list that has any ids stand for. A number is kept as its step from the one before.
#[derive(Serialize, Deserialize)]
enum Unpacked<'a> {
    Signed(Vec<u64>),
    Unsigned(Vec<u64>),
    Text(#[serde(borrow)] Vec<&'a str>),
}

impl IdList {
    /// The distinct values in some `columns` of ids, which all have one of the types that ids are stored in.
    pub fn of(columns: &[ArrayRef]) -> Result<Self> {
        let Some(first) = columns.iter().find(|column| !column.is_empty()) else {
            return Ok(Self::default());
        };
        let all = columns.iter().filter(|column| column.data_type() == first.data_type());
        let unpacked = match first.data_type() {
            DataType::Int64 => {
                let ids = all.flat_map(|column| column.as_primitive::<Int64Type>().values());
                Unpacked::Signed(steps(ids.map(|&id| id as u64 ^ SIGN).collect()))
            }
            DataType::UInt64 => {
                let ids = all.flat_map(|column| column.as_primitive::<UInt64Type>().values());
                Unpacked::Unsigned(steps(ids.copied().collect()))
            }
            DataType::Utf8 => {
                let ids = all.flat_map(|column| column.as_string::<i32>().iter().flatten());
                Unpacked::Text(distinct(ids.collect()))
            }
            other => return Err(Error::internal(format!("ids are {other}"))),
        };
        Ok(Self(postcard::to_extend(&unpacked, Vec::new()).map_err(Error::internal)?.into()))
    }

    /// The distinct values among some `ids`.
    pub fn of_integers(ids: Vec<i64>) -> Result<Self> {
        Self::of(&[Arc::new(Int64Array::from(ids))])
    }

    /// The ids as a column. If there are none, its type is `Int64`.
    pub fn column(&self) -> Result<ArrayRef> {
        if self.is_empty() {
            return Ok(Arc::new(Int64Array::from_value(0, 0)));
        }
        Ok(match postcard::from_bytes(&self.0).map_err(Error::internal)? {
            Unpacked::Signed(steps) => {
                Arc::new(Int64Array::from_iter_values(sums(steps).map(|id| (id ^ SIGN) as i64)))
            }
            Unpacked::Unsigned(steps) => Arc::new(UInt64Array::from_iter_values(sums(steps))),
            Unpacked::Text(ids) => Arc::new(StringArray::from(ids)),
        })
    }

    /// The range that they lie in.
    pub fn range(&self) -> Result<Ids> {
        let column = self.column()?;
        let at = |row| match column.data_type() {
            DataType::Int64 => Ids::only(column.as_primitive::<Int64Type>().value(row)),
            DataType::UInt64 => Ids::only(column.as_primitive::<UInt64Type>().value(row)),
            _ => Ids::ANY,
        };
        Ok(column.len().checked_sub(1).map_or(Ids::NONE, |last| at(0).spanning(at(last))))
    }

    /// Whether it has no ids.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// A number that tells it from other lists. Stores keep this, so it must never change.
    pub fn hash(&self) -> u64 {
        xxh3_64(&self.0)
    }
}

fn distinct<T: Ord>(mut all: Vec<T>) -> Vec<T> {
    all.sort_unstable();
    all.dedup();
    all
}

fn steps(numbers: Vec<u64>) -> Vec<u64> {
    let mut last = 0;
    distinct(numbers).into_iter().map(|next| next - std::mem::replace(&mut last, next)).collect()
}

fn sums(steps: Vec<u64>) -> impl Iterator<Item = u64> {
    steps.into_iter().scan(0_u64, |sum, step| {
        *sum = sum.wrapping_add(step);
        Some(*sum)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_each_type_come_back_in_order_and_once_each() {
        let signed = |ids: &[i64]| Arc::new(Int64Array::from(ids.to_vec())) as ArrayRef;
        let unsigned = |ids: &[u64]| Arc::new(UInt64Array::from(ids.to_vec())) as ArrayRef;
        let text = |ids: &[&str]| Arc::new(StringArray::from(ids.to_vec())) as ArrayRef;
        for (given, expected) in [
            ([signed(&[i64::MAX, -1]), signed(&[i64::MIN, -1])], signed(&[i64::MIN, -1, i64::MAX])),
            ([unsigned(&[]), unsigned(&[u64::MAX, 0, 0])], unsigned(&[0, u64::MAX])),
            ([text(&["b", ""]), text(&["a", "b"])], text(&["", "a", "b"])),
        ] {
            assert_eq!(&IdList::of(&given).unwrap().column().unwrap(), &expected);
        }
    }
}
