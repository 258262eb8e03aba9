//! Passes, which senders show to nodes. A pass gets a call read, and gives no other right.
//!
//! A pass is 64 hexadecimal digits: an alias of its user, and then a signature of that alias. A node
//! has no list of revoked users, so each gateway tells it in every greeting whose passes to refuse.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ring::hmac;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_protocol::Live;

const ALIAS_DIGITS: usize = 24;
const SIGNATURE_DIGITS: usize = 40;

/// The key is also the seal's, and no sealed message begins with a zero.
const OF_ALIAS: [u8; 2] = [0, 1];
const OF_SIGNATURE: [u8; 2] = [0, 2];

/// A gateway greets each of 400 nodes every 13 s. One that is silent for this long has gone.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// Makes passes.
#[derive(Clone, Debug)]
pub(crate) struct PassKey(hmac::Key);

impl PassKey {
    pub(crate) fn new(seal_key: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, seal_key))
    }

    pub(crate) fn alias(&self, user: &str) -> String {
        self.sign(OF_ALIAS, user, ALIAS_DIGITS)
    }

    pub(crate) fn pass(&self, alias: &str) -> String {
        format!("{alias}{}", self.sign(OF_SIGNATURE, alias, SIGNATURE_DIGITS))
    }

    /// The alias in a good pass. Digests are compared, so the time taken tells nothing of the pass.
    fn verify<'a>(&self, shown: &'a str) -> Option<&'a str> {
        let alias = shown.get(..ALIAS_DIGITS)?;
        let expected = hmac::sign(&self.0, &[&[0, 3], self.pass(alias).as_bytes()].concat());
        let shown = [&[0, 3], shown.as_bytes()].concat();
        hmac::verify(&self.0, &shown, expected.as_ref()).ok().map(|()| alias)
    }

    fn sign(&self, kind: [u8; 2], text: &str, digits: usize) -> String {
        let tag = hmac::sign(&self.0, &[&kind, text.as_bytes()].concat());
        tag.as_ref()[..digits / 2].iter().map(|byte| format!("{byte:02x}")).collect()
    }
}

/// What one gateway tells the nodes about senders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PassRules {
    pub(crate) gateway: String,
    /// Whether it lets visits go straight to the nodes.
    pub(crate) is_direct: bool,
    /// The aliases of the users whom it has revoked.
    pub(crate) revoked: BTreeSet<String>,
}

/// Checks the passes that are shown to one node.
#[derive(Clone, Debug)]
pub struct Passes {
    key: Live<PassKey>,
    rules: Arc<Mutex<HashMap<String, (PassRules, Instant)>>>,
}

impl Passes {
    pub(crate) fn new(seal_key: &Live<Vec<u8>>) -> Self {
        Self { key: seal_key.map(|key| PassKey::new(key)), rules: Arc::default() }
    }

    /// Takes note of what a gateway has said, in place of what it said before.
    pub fn heed(&self, rules: PassRules) {
        let (mut all, now) = (self.rules.lock(), Instant::now());
        all.retain(|_, (_, heard)| now - *heard < FORGET_AFTER);
        all.insert(rules.gateway.clone(), (rules, now));
    }

    /// The alias of the holder of `shown`, if some gateway gives out passes and none has revoked it.
    pub fn check<'a>(&self, shown: Option<&'a str>) -> Result<&'a str> {
        let denied = |reason: &str| Error::Denied(reason.into());
        let alias = shown.and_then(|shown| self.key.get().verify(shown));
        let alias = alias.ok_or_else(|| denied("a node takes calls from gateways only"))?;
        let all = self.rules.lock();
        let mut rules = all.values().map(|(rules, _)| rules);
        if all.is_empty() {
            Err(Error::Unavailable("no gateway has greeted this node yet; try again".into()))
        } else if rules.clone().any(|rules| rules.revoked.contains(alias)) {
            Err(denied("the holder of this pass is revoked; ask the cluster's operator"))
        } else if !rules.any(|rules| rules.is_direct) {
            Err(denied("this cluster's nodes take no passes; send the rows through a gateway"))
        } else {
            Ok(alias)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules(gateway: &str, is_direct: bool, revoked: &[&str]) -> PassRules {
        let revoked = revoked.iter().map(|user| PassKey::new(b"ours").alias(user)).collect();
        PassRules { gateway: gateway.into(), is_direct, revoked }
    }

    fn pass(key: &[u8], user: &str) -> String {
        PassKey::new(key).pass(&PassKey::new(key).alias(user))
    }

    #[test]
    fn only_a_whole_pass_of_the_same_key_is_one() {
        let (passes, good) = (Passes::new(&b"ours".to_vec().into()), pass(b"ours", "ada"));
        passes.heed(rules("one", true, &[]));
        assert!(passes.check(Some(&good)).is_ok());
        let renamed = format!("{}{}", PassKey::new(b"ours").alias("vera"), &good[ALIAS_DIGITS..]);
        for wrong in ["", "é", &good[..62], &good[..63], &pass(b"theirs", "ada"), &renamed] {
            assert!(matches!(passes.check(Some(wrong)), Err(Error::Denied(_))), "{wrong}");
        }
    }

    #[test]
    fn a_pass_is_good_while_some_gateway_gives_them_out_and_none_has_revoked_its_user() {
        let passes = Passes::new(&b"ours".to_vec().into());
        let admits = |user| passes.check(Some(&pass(b"ours", user))).is_ok();
        assert!(!admits("ada"));
        passes.heed(rules("one", true, &[]));
        passes.heed(rules("two", false, &["vera"]));
        assert!(admits("ada") && !admits("vera"));
        passes.heed(rules("one", false, &[]));
        assert!(!admits("ada"));
    }
}
