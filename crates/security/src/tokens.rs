//! Signed tokens, which any gateway can check without asking anyone.
//!
//! A token is `sw2.CLAIMS.SIGNATURE`. The claims are `RIGHT,RIGHT USER EXPIRY/SALT CATALOG CATALOG`, where
//! the expiry is in seconds since 1970 or is `never`. The salt gives each token an [id](token_id) of
//! its own, and those of earlier releases have none.
//! The signature is the HMAC-SHA256 of all that
//! precedes it. Both are in URL-safe base64, whose decoder takes one spelling only, so a token cannot
//! be altered and stay good. Earlier releases issued `sw1` tokens, whose claims end with the user.
//!
//! Its holder can *narrow* a token to one purpose, as with a macaroon. That gives `sw2.CLAIMS.PROOF.PURPOSE`,
//! where the purpose is a hash and the proof is its HMAC under the signature, which is not passed on.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD as BASE64};
use ring::{digest, hmac};
use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Live, Principal, Right, Standing, TokenId, check_user_name};

use crate::create::random_bytes;
use crate::layout::KEY_BYTES;
use crate::passes::{PassKey, PassRules};

const VERSION: &str = "sw2";
const EARLIER_VERSION: &str = "sw1";
const SALT_BYTES: usize = 6;
const NEVER: &str = "never";
const REMEDY: &str = "ask the cluster's operator for one from `skyweave token`";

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

/// A token that is good only for this `purpose`, and only while `token` is. None if that is no whole token.
pub fn narrow(token: &str, purpose: &[u8]) -> Option<String> {
    let (signed, signature) =
        token.rsplit_once('.').filter(|_| parts_of_narrowed(token).is_none())?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, &BASE64.decode(signature).ok()?);
    let purpose = name_of(purpose);
    Some(format!("{signed}.{}.{purpose}", BASE64.encode(hmac::sign(&key, purpose.as_bytes()))))
}

/// Whether `token` says that it has been [narrowed](narrow).
pub fn is_narrowed(token: &str) -> bool {
    parts_of_narrowed(token).is_some()
}

/// Refuses the `holder` of a [recognised](Tokens::recognise) token if that has been narrowed, unless
/// it was to this `purpose`.
pub fn check_purpose(token: &str, holder: &Principal, purpose: Option<&[u8]>) -> Result<()> {
    match parts_of_narrowed(token) {
        Some([.., only]) if purpose.is_none_or(|purpose| name_of(purpose) != only) => {
            Err(Error::Denied(format!(
                "this token of {} is a partition's, and can only read that one result; {REMEDY}",
                holder.user
            )))
        }
        _ => Ok(()),
    }
}

/// What was signed, the proof and the purpose.
fn parts_of_narrowed(token: &str) -> Option<[&str; 3]> {
    let (rest, purpose) = token.rsplit_once('.')?;
    let (signed, proof) = rest.rsplit_once('.')?;
    signed.contains('.').then_some([signed, proof, purpose])
}

fn name_of(purpose: &[u8]) -> String {
    BASE64.encode(digest::digest(&digest::SHA256, purpose))
}

/// The name by which `token` is revoked, with all that were narrowed from it. It is no secret.
pub fn token_id(token: &str) -> Option<TokenId> {
    let (version, claims) = token.split('.').zip(token.split('.').skip(1)).next()?;
    let hash = digest::digest(&digest::SHA256, claims.as_bytes());
    let id = TokenId(u64::from_be_bytes(*hash.as_ref().first_chunk()?));
    [VERSION, EARLIER_VERSION].contains(&version).then_some(id)
}

/// Issues and checks one cluster's tokens.
#[derive(Clone)]
pub struct Tokens {
    /// The newest is first and signs, and any will do for a check.
    keys: Live<Vec<hmac::Key>>,
    passes: Live<PassKey>,
    revoked: Arc<Path>,
    check_holder: Arc<CheckHolder>,
}

type CheckHolder = dyn Fn(&Principal) -> Result<()> + Send + Sync;

