//! `/scs/CATALOG`: Simple Cone Search 1.03.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use axum::extract::{Path, Request};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, StreamExt};
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::votable::{Info, Writer};
use skyweave_ledger::Layout;
use skyweave_query::{Query, Source};
use skyweave_sky::{Angle, Position, Region};

use crate::encoders::{Format, XML};
use crate::layouts::Layouts;
use crate::{Answer, Caller, Parameters, Refusal};

/// Exactly one column must have each of these, which are in the old vocabulary.
const ROLES: [&str; 3] = ["ID_MAIN", "POS_EQ_RA_MAIN", "POS_EQ_DEC_MAIN"];

pub(crate) async fn page(
    caller: Caller,
    Path(catalog): Path<String>,
    request: Request,
) -> Response {
    search(caller, catalog, request).await.unwrap_or_else(refuse)
}

async fn search(caller: Caller, catalog: String, request: Request) -> Result<Response> {
    let given = Parameters::read(request).await?;
    let most_rows = given.get("MAXREC")?;
    let mut layouts = Layouts::default();
    loop {
        let asked = ask(&caller, &catalog, &given, &mut layouts).await;
        if layouts.still_hold(&caller).await? {
            return Format::VoTable.respond(asked?, most_rows).await;
        }
    }
}

async fn ask(
    caller: &Caller,
    catalog: &str,
    given: &Parameters,
    layouts: &mut Layouts,
) -> Result<Answer> {
    let centre = Position::new(given.require("RA")?, given.require("DEC")?)?;
    let radius_deg = given.require("SR")?;
    let region = Region::cone(centre, Angle::up_to_degrees(radius_deg))?;
    let layout = layouts.of(caller, catalog).await?;
    let columns = match given.get("VERB")?.unwrap_or(2) {
        1 => vec![layout.id, layout.ra, layout.dec],
        2 | 3 => (0..layout.schema.fields().len()).collect(),
        _ => return Err(invalid!("VERB is not 1, 2 or 3; choose one of those")),
    };
    let declared = columns.iter().map(|&column| declare(&layout, column));
    // A radius of nothing is how a client asks what the columns are.
    let answer = if radius_deg == 0.0 {
        let schema = Arc::new(layout.schema.project(&columns).map_err(Error::internal)?);
        Answer { schema, batches: stream::empty().boxed() }
    } else {
        let columns = columns.iter().map(|&column| layout.schema.field(column).name().clone());
        let search = Query::search(Source::Catalog(catalog.into()));
        let search = Query { region: Some(region), columns: columns.collect(), ..search };
        caller.ask(search, Vec::new()).await?
    };
    Ok(answer.select(declared.enumerate().collect()))
}

/// The standard has ids as text, and positions in degrees.
fn declare(layout: &Layout, column: usize) -> Field {
    let mut field = layout.schema.field(column).clone();
    field.metadata_mut().retain(|key, value| key != "ucd" || !ROLES.contains(&value.as_str()));
    let role = [layout.id, layout.ra, layout.dec].iter().position(|&holder| holder == column);
    let Some(role) = role else { return field };
    field.metadata_mut().insert("ucd".into(), ROLES[role].into());
    if column == layout.id {
        return field.with_data_type(DataType::Utf8);
    }
    field.metadata_mut().insert("unit".into(), "deg".into());
    field
}

/// Some clients read no body unless the status is OK, and a mistake of theirs is told in the body.
fn refuse(error: Error) -> Response {
    let body =
        Writer::without_table(&[Info { name: "Error", value: &error.to_string(), text: "" }]);
    let status = match error {
        Error::InvalidInput(_) => StatusCode::OK,
        other => Refusal(other).status(),
    };
    (status, [(CONTENT_TYPE, XML)], body).into_response()
}
