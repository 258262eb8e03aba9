//! A profile, as AWS's own tools keep it in `~/.aws/credentials` and `~/.aws/config`.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{env, fs};

use object_store::aws::AwsCredential;
use skyweave_error::{Error, Result, invalid};

use crate::variable;

/// The settings with which a profile gets its credentials from a program or a service.
const INDIRECT: [&str; 6] = [
    "role_arn",
    "credential_process",
    "sso_session",
    "sso_start_url",
    "web_identity_token_file",
    "login_session",
];

const S3_ENDPOINT: &str = "s3.endpoint_url";

#[derive(Default)]
pub(crate) struct Profile {
    name: String,
    /// Whether the user asked for it. Otherwise it is the default, which need not exist.
    pub(crate) is_named: bool,
    files: [PathBuf; 2],
    settings: HashMap<String, String>,
    /// The section of endpoints that its `services` names.
    services: HashMap<String, String>,
}

impl Profile {
    /// The one that `AWS_PROFILE` names, or else the default. Unless a caller `needs_keys`, a default
    /// that this user may not read is another user's, and counts as absent.
    pub(crate) fn chosen(needs_keys: bool) -> Result<Self> {
        let named = variable("AWS_PROFILE").or_else(|| variable("AWS_DEFAULT_PROFILE"));
        let (is_named, name) = (named.is_some(), named.unwrap_or_else(|| "default".into()));
        let home = env::home_dir().unwrap_or_else(|| "/".into());
        let path = |key: &str, usual: &str| {
            let given = variable(key).unwrap_or_else(|| format!("~/.aws/{usual}"));
            given.strip_prefix("~/").map_or_else(|| PathBuf::from(&given), |rest| home.join(rest))
        };
        let files =
            [path("AWS_CONFIG_FILE", "config"), path("AWS_SHARED_CREDENTIALS_FILE", "credentials")];
        let [config, credentials] = files.each_ref().map(|path| read(path, needs_keys || is_named));
        let (config, credentials) = ((&*files[0], &*config?), (&*files[1], &*credentials?));
        let mut settings = section(config, |title| {
            is_titled(title, "profile", &name) || (title == "default" && name == title)
        })?;
        let credentials = section(credentials, |title| title == name)?;
        // A token goes only with the key that it was given for.
        if credentials.contains_key("aws_access_key_id") {
            settings.remove("aws_session_token");
        }
        settings.extend(credentials);
        let wanted = settings.get("services");
        let services =
            section(config, |title| wanted.is_some_and(|it| is_titled(title, "services", it)))?;
        Ok(Self { name, is_named, files, settings, services })
    }

    /// Where it says that S3 is. If it was meant to say so and cannot, Amazon is not tried instead.
    pub(crate) fn endpoint(&self) -> Result<Option<String>> {
        let (name, config) = (&self.name, self.files[0].display());
        if self.is_named && self.settings.is_empty() {
            return Err(invalid!(
                "there is no AWS profile `{name}` in {config} or {}; add it, or name another with \
                 AWS_PROFILE",
                self.files[1].display()
            ));
        } else if let Some(wanted) = self.get("services").filter(|_| self.services.is_empty()) {
            return Err(invalid!(
                "the AWS profile `{name}` names the services `{wanted}`, but {config} has none \
                 under [services {wanted}]; add them, or take out that line"
            ));
        }
        // The last is where the plug-in awscli-plugin-endpoint has it.
        let own = self.get("endpoint_url").or(self.get(S3_ENDPOINT));
        Ok(self.services.get(S3_ENDPOINT).map(String::as_str).or(own).map(Into::into))
    }

    pub(crate) fn get(&self, key: &str) -> Option<&str> {
        self.settings.get(key).map(String::as_str)
    }

    /// Its keys, unless it says nothing of an identity.
    pub(crate) fn credential(&self) -> Result<Option<AwsCredential>> {
        let name = &self.name;
        if let Some(key) = INDIRECT.into_iter().find(|key| self.get(key).is_some()) {
            return Err(invalid!(
                "the AWS profile `{name}` gets its credentials by `{key}`, which Skyweave cannot \
                 follow; first run: export AWS_PROFILE={name}; eval \"$(aws configure \
                 export-credentials --profile {name} --format env)\""
            ));
        }
        let [key_id, secret_key, token] =
            ["aws_access_key_id", "aws_secret_access_key", "aws_session_token"]
                .map(|key| self.settings.get(key).cloned());
        match (key_id, secret_key) {
            (Some(key_id), Some(secret_key)) => {
                Ok(Some(AwsCredential { key_id, secret_key, token }))
            }
            (None, None) => Ok(None),
            _ => Err(self.has_no_keys()),
        }
    }

    pub(crate) fn has_no_keys(&self) -> Error {
        let [config, credentials] = self.files.each_ref().map(|path| path.display());
        invalid!(
            "neither {credentials} nor {config} gives the AWS profile `{}` an aws_access_key_id and \
             an aws_secret_access_key; add them, or name another profile with AWS_PROFILE",
            self.name
        )
    }
}

/// The text of a file, which is empty if there is no such file.
fn read(path: &Path, is_needed: bool) -> Result<String> {
    match fs::read_to_string(path) {
        Err(cause) if cause.kind() == ErrorKind::PermissionDenied && !is_needed => {
            Ok(String::new())
        }
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(String::new())
        }
        text => text.map_err(|cause| {
            invalid!(
                "cannot read the AWS profiles in {} ({cause}); check its permissions, or set \
                 AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL",
                path.display()
            )
        }),
    }
}

/// Whether `title` is such as `profile survey`, for that `kind` and `name`.
fn is_titled(title: &str, kind: &str, name: &str) -> bool {
    let words = title.split_once(char::is_whitespace);
    words
        .is_some_and(|(first, rest)| first == kind && rest.trim().trim_matches(['"', '\'']) == name)
}

/// The settings under the titles that are wanted. A line that is indented further than the setting
/// above it is a part of that one, as the options under `s3 =` are, and is called `s3.option`.
///
/// One that is given twice is refused, as AWS's tools refuse it. Under a title that has been
/// commented out, it would be another profile's.
fn section(
    (path, text): (&Path, &str),
    is_wanted: impl Fn(&str) -> bool,
) -> Result<HashMap<String, String>> {
    let mut above = String::new();
    let (mut settings, mut is_inside, mut depth) = (HashMap::new(), false, usize::MAX);
    for line in text.trim_start_matches('\u{feff}').lines() {
        let (indent, line) = (line.len() - line.trim_start().len(), line.trim());
        if let Some((title, _)) = line.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
            (is_inside, depth) = (is_wanted(title.trim()), usize::MAX);
        } else if is_inside
            && !line.starts_with(['#', ';'])
            && let Some((key, value)) = line.split_once(['=', ':'])
        {
            let (mut key, value) = (key.trim().to_lowercase(), value.trim());
            match indent <= depth {
                true => (depth, above) = (indent, key.clone()),
                false => key = format!("{above}.{key}"),
            }
            if !value.is_empty() && settings.insert(key.clone(), value.to_owned()).is_some() {
                return Err(invalid!(
                    "{} gives your AWS profile `{key}` twice; delete one, or put it under the \
                     title of its own profile",
                    path.display()
                ));
            }
        }
    }
    Ok(settings)
}
