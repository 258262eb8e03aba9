//! Signed tokens, which any gateway can check without asking anyone.
//!
//! A token is `sw1.CLAIMS.SIGNATURE`. The claims are `RIGHT,RIGHT USER`, and the signature is the
//! HMAC-SHA256 of all that precedes it. Both are in URL-safe base64, whose decoder takes one
//! spelling only, so a token cannot be altered and stay good.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, fs};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD as BASE64};
use ring::hmac;
use skyweave_error::{Error, Result, invalid};

use crate::passes::{PassKey, PassRules};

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
    passes: PassKey,
    revoked: PathBuf,
}

impl Tokens {
    pub(crate) fn new(key: &[u8], seal_key: &[u8], revoked: PathBuf) -> Self {
        Self {
            key: hmac::Key::new(hmac::HMAC_SHA256, key),
            passes: PassKey::new(seal_key),
            revoked,
        }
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

    /// What `user` shows to nodes.
    pub fn pass_for(&self, user: &str) -> String {
        self.passes.pass(&self.passes.alias(user))
    }

    /// What the `gateway` of this name tells nodes. If it cannot read its list, it vouches for nobody.
    pub fn pass_rules(&self, gateway: &str, is_direct: bool) -> PassRules {
        let list = self.list_of_revoked();
        let is_direct = is_direct && list.is_ok();
        let revoked =
            names_in(&list.unwrap_or_default()).map(|user| self.passes.alias(user)).collect();
        PassRules { gateway: gateway.into(), is_direct, revoked }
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

    fn is_revoked(&self, user: &str) -> Result<bool> {
        Ok(names_in(&self.list_of_revoked()?).any(|name| name == user))
    }

    /// Reads the list each time, so that revoking needs no restart. If it is there but cannot be
    /// read, nobody is admitted.
    fn list_of_revoked(&self) -> Result<String> {
        // UTF-16 without a mark would pass for UTF-8, with a zero beside each letter.
        let is_text = |list: &String| !list.contains('\0');
        let list = fs::read_to_string(&self.revoked).and_then(|list| {
            Some(list).filter(is_text).ok_or_else(|| io::Error::other("it is not UTF-8 text"))
        });
        match list {
            Ok(list) => Ok(list),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(String::new()),
            Err(cause) => Err(Error::Unavailable(format!(
                "cannot read the list of revoked users ({cause}); the cluster's operator must \
                 mend gateway/revoked"
            ))),
        }
    }
}

/// A name is all printable ASCII, so anything else parts two names, even an editor's byte-order mark.
fn names_in(list: &str) -> impl Iterator<Item = &str> {
    list.split(|letter: char| !letter.is_ascii_graphic()).filter(|name| !name.is_empty())
}
