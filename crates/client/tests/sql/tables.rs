//! A small sky whose rows crowd the poles, the seam and a corner of the faces, in very small cells.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float32Array, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::util::display::array_value_to_string;
use skyweave_client::{Answer, Batch, Call, Input, Result, Sky, Statement, Table, TilingPolicy};
use tempfile::TempDir;

const FIELDS: [(f64, f64); 5] =
    [(0.0, 90.0), (0.0, -90.0), (0.0, 0.0), (90.0, 41.810_315), (200.0, -30.0)];

/// Rows on a lattice of arcseconds, so that many coincide and many pairs lie exactly at a radius.
pub(crate) fn stars(rows: i64, seed: u64) -> RecordBatch {
    let draw = |row: i64, what: u64, choices: u64| {
        let mixed = (row as u64 + 1000 * seed + 100_000 * what).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((mixed ^ (mixed >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) % choices
    };
    let place = |row: i64| {
        let (ra, dec) = FIELDS[row as usize % FIELDS.len()];
        let [east, north] = [0, 1].map(|axis| draw(row, axis, 17) as f64 - 8.0);
        if dec.abs() == 90.0 {
            return ((east + 8.0) * 20.0, dec - dec.signum() * (north + 8.0) / 3600.0);
        }
        ((ra + east / 3600.0).rem_euclid(360.0), dec + north / 3600.0)
    };
    let known = |row: i64, what| Some(draw(row, what, 40)).filter(|value| value % 10 != 0);
    let all = || 0..rows;
    let columns: [(&str, ArrayRef); 6] = [
        // A few ids come twice.
        (
            "id",
            Arc::new(Int64Array::from_iter_values(
                all().map(|row| row - i64::from(row % 50 == 49) * 5),
            )),
        ),
        ("ra", Arc::new(Float64Array::from_iter_values(all().map(|row| place(row).0)))),
        ("dec", Arc::new(Float64Array::from_iter_values(all().map(|row| place(row).1)))),
        (
            "mag",
            Arc::new(Float64Array::from_iter(
                all().map(|row| Some(10.0 + known(row, 2)? as f64 / 4.0)),
            )),
        ),
        ("Gmag", Arc::new(Float32Array::from_iter(all().map(|row| Some(known(row, 3)? as f32))))),
        (
            "band",
            Arc::new(StringArray::from_iter(
                all().map(|row| Some(["g", "r", "i"][known(row, 4)? as usize % 3])),
            )),
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, column)| (name, column, true)))
        .unwrap()
}

pub(crate) fn catalogs() -> [(&'static str, RecordBatch); 3] {
    [("a", stars(500, 1)), ("b", stars(700, 2)), ("c", stars(60, 3))]
}

/// Some targets have no position, and some an RA below 0. The list of ids has no positions at all.
pub(crate) fn uploads() -> [(&'static str, RecordBatch); 2] {
    let stars = stars(40, 4);
    let ra =
        stars["ra"].as_any().downcast_ref::<Float64Array>().unwrap().values().iter().enumerate();
    let ra: Float64Array = ra
        .map(|(row, &ra)| (row % 7 != 0).then_some(if ra > 300.0 { ra - 360.0 } else { ra }))
        .collect();
    let targets =
        [("n", stars["id"].clone()), ("x", Arc::new(ra) as ArrayRef), ("y", stars["dec"].clone())];
    let ids: ArrayRef =
        Arc::new(Int64Array::from(vec![Some(3), Some(44), Some(44), None, Some(9999)]));
    [
        ("targets", RecordBatch::try_from_iter(targets).unwrap()),
        ("wanted", RecordBatch::try_from_iter([("id", ids)]).unwrap()),
    ]
}

pub(crate) fn table(rows: RecordBatch) -> Table {
    Table::from_batches(rows.schema(), vec![rows])
}

pub(crate) struct Store {
    pub(crate) sky: Sky,
    _folder: TempDir,
}

impl Store {
    /// With each catalog in two batches, so that a cell has several segments.
    pub(crate) fn new() -> Self {
        let store = Self::empty(TilingPolicy { rows_per_cell: 100, ..TilingPolicy::default() });
        for (name, rows) in catalogs() {
            let half = rows.num_rows() / 2;
            store.ingest(name, rows.slice(0, half));
            store.ingest(name, rows.slice(half, half));
        }
        store
    }

    pub(crate) fn empty(policy: TilingPolicy) -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { sky: Sky::open_with(&folder, policy).unwrap(), _folder: folder }
    }

    pub(crate) fn ingest(&self, catalog: &str, rows: RecordBatch) {
        self.sky.ingest(Batch::new(catalog, table(rows)), Call::default()).unwrap();
    }

    pub(crate) fn ask(&self, sql: &str) -> Result<Answer> {
        let named = uploads().into_iter().filter(|(name, _)| sql.contains(name));
        let (names, tables) =
            named.map(|(name, rows)| (name.to_owned(), Input::from(table(rows)))).unzip();
        self.sky.query(Statement { uploads: names, ..Statement::new(sql) }, tables, Call::default())
    }

    pub(crate) fn lines(&self, sql: &str) -> Result<Vec<String>> {
        Ok(lines(&self.ask(sql)?.collect(Call::default())?))
    }
}

/// Each row as text, with every bit of each number.
pub(crate) fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let line = |batch: &RecordBatch, row| {
        let values =
            batch.columns().iter().map(|column| array_value_to_string(column, row).unwrap());
        values.collect::<Vec<_>>().join("|")
    };
    batches
        .iter()
        .flat_map(|batch| (0..batch.num_rows()).map(move |row| line(batch, row)))
        .collect()
}
