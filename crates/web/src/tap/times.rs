//! An upload's times. A VOTable holds them as text, which would be compared letter by letter.

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, TimeUnit};
use futures::stream::{StreamExt, TryStreamExt};
use skyweave_error::Result;
use skyweave_query::unit_for_time;

use crate::upload::File;
use crate::{Answer, Caller};

/// Opens an upload, with times in each column of text that it declares as `xtype="timestamp"`.
pub(super) async fn upload_with_times(caller: &Caller, name: &str, file: &File) -> Result<Answer> {
    let Answer { schema, mut batches } = caller.upload(name, file.clone()).await?;
    let mut fields = Vec::from_iter(schema.fields().iter().map(|field| Field::clone(field)));
    let times = Vec::from_iter((0..fields.len()).filter(|&place| is_time(&fields[place])));
    if times.is_empty() {
        return Ok(Answer { schema, batches });
    }
    // Nanoseconds reach only from 1677 to 2262, so a column gets them only if it has such digits.
    let mut units = vec![TimeUnit::Microsecond; times.len()];
    while let Some(batch) = batches.try_next().await? {
        for (&place, unit) in times.iter().zip(&mut units) {
            let texts = batch.column(place).as_string::<i32>().iter().flatten();
            *unit = texts.map(unit_for_time).fold(*unit, Ord::max);
        }
    }
    for (place, unit) in times.into_iter().zip(units) {
        fields[place].set_data_type(DataType::Timestamp(unit, None));
    }
    let texts = caller.upload(name, file.clone()).await?;
    let Answer { schema, batches } = texts.select(fields.into_iter().enumerate().collect());
    let explained =
        batches.map_err(|error| error.within("an upload declares the xtype 'timestamp'"));
    Ok(Answer { schema, batches: explained.boxed() })
}

fn is_time(field: &Field) -> bool {
    let xtype = field.metadata().get("xtype").map(|xtype| xtype.to_lowercase());
    *field.data_type() == DataType::Utf8
        && matches!(xtype.as_deref(), Some("timestamp" | "adql:timestamp"))
}
