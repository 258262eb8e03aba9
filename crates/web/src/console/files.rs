//! The page's own files. They hold no data, so they need no token: the page is what asks for one.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::{MethodRouter, get};

/// Nothing from elsewhere and nothing inline. The last part forbids making markup of any string.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed {
    ($($kind:literal: $($name:literal),+;)+) => {
        [$($((concat!("/console/", $name), $kind, include_str!(concat!("../../console/", $name)))),+),+]
    };
}

pub(crate) fn files() -> Router {
    let parts = embed! {
        "image/svg+xml": "icon.svg";
        "text/css": "page.css", "panels.css";
        "text/javascript": "angle.js", "chart.js", "choices.js", "download.js", "elements.js", "figures.js",
            "gateway.js", "healpix.js", "layers.js", "main.js", "map.js", "match.js", "nodes.js",
            "overlay.js", "question.js", "raster.js", "sign-in.js", "sky.js", "sphere.js", "status.js",
            "tonight.js", "view.js";
    };
    let page =
        Router::new().route("/", file("text/html", include_str!("../../console/index.html")));
    parts.into_iter().fold(page, |routes, (path, kind, text)| routes.route(path, file(kind, text)))
}

fn file(kind: &str, text: &'static str) -> MethodRouter {
    let kind = [(CONTENT_TYPE, format!("{kind}; charset=utf-8"))];
    let rules = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    get((kind, rules, text))
}
