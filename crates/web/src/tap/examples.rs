//! Queries to start from, on this service's own catalogs. TOPCAT puts them in its menu.

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use skyweave_formats::votable::escape;
use skyweave_protocol::CatalogSummary;

use super::identifiers::written;
use crate::{Caller, Refusal};

pub(super) async fn page(caller: Caller) -> Result<Response, Refusal> {
    let catalogs = caller.gateway().catalogs().await?;
    let names = |catalog: &CatalogSummary| {
        Some((written(&catalog.name), catalog.layout.role_names()?.map(written)))
    };
    let mut catalogs = catalogs.iter().filter_map(names);
    let mut examples =
        vec![("tables", "The tables", "SELECT table_name FROM TAP_SCHEMA.tables".to_owned())];
    if let Some(first) = catalogs.next() {
        let (b, [b_id, b_ra, b_dec]) = catalogs.next().unwrap_or_else(|| first.clone());
        let (a, [id, ra, dec]) = first;
        let cone = format!(
            "SELECT TOP 1000 * FROM {a}\n\
             WHERE 1 = CONTAINS(POINT('ICRS', {ra}, {dec}), CIRCLE('ICRS', 56.75, 24.12, 1))"
        );
        let pairs = format!(
            "SELECT TOP 1000 a.{id} AS left_id, b.{b_id} AS right_id\nFROM {a} AS a JOIN {b} AS b\n\
             ON DISTANCE(POINT('ICRS', a.{ra}, a.{dec}), POINT('ICRS', b.{b_ra}, b.{b_dec})) <= 1.0 / 3600"
        );
        let density = format!(
            "SELECT ivo_healpix_index(5, {ra}, {dec}) AS cell, COUNT(*) AS n\nFROM {a} GROUP BY cell"
        );
        examples.extend([
            ("cone", "A degree around the Pleiades", cone),
            ("match", "Pairs within an arcsecond", pairs),
            ("density", "A map of density", density),
        ]);
    }
    let section = |(id, name, query): &(&str, &str, String)| {
        format!(
            "<div id=\"{id}\" resource=\"#{id}\" typeof=\"example\">\
             <h2 property=\"name\">{name}</h2><pre property=\"query\">{}</pre></div>\n",
            escape(query)
        )
    };
    let page = format!(
        "<html xmlns=\"http://www.w3.org/1999/xhtml\"><head><title>Skyweave TAP</title></head>\n\
         <body vocab=\"http://www.ivoa.net/rdf/examples#\"><h1>Skyweave TAP</h1>\n{}</body></html>\n",
        examples.iter().map(section).collect::<String>()
    );
    Ok(([(CONTENT_TYPE, "application/xhtml+xml")], page).into_response())
}
