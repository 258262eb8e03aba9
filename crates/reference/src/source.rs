//! A catalog's row, as far as matching cares.

use std::fmt;

/// A row's id. Ids may repeat.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Id {
    /// Wide enough for both signed and unsigned 64-bit ids.
    Integer(i128),
    /// Ordered by its bytes.
    Text(String),
}

macro_rules! id_from {
    ($variant:ident: $($kind:ty),*) => {$(
        impl From<$kind> for Id {
            fn from(id: $kind) -> Self {
                Self::$variant(id.into())
            }
        }
    )*};
}
id_from!(Integer: i32, i64, u64, i128);
id_from!(Text: &str, String);

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(id) => write!(out, "{id}"),
            Self::Text(id) => write!(out, "{id:?}"),
        }
    }
}

/// A row. Its identity is its index in its slice, which orders rows that have the same id.
#[derive(Clone, Debug, PartialEq)]
pub struct Source {
    /// The row's id.
    pub id: Id,
    /// Any finite right ascension, taken modulo 360.
    pub ra_deg: f64,
    /// A declination from -90 to 90.
    pub dec_deg: f64,
}

impl Source {
    /// A row with this id and position.
    pub fn new(id: impl Into<Id>, ra_deg: f64, dec_deg: f64) -> Self {
        Self { id: id.into(), ra_deg, dec_deg }
    }

    pub(crate) fn position_deg(&self) -> (f64, f64) {
        (self.ra_deg.rem_euclid(360.0), self.dec_deg)
    }
}
