//! Decides where and as whom a bucket is reached, for tables and for back-ups alike.
//!
//! `object_store` reads the `AWS_` variables but not the profiles of AWS's own tools, and it falls
//! back on the machine's role whenever it finds no credentials. So the choice is made here, in the
//! order that those tools use, and what was named but cannot be used is refused.

mod profile;
mod requests;

use std::sync::Arc;

use object_store::StaticCredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use skyweave_error::{Result, invalid};

use crate::profile::Profile;
use crate::requests::Connector;

/// The variables that say where the object store is. The first that is set wins.
const ENDPOINTS: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];

/// With this setting, AWS's tools go to Amazon whatever endpoint is named.
const IGNORING: &str = "ignore_configured_endpoint_urls";

/// The settings for the bucket called `name`, from the `AWS_` variables and the user's profile.
pub fn settings(name: &str) -> Result<AmazonS3Builder> {
    let connector = Connector { has_own_timeout: variable("AWS_TIMEOUT").is_some() };
    let mut settings =
        AmazonS3Builder::from_env().with_bucket_name(name).with_http_connector(connector);
    let is_unsigned =
        settings.get_config_value(&AmazonS3ConfigKey::SkipSignature).is_some_and(|value| {
            ["1", "true", "on", "yes", "y"].contains(&value.to_lowercase().as_str())
        });
    let needs_keys = !is_unsigned && variable("AWS_ACCESS_KEY_ID").is_none();
    let given = ENDPOINTS.into_iter().find_map(variable);
    // Keys in the variables say who asks and not where, so the profile counts beside them too.
    let profile = match Profile::chosen(needs_keys) {
        Err(_) if !needs_keys && given.is_some() => Profile::default(),
        profile => profile?,
    };
    if let Some(region) = profile.get("region")
        && settings
            .get_config_value(&AmazonS3ConfigKey::Region)
            .is_none_or(|given| given.is_empty())
    {
        settings = settings.with_region(region);
    }
    if let Some(endpoint) = given.map_or_else(|| profile.endpoint(), |given| Ok(Some(given)))? {
        let is_ignored = variable("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS");
        if is_ignored.as_deref().or(profile.get(IGNORING)).is_some_and(is_true) {
            return Err(invalid!(
                "the endpoint of S3 is set to {endpoint}, but {IGNORING} says not to use it; remove \
                 one of the two"
            ));
        }
        settings = settings.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    if !needs_keys {
        return Ok(settings);
    }
    Ok(match credential(&profile)? {
        Some(keys) => settings.with_credentials(Arc::new(StaticCredentialProvider::new(keys))),
        None => settings,
    })
}

/// Variables that name an identity, each with another that it is of no use without.
const HALVES: [(&str, &str); 5] = [
    ("AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"),
    ("AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID"),
    ("AWS_ROLE_ARN", "AWS_WEB_IDENTITY_TOKEN_FILE"),
    ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"),
    ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
];

/// The keys to sign with, unless the role of the machine, its container or its pod is meant.
fn credential(profile: &Profile) -> Result<Option<AwsCredential>> {
    if profile.is_named {
        return profile.credential()?.map(Some).ok_or_else(|| profile.has_no_keys());
    }
    let is_half =
        |(given, needed): &(&str, &str)| variable(given).is_some() && variable(needed).is_none();
    if let Some((given, needed)) = HALVES.into_iter().find(is_half) {
        return Err(invalid!("{given} is set but {needed} is not; set both or neither"));
    } else if variable("AWS_ROLE_ARN").is_some() {
        return Ok(None);
    } else if let Some(keys) = profile.credential()? {
        return Ok(Some(keys));
    } else if variable("AWS_SHARED_CREDENTIALS_FILE").is_some() {
        return Err(profile.has_no_keys());
    }
    let is_in_container = ["RELATIVE", "FULL"]
        .iter()
        .any(|kind| variable(&format!("AWS_CONTAINER_CREDENTIALS_{kind}_URI")).is_some());
    let is_forbidden = variable("AWS_EC2_METADATA_DISABLED");
    if is_forbidden.as_deref().is_some_and(is_true) && !is_in_container {
        return Err(invalid!(
            "there are no credentials for S3; set AWS_PROFILE, or AWS_ACCESS_KEY_ID and \
             AWS_SECRET_ACCESS_KEY, or AWS_SKIP_SIGNATURE=true for a public bucket"
        ));
    }
    Ok(None)
}

fn is_true(value: &str) -> bool {
    value.eq_ignore_ascii_case("true")
}

/// A variable of the environment, unless it is empty.
fn variable(name: &str) -> Option<String> {
    let value = std::env::var_os(name).filter(|value| !value.is_empty())?;
    Some(value.to_string_lossy().into_owned())
}