impl std::fmt::Debug for Tokens {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Tokens").finish_non_exhaustive()
    }
}

impl Tokens {
    pub(crate) fn new(keys: &Live<Vec<u8>>, seal_key: &Live<Vec<u8>>, revoked: PathBuf) -> Self {
        let key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        Self {
            keys: keys.map(move |all| all.chunks(KEY_BYTES).rev().map(key).collect()),
            passes: seal_key.map(|key| PassKey::new(key)),
            revoked: revoked.into(),
            check_holder: Arc::new(|_| Ok(())),
        }
    }

    /// The same, but a token is good only if it passes `check` too, which knows what the ledger has revoked.
    #[must_use]
    pub fn heeding(self, check: impl Fn(&Principal) -> Result<()> + Send + Sync + 'static) -> Self {
        Self { check_holder: Arc::new(check), ..self }
    }

    /// A token that gives `user` these rights to every catalog, until it or that name is revoked.
    /// It is the same each time, so a server can show it again. But new secrets give it a new id.
    pub fn issue(&self, user: &str, rights: &[Right]) -> Result<String> {
        let salt = hmac::sign(&self.keys.get()[0], b"salt");
        self.sign(&Principal::new(user, rights), None, &salt.as_ref()[..SALT_BYTES])
    }

    /// A new token for this `holder`, which is good for so long a `life` or else for ever.
    pub fn issue_to(&self, holder: &Principal, life: Option<Duration>) -> Result<String> {
        self.sign(holder, life, &random_bytes(SALT_BYTES)?)
    }

    fn sign(&self, holder: &Principal, life: Option<Duration>, salt: &[u8]) -> Result<String> {
        let Principal { user, rights, catalogs, .. } = holder;
        check_user_name(user)?;
        let is_odd = |name: &&String| {
            let stem = name.strip_suffix('*').unwrap_or(name);
            name.is_empty() || stem.contains(|letter: char| letter == '*' || letter.is_whitespace())
        };
        if let Some(odd) = catalogs.iter().find(is_odd) {
            return Err(invalid!(
                "{odd:?} names no catalog; give a name, or the beginning of one and then *"
            ));
        }
        if holder.has(Right::Admin) && !catalogs.is_empty() {
            return Err(invalid!(
                "the admin right is to all catalogs; give read or ingest instead"
            ));
        }
        if rights.is_empty() {
            return Err(invalid!("a token needs a right; choose read, ingest, monitor or admin"));
        }
        if self.is_revoked(user)? {
            let list = self.revoked.display();
            return Err(invalid!("{user} is revoked in {list}; choose a new user name"));
        }
        let rights = Vec::from_iter(rights.iter().map(Right::to_string)).join(",");
        let expiry = life.map(|life| since_1970().saturating_add(life).as_secs().to_string());
        let expiry = format!("{}/{}", expiry.as_deref().unwrap_or(NEVER), BASE64.encode(salt));
        let mut claims = vec![&rights[..], user, &expiry];
        claims.extend(catalogs.iter().map(String::as_str));
        let signed = format!("{VERSION}.{}", BASE64.encode(claims.join(" ")));
        let signature = BASE64.encode(hmac::sign(&self.keys.get()[0], signed.as_bytes()));
        Ok(format!("{signed}.{signature}"))
    }

    /// The holder of `token`, if it gives the right that a call `needs`.
    pub fn check(&self, token: Option<&str>, needs: Right) -> Result<Principal> {
        let holder = self.identify(token)?;
        holder.require(needs).map(|()| holder)
    }

    /// What `user` shows to nodes.
    pub fn pass_for(&self, user: &str) -> String {
        let key = self.passes.get();
        key.pass(&key.alias(user))
    }

    /// What the `gateway` of this name tells nodes. If it cannot read its list, it vouches for nobody.
    pub fn pass_rules(&self, gateway: &str, is_direct: bool) -> PassRules {
        let (list, key) = (self.list_of_revoked(), self.passes.get());
        let is_direct = is_direct && list.is_ok();
        let revoked = names_in(&list.unwrap_or_default()).map(|user| key.alias(user)).collect();
        PassRules { gateway: gateway.into(), is_direct, revoked }
    }

