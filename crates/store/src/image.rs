//! A segment as it is to be stored, in a form that one node can send to another.
//!
//! ```text
//! image = the columns | what a pack's directory says of them | the columns' length: u64 | checksum: u64
//! ```

use arrow::array::ArrayRef;
use arrow::buffer::Buffer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skyweave_error::{Error, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::stored::StoredColumn;
use crate::{Encoded, Mapping, SegmentId};

/// The bytes of an image. Nothing can be made of them unless they are whole, and are the segment's own.
#[derive(Clone, Debug)]
pub struct Image(pub Buffer);

impl Image {
    /// The image of the segment called `id`.
    pub fn new(id: SegmentId, Encoded { packing, bytes, entries }: Encoded) -> Result<Self> {
        let length = bytes.len() as u64;
        let mut bytes = postcard::to_extend(&(packing, entries), bytes).map_err(Error::internal)?;
        bytes.extend(length.to_le_bytes());
        bytes.extend(checksum(id, &bytes));
        Ok(Self(Buffer::from_vec(bytes)))
    }

    /// Fails unless this is the whole image of that segment.
    pub fn check(&self, id: SegmentId) -> Result<()> {
        self.checked(id).map(drop)
    }

    fn checked(&self, id: SegmentId) -> Result<&[u8]> {
        let whole = self.0.split_last_chunk().filter(|(all, sum)| checksum(id, all) == **sum);
        whole.map(|(all, _)| all).ok_or_else(|| damaged(id))
    }

    /// The segment, ready to be written.
    pub fn open(&self, id: SegmentId) -> Result<Encoded> {
        let damaged = || damaged(id);
        let (rest, length) = self.checked(id)?.split_last_chunk().ok_or_else(damaged)?;
        let parts = rest.split_at_checked(u64::from_le_bytes(*length) as usize);
        let (bytes, directory) = parts.ok_or_else(damaged)?;
        let (packing, entries) = postcard::from_bytes(directory).map_err(|_| damaged())?;
        Ok(Encoded { packing, bytes: bytes.to_vec(), entries })
    }

    /// The columns that a reader will get, if the indexes that are stored with them are theirs.
    pub fn decode(&self, id: SegmentId) -> Result<Vec<ArrayRef>> {
        let Encoded { bytes, entries, .. } = self.open(id)?;
        let (file, mut start) = (Mapping::simulated(&bytes), 0);
        drop(bytes);
        let decode = |entry| {
            let column = StoredColumn::at(start, entry);
            start = column.whole.bytes.end;
            let values = column.copy(&file)?;
            column.check_index(&file, &values).map(|()| values)
        };
        entries.into_iter().map(decode).collect::<Result<_, _>>().map_err(Error::internal)
    }
}

impl Serialize for Image {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Image {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(from).map(|bytes| Self(Buffer::from(bytes)))
    }
}

fn damaged(id: SegmentId) -> Error {
    Error::unavailable(format!("the image of segment {id} is damaged"))
}

fn checksum(id: SegmentId, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(id.to_string().as_bytes())).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float32Array, Int64Array, StringArray};

    use super::*;
    use crate::{BLOCK_ROWS, Packing, Roles, StagingId};

    /// Scattered ids, text, and numbers with nulls.
    fn columns(rows: usize, seed: u64) -> Vec<ArrayRef> {
        let drawn = || (0..rows).map(|row| xxh3_64_with_seed(&row.to_le_bytes(), seed));
        vec![
            Arc::new(Int64Array::from_iter_values(drawn().map(|it| it as i64))),
            Arc::new(StringArray::from_iter_values(drawn().map(|it| (it % 99).to_string()))),
            Arc::new(Float32Array::from_iter(drawn().map(|it| (it % 3 > 0).then_some(it as f32)))),
        ]
    }

    fn encoded(columns: &[ArrayRef]) -> Encoded {
        let roles = Roles { id: 0, ra: 9, dec: 9, key: 9 };
        let mut encoded = Encoded::new(Packing::Compressed(Some(roles)));
        columns.iter().for_each(|column| _ = encoded.push(column).unwrap());
        encoded
    }

    #[test]
    fn an_image_gives_its_columns_back_unless_it_is_changed_cut_short_or_misnamed() {
        let [id, other] = [0, 1].map(|number| StagingId::fresh().segment(number));
        for rows in [1, 20, 9 * BLOCK_ROWS] {
            let image = Image::new(id, encoded(&columns(rows, 0))).unwrap();
            assert_eq!(image.decode(id).unwrap(), columns(rows, 0));
            assert!(image.open(other).is_err());
            for place in (0..image.0.len()).step_by(rows) {
                let mut bytes = image.0.to_vec();
                bytes[place] ^= 1;
                assert!(Image(Buffer::from_vec(bytes)).open(id).is_err());
                assert!(Image(image.0.slice_with_length(0, place)).open(id).is_err());
            }
        }
    }

    #[test]
    fn an_index_is_refused_for_values_that_it_was_not_made_of() {
        let Encoded { bytes, entries, .. } = encoded(&columns(9 * BLOCK_ROWS, 0));
        let (file, ids) = (Mapping::simulated(&bytes), StoredColumn::at(0, entries[0].clone()));
        let own = ids.copy(&file).unwrap();
        assert!(ids.check_index(&file, &own).is_ok());
        assert!(ids.check_index(&file, &columns(9 * BLOCK_ROWS, 1)[0]).is_err());
    }
}
