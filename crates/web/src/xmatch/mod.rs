//! `/xmatch/api/v1/sync`: the protocol of the CDS xMatch service, with catalogs for VizieR's tables.

mod side;
mod tables;

use std::num::NonZeroU16;

use arrow::datatypes::{DataType, Field};
use axum::Router;
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use skyweave_error::{Error, Result, invalid};
use skyweave_formats::votable::Writer;
use skyweave_query::{Find, Join, Keep, Query, Side};
use skyweave_sky::{Angle, Position, Radius, Region};

use self::side::Table;
use crate::encoders::{Format, XML, query_status};
use crate::layouts::Layouts;
use crate::{Answer, Caller, Parameters, Refusal};

/// A match gives the two ids, then the separation, and then the columns that were asked for.
const SEPARATION: usize = 2;

pub(crate) fn routes() -> Router {
    let pairs = async |caller, request| cross_match(caller, request).await.unwrap_or_else(refuse);
    let tables = async |caller, request| tables::page(caller, request).await.unwrap_or_else(refuse);
    Router::new()
        .route("/xmatch/api/v1/sync", get(pairs).post(pairs))
        .route("/xmatch/api/v1/sync/tables", get(tables).post(tables))
}

async fn cross_match(caller: Caller, request: Request) -> Result<Response> {
    let given = Parameters::read(request).await?;
    if !given.require::<String>("REQUEST")?.eq_ignore_ascii_case("xmatch") {
        return Err(invalid!("REQUEST is not xmatch; give that"));
    }
    let (format, most_rows) = (given.get::<Format>("RESPONSEFORMAT")?, given.get("MAXREC")?);
    let mut layouts = Layouts::default();
    loop {
        let asked = ask(&caller, &given, &mut layouts).await;
        if layouts.still_hold(&caller).await? {
            let (answer, sides) = asked?;
            let response = format.unwrap_or_default().respond(answer, most_rows).await;
            return response.map_err(|error| locate(error, &sides));
        }
    }
}

async fn ask(
    caller: &Caller,
    given: &Parameters,
    layouts: &mut Layouts,
) -> Result<(Answer, [Table; 2])> {
    let radius = Radius::from_arcsec(given.require("distMaxArcsec")?)?;
    let find = match given.get::<String>("selection")?.as_deref() {
        None | Some("all") => Find::All,
        Some("best") => Find::Nearest(NonZeroU16::MIN),
        Some(_) => return Err(invalid!("selection is not all or best; choose one of those")),
    };
    let region = area(given)?;

    let mut uploads = Vec::new();
    let left = Table::open(caller, given, Side::Left, &mut uploads, layouts).await?;
    let right = Table::open(caller, given, Side::Right, &mut uploads, layouts).await?;
    let (mut asked, mut sent) = (Vec::new(), vec![(SEPARATION, separation())]);
    for (side, table) in [(Side::Left, &left), (Side::Right, &right)] {
        for (stored_name, field) in &table.columns {
            let place = if table.id.as_ref() == Some(stored_name) {
                side as usize
            } else {
                asked.push(format!("{side}.{stored_name}"));
                SEPARATION + asked.len()
            };
            sent.push((place, field.clone()));
        }
    }
    let join = Some(Join { right: right.source.clone(), radius, find, keep: Keep::Matched });
    let width = SEPARATION + 1 + asked.len();
    let query = Query { join, region, columns: asked, ..Query::search(left.source.clone()) };
    let sides = [left, right];
    let answer = caller.ask(query, uploads).await.map_err(|error| locate(error, &sides))?;
    if answer.schema.fields().len() != width {
        return Err(invalid!("a column's name is ambiguous; leave it out with cols1 or cols2"));
    }
    Ok((answer.select(sent), sides))
}

fn locate(error: Error, sides: &[Table; 2]) -> Error {
    error.locate_row(|upload, row| sides.iter().find_map(|side| side.locate(upload, row)))
}

/// It selects rows of `cat1` only.
fn area(given: &Parameters) -> Result<Option<Region>> {
    match given.get::<String>("area")?.as_deref() {
        None | Some("allsky") => Ok(None),
        Some("cone") => {
            let centre = Position::new(given.require("coneRA")?, given.require("coneDec")?)?;
            Region::cone(centre, Angle::up_to_degrees(given.require("coneRadiusDeg")?)).map(Some)
        }
        Some(_) => Err(invalid!("area is not allsky or cone; choose one of those")),
    }
}

fn separation() -> Field {
    let metadata = [("unit", "arcsec"), ("ucd", "pos.angDistance")];
    Field::new("angDist", DataType::Float64, true)
        .with_metadata(metadata.map(|(key, value)| (key.into(), value.into())).into())
}

fn refuse(error: Error) -> Response {
    let body = Writer::without_table(&[query_status("ERROR", &error.to_string())]);
    (Refusal(error).status(), [(CONTENT_TYPE, XML)], body).into_response()
}
