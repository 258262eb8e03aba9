//! Writes one HATS table: its partitions, and then the files that list and describe them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::iter;
use std::path::{Path, PathBuf};

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    FileMetaData, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter, RowGroupMetaData,
};
use skyweave_error::{Error, Result};
use skyweave_sky::Cell;

use super::{CATALOG_PROPERTIES, INDEX, properties};
use crate::output::write_file;

const PARTITIONS_PER_FOLDER: u64 = 10_000;

/// `_metadata` repeats every footer, and is built in memory. HATS lets a larger table do without.
const MOST_COLUMN_CHUNKS: usize = 200_000;

pub(super) struct Dataset {
    folder: PathBuf,
    schema: SchemaRef,
    cells: Vec<Cell>,
    rows: u64,
}

impl Dataset {
    pub(super) fn new(folder: PathBuf, schema: SchemaRef) -> Self {
        Self { folder, schema, cells: Vec::new(), rows: 0 }
    }

    pub(super) fn add(
        &mut self,
        cell: Cell,
        batches: impl Iterator<Item = Result<RecordBatch>>,
    ) -> Result<()> {
        self.rows += write_file(&self.place(&partition(cell))?, self.schema.clone(), batches)?;
        self.cells.push(cell);
        Ok(())
    }

    /// Describes the table, with `more` properties than those that it knows, and counts its rows.
    pub(super) fn finish(self, more: &[(&str, &str)]) -> Result<u64> {
        let (common, mut empty) = (self.place("_common_metadata")?, Vec::new());
        crate::parquet::write(&mut empty, &common, &self.schema, iter::empty())?;
        write_synced(&common, &empty)?;
        // Only the disk can have spoilt what has just been written.
        let unread = |cause| Error::writing(&self.folder, &io::Error::other(cause));
        if let Some(footers) = self.footers(&common).map_err(unread)? {
            write_synced(&self.place("_metadata")?, &footers)?;
        }
        let lines = self.cells.iter().map(|cell| format!("{},{}\n", cell.order(), cell.index()));
        let list: String = iter::once("Norder,Npix\n".to_owned()).chain(lines).collect();
        write_synced(&self.folder.join("partition_info.csv"), list.as_bytes())?;

        let order = self.cells.iter().map(|cell| cell.order()).max().unwrap_or(0);
        let own = [
            ("hats_nrows", &*self.rows.to_string()),
            ("hats_order", &order.to_string()),
            ("hats_col_healpix", INDEX),
            ("hats_col_healpix_order", "29"),
            ("hats_npix_suffix", ".parquet"),
        ];
        let text = properties::to_text(&[more, &own].concat());
        for name in CATALOG_PROPERTIES {
            write_synced(&self.folder.join(name), text.as_bytes())?;
        }
        Ok(self.rows)
    }

    /// Makes the folders for a file of the dataset.
    fn place(&self, name: &str) -> Result<PathBuf> {
        let path = self.folder.join("dataset").join(name);
        let made = path.parent().map_or(Ok(()), fs::create_dir_all);
        made.map_err(|cause| Error::writing(&path, &cause))?;
        Ok(path)
    }

    /// A Parquet file that is only a footer, whose row groups are those of the partitions.
    fn footers(&self, common: &Path) -> Result<Option<Vec<u8>>, ParquetError> {
        let footer =
            |path: &Path| ParquetMetaDataReader::new().parse_and_finish(&File::open(path)?);
        let empty = footer(common)?;
        let (file, mut groups) = (empty.file_metadata(), Vec::new());
        for name in self.cells.iter().map(|&cell| partition(cell)) {
            for group in footer(&common.with_file_name(&name))?.row_groups() {
                groups.push(found_in(&name, group)?);
            }
            if groups.len() * file.schema_descr().num_columns() > MOST_COLUMN_CHUNKS {
                return Ok(None);
            }
        }
        let whole = FileMetaData::new(
            file.version(),
            self.rows.cast_signed(),
            file.created_by().map(str::to_owned),
            file.key_value_metadata().cloned(),
            file.schema_descr_ptr(),
            file.column_orders().cloned(),
        );
        let mut bytes = b"PAR1".to_vec();
        ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(whole, groups)).finish()?;
        Ok(Some(bytes))
    }
}

pub(super) fn partition(cell: Cell) -> String {
    let (order, index) = (cell.order(), cell.index());
    format!("Norder={order}/Dir={}/Npix={index}.parquet", index - index % PARTITIONS_PER_FOLDER)
}

fn found_in(name: &str, group: &RowGroupMetaData) -> Result<RowGroupMetaData, ParquetError> {
    let chunks = group.columns().iter().cloned();
    let chunks = chunks.map(|chunk| chunk.into_builder().set_file_path(name.to_owned()).build());
    group.clone().into_builder().set_column_metadata(chunks.collect::<Result<_, _>>()?).build()
}

pub(super) fn write_synced(path: &Path, bytes: &[u8]) -> Result<()> {
    File::create(path)
        .and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
        .map_err(|cause| Error::writing(path, &cause))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    #[test]
    fn a_partition_that_cannot_be_read_back_is_blamed_on_the_disk() {
        let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::new(0, 0).unwrap());
        let ids: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        let rows = RecordBatch::try_from_iter([("id", ids)]).unwrap();
        let mut dataset = Dataset::new(folder.path().to_owned(), rows.schema());
        dataset.add(cell, iter::once(Ok(rows))).unwrap();
        fs::write(dataset.place(&partition(cell)).unwrap(), "").unwrap();
        let error = dataset.finish(&[]).unwrap_err();
        assert!(!error.is_internal() && error.to_string().contains("check the disk"), "{error}");
    }
}