    /// The holder of `token`, if it is good and has not been narrowed.
    pub fn identify(&self, token: Option<&str>) -> Result<Principal> {
        let holder = self.recognise(token)?;
        check_purpose(token.unwrap_or_default(), &holder, None).map(|()| holder)
    }

    /// Whose `token` this is, if it is good for anything at all. It may be narrowed, so this grants no right.
    pub fn recognise(&self, token: Option<&str>) -> Result<Principal> {
        let holder = self.judge(token)?;
        let (tokens, token) = (self.clone(), token.map(String::from));
        let standing = Standing::new(move || tokens.judge(token.as_deref()).map(drop));
        Ok(Principal { standing, ..holder })
    }

    /// Whether one of the present keys has signed `token`, whatever has become of it since.
    pub fn has_signed(&self, token: &str) -> bool {
        self.keys.get().iter().any(|key| Self::verify(key, token).is_some())
    }

    fn judge(&self, token: Option<&str>) -> Result<Principal> {
        let token = token.filter(|token| !token.is_empty()).ok_or_else(|| {
            Error::Denied(format!("the token is missing; set SKYWEAVE_TOKEN, or {REMEDY}"))
        })?;
        let (caller, expiry) =
            self.keys.get().iter().find_map(|key| Self::verify(key, token)).ok_or_else(|| {
                Error::Denied(format!("the token is bad: damaged, or another cluster's; {REMEDY}"))
            })?;
        if self.is_revoked(&caller.user)? {
            let user = caller.user;
            return Err(Error::Denied(format!("the token of {user} is revoked; {REMEDY}")));
        }
        if since_1970() >= expiry {
            let user = caller.user;
            return Err(Error::Denied(format!("the token of {user} has expired; {REMEDY}")));
        }
        (self.check_holder)(&caller).map(|()| caller)
    }

    /// Parses no claim until the signature has passed, which `ring` compares in constant time.
    fn verify(key: &hmac::Key, token: &str) -> Option<(Principal, Duration)> {
        let signed = if let Some([signed, proof, purpose]) = parts_of_narrowed(token) {
            let signature = hmac::sign(key, signed.as_bytes());
            let key = hmac::Key::new(hmac::HMAC_SHA256, signature.as_ref());
            hmac::verify(&key, purpose.as_bytes(), &BASE64.decode(proof).ok()?).ok()?;
            signed
        } else {
            let (signed, signature) = token.rsplit_once('.')?;
            hmac::verify(key, signed.as_bytes(), &BASE64.decode(signature).ok()?).ok()?;
            signed
        };
        let (version, claims) = signed.split_once('.')?;
        let claims = String::from_utf8(BASE64.decode(claims).ok()?).ok()?;
        let mut claims = claims.split(' ');
        let rights = claims.next()?.split(',').map(str::parse).collect::<Result<_>>().ok()?;
        let user = claims.next()?.into();
        let expiry = match claims.next().and_then(|salted| salted.split('/').next()) {
            None | Some(NEVER) => Duration::MAX,
            Some(seconds) => Duration::from_secs(seconds.parse().ok()?),
        };
        let (catalogs, takes_ownership) = (claims.map(String::from).collect(), version == VERSION);
        let is_known = takes_ownership || version == EARLIER_VERSION;
        let (token, standing) = (token_id(token), Standing::default());
        let holder = Principal { user, rights, catalogs, takes_ownership, token, standing };
        is_known.then_some((holder, expiry))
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
            Err(cause) => Err(Error::unavailable(format!(
                "cannot read the list of revoked users ({cause}); the cluster's operator must \
                 mend gateway/revoked"
            ))),
        }
    }
}

fn since_1970() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A name is all printable ASCII, so anything else parts two names, even an editor's byte-order mark.
fn names_in(list: &str) -> impl Iterator<Item = &str> {
    list.split(|letter: char| !letter.is_ascii_graphic()).filter(|name| !name.is_empty())
}
