//! Where a request was sent, and whether some other site's page made a browser send it.

use std::net::IpAddr;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method};
use skyweave_error::{Error, Result, invalid};

use crate::{Caller, Refusal};

/// This server's root as the client sees it, such as `https://sky.example.org:7180`, with no last
/// slash. A proxy tells it by `X-Forwarded-Proto`, `X-Forwarded-Host` and `X-Forwarded-Prefix`.
#[derive(Clone, Debug)]
pub(crate) struct BaseUrl(pub(crate) String);

impl<State: Sync> FromRequestParts<State> for BaseUrl {
    type Rejection = Refusal;

    async fn from_request_parts(request: &mut Parts, _: &State) -> Result<Self, Refusal> {
        let Caller { root, site, .. } = Caller::of(&request.extensions)?;
        let headers = &request.headers;
        let is_https = site.is_encrypted || header(headers, "x-forwarded-proto") == Some("https");
        let scheme = if is_https { "https" } else { "http" };
        let prefix = header(headers, "x-forwarded-prefix").unwrap_or_default();
        let url = format!("{scheme}://{}{}{root}", host(headers), prefix.trim_end_matches('/'));
        // So it can go into a header or a document as it is.
        if !url.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~:/[]%".contains(&byte)) {
            return Err(invalid!("{url:?} is not an address; check the Host header").into());
        }
        Ok(Self(url))
    }
}

/// A browser lends its place on the network, and any password that it remembers, to every page.
/// Another site may link to this one, and do nothing more.
pub(crate) fn refuse_other_sites(method: &Method, headers: &HeaderMap) -> Result<()> {
    let is_link = method == Method::GET && header(headers, "sec-fetch-dest") == Some("document");
    let is_ours = match (header(headers, "sec-fetch-site"), header(headers, "origin")) {
        (Some(site), _) => is_link || matches!(site, "same-origin" | "none"),
        (None, Some(origin)) => origin.split_once("://").is_some_and(|it| it.1 == host(headers)),
        (None, None) => true,
    };
    let refusal = "another site's page sent this request; use this server's own, or a program";
    is_ours.then_some(()).ok_or_else(|| Error::Denied(refusal.into()))
}

/// Whoever owns a name can point it at loopback, and their page then passes for this server's own.
/// Nobody can do that with an address, or with `localhost`.
pub(crate) fn has_fixed_host(headers: &HeaderMap) -> bool {
    let authority = header(headers, "host").and_then(|host| host.parse::<Authority>().ok());
    authority.is_some_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok()
    })
}

fn host(headers: &HeaderMap) -> &str {
    let first_proxy = header(headers, "x-forwarded-host").and_then(|hosts| hosts.split(',').next());
    first_proxy.or(header(headers, "host")).unwrap_or("localhost")
}

pub(crate) fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}
