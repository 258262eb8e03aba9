//! What an open console keeps asking for. The gateway answers without waiting for a node.

use std::hash::{DefaultHasher, Hash, Hasher};

use axum::response::Response;
use serde_json::json;
use skyweave_protocol::MOST_ROWS_OF_A_VISIT;

use super::json;
use crate::{Caller, Parameters, Refusal};

/// The visits are many, so they are left out, and asked for only when their revision has changed.
pub(super) async fn overview(caller: Caller) -> Result<Response, Refusal> {
    let overview = caller.guarded.overview().await?;
    // Which visits the caller may see changes with grants and names, and not only with batches.
    let mut revision = DefaultHasher::new();
    (overview.tonight.revision(), overview.withdrawn.len()).hash(&mut revision);
    overview.tonight.iter().for_each(|visit| (visit.version, &visit.catalog).hash(&mut revision));
    json(&json!({
        "version": overview.version,
        "now": overview.now,
        "is_following": overview.is_following,
        "absent_ledger_members": overview.absent_ledger_members,
        "nodes": overview.nodes,
        "catalogs": overview.catalogs,
        "saved": overview.saved,
        "cells": overview.cells,
        "segments": overview.segments,
        "endangered_segments": overview.endangered_segments,
        "unreachable_segments": overview.unreachable_segments,
        "tonight_revision": revision.finish().to_string(),
    }))
}

pub(super) async fn visits(caller: Caller) -> Result<Response, Refusal> {
    let overview = caller.guarded.overview().await?;
    let visits = overview.tonight.iter().filter(|batch| batch.rows <= MOST_ROWS_OF_A_VISIT);
    let visits = visits.filter(|visit| overview.withdrawn.binary_search(&visit.version).is_err());
    let visits = visits.map(|visit| {
        json!({
            "catalog": visit.catalog,
            "key": visit.key,
            "rows": visit.rows,
            "at": visit.at,
            "wait_ms": visit.wait.map(|wait| wait.as_micros() as f64 / 1000.0),
        })
    });
    json(&visits.collect::<Vec<_>>())
}

pub(super) async fn cells(caller: Caller, asked: Parameters) -> Result<Response, Refusal> {
    json(&caller.guarded.density(asked.require("catalog")?).await?)
}
