//! Messages between gateways and nodes that a sender carries, and can read but not alter.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use ring::hmac;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, Result};
use skyweave_store::StagingId;

use crate::Live;

/// A kind of message that travels sealed.
pub trait Sealable: Serialize + DeserializeOwned {
    /// Keeps one kind from passing for another. Zero is kept for senders' passes.
    const KIND: u8;
}

/// The key that a cluster's gateways and nodes share, and that no sender has.
#[derive(Clone, Debug)]
pub struct Seal(Live<hmac::Key>);

/// A message and its HMAC.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Sealed<Message> {
    #[serde(with = "skyweave_ledger::whole_bytes")]
    bytes: Arc<[u8]>,
    tag: [u8; 32],
    #[serde(skip)]
    message: PhantomData<Message>,
}

impl Seal {
    /// The seal that has this secret key.
    pub fn new(key: &[u8]) -> Self {
        Self::following(&key.to_vec().into())
    }

    /// The seal that has whichever key this is now. What an earlier one sealed no longer opens.
    pub fn following(key: &Live<Vec<u8>>) -> Self {
        Self(key.map(|key| hmac::Key::new(hmac::HMAC_SHA256, key)))
    }

    /// Seals `message`.
    pub fn close<Message: Sealable>(&self, message: &Message) -> Result<Sealed<Message>> {
        let bytes =
            skyweave_encoding::to_extend(message, vec![Message::KIND]).map_err(Error::internal)?;
        let tag = hmac::sign(&self.0.get(), &bytes).as_ref().try_into().map_err(Error::internal)?;
        Ok(Sealed { bytes: bytes.into(), tag, message: PhantomData })
    }

    /// A number that belongs to `staging`, and that only those who have this seal can work out.
    pub fn secret(&self, staging: StagingId) -> u64 {
        let tag = hmac::sign(&self.0.get(), format!("the secret of {staging}").as_bytes());
        tag.as_ref().iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }

    /// The message, if this seal closed it. Nothing is parsed before that is known.
    pub fn open<Message: Sealable>(&self, sealed: &Sealed<Message>) -> Result<Message> {
        hmac::verify(&self.0.get(), &sealed.bytes, &sealed.tag).map_err(|_| forged())?;
        sealed.read()
    }
}

impl<Message: Sealable> Sealed<Message> {
    /// What it says, for one who trusts whoever handed it over.
    pub fn read(&self) -> Result<Message> {
        match self.bytes.split_first() {
            Some((&kind, bytes)) if kind == Message::KIND => {
                skyweave_encoding::from_bytes(bytes).map_err(|_| forged())
            }
            _ => Err(forged()),
        }
    }
}

impl<Message> fmt::Debug for Sealed<Message> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Sealed({} bytes)", self.bytes.len())
    }
}

/// It may pass, for the rows can still go through a gateway.
fn forged() -> Error {
    Error::Unavailable("a message does not bear this cluster's seal; send the rows again".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Number<const KIND: u8>(u32);

    impl<const KIND: u8> Sealable for Number<KIND> {
        const KIND: u8 = KIND;
    }

    #[test]
    fn only_an_unaltered_message_of_the_same_kind_and_key_opens() {
        let seal = Seal::new(b"ours");
        let sealed = seal.close(&Number::<1>(7)).unwrap();
        assert_eq!(seal.open(&sealed), Ok(Number(7)));
        assert!(Seal::new(b"theirs").open(&sealed).is_err());

        let (bytes, tag) = (sealed.bytes, sealed.tag);
        assert!(seal.open(&Sealed::<Number<2>> { bytes, tag, message: PhantomData }).is_err());
        let altered = Sealed::<Number<1>> { bytes: vec![1, 8].into(), tag, message: PhantomData };
        assert_eq!(altered.read(), Ok(Number(8)));
        assert!(seal.open(&altered).is_err());
    }
}
