//! Tokens that can only read the answer to one question, for the workers that read its partitions.

use skyweave_error::{Error, Result, invalid};
use skyweave_protocol::{Principal, Run};
use skyweave_query::Question;
use skyweave_security::{check_purpose, is_narrowed, narrow};

use super::Request;

/// A token that can read the answer to `question` for as long as `token` can, and do nothing else.
pub fn token_to_read(token: &str, question: &Question) -> Result<String> {
    narrow(token, &purpose_of(question)?).ok_or_else(|| {
        invalid!("this token cannot be passed on; connect with one from `skyweave token`")
    })
}

/// Refuses the `holder` of a `token` that has been narrowed to something other than `request`.
pub(super) fn check_is_good_for(request: &Request, token: &str, holder: &Principal) -> Result<()> {
    match request {
        // Every reader sends these beside its question.
        Request::Ping | Request::Reading(_) => Ok(()),
        Request::Run(Run { question, save: None, .. }, _) if is_narrowed(token) => {
            check_purpose(token, holder, Some(&purpose_of(question)?))
        }
        _ => check_purpose(token, holder, None),
    }
}

/// The client and the gateway each work this out, and one may know of more fields than the other.
fn purpose_of(question: &Question) -> Result<Vec<u8>> {
    skyweave_encoding::to_lasting_bytes(question).map_err(Error::internal)
}
