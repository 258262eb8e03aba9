//! Finding the columns that hold a table's ids and positions.

use arrow::datatypes::Schema;
use serde::{Deserialize, Serialize};
use skyweave_error::{Error, invalid};

/// Which columns hold ids and positions. One that is not named is found among the usual names.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnNames {
    /// The column of ids.
    pub id: Option<String>,
    /// The column of right ascension, in degrees.
    pub ra: Option<String>,
    /// The column of declination, in degrees.
    pub dec: Option<String>,
}

/// What a column is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Id,
    Ra,
    Dec,
}

impl Role {
    /// The argument that names the column.
    pub(crate) fn argument(self) -> &'static str {
        ["id", "ra", "dec"][self as usize]
    }

    pub(crate) fn given(self, names: &ColumnNames) -> Option<&str> {
        [&names.id, &names.ra, &names.dec][self as usize].as_deref()
    }

    /// The column with the likeliest of the usual names, whatever its case and underscores.
    pub(crate) fn guess(self, schema: &Schema) -> Option<usize> {
        let usual = match self {
            Self::Id => {
                "id diasourceid sourceid diaobjectid objectid objid oid designation source hip name"
            }
            Self::Ra => "ra radeg raicrs raj2000 coordra alphaj2000 ramean rightascension",
            Self::Dec => {
                "dec decdeg dedeg decicrs deicrs decj2000 dej2000 coorddec deltaj2000 decmean decl declination de"
            }
        };
        let plain = |name: &str| name.replace('_', "").to_lowercase();
        let find =
            |usual: &str| schema.fields().iter().position(|field| plain(field.name()) == usual);
        schema.index_of(self.argument()).ok().or_else(|| usual.split(' ').find_map(find))
    }

    pub(crate) fn missing(self, name: Option<&str>, schema: &Schema) -> Error {
        let (argument, name) = (self.argument(), name.unwrap_or(self.argument()));
        let present: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
        invalid!(
            "the table has no column '{name}'; add it, or set {argument} to one of: {}",
            present.join(", ")
        )
    }
}
