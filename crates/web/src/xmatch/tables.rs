//! Which catalogs can be matched, and what their columns are.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, StreamExt};
use serde_json::json;
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::spelt_schema;
use skyweave_formats::votable::Declaration;

use super::side::catalog_name;
use crate::encoders::Format;
use crate::{Answer, Caller, Parameters};

pub(super) async fn page(caller: Caller, request: Request) -> Result<Response> {
    let given = Parameters::read(request).await?;
    let is_text = given.get::<String>("RESPONSEFORMAT")?.as_deref() == Some("txt");
    match given.require::<String>("action")?.as_str() {
        "getVizieRTableNames" => {
            let catalogs = caller.gateway().catalogs().await?;
            let placed = catalogs.iter().filter(|catalog| !catalog.layout.is_saved());
            let names: Vec<_> = placed.map(|catalog| &catalog.name).collect();
            let list = ([(CONTENT_TYPE, "application/json")], json!(names).to_string());
            Ok(if is_text { lines(names) } else { list.into_response() })
        }
        "getColList" => {
            let layout = caller.layout(catalog_name(&given.require::<String>("tabName")?)?).await?;
            if is_text {
                return Ok(lines(layout.schema.fields().iter().map(|field| field.name())));
            }
            let format: Format = given.get("RESPONSEFORMAT")?.unwrap_or_default();
            format.respond(describe(&spelt_schema(&layout.schema))?, None).await
        }
        _ => Err(invalid!("action is not getVizieRTableNames or getColList; choose one of those")),
    }
}

fn lines<'a>(names: impl IntoIterator<Item = &'a String>) -> Response {
    names.into_iter().map(|name| format!("{name}\n")).collect::<String>().into_response()
}

/// A row for each column.
fn describe(schema: &Schema) -> Result<Answer> {
    let fact = |field: &Field, key| match key {
        "name" => Some(field.name().clone()),
        "datatype" => Some(Declaration::of(field).datatype.to_owned()),
        _ => field.metadata().get(key).cloned(),
    };
    let columns = ["name", "datatype", "unit", "ucd", "description"].map(|key| {
        let facts: StringArray = schema.fields().iter().map(|field| fact(field, key)).collect();
        (key, Arc::new(facts) as ArrayRef)
    });
    let batch = RecordBatch::try_from_iter(columns).map_err(Error::internal)?;
    Ok(Answer { schema: batch.schema(), batches: stream::iter([Ok(batch)]).boxed() })
}
