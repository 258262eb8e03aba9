//! Signed tokens, which any gateway can check without asking anyone.
//!
//! A token is `sw1.CLAIMS.SIGNATURE`. The claims are `RIGHT,RIGHT USER`, and the signature is the
//! HMAC-SHA256 of all that precedes it. Both are in URL-safe base64, whose decoder takes one
//! spelling only, so a token cannot be altered and stay good.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, fs};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD as BASE64};
use ring::hmac;
use skyweave_error::{Error, Result, invalid};

const VERSION: &str = "sw1.";
const LONGEST_USER_BYTES: usize = 128;
const REMEDY: &str = "ask the cluster's operator for one from `skyweave token`";

/// Something that a token lets its holder do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// Query catalogs.
    Read,
    /// Add batches, and retract them. This does not imply [`Right::Read`].
    Ingest,
    /// Anything.
    Admin,
}

impl Right {
    fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Ingest => "ingest",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for Right {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        [Self::Read, Self::Ingest, Self::Admin]
            .into_iter()
            .find(|right| right.name() == name)
            .ok_or_else(|| invalid!("{name:?} is not a right; choose read, ingest or admin"))
    }
}

/// The holder of a good token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The name that the token was issued to.
    pub user: String,
}

/// The token in an `Authorization` header: a bearer's, or the password of any user name.
pub fn token_in(authorization: &str) -> Option<String> {
    let (scheme, credentials) = authorization.split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.to_owned()),
        "basic" => {
            // Some drivers pad their base64, and some don't.
            let pair = STANDARD_NO_PAD.decode(credentials.trim_end_matches('=')).ok()?;
            Some(String::from_utf8(pair).ok()?.rsplit_once(':')?.1.to_owned())
        }
        _ => None,
    }
}

/// Issues and checks one cluster's tokens.
#[derive(Clone, Debug)]
pub struct Tokens {
    key: hmac::Key,
    revoked: PathBuf,
}

impl Tokens {
    pub(crate) fn new(key: &[u8], revoked: PathBuf) -> Self {
        Self { key: hmac::Key::new(hmac::HMAC_SHA256, key), revoked }
    }

    /// A token that gives `user` these rights until that name is revoked.
    pub fn issue(&self, user: &str, rights: &[Right]) -> Result<String> {
        // Names go into logs and into the list of the revoked, where they must be unmistakable.
        let is_plain = user.bytes().all(|byte| byte.is_ascii_graphic());
        if !is_plain || !(1..=LONGEST_USER_BYTES).contains(&user.len()) {
            return Err(invalid!(
                "{user:?} is not a user name; use 1 to {LONGEST_USER_BYTES} printable ASCII \
                 characters and no spaces"
            ));
        }
        if rights.is_empty() {
            return Err(invalid!("a token needs a right; choose read, ingest or admin"));
        }
        if self.is_revoked(user)? {
            let list = self.revoked.display();
            return Err(invalid!("{user} is revoked in {list}; choose a new user name"));
        }
        let rights = rights.iter().map(|right| right.name()).collect::<Vec<_>>().join(",");
        let signed = format!("{VERSION}{}", BASE64.encode(format!("{rights} {user}")));
        let signature = BASE64.encode(hmac::sign(&self.key, signed.as_bytes()));
        Ok(format!("{signed}.{signature}"))
    }

    /// The holder of `token`, if it gives the right that a call `needs`.
    pub fn check(&self, token: Option<&str>, needs: Right) -> Result<Caller> {
        let (caller, rights) = self.admit(token)?;
        if rights.contains(&needs) || rights.contains(&Right::Admin) {
            return Ok(caller);
        }
        let user = caller.user;
        Err(Error::Denied(format!("the token of {user} lacks the {needs} right; {REMEDY}")))
    }

    /// The holder of `token`, for calls that any good token may make.
    pub fn identify(&self, token: Option<&str>) -> Result<Caller> {
        self.admit(token).map(|(caller, _)| caller)
    }

    fn admit(&self, token: Option<&str>) -> Result<(Caller, Vec<Right>)> {
        let token = token.filter(|token| !token.is_empty()).ok_or_else(|| {
            Error::Denied(format!("the token is missing; set SKYWEAVE_TOKEN, or {REMEDY}"))
        })?;
        let (caller, rights) = self.verify(token).ok_or_else(|| {
            Error::Denied(format!("the token is bad: damaged, or another cluster's; {REMEDY}"))
        })?;
        if self.is_revoked(&caller.user)? {
            let user = caller.user;
            return Err(Error::Denied(format!("the token of {user} is revoked; {REMEDY}")));
        }
        Ok((caller, rights))
    }

    /// Parses no claim until the signature has passed, which `ring` compares in constant time.
    fn verify(&self, token: &str) -> Option<(Caller, Vec<Right>)> {
        let (signed, signature) = token.rsplit_once('.')?;
        hmac::verify(&self.key, signed.as_bytes(), &BASE64.decode(signature).ok()?).ok()?;
        let claims = String::from_utf8(BASE64.decode(signed.strip_prefix(VERSION)?).ok()?).ok()?;
        let (rights, user) = claims.split_once(' ')?;
        let rights = rights.split(',').map(str::parse).collect::<Result<_>>().ok()?;
        Some((Caller { user: user.into() }, rights))
    }

    /// Reads the list each time, so that revoking needs no restart. If it is there but cannot be
    /// read, nobody is admitted.
    fn is_revoked(&self, user: &str) -> Result<bool> {
        match fs::read_to_string(&self.revoked) {
            Ok(list) => Ok(list.split_whitespace().any(|name| name == user)),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(false),
            Err(cause) => Err(Error::Unavailable(format!(
                "cannot read the list of revoked users ({cause}); the cluster's operator must \
                 mend gateway/revoked"
            ))),
        }
    }
}
