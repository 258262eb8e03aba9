//! Rows that the gateway computes and then matches as it would an upload: sorted, spilled and cut.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::{DFSchema, Result as SqlResult};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, cast, ident};
use futures::StreamExt;
use skyweave_batch::ColumnNames;
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Heading, Rows};
use skyweave_query::{Positions, explain};
use skyweave_sky::{Key, Position};
use skyweave_store::batch_bytes;

use crate::upload::{stored_columns, stored_schema};

/// Fed rows wait on the gateway's disk, twice over, and a join can make any number of them.
pub(super) const MOST_FED_BYTES: usize = 4 << 30;

/// A row without a position has to be somewhere, so it is put at (0, 0) with this column false.
pub(super) const HAS_POSITION: &str = "has_position";

#[derive(Debug)]
pub(crate) struct Feed {
    /// The input's columns under plain names, and then RA and declination.
    pub(crate) plan: LogicalPlan,
    /// Those, and then [`HAS_POSITION`].
    schema: SchemaRef,
    /// Whether rows without a position are wanted, as rows without a partner.
    pub(super) is_kept: bool,
}

impl Feed {
    pub(super) fn new(input: &LogicalPlan, position: &[Expr], is_kept: bool) -> Result<Self> {
        let columns = input.schema().columns().into_iter().enumerate();
        let columns =
            columns.map(|(number, column)| Expr::Column(column).alias(format!("c{number}")));
        let position = position.iter().zip(["ra", "dec"]).map(|(of, name)| of.clone().alias(name));
        let plan = Projection::try_new(columns.chain(position).collect(), Arc::new(input.clone()));
        let plan = LogicalPlan::Projection(plan.map_err(explain)?);
        let mut fields = plan.schema().fields().to_vec();
        // The statement has said what these are, and its filters may have left any slice of the sky.
        for field in fields.iter_mut().rev().take(2) {
            let degrees = [("unit".into(), "deg".into())].into();
            *field = Arc::new(Field::clone(field).with_metadata(degrees));
        }
        fields.push(Arc::new(Field::new(HAS_POSITION, DataType::Boolean, true)));
        Ok(Self { plan, schema: stored_schema(&Schema::new(fields))?, is_kept })
    }

    /// Each column of the input, as computed from those that are fed.
    pub(super) fn columns(&self, input: &DFSchema) -> SqlResult<Vec<Expr>> {
        let columns = self.schema.fields().iter().zip(input.fields()).map(|(fed, given)| {
            let (column, wanted) = (ident(fed.name()), given.data_type());
            if fed.data_type() == wanted { column } else { cast(column, wanted.clone()) }
        });
        Ok(columns.collect())
    }

    /// Rows without a position are in no range of keys, so no `missing` one may take them with it.
    pub(crate) fn check_not_lost_in(&self, missing: &[Range<Key>]) -> Result<()> {
        let nowhere = Position::new(0.0, 0.0)?.key();
        if self.is_kept && missing.iter().any(|keys| keys.contains(&nowhere)) {
            return Err(Error::Unavailable(
                "rows without a position are joined at (0, 0), which is unreachable; try again, or use an inner join".into(),
            ));
        }
        Ok(())
    }

    pub(super) fn heading(&self) -> Heading {
        let [ra, dec] = ["ra", "dec"].map(|name| Some(name.to_owned()));
        Heading {
            schema: self.schema.clone(),
            names: ColumnNames { id: None, ra, dec, ..Default::default() },
        }
    }

    /// The upload that the batches of [`Feed::plan`] make.
    pub(super) fn rows(self: Arc<Self>, batches: SendableRecordBatchStream) -> Rows {
        let (heading, mut bytes) = (self.heading(), 0);
        let place = move |batch: SqlResult<RecordBatch>| {
            let batch = self.place(&batch.map_err(explain)?)?;
            bytes += batch_bytes(&batch);
            if bytes > MOST_FED_BYTES {
                return Err(too_much());
            }
            Ok(batch)
        };
        Rows { heading, batches: batches.map(place).boxed() }
    }

    fn place(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Some((own, [ra, dec])) = batch.columns().split_last_chunk() else {
            return Err(Error::internal("fed rows have no positions"));
        };
        let positions = Positions::new(ra, dec);
        let positions =
            (0..batch.num_rows()).map(|row| positions.at(row)).collect::<Result<Vec<_>>>()?;
        let degrees = |of: fn(Position) -> f64| -> ArrayRef {
            Arc::new(Float64Array::from_iter_values(positions.iter().map(|at| at.map_or(0.0, of))))
        };
        let has_position: BooleanArray = positions.iter().map(|at| Some(at.is_some())).collect();
        let added =
            [degrees(Position::ra_deg), degrees(Position::dec_deg), Arc::new(has_position.clone())];
        let columns = stored_columns(&[own, &added].concat(), &self.schema)?;
        let rows = RecordBatch::try_new(self.schema.clone(), columns).map_err(Error::internal)?;
        if self.is_kept {
            Ok(rows)
        } else {
            filter_record_batch(&rows, &has_position).map_err(Error::internal)
        }
    }
}

pub(super) fn too_much() -> Error {
    invalid!(
        "a side of a join on distance is not a catalog at its stored positions, so it must pass through the gateway, and it comes to over {} GiB; narrow it with a region or a filter, or ingest it as a catalog",
        MOST_FED_BYTES >> 30
    )
}
