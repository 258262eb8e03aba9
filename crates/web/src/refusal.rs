//! An error as an HTTP response.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use skyweave_error::Error;

/// Why a request was not answered. As a response, it is plain text.
#[derive(Debug)]
pub(crate) struct Refusal(pub(crate) Error);

impl Refusal {
    /// The status that goes with the error.
    pub(crate) fn status(&self) -> StatusCode {
        match self.0 {
            Error::InvalidInput(_) => StatusCode::BAD_REQUEST,
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::Denied(_) => StatusCode::FORBIDDEN,
            Error::Conflict(_) | Error::Cancelled(_) => StatusCode::CONFLICT,
            Error::Unavailable(_) | Error::OutcomeUnknown(_) => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.status(), format!("{}\n", self.0)).into_response()
    }
}
